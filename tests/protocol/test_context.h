#pragma once

#include <gmock/gmock.h>

#include <map>

#include "protocol/runtime/context.h"

namespace coblob::protocol {

using Numbers = std::vector<uint32_t>;

inline constexpr ShardId kShard{0};

inline std::vector<NodeId> to_nodes(const Numbers& numbers) {
  std::vector<NodeId> nodes(numbers.size());
  std::ranges::transform(numbers, nodes.begin(), [](uint32_t number) { return NodeId{number}; });
  return nodes;
}
inline NodeSet to_set(const Numbers& numbers) { return NodeSet(to_nodes(numbers)); }
inline Numbers to_numbers(const std::vector<NodeId>& nodes) { return {nodes.begin(), nodes.end()}; }
inline Numbers to_numbers(const NodeSet& nodes) { return to_numbers(nodes.to_vector()); }

inline CapacityLevels make_levels(const Numbers& nodes, CapacityLevel level = CapacityLevel::kSlow) {
  CapacityLevels levels;
  for (const NodeId node : to_nodes(nodes)) levels.raise_level(node, level);
  return levels;
}

// Returns nodes with the IDs and names 1 to node_count, which take turns in domain_count failure domains.
inline std::vector<NodeRecord> make_node_records(uint32_t node_count, uint32_t domain_count) {
  std::vector<NodeRecord> records;
  for (NodeId id{1}; id <= node_count; ++id) {
    records.push_back({id, absl::StrCat("node", id), "", absl::StrCat("domain", id % domain_count)});
  }
  return records;
}

// Discards all output, and completes no request.
class NullEnvironment : public Environment {
 public:
  void add_peer(NodeId, const std::string&) override {}
  void remove_peer(NodeId) override {}
  void send_frame(NodeId, ByteSpan) override {}
  void send_optional_frame(NodeId, ByteSpan, bool) override { ++optional_frame_count; }
  void share_value(ValueId, const Value&) override {}
  Value find_shared_value(ValueId) override { return nullptr; }
  void pull_value(ValueId id, size_t, NodeId, std::function<void(Value, Time)> callback) override {
    pull_callbacks[id] = std::move(callback);
  }
  void cancel_pull(ValueId id) override { pull_callbacks.erase(id); }
  void probe_address(const std::string&, std::function<void(ProbeResult, Time)>) override {}
  void run_transaction(MetadataCall, std::function<void(std::optional<TransactionResult>, Time)>) override {}
  void store_last_run(std::string, std::function<void(std::string, Time)>) override {}
  WallTime read_wall_clock() override { return wall_time; }
  void write_log(LogLevel, std::string_view) override {}
  void record_invalidation_latency(Duration) override {}

  std::map<ValueId, std::function<void(Value, Time)>> pull_callbacks;  // Of the pulls that were not cancelled.
  uint64_t optional_frame_count = 0;
  WallTime wall_time{};
};

// The view of one of five responsive nodes with default settings. The only shard has the members 1, 2 and 3.
struct TestNode {
  explicit TestNode(uint32_t id) : context({.id = NodeId{id}, .cluster = {.shard_count = 1}}, environment, Time(1h)) {
    context.incarnations.insert(NodeId{id});
    context.map.set_shard_listener([](ShardId, const ShardRecord&) {});
    context.map.apply_nodes(make_node_records(5, 5));
    context.map.apply_cluster({1, context.config.cluster, to_nodes({1, 2, 3})});
    context.detector.set_lease_requesters(context.map.get_roster());
    std::vector<RecordChange> changes{
        context.log.make_change(encode_record(ClusterRecord{1, context.config.cluster, to_nodes({1, 2, 3})}))};
    for (const NodeRecord& record : make_node_records(5, 5))
      changes.push_back(context.log.make_change(encode_record(record)));
    context.log.mark_effective(append_entry(EntryKind::kCreation, std::move(changes)));
  }

  // The entry stays pending, and never reaches the map.
  RecordPosition append_entry(EntryKind kind, std::vector<RecordChange> changes) {
    RecordLog& log = context.log;
    log.adopt_segment({log.get_newest_position(),
                       {log.make_entry(context.allocate_id(), kind, context.config.id, std::move(changes))}});
    return log.get_newest_position();
  }
  void renew_quorum_lease() {
    context.quorum_lease.record_grants({{context.log.get_newest_position(), to_set({1, 2, 3, 4, 5})}}, context.now);
  }

  const ShardRecord& get_record() const { return context.map.get_record(kShard); }
  void change_members(const Numbers& members) {
    context.map.apply_shard({kShard, 0, get_record().make_successor(to_nodes(members))});
  }
  void set_responsive(const Numbers& nodes) { context.detector.set_lease_requesters(to_set(nodes)); }
  void set_exited(const Numbers& nodes) {
    for (const NodeId node : to_nodes(nodes)) context.detector.record_refusal(node);
  }

  // These apply the node records that etcd would have.
  void set_node_state(uint32_t node, NodeState state) {
    NodeRecord record = *context.map.find_node(NodeId{node});
    record.state = state;
    context.map.apply_nodes({record});
  }
  void register_successor(uint32_t node, uint32_t successor, const Numbers& predecessors) {
    context.map.apply_nodes({{.id = NodeId{successor},
                              .name = context.map.find_node(NodeId{node})->name,
                              .predecessors = to_nodes(predecessors)}});
  }
  void record_removal(uint32_t node, bool is_destroyed) {
    context.map.apply_nodes({}, {{*context.map.find_node(NodeId{node}), is_destroyed}});
  }
  void declare_destroyed(const Numbers& nodes) {
    for (const uint32_t node : nodes) record_removal(node, /*is_destroyed=*/true);
  }

  NullEnvironment environment;
  Context context;
};

}  // namespace coblob::protocol
