#include "protocol/cluster/placement.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace coblob::protocol {
namespace {

// Each spare is a new heartbeat peer of the other members. So the shards that keep the same members form this many
// batches, with one spare for each. Fewer batches would give a spare over a twelfth of a failed node's replicas.
constexpr uint64_t kSpareBatchCount = 4;
// A smaller cluster has too few candidates to spread the batches, and few peers in any case.
constexpr size_t kMinNodeCountForBatches = 32;

// Returns a pseudo-random order of the spares for shard, in which the lowest rank is the best.
std::pair<bool, uint64_t> get_spare_rank(const ClusterMap& map, ShardId shard, const std::vector<NodeId>& members,
                                         NodeId spare) {
  if (map.get_node_count() < kMinNodeCountForBatches) return {false, hash_node(spare, shard)};
  // place_initial_members spaces the shards of the same members evenly, so ranges of shards are equal batches.
  const uint64_t batch = shard * kSpareBatchCount / map.get_shards().size();
  uint64_t seed = 0;  // The same for any order of members.
  for (const NodeId member : members) seed ^= hash_node(member, batch);
  // Each batch prefers other nodes, so that fewer batches choose the same one.
  return {spare % kSpareBatchCount != batch, hash_node(spare, seed)};
}

// Returns a step of about a third of the cycle. An exact third would split the cluster into groups of three nodes, in
// which two nodes take all the load of a failed one.
size_t get_backup_step(size_t node_count) {
  return node_count % kReplicaCount == 0 && node_count >= 9 ? node_count / kReplicaCount - 1
                                                            : (node_count + 1) / kReplicaCount;
}

// Returns preferred_node unless another has fewer conflicts with members; then the least loaded such node.
NodeId choose_initial_backup(const ClusterMap& map, NodeId preferred_node, const std::vector<NodeId>& members,
                             std::map<NodeId, size_t>& backup_counts) {
  const auto get_conflicts = [&](NodeId node) {
    return std::pair(std::ranges::count(members, node), get_placement_conflicts(map, node, members));
  };
  if (get_conflicts(preferred_node) == std::pair(ptrdiff_t{0}, PlacementConflicts())) return preferred_node;
  return std::ranges::min(map.get_name_order(), {}, [&](NodeId node) {
    return std::tuple(get_conflicts(node), node != preferred_node, backup_counts[node]);
  });
}

}  // namespace

std::vector<NodeId> place_initial_members(const ClusterMap& map, uint32_t shard_count) {
  const std::vector<NodeId>& cycle = map.get_name_order();
  const size_t step = get_backup_step(cycle.size());
  // With one failure domain, every node conflicts equally.
  const bool has_domains = map.find_node(cycle.front())->failure_domain != map.find_node(cycle.back())->failure_domain;
  std::map<NodeId, size_t> backup_counts;
  std::vector<NodeId> all_members;
  for (ShardId shard{}; shard < shard_count; ++shard) {
    std::vector<NodeId> members{cycle[shard % cycle.size()]};
    for (size_t index = 1; index < kReplicaCount; ++index) {
      const NodeId node = cycle[(shard + index * step) % cycle.size()];
      members.push_back(has_domains ? choose_initial_backup(map, node, members, backup_counts) : node);
      ++backup_counts[members.back()];
    }
    // The first backup takes over, so the shards of one owner alternate.
    if (shard / cycle.size() % 2 == 1) std::swap(members[1], members[2]);
    all_members.insert(all_members.end(), members.begin(), members.end());
  }
  return all_members;
}

PlacementConflicts get_placement_conflicts(const ClusterMap& map, NodeId candidate, const std::vector<NodeId>& nodes) {
  constexpr size_t kNodesPerMinDistance = 8;
  const size_t node_count = map.get_name_order().size();
  const size_t min_distance =
      node_count < kNodesPerMinDistance ? 0 : std::max<size_t>(node_count / kNodesPerMinDistance, 2);
  const NodeRecord* candidate_record = map.find_node(candidate);
  PlacementConflicts conflicts;
  for (const NodeId node : nodes) {
    const NodeRecord* record = map.find_node(node);
    if (candidate_record == nullptr || record == nullptr) continue;
    if (record->failure_domain == candidate_record->failure_domain) ++conflicts.same_domain_count;
    if (map.get_name_distance(candidate, node) < min_distance) ++conflicts.neighbor_count;
  }
  return conflicts;
}

NodeId choose_spare(const ClusterMap& map, ShardId shard, const std::vector<NodeId>& members,
                    const NodeSet& candidates) {
  const NodeSet data_sources(map.get_data_sources(shard));
  const size_t node_count = candidates.size() + members.size();
  const auto mean_replica_count = static_cast<int>(map.get_shards().size() * kReplicaCount / node_count);
  return std::ranges::min(candidates.to_vector(), {}, [&](NodeId node) {
    // Owners choose concurrently from the same loads, and would all choose the emptiest node. So loads up to the mean
    // are equal, and the rank decides.
    const PlacementConflicts conflicts = get_placement_conflicts(map, node, members);
    return std::tuple(conflicts.same_domain_count, !data_sources.contains(node), conflicts.neighbor_count,
                      std::max(map.get_load(node).replica_count, mean_replica_count),
                      get_spare_rank(map, shard, members, node));
  });
}

}  // namespace coblob::protocol
