#include "protocol/cluster/placement.h"

#include <algorithm>
#include <climits>
#include <tuple>

namespace coblob::protocol {
namespace {

// Each spare is a new heartbeat peer of the other members. So the shards that keep the same members form this many
// batches, with one spare for each. Fewer batches would give a spare over a twelfth of a failed node's replicas.
constexpr size_t kSpareBatchCount = 4;

// In the reference load, the reads and writes of a node's own workers cost it this multiple of its share of the shards.
constexpr double kUnmovableLoad = 1.5;
// An owner gives up a shard for its utilization only if that is higher than the successor's by this factor, which
// exceeds the noise of the scores and weights.
constexpr double kMinUtilizationRatio = 1.15;
constexpr double kMinSheddingScore = 0.25;

// Returns the one of spares, which are equally good, for the batch of request.shard.
MemberChoice choose_batch_spare(const PlacementTable& table, const MemberRequest& request,
                                std::vector<MemberChoice> spares) {
  uint64_t seed = 0;  // The same for any order of members.
  for (const NodeId member : request.members) seed ^= hash_node(member, 0);
  // place_initial_members spaces the shards of the same members evenly, so ranges of shards are equal batches.
  const size_t batch = request.shard * std::min(kSpareBatchCount, spares.size()) / table.get_shard_count();
  const auto chosen = spares.begin() + static_cast<ptrdiff_t>(batch);
  std::ranges::nth_element(spares, chosen, {},
                           [seed](const MemberChoice& spare) { return hash_node(spare.node, seed); });
  return *chosen;
}

// Returns the load of node with shards of added_weight more, relative to its capacity.
double get_utilization(const PlacementTable& table, const PlacementNode& node, double added_weight) {
  const double weight = node.load.owned_shard_count + node.excess_weight + added_weight;
  return (kUnmovableLoad + weight / table.get_ownership_share(node)) / (1 - kCpuLossPerLevel * node.score);
}

// The members that one failure could take together with a node.
struct PlacementConflicts {
  int same_domain_count = 0;
  int neighbor_count = 0;

  bool leaves_one_domain() const { return same_domain_count == kReplicaCount - 1; }
  friend auto operator<=>(const PlacementConflicts&, const PlacementConflicts&) = default;
};

PlacementConflicts get_conflicts(const PlacementTable& table, const PlacementNode& node,
                                 const std::vector<NodeId>& members) {
  PlacementConflicts conflicts;
  for (const NodeId id : members) {
    const PlacementNode* member = table.find_node(id);
    if (member != nullptr && member->domain_index == node.domain_index) ++conflicts.same_domain_count;
    if (member != nullptr && table.are_neighbors(node, *member)) ++conflicts.neighbor_count;
  }
  return conflicts;
}

MemoryFit get_fit(const PlacementTable& table, const MemberRequest& request, const PlacementNode& node) {
  const auto known = request.known_fits.find(node.id);
  const MemoryFit fit =
      known != request.known_fits.end() ? known->second : table.estimate_fit(node, request.shard_bytes);
  return table.is_undersized(node) ? std::max(fit, MemoryFit::kLastResort) : fit;
}

// The threshold is below that of MemoryFit::kTight, so that a move to a node causes no move away from it.
bool is_nearly_full(const PlacementTable& table, const PlacementNode& node) {
  const uint64_t headroom_bytes =
      get_headroom_bytes(MemoryFit::kTight, node.limit_bytes, table.get_free_share_bytes(node)) / 2;
  return table.is_undersized(node) || node.used_bytes + headroom_bytes > node.limit_bytes;
}

// While many nodes are weak, their number keeps changing, and a balance would not last for as long as its copies take.
bool evens_out_replicas(const PlacementTable& table, const PlacementNode& source, const PlacementNode& target) {
  // A source that fell below its share would have to get another replica.
  if (table.count_excess_replicas(source) <= source.outgoing_count) return false;
  return (1 - 4 * table.get_weak_fraction()) *
             get_count_per_byte(source, source.load.replica_count - source.outgoing_count, /*is_source=*/true) >
         get_count_per_byte(target, target.load.replica_count + target.incoming_count, /*is_source=*/false);
}

// Returns the worst fit on target with which a move from source is an improvement, if there is one.
std::optional<MemoryFit> assess_move(const PlacementTable& table, const std::vector<NodeId>& members,
                                     const PlacementNode& source, const PlacementNode& target) {
  const PlacementConflicts before = get_conflicts(table, source, members);
  const PlacementConflicts after = get_conflicts(table, target, members);
  if (before.leaves_one_domain() && !after.leaves_one_domain()) return MemoryFit::kFull;
  if (after.leaves_one_domain() && !before.leaves_one_domain() && !table.is_undersized(source)) return std::nullopt;
  // One full node fails the puts of all its shards, which is worse than two replicas in one domain.
  if (is_nearly_full(table, source) || after.same_domain_count < before.same_domain_count) return MemoryFit::kTight;
  const bool separates_neighbors =
      after < before && get_count_per_byte(target, target.load.replica_count + target.incoming_count - 2, false) <
                            get_count_per_byte(source, source.load.replica_count + 1, true);
  if (!separates_neighbors && (after > before || !evens_out_replicas(table, source, target))) return std::nullopt;
  return std::min(table.estimate_fit(source, 0), MemoryFit::kTight);
}

// Returns a step of about a third of the cycle. An exact third would split the cluster into groups of three nodes, in
// which two nodes take all the load of a failed one.
size_t get_backup_step(size_t node_count) {
  return node_count % kReplicaCount == 0 && node_count >= 9 ? node_count / kReplicaCount - 1
                                                            : (node_count + 1) / kReplicaCount;
}

// Returns preferred_node unless another has fewer conflicts with members; then the least loaded such node.
NodeId choose_initial_backup(const PlacementTable& table, NodeId preferred_node, const std::vector<NodeId>& members) {
  const auto get_cost = [&](const PlacementNode& node) {
    return std::tuple(std::ranges::count(members, node.id), get_conflicts(table, node, members),
                      node.id != preferred_node, node.incoming_count);
  };
  const auto [member_count, conflicts, is_other, backup_count] = get_cost(*table.find_node(preferred_node));
  if (member_count == 0 && conflicts == PlacementConflicts()) return preferred_node;
  return std::ranges::min(table.get_nodes(), {}, get_cost).id;
}

}  // namespace

std::vector<NodeId> place_initial_members(const ClusterMap& map, uint32_t shard_count) {
  const std::vector<NodeId>& cycle = map.get_name_order();
  const size_t step = get_backup_step(cycle.size());
  PlacementTable table(map, shard_count, {}, {}, {});
  // With one failure domain, every node conflicts equally.
  const bool has_domains = table.get_nodes().back().domain_index > 0;
  std::vector<NodeId> all_members;
  for (ShardId shard{}; shard < shard_count; ++shard) {
    std::vector<NodeId> members{cycle[shard % cycle.size()]};
    for (size_t index = 1; index < kReplicaCount; ++index) {
      const NodeId node = cycle[(shard + index * step) % cycle.size()];
      members.push_back(has_domains ? choose_initial_backup(table, node, members) : node);
      ++table.get_node(members.back()).incoming_count;
    }
    // The first backup takes over, so the shards of one owner alternate.
    if (shard / cycle.size() % 2 == 1) std::swap(members[1], members[2]);
    all_members.insert(all_members.end(), members.begin(), members.end());
  }
  return all_members;
}

std::optional<MemberChoice> choose_member(const PlacementTable& table, const MemberRequest& request) {
  if (request.members.size() == kReplicaCount) return std::nullopt;
  using RuleCost = std::pair<MemoryFit, bool>;
  const auto get_cost = [&](const PlacementNode& node, MemoryFit fit) {
    const PlacementConflicts conflicts = get_conflicts(table, node, request.members);
    // Owners choose concurrently from the same table, and would all choose the emptiest node. So all nodes with ample
    // memory and at most their share of the replicas are equal, and the batch decides.
    return std::tuple(RuleCost(std::max(fit, MemoryFit::kFull), conflicts.leaves_one_domain()),
                      std::max(node.level, CapacityLevel::kStrained), !request.reserved_nodes.contains(node.id),
                      fit >= MemoryFit::kFull, conflicts.same_domain_count, !request.data_sources.contains(node.id),
                      node.level, fit, conflicts.neighbor_count, !request.fellow_members.contains(node.id),
                      std::max(table.count_excess_replicas(node), request.min_excess_count));
  };
  std::optional<decltype(get_cost({}, {}))> best_cost;
  std::vector<MemberChoice> best_spares;
  RuleCost best_rule_cost(MemoryFit::kNone, true);
  for (const PlacementNode& node : table.get_nodes()) {
    const bool is_candidate = request.candidates.contains(node.id);
    if (!is_candidate && !request.alternatives.contains(node.id)) continue;
    const MemoryFit fit = get_fit(table, request, node);
    if (fit > request.max_fit || std::ranges::count(request.members, node.id) > 0) continue;
    const auto cost = get_cost(node, fit);
    best_rule_cost = std::min(best_rule_cost, std::get<0>(cost));
    if (!is_candidate || (best_cost && *best_cost < cost)) continue;
    if (std::exchange(best_cost, cost) != cost) best_spares.clear();
    best_spares.push_back({node.id, fit});
  }
  if (!best_cost || std::get<0>(*best_cost) != best_rule_cost) return std::nullopt;
  return choose_batch_spare(table, request, std::move(best_spares));
}

std::optional<MemberChoice> choose_move(const PlacementTable& table, NodeId source, MemberRequest request) {
  const PlacementNode& source_node = *table.find_node(source);
  const auto assess_target = [&](const PlacementNode& node) {
    return assess_move(table, request.members, source_node, node);
  };
  const PlacementConflicts conflicts = get_conflicts(table, source_node, request.members);
  request.candidates.erase(source);
  // An estimate that is too high must not keep a shard in one domain.
  if (conflicts.leaves_one_domain()) request.shard_bytes = 0;
  const auto is_improvement = [&](const PlacementNode& node) {
    return assess_target(node) >= get_fit(table, request, node);
  };
  // While a node lacks an eighth of its share, one that has its share would have to give up the replica again.
  const bool is_replica_needed =
      !is_nearly_full(table, source_node) && std::ranges::any_of(table.get_nodes(), [&](const PlacementNode& node) {
        return node.is_available && node.level == CapacityLevel::kFull &&
               -7 * table.count_excess_replicas(node) > node.load.replica_count + node.incoming_count &&
               std::ranges::count(request.members, node.id) == 0 && is_improvement(node);
      });
  for (const PlacementNode& node : table.get_nodes()) {
    if (!request.candidates.contains(node.id)) continue;
    if (!is_improvement(node) || (is_replica_needed && table.count_excess_replicas(node) >= 0 &&
                                  get_conflicts(table, node, request.members) >= conflicts)) {
      request.candidates.erase(node.id);
    }
  }
  request.min_excess_count = INT_MIN;
  std::optional<MemberChoice> choice = choose_member(table, request);
  if (choice) choice->fit = assess_target(*table.find_node(choice->node)).value_or(choice->fit);
  return choice;
}

NodeId choose_successor(const PlacementTable& table, ShardId shard, double weight, const std::vector<NodeId>& backups) {
  const auto get_cost = [&](NodeId id) {
    const PlacementNode* node = table.find_node(id);
    if (node == nullptr) return std::tuple(true, CapacityLevel::kSlow, Duration(), 0.0, uint64_t{0});
    // A weak successor only has to store the records that give the shard a better one.
    return std::tuple(!node->is_available, std::max(node->level, CapacityLevel::kStrained),
                      node->level >= CapacityLevel::kWeak ? node->round_trip : Duration(),
                      get_utilization(table, *node, weight - 0.25), hash_node(id, shard));
  };
  return std::ranges::min(backups, {}, get_cost);
}

// The fractions of a shard are those of get_count_per_byte.
bool evens_out_ownership(const PlacementTable& table, const PlacementNode& owner, const PlacementNode& successor,
                         double weight) {
  const double ratio = get_utilization(table, owner, -0.75) / get_utilization(table, successor, weight - 0.25);
  if (table.get_weak_fraction() > 0 && owner.score >= kMinSheddingScore && ratio > kMinUtilizationRatio) return true;
  // Weights change all the time. Otherwise each move also evens out the counts, so that the moves end.
  return ratio > 1 &&
         (1 - table.get_weak_fraction()) * get_count_per_byte(owner, owner.load.owned_shard_count, /*is_source=*/true) >
             get_count_per_byte(successor, successor.load.owned_shard_count, /*is_source=*/false);
}

bool may_need_move(const PlacementTable& table, const PlacementNode& source, const std::vector<NodeId>& members,
                   const PlacementNode& emptiest) {
  const PlacementConflicts conflicts = get_conflicts(table, source, members);
  // Three members in fewer domains must have conflicts.
  const int unavoidable_count = kReplicaCount - 1 - static_cast<int>(table.get_nodes().back().domain_index);
  return conflicts.same_domain_count > std::max(unavoidable_count, 0) || conflicts.neighbor_count > 0 ||
         is_nearly_full(table, source) || evens_out_replicas(table, source, emptiest);
}

}  // namespace coblob::protocol
