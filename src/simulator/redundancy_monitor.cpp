#include "simulator/redundancy_monitor.h"

#include "protocol/format/replica_format.h"
#include "protocol/runtime/context.h"

namespace coblob::simulator {
namespace {

constexpr Duration kRedundancySampleInterval = 20ms;
// The disks are also read in the first sample of each full replication.
constexpr Duration kDiskReadInterval = 1s;
// A node that runs for this long has noticed that its peers have exited.
constexpr Duration kExitDetectionTimeout = 10s;

class RedundancyMonitor : public std::enable_shared_from_this<RedundancyMonitor> {
 public:
  explicit RedundancyMonitor(Cluster& cluster)
      : cluster_(cluster), context_(cluster.context), shards_(context_.config.node.cluster.shard_count) {}

  void check_periodically() {
    const bool is_read_due = context_.get_time() >= next_read_time_;
    if (is_read_due) next_read_time_ = context_.get_time() + kDiskReadInterval;
    disk_versions_.clear();
    for (ShardId shard{}; shard < shards_.size(); ++shard) {
      const protocol::ShardRecord& record = cluster_.get_assignment(shard).update.record;
      if (record.members.empty() ||
          !std::ranges::all_of(record.get_data_holders(), std::bind_front(&Cluster::has_daemon, &cluster_)))
        continue;
      check_stop_verdicts(shard, record);
      if (!context_.config.node.persistence.is_enabled || !record.is_fully_replicated()) continue;
      ObservedShard& observed = shards_[shard];
      const bool is_new = observed.replicated_record.epoch != record.epoch;
      if (is_new) check_disk_count(shard, std::exchange(observed.replicated_record, record), record);
      if (is_new || is_read_due) check_disks(shard, record);
    }
    context_.scheduler.schedule_action(kRedundancySampleInterval,
                                       [self = shared_from_this()] { self->check_periodically(); });
  }

 private:
  struct ObservedShard {
    protocol::ShardRecord replicated_record;
    const Daemon* last_holder = nullptr;  // The only one that has joined, since last_holder_time.
    TrueTime last_holder_time{};
  };

  // Requires that node is running.
  bool has_persistence(NodeId node) {
    return cluster_.get_daemon(node).get_node().get_context().config.persistence.is_enabled;
  }

  void check_disk_count(ShardId shard, const protocol::ShardRecord& previous, const protocol::ShardRecord& record) {
    if (context_.config.old_host_count != 0) return;  // Nodes learn of each other's disks only after the finalization.
    const auto is_running = [this](NodeId node) {
      return cluster_.get_daemon(node).is_running() && !cluster_.get_daemon(node).is_declared_destroyed;
    };
    const auto count_disks = [this](const protocol::ShardRecord& any) {
      return std::ranges::count_if(any.get_nodes(), [this](NodeId node) { return has_persistence(node); });
    };
    if (previous.reset_epoch != record.reset_epoch || !std::ranges::all_of(previous.get_nodes(), is_running) ||
        !std::ranges::all_of(record.get_nodes(), is_running) || count_disks(record) >= count_disks(previous))
      return;
    context_.report_violation("disk_copy_dropped",
                              "shard={} has {} members with persistence in epoch {}, but had {} in epoch {}", shard,
                              count_disks(record), record.epoch, count_disks(previous), previous.epoch);
  }

  // Returns the newest version of shard that a restart of daemon would load from its disk log, or 0.
  Version read_disk_version(Daemon& daemon, ShardId shard) {
    const auto [entry, is_new] = disk_versions_.try_emplace(&daemon);
    if (is_new) {
      SimulatedDiskLog log = cluster_.get_disk(daemon.get_host()).log;
      protocol::SavedState state;
      protocol::load_disk_log(log, daemon.get_name(), state, kNextRelease);
      for (const protocol::SavedReplica& replica : state.replicas) {
        const protocol::ReplicaHeader header = protocol::decode_replica_header(replica.header).value();
        entry->second[header.shard] = header.tail.commit.version;
      }
    }
    return entry->second[shard];
  }

  Version find_durable_version(ShardId shard, TrueTime end_time) const {
    Version version = 0;
    for (const WriteRecord& write : cluster_.checker.get_writes()) {
      if (write.request.is_durable && write.status == Status::kOk && write.end_time < end_time &&
          context_.get_shard(write.request.key) == shard)
        version = std::max(version, write.version);
    }
    return version;
  }

  void check_disks(ShardId shard, const protocol::ShardRecord& record) {
    for (const NodeId node : record.get_nodes()) {
      Daemon& daemon = cluster_.get_daemon(node);
      if (!daemon.is_running() || daemon.get_loop().is_paused() || !has_persistence(node)) continue;
      const protocol::PersistenceStatus status =
          daemon.get_node().get_status(daemon.read_clock(), protocol::StatusDetail::kSummary).persistence;
      if (!status.failure.empty()) continue;
      // A disk that has been max_lag behind may still be writing the commits for which nobody waited.
      const Version version = find_durable_version(shard, context_.get_time() - 2 * status.lag);
      if (version < make_version(record.reset_epoch, 0) || read_disk_version(daemon, shard) >= version) continue;
      context_.report_violation("durable_write_not_on_disk",
                                "n{} reports no failure, but its disk has version {} of shard={} instead of {}", node,
                                format_version(read_disk_version(daemon, shard)), shard, format_version(version));
    }
  }

  void check_stop_verdicts(ShardId shard, const protocol::ShardRecord& record) {
    std::set<Daemon*> joined_daemons;
    std::set<Daemon*> waiting_daemons;
    for (const NodeId holder : record.get_data_holders()) {
      const HostIndex host = cluster_.get_daemon(holder).get_host();
      Daemon* daemon = cluster_.find_running_daemon(host);
      if (daemon == nullptr) continue;
      if (daemon->get_node().get_context().has_joined) {
        joined_daemons.insert(daemon);
      } else if (std::ranges::count(cluster_.get_saved_file(host).incarnations, holder) != 0) {
        waiting_daemons.insert(daemon);
      }
    }
    if (joined_daemons.empty() && waiting_daemons.size() == 1) check_stop_verdict(shard, **waiting_daemons.begin());

    ObservedShard& observed = shards_[shard];
    Daemon* holder = joined_daemons.size() == 1 ? *joined_daemons.begin() : nullptr;
    if (holder != nullptr && (holder->get_loop().is_paused() ||
                              !holder->get_node().get_context().map.get_record(shard).has_member(holder->get_id())))
      holder = nullptr;
    if (std::exchange(observed.last_holder, holder) != holder) observed.last_holder_time = context_.get_time();
    if (holder == nullptr || context_.get_time() < observed.last_holder_time + kExitDetectionTimeout) return;
    observed.last_holder_time = context_.get_time();
    check_stop_verdict(shard, *holder);
  }

  void check_stop_verdict(ShardId shard, Daemon& daemon) {
    if (daemon.get_loop().is_paused() ||
        !daemon.get_node().get_status(daemon.read_clock(), protocol::StatusDetail::kSummary).is_safe_to_stop)
      return;
    context_.report_violation("unsafe_stop", "n{} is safe to stop, but no other running node has shard={}",
                              daemon.get_id(), shard);
  }

  Cluster& cluster_;
  Context& context_;
  std::vector<ObservedShard> shards_;
  TrueTime next_read_time_{};
  std::map<const Daemon*, std::map<ShardId, Version>> disk_versions_;  // Of the present sample.
};

}  // namespace

void start_redundancy_monitor(Cluster& cluster) { std::make_shared<RedundancyMonitor>(cluster)->check_periodically(); }

}  // namespace coblob::simulator
