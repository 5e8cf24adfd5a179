#include "protocol/cluster/placement_table.h"

namespace coblob::protocol {

PlacementTable::PlacementTable(const ClusterMap& map, size_t shard_count, const MemoryTable& memory,
                               const NodeSet& available_nodes, const CapacityLevels& levels)
    : shard_count_(shard_count) {
  NodeMemory mean;
  for (const auto& [id, row] : memory) {
    mean.limit_bytes += row.limit_bytes / memory.size();
    mean.used_bytes += row.used_bytes / memory.size();
  }
  uint64_t limit_bytes = 0;
  uint64_t free_bytes = 0;
  double full_limit_bytes = 1;
  double owner_limit_bytes = 1;
  size_t unassigned_count = shard_count * kReplicaCount;
  for (const NodeId id : map.get_name_order()) {
    const bool starts_domain =
        !nodes_.empty() && map.find_node(id)->failure_domain != map.find_node(nodes_.back().id)->failure_domain;
    const uint32_t domain_index = (nodes_.empty() ? 0 : nodes_.back().domain_index) + (starts_domain ? 1 : 0);
    const NodeMemory& row = memory.contains(id) ? memory.at(id) : mean;
    indexes_[id] = nodes_.size();
    nodes_.push_back({id, domain_index, available_nodes.contains(id), levels.get_level(id),
                      std::max<uint64_t>(row.limit_bytes, 1), row.used_bytes, map.get_load(id)});
    const PlacementNode& node = nodes_.back();
    if (!node.is_available) continue;
    limit_bytes += node.limit_bytes;
    if (node.level == CapacityLevel::kFull) {
      full_limit_bytes += static_cast<double>(node.limit_bytes);
    } else if (node.level < CapacityLevel::kSlow) {
      unassigned_count -= node.load.replica_count;
    }
    if (node.level < CapacityLevel::kWeak) {
      owner_limit_bytes += static_cast<double>(node.limit_bytes);
    } else {
      weak_fraction_ += 1 / static_cast<double>(available_nodes.size());
    }
    free_bytes += row.get_free_bytes();
  }
  const size_t replica_count = std::max({shard_count * kReplicaCount, available_nodes.size(), size_t{1}});
  free_bytes_per_replica_ = free_bytes / replica_count;
  limit_bytes_per_replica_ = limit_bytes / replica_count;
  replicas_per_byte_ = static_cast<double>(unassigned_count) / full_limit_bytes;
  owned_shards_per_byte_ = static_cast<double>(shard_count) / owner_limit_bytes;
}

const PlacementNode* PlacementTable::find_node(NodeId id) const {
  const auto found = indexes_.find(id);
  return found == indexes_.end() ? nullptr : &nodes_[found->second];
}

bool PlacementTable::are_neighbors(const PlacementNode& first, const PlacementNode& second) const {
  constexpr size_t kNodesPerMinDistance = 8;
  const size_t distance = std::abs(&first - &second);
  return nodes_.size() >= kNodesPerMinDistance &&
         std::min(distance, nodes_.size() - distance) < std::max<size_t>(nodes_.size() / kNodesPerMinDistance, 2);
}

uint64_t PlacementTable::get_free_share_bytes(const PlacementNode& node) const {
  return free_bytes_per_replica_ * (node.load.replica_count + node.incoming_count + 1);
}

MemoryFit PlacementTable::estimate_fit(const PlacementNode& node, uint64_t shard_bytes) const {
  const uint64_t used_bytes = node.used_bytes + shard_bytes;
  for (const MemoryFit fit : {MemoryFit::kAmple, MemoryFit::kTight, MemoryFit::kFull}) {
    if (used_bytes + get_headroom_bytes(fit, node.limit_bytes, get_free_share_bytes(node)) <= node.limit_bytes)
      return fit;
  }
  return used_bytes <= get_repair_limit_bytes(node.limit_bytes) ? MemoryFit::kOverLimit : MemoryFit::kLastResort;
}

int PlacementTable::count_excess_replicas(const PlacementNode& node) const {
  const auto share = static_cast<int>(replicas_per_byte_ * static_cast<double>(node.limit_bytes + 1));
  return node.load.replica_count + node.incoming_count - (share - share_reduction_);
}

}  // namespace coblob::protocol
