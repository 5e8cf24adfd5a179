#include "protocol/placement.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace coblob::protocol {
namespace {

// Ring distances from the owner to its backups. Successive shards of one owner use successive rows.
constexpr std::array<std::array<size_t, kReplicaCount - 1>, 2> kBackupDistances{{{1, 2}, {2, 1}}};

// Returns the roster in an order that spreads the nodes of each failure domain evenly.
std::vector<NodeId> build_ring(const ClusterMap& map) {
  std::map<std::string, std::vector<NodeId>> domains;
  for (const NodeId node : map.get_sorted_roster()) domains[map.find_node(node)->failure_domain].push_back(node);
  std::multimap<double, NodeId> positions;
  for (const auto& [domain, nodes] : domains) {
    for (size_t index = 0; index < nodes.size(); ++index) {
      positions.emplace((static_cast<double>(index) + 0.5) / static_cast<double>(nodes.size()), nodes[index]);
    }
  }
  std::vector<NodeId> ring;
  ring.reserve(positions.size());
  for (const auto& [position, node] : positions) ring.push_back(node);
  return ring;
}

// Returns the first node from start_index on that is not in members and has the fewest domain conflicts with them.
NodeId find_backup(const ClusterMap& map, const std::vector<NodeId>& ring, size_t start_index,
                   const std::vector<NodeId>& members) {
  constexpr size_t kMaxSearchDistance = 8;
  NodeId best_node = kNoNode;
  size_t best_conflict_count = kReplicaCount;
  for (size_t distance = 0; distance < kMaxSearchDistance && best_conflict_count > 0; ++distance) {
    const NodeId node = ring[(start_index + distance) % ring.size()];
    const size_t conflict_count = count_domain_conflicts(map, node, members);
    if (conflict_count < best_conflict_count && std::ranges::count(members, node) == 0) {
      best_node = node;
      best_conflict_count = conflict_count;
    }
  }
  return best_node;
}

}  // namespace

std::vector<NodeId> place_initial_members(const ClusterMap& map, uint32_t shard_count) {
  const std::vector<NodeId> ring = build_ring(map);
  std::vector<NodeId> all_members;
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    std::vector<NodeId> members{ring[shard % ring.size()]};
    for (const size_t distance : kBackupDistances[shard / ring.size() % kBackupDistances.size()]) {
      members.push_back(find_backup(map, ring, shard + distance, members));
    }
    all_members.insert(all_members.end(), members.begin(), members.end());
  }
  return all_members;
}

size_t count_domain_conflicts(const ClusterMap& map, NodeId candidate, const std::vector<NodeId>& nodes) {
  const NodeRecord* candidate_record = map.find_node(candidate);
  return std::ranges::count_if(nodes, [&](NodeId node) {
    const NodeRecord* record = map.find_node(node);
    return candidate_record != nullptr && record != nullptr &&
           record->failure_domain == candidate_record->failure_domain;
  });
}

NodeId choose_spare(const ClusterMap& map, ShardId shard, const std::vector<NodeId>& members,
                    const NodeSet& candidates) {
  const NodeSet data_sources(map.get_data_sources(shard));
  const size_t node_count = candidates.size() + members.size();
  const auto mean_replica_count = static_cast<int>(map.get_shards().size() * kReplicaCount / node_count);
  return std::ranges::min(candidates.to_vector(), {}, [&](NodeId node) {
    // Owners choose concurrently from the same loads, and would all choose the emptiest node. So loads up to the mean
    // are equal, and the hash decides.
    return std::tuple(count_domain_conflicts(map, node, members), !data_sources.contains(node),
                      std::max(map.get_load(node).replica_count, mean_replica_count), hash_node(node, shard));
  });
}

}  // namespace coblob::protocol
