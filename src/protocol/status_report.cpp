#include "protocol/status_report.h"

namespace coblob::protocol {

NodeStatus build_status_report(const Context& context, ShardTable& table, const LeaseHolder& leases,
                               const RoundMonitor& monitor) {
  const ClusterMap& map = context.map;
  const auto is_responsive = [&](NodeId node) { return context.detector.is_responsive(node); };
  NodeStatus status{.cluster_id = map.get_cluster_id(),
                    .is_safe_to_stop = true,
                    .replica_bytes = context.replica_bytes,
                    .counters = context.counters,
                    .hot_keys = monitor.get_hot_keys()};

  for (const NodeId node : map.get_sorted_roster()) {
    const NodeRecord& record = *map.find_node(node);
    const NodeLoad load = map.get_load(node);
    status.nodes.push_back({node, record.name, record.address, record.failure_domain, is_responsive(node),
                            record.state == NodeState::kDraining, static_cast<uint32_t>(load.owned_shard_count),
                            static_cast<uint32_t>(load.replica_count), monitor.get_write_delay(node)});
  }

  for (const auto& [id, revision, record] : map.get_shards()) {
    ShardStatus shard{
        .epoch = record.epoch, .members = record.get_nodes(), .is_lost = context.detector.is_lost(record)};
    shard.is_under_replicated = !record.is_fully_replicated() || !std::ranges::all_of(shard.members, is_responsive);
    status.under_replicated_shard_count += shard.is_under_replicated ? 1 : 0;
    status.lost_shard_count += shard.is_lost ? 1 : 0;
    status.leased_shard_count += leases.has_lease(id) ? 1 : 0;
    if (shard.is_under_replicated && table.find_shard(id) != nullptr) status.is_safe_to_stop = false;
    status.shards.push_back(std::move(shard));
  }

  for (const auto& [id, shard] : table.get_shards()) {
    if (shard.replica) status.replica_blob_count += shard.replica->get_blob_count();
    if (shard.owner) status.directory_entry_count += shard.owner->get_directory().get_entry_count();
  }
  return status;
}

}  // namespace coblob::protocol
