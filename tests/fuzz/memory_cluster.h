#pragma once

#include <deque>
#include <map>

#include "fuzz_input.h"
#include "protocol/format/node_allocation.h"
#include "protocol/metadata/etcd_log.h"
#include "protocol/node.h"
#include "protocol/runtime/context.h"
#include "simulator/etcd_data.h"

namespace coblob::fuzz {

// Four production Nodes with an instant network and etcd, no cache and no large values. Unlike the simulator, it
// accepts any keys and node IDs, and checks no promise. A CheckFailure is not caught, and so ends the fuzzer.
class MemoryCluster {
 public:
  static constexpr uint32_t kNodeCount = 4;
  static constexpr uint32_t kShardCount = 4;

  // Node 1 loads saved_state.
  explicit MemoryCluster(const protocol::SavedState& saved_state = {}) {
    start_node(0, saved_state);
    for (uint32_t index = 1; index < kNodeCount; ++index) start_node(index, {});
  }

  // The first kNodeCount IDs belong to the names with index 0 and up.
  NodeId start_node(uint32_t name_index, const protocol::SavedState& saved_state) {
    const std::string name = std::to_string(name_index);
    const auto id = static_cast<NodeId>(hosts_.size() + 1);
    // The input may have damaged the node counter.
    const std::optional<NodeIdAllocation> allocation =
        protocol::decode_allocation(name, apply_call(protocol::make_allocation_call(name)));
    hosts_.emplace_back(*this, NodeIdAllocation{id, allocation.value_or(NodeIdAllocation()).proof}, name, saved_state);
    return id;
  }

  void crash_node(NodeId id) {
    hosts_[id - 1].has_crashed = true;
    for (Host& host : hosts_) host.node.report_peer_refused(id, now_);
  }

  protocol::Node& get_node(NodeId id) { return hosts_[id - 1].node; }
  Time get_time() const { return now_; }
  simulator::EtcdData& get_etcd() { return etcd_; }
  const protocol::RecordLog& get_log() { return get_node(NodeId{1}).get_context().log; }

  // Appends an entry with any change to the log in etcd, unless node 1 lacks the last entry of that log.
  void append_item(const MetadataItem& item) {
    const protocol::RecordLog& log = get_log();
    const protocol::EtcdLogAnchor anchor = protocol::make_anchor({}, log.find_entry(log.get_newest_position().index));
    apply_call({[&](uint64_t attempt_id) {
      return protocol::make_append_transaction(
          anchor, log.make_entry(attempt_id, protocol::EntryKind::kShardChange, NodeId{1}, {log.make_change(item)}),
          /*is_exclusive=*/false);
    }});
  }

  void run_for(Duration duration) {
    constexpr std::chrono::milliseconds kTickInterval{30};
    constexpr int kMaxHopsPerTick = 8;
    for (const Time end_time = now_ + duration; now_ < end_time; now_ += kTickInterval) {
      if (Host& host = hosts_[1]; !host.has_crashed && host.node.get_cluster_id() == 0)
        std::ignore = host.node.create_cluster(now_);
      for (int hop = 0; hop == 0 || (hop < kMaxHopsPerTick && !events_.empty()); ++hop) {
        for (const auto& event : std::exchange(events_, {})) event();
        for (Host& host : hosts_) {
          if (!host.has_crashed) host.node.advance(now_);
        }
      }
    }
  }

  // Starts writes and reads of several keys, and a list.
  void start_operations(NodeId id) {
    constexpr std::chrono::seconds kTimeout{10};
    protocol::Node& node = get_node(id);
    for (const char* key : {"a", "b", "c", "d", "e", "f"}) {
      node.start_write({.key = key, .value = std::make_shared<HeapBuffer>(0), .timeout = kTimeout}, now_,
                       [this](const WriteOutcome& outcome) { write_count_ += outcome.status == Status::kOk ? 1 : 0; });
      node.start_read({.key = key, .timeout = kTimeout}, now_, [](const ReadOutcome&) {}, {});
    }
    // One mutated byte can then give a delete a time to live that ends within the run.
    for (const Value& value : {Value(std::make_shared<HeapBuffer>(0)), Value()}) {
      node.start_write({.key = "deleted", .value = value, .timeout = kTimeout}, now_, [](const WriteOutcome&) {});
    }
    node.start_write({"expiring", std::make_shared<HeapBuffer>(0), WriteCondition::kIfAbsent, 0,
                      std::chrono::milliseconds(100), kTimeout},
                     now_, [](const WriteOutcome&) {});
    node.start_list({.limit = 2, .timeout = kTimeout}, now_, [](const ListOutcome&) {}, {});
  }

  void run_until_serving() {
    start_operations(NodeId{1});
    for (int step = 0; step < 300 && write_count_ == 0; ++step) run_for(std::chrono::milliseconds(30));
    require(write_count_ > 0, "the cluster serves writes before the input arrives");
  }

  // Makes the nodes act on whatever state the input has left: survivor writes, reads and saves through a failover.
  void run_failover(NodeId survivor, NodeId victim) {
    start_operations(survivor);
    run_for(std::chrono::milliseconds(90));
    crash_node(victim);
    start_operations(survivor);
    run_for(std::chrono::milliseconds(270));
    get_node(survivor).get_status(now_, protocol::StatusDetail::kFull);
    get_node(survivor).export_state(now_);
  }

  std::function<void(std::vector<std::byte>&)> mutate_frame;  // If set, called on each sent frame.

 private:
  struct Host final : protocol::Environment, CacheStore {
    Host(MemoryCluster& cluster, const NodeIdAllocation& allocation, const std::string& name,
         const protocol::SavedState& saved_state)
        : cluster(cluster),
          id(allocation.id),
          node(make_config(allocation, name, cluster.last_runs_[name]), *this, *this, allocator, saved_state,
               cluster.now_) {}

    static protocol::NodeConfig make_config(const NodeIdAllocation& allocation, const std::string& name,
                                            const std::string& last_run) {
      return {.id = allocation.id,
              .name = name,
              .address = name,
              .failure_domain = name,
              .random_seed = allocation.id,
              .allocation_proof = allocation.proof,
              .last_run = last_run,
              .cluster = {.shard_count = kShardCount},
              .expected_node_count = kNodeCount,
              .rebalance_delay = std::chrono::milliseconds(60)};
    }

    void send_frame(NodeId peer, ByteSpan frame) override {
      if (peer == kNoNode || peer > cluster.hosts_.size()) return;
      std::vector bytes(frame.begin(), frame.end());
      if (cluster.mutate_frame) cluster.mutate_frame(bytes);
      cluster.events_.emplace_back([this, &receiver = cluster.hosts_[peer - 1], bytes = std::move(bytes)] {
        if (!receiver.has_crashed) receiver.node.receive_frame(id, bytes, cluster.now_);
      });
    }
    void pull_value(ValueId value_id, size_t, NodeId, std::function<void(Value, Time)> callback) override {
      const std::weak_ptr<bool> attempt = pull_attempts[value_id] = std::make_shared<bool>();
      post_result(
          [attempt, callback](const Value& value, Time now) {
            if (!attempt.expired()) callback(value, now);
          },
          Value());
    }
    void cancel_pull(ValueId value_id) override { pull_attempts.erase(value_id); }
    void probe_address(const std::string&, std::function<void(ProbeResult, Time)> callback) override {
      post_result(callback, ProbeResult());
    }
    WallTime read_wall_clock() override { return cluster.now_.time_since_epoch(); }
    void run_transaction(MetadataCall call,
                         std::function<void(std::optional<TransactionResult>, Time)> callback) override {
      post_result(callback, cluster.apply_call(call));
    }
    void store_last_run(std::string last_run, std::function<void(std::string, Time)> callback) override {
      cluster.last_runs_[node.get_context().config.name] = std::move(last_run);
      post_result(callback, std::string());
    }
    template <typename Callback, typename Result>
    void post_result(const Callback& callback, const Result& result) {
      cluster.events_.emplace_back([this, callback, result] {
        if (!has_crashed) callback(result, cluster.now_);
      });
    }

    void add_peer(NodeId, const std::string&) override {}
    void remove_peer(NodeId) override {}
    void share_value(ValueId, const Value&) override {}
    Value find_shared_value(ValueId) override { return nullptr; }
    void write_log(protocol::LogLevel, std::string_view) override {}
    void record_invalidation_latency(Duration) override {}

    std::optional<CacheEntry> find_entry(std::string_view) override { return std::nullopt; }
    bool store_entry(std::string_view, const CacheEntry&) override { return true; }
    void erase_entry(std::string_view) override {}
    Time get_earliest_expiry() const override { return kDistantFuture; }
    void erase_earliest_entry() override {}
    void mark_shard_entries(ShardId) override {}
    std::vector<KeyedEntry> take_marked_entries(ShardId, size_t) override { return {}; }
    bool should_refill(std::string_view) override { return true; }
    void extend_all_leases(Time) override {}
    void shorten_leases(Time /*max_deadline*/) override {}
    void cancel_leases() override {}
    void extend_shard_lease(ShardId, Time) override {}

    MemoryCluster& cluster;
    NodeId id;
    bool has_crashed = false;
    std::map<ValueId, std::shared_ptr<bool>> pull_attempts;
    HeapAllocator allocator;
    protocol::Node node;
  };

  TransactionResult apply_call(const MetadataCall& call) {
    TransactionResult result = etcd_.apply_transaction(call.make_transaction(++last_attempt_id_));
    result.attempt_id = last_attempt_id_;
    return result;
  }

  Time now_{std::chrono::hours(1)};
  int write_count_ = 0;
  simulator::EtcdData etcd_;
  uint64_t last_attempt_id_ = 0;
  std::map<std::string, std::string> last_runs_;  // By node name.
  std::vector<std::function<void()>> events_;
  std::deque<Host> hosts_;
};

}  // namespace coblob::fuzz
