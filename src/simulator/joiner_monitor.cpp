#include "simulator/joiner_monitor.h"

#include "protocol/format/replica_format.h"
#include "protocol/shards/staged_values.h"
#include "simulator/protocol_inspection.h"

namespace coblob::simulator {
namespace {

constexpr Duration kTombstoneSampleInterval = 100ms;

class JoinerMonitor {
 public:
  explicit JoinerMonitor(Cluster& cluster) : cluster_(cluster) {}

  void observe_frame(NodeId sender, NodeId receiver, const std::string& frame) {
    const RoutedMessage routed = decode_frame(sender, receiver, frame);
    if (routed.origin != sender) return;
    if (const auto* reply = std::get_if<protocol::StageReply>(&routed.message)) {
      if (reply->status == Status::kOk) consents_.emplace(sender, reply->id);
    } else if (const auto* append = std::get_if<protocol::Append>(&routed.message)) {
      check_append(sender, routed.destination, *append);
    }
  }

 private:
  void check_append(NodeId owner, NodeId backup, const protocol::Append& append) {
    if (!cluster_.has_daemon(owner) || !cluster_.get_daemon(owner).is_running()) return;
    const protocol::Context& node = cluster_.get_daemon(owner).get_node().get_context();
    const protocol::ShardRecord& record = node.map.get_record(append.shard);
    if (record.epoch != append.epoch || record.is_fully_replicated()) return;
    const uint64_t budget_bytes = cluster_.context.config.node.replica_bytes;
    const uint64_t max_allowance = protocol::get_repair_limit_bytes(budget_bytes) - budget_bytes;
    for (const protocol::LogEntry& entry : append.entries) {
      const uint64_t footprint = protocol::Replica::get_footprint(entry.key, entry.payload);
      if (footprint <= max_allowance || entry.version < make_version(record.epoch, 0) ||
          entry.request.origin == kNoNode || consents_.contains({backup, protocol::get_stage_id(entry.request)}))
        continue;
      cluster_.context.report_violation("growth_without_consent",
                                        "n{} sends {} bytes of key={:?} to n{}, which has not consented", owner,
                                        footprint, entry.key, backup);
    }
  }

  Cluster& cluster_;
  std::set<std::pair<NodeId, ValueId>> consents_;
};

uint64_t count_tombstone_key_bytes(const protocol::Node& node) {
  uint64_t byte_count = 0;
  for (const protocol::ReplicaSource& source : node.make_replica_sources()) {
    // The uncommitted entries are last.
    uint64_t committed_count =
        source.blob_count - protocol::decode_replica_header(source.header).value().tail.entries.size();
    source.visit_blobs([&](const protocol::SavedBlob& blob, bool /*is_duplicate*/) {
      if (committed_count == 0) return;
      --committed_count;
      if (!blob.value) byte_count += blob.key.size();
    });
  }
  return byte_count;
}

void check_tombstones_periodically(Cluster& cluster) {
  for (Daemon* daemon : cluster.get_running_daemons()) {
    const protocol::Context& node = daemon->get_node().get_context();
    if (!node.has_joined) continue;
    const uint64_t counted_bytes = node.replica_bytes + node.retired_bytes - node.blob_bytes;
    if (const uint64_t key_bytes = count_tombstone_key_bytes(daemon->get_node()); key_bytes > counted_bytes) {
      cluster.context.report_violation("uncounted_tombstones",
                                       "n{} has tombstones with {} bytes of keys, but counts {} bytes beside its blobs",
                                       daemon->get_id(), key_bytes, counted_bytes);
    }
  }
  cluster.context.scheduler.schedule_action(kTombstoneSampleInterval,
                                            [&cluster] { check_tombstones_periodically(cluster); });
}

}  // namespace

void start_joiner_monitor(Cluster& cluster) {
  if (!cluster.context.config.has_small_memory()) return;
  cluster.set_frame_interceptor(
      [monitor = std::make_shared<JoinerMonitor>(cluster)](NodeId sender, NodeId receiver, const std::string& frame) {
        monitor->observe_frame(sender, receiver, frame);
        return false;
      });
  check_tombstones_periodically(cluster);
}

}  // namespace coblob::simulator
