#include "protocol/failover/balancer.h"

#include <set>

#include "protocol/cluster/placement.h"

namespace coblob::protocol {
namespace {

// Per node: shards that are not fully replicated, including those that the present run proposes.
constexpr int kMaxIncomingShards = 4;
// Per node and run. Each handover makes all nodes revalidate their copies of one shard.
constexpr int kMaxHandovers = 1;
constexpr int kMaxBackupMovesPerRun = 64;
// For all slow nodes together: this many handovers, and twice as many replacements of a backup.
constexpr int kMaxHandoversPerEvacuation = 8;
constexpr int kEvacuationsPerRun = 4;

// Counts at most kReplicaCount.
size_t count_failure_domains(const ClusterMap& map, const std::vector<NodeId>& nodes) {
  std::set<std::string_view> domains;
  for (auto node = nodes.begin(); node != nodes.end() && domains.size() < kReplicaCount; ++node)
    domains.insert(map.find_node(*node)->failure_domain);
  return domains.size();
}

}  // namespace

void Balancer::run_timers(bool is_elected) {
  // Writes are waiting for a node that has just become slow.
  if (context_.now < next_run_time_ && evacuated_nodes_.contains_all(context_.health.get_slow_nodes())) return;
  evacuated_nodes_ = context_.health.get_slow_nodes();
  next_run_time_ = context_.now + context_.get_retry_timeout(0);
  record_failures();
  if (!is_elected) return availability_starts_.clear();
  evacuate_slow_nodes();
  if (run_count_++ % kEvacuationsPerRun == 0) balance_shards();
}

// Runs on every node, because any can become the balancer.
void Balancer::record_failures() {
  const NodeSet& roster = context_.map.get_replica_candidates();
  formerly_slow_nodes_ |= context_.health.get_slow_nodes();
  formerly_slow_nodes_ &= roster;
  // A slow node has a backoff at the roots.
  for (const NodeId node :
       (previous_members_ - context_.map.get_members() - context_.health.get_slow_nodes()).to_vector())
    backoffs_[node].record_failure(context_.config.rebalance_delay, context_.now);
  previous_members_ = context_.map.get_members();
  std::erase_if(backoffs_, [&](const auto& entry) { return !roster.contains(entry.first); });
}

void Balancer::evacuate_slow_nodes() {
  const NodeSet slow_members = context_.health.get_slow_nodes() & context_.map.get_members();
  if (slow_members.empty()) return;
  std::vector<MoveProposal> handovers;
  std::vector<MoveProposal> replacements;
  for (const auto& [shard, revision, record] : context_.map.get_shards()) {
    const auto member = std::ranges::find_if(
        record.members, [&](const ShardMember& candidate) { return slow_members.contains(candidate.node); });
    if (member == record.members.end()) continue;
    (member == record.members.begin() ? handovers : replacements).push_back({shard, record.epoch, member->node});
  }
  // The choice is random, so that shards whose moves are refused do not block the others.
  std::vector<MoveProposal> moves;
  std::ranges::sample(handovers, std::back_inserter(moves), kMaxHandoversPerEvacuation, random_);
  std::ranges::sample(replacements, std::back_inserter(moves), 2 * kMaxHandoversPerEvacuation, random_);
  for (const MoveProposal& move : moves) {
    const NodeId owner = context_.map.get_record(move.shard).get_owner();
    router_.send_message(move.from == owner ? choose_successor(move.shard) : owner, move);
  }
}

// Returns the member that is to replace the slow owner of shard. An earlier member is more likely to be complete.
NodeId Balancer::choose_successor(ShardId shard) const {
  const ShardRecord& record = context_.map.get_record(shard);
  const bool are_all_complete = record.is_fully_replicated() || record.is_intent();
  const auto get_cost = [&](const ShardMember& member) {
    return std::tuple(context_.health.is_slow(member.node), are_all_complete ? kNoEpoch : member.join_epoch,
                      context_.map.get_load(member.node).owned_shard_count, hash_node(member.node, shard));
  };
  return std::ranges::min(record.members, {}, get_cost).node;
}

void Balancer::balance_shards() {
  Plan plan = make_plan();
  if (plan.size() < kReplicaCount) return;
  const uint64_t seed = random_();
  Targets targets = choose_targets(plan, seed);
  std::vector<NodeId> nodes;
  for (const auto& [node, node_plan] : plan) nodes.push_back(node);
  const size_t domain_count = count_failure_domains(context_.map, nodes);
  int move_count = 0;
  // The start is random, so that shards whose moves are refused do not block the others.
  const std::vector<ShardUpdate>& shards = context_.map.get_shards();
  for (size_t offset = 0; offset < shards.size() && move_count < kMaxBackupMovesPerRun; ++offset) {
    const ShardUpdate& update = shards[(seed % shards.size() + offset) % shards.size()];
    const bool is_stable = update.record.is_fully_replicated() &&
                           std::ranges::all_of(update.record.members,
                                               [&](const ShardMember& member) { return plan.contains(member.node); });
    if (!is_stable || move_ownership(update, plan)) continue;
    if (!move_backup(update, plan, targets) && !separate_neighbors(update, plan, domain_count)) continue;
    targets = choose_targets(plan, seed);
    ++move_count;
  }
}

Balancer::Plan Balancer::make_plan() {
  const NodeSet available_nodes = context_.get_healthy_nodes();
  std::erase_if(availability_starts_, [&](const auto& entry) { return !available_nodes.contains(entry.first); });
  std::map<NodeId, int> incoming_counts;
  for (const auto& [shard, revision, record] : context_.map.get_shards()) {
    if (record.is_fully_replicated()) continue;
    // A shard that is or was read-only may be waiting for memory that only moves can free.
    if (record.members.size() < kReplicaCount || record.history.back().nodes.size() < kReplicaCount) continue;
    ++incoming_counts[record.members.back().node];
  }
  Plan plan;
  for (const NodeId node : available_nodes.to_vector()) {
    Time& start = availability_starts_.try_emplace(node, context_.now).first->second;
    const int incoming_count = incoming_counts[node];
    if (incoming_count > 0 && formerly_slow_nodes_.contains(node)) start = context_.now;
    const auto backoff = backoffs_.find(node);
    if (context_.now - start < context_.config.rebalance_delay ||
        (backoff != backoffs_.end() && backoff->second.is_active(context_.now))) {
      continue;
    }
    plan[node] = {context_.map.get_load(node), kMaxIncomingShards - incoming_count, kMaxHandovers};
  }
  return plan;
}

Balancer::Targets Balancer::choose_targets(const Plan& plan, uint64_t seed) const {
  const auto get_cost = [&](NodeId node) {
    const NodePlan& node_plan = plan.at(node);
    return std::tuple(node_plan.replica_allowance <= 0, node_plan.get_max_replica_count(), hash_node(node, seed));
  };
  Targets targets{plan.begin()->first};
  for (const auto& [node, node_plan] : plan) {
    targets.in_cluster = std::ranges::min(targets.in_cluster, node, {}, get_cost);
    const auto [entry, is_first] = targets.by_domain.try_emplace(context_.map.find_node(node)->failure_domain, node);
    if (!is_first) entry->second = std::ranges::min(entry->second, node, {}, get_cost);
  }
  return targets;
}

// A node that was slow must stay healthy for another rebalance_delay after each shard that it has copied or taken over.
void Balancer::record_new_role(NodeId node, Plan& plan) {
  if (!formerly_slow_nodes_.contains(node)) return;
  plan.at(node).replica_allowance = plan.at(node).handover_allowance = 0;
  availability_starts_[node] = context_.now;
}

bool Balancer::move_ownership(const ShardUpdate& update, Plan& plan) {
  const auto get_count = [&](const ShardMember& member) -> int& { return plan.at(member.node).load.owned_shard_count; };
  const ShardMember& owner = update.record.members.front();
  const ShardMember& target = *std::ranges::min_element(update.record.members, {}, get_count);
  if (get_count(owner) - get_count(target) < 2 || plan.at(target.node).handover_allowance <= 0) return false;
  --plan.at(target.node).handover_allowance;
  record_new_role(target.node, plan);
  --get_count(owner);
  ++get_count(target);
  router_.send_message(owner.node, MoveProposal{update.shard, update.record.epoch, owner.node, target.node});
  return true;
}

// A move must even out the counts whichever other moves are refused, or the next run could reverse it.
bool Balancer::move_backup(const ShardUpdate& update, Plan& plan, const Targets& targets) {
  const ShardRecord& record = update.record;
  for (size_t index = 1; index < kReplicaCount; ++index) {
    const NodeId source = record.members[index].node;
    // The emptiest node of the cluster can be in the failure domain of another member of each of the source's shards.
    const NodeId domain_target = targets.by_domain.at(context_.map.find_node(source)->failure_domain);
    for (const NodeId target : {targets.in_cluster, domain_target}) {
      const NodePlan& target_plan = plan.at(target);
      if (target_plan.replica_allowance <= 0 || record.has_member(target) ||
          plan.at(source).get_min_replica_count() - target_plan.get_max_replica_count() < 2) {
        continue;
      }
      const std::vector<NodeId> other_nodes{record.get_owner(), record.members[kReplicaCount - index].node};
      if (get_placement_conflicts(context_.map, target, other_nodes) >
          get_placement_conflicts(context_.map, source, other_nodes))
        continue;
      propose_backup_move(update, plan, source, target);
      return true;
    }
  }
  return false;
}

// Returns true if members of the shard are neighbors or needlessly share a failure domain, because the search for a
// target takes O(nodes).
bool Balancer::separate_neighbors(const ShardUpdate& update, Plan& plan, size_t domain_count) {
  const ShardRecord& record = update.record;
  bool has_neighbors = false;
  for (size_t index = 1; index < kReplicaCount; ++index) {
    const NodeId source = record.members[index].node;
    const std::vector<NodeId> other_nodes{record.get_owner(), record.members[kReplicaCount - index].node};
    const PlacementConflicts conflicts = get_placement_conflicts(context_.map, source, other_nodes);
    const bool lacks_domain =
        conflicts.same_domain_count > 0 && count_failure_domains(context_.map, record.get_nodes()) < domain_count;
    if (conflicts.neighbor_count == 0 && !lacks_domain) continue;
    has_neighbors = true;
    const auto get_cost = [&](const Plan::value_type& entry) {
      const auto& [node, node_plan] = entry;
      const PlacementConflicts node_conflicts = get_placement_conflicts(context_.map, node, other_nodes);
      // Distinct failure domains matter more than even counts.
      const bool is_unfit = record.has_member(node) || node_plan.replica_allowance <= 0 ||
                            (node_conflicts.same_domain_count >= conflicts.same_domain_count &&
                             node_plan.load.replica_count > plan.at(source).load.replica_count + 1);
      return std::tuple(is_unfit, node_conflicts, node_plan.load.replica_count, hash_node(node, record.get_owner()));
    };
    const auto best = std::ranges::min_element(plan, {}, get_cost);
    if (const auto cost = get_cost(*best); std::get<0>(cost) || std::get<1>(cost) >= conflicts) continue;
    propose_backup_move(update, plan, source, best->first);
    break;
  }
  return has_neighbors;
}

void Balancer::propose_backup_move(const ShardUpdate& update, Plan& plan, NodeId source, NodeId target) {
  --plan.at(source).load.replica_count;
  ++plan.at(source).removed_count;
  ++plan.at(target).load.replica_count;
  ++plan.at(target).added_count;
  --plan.at(target).replica_allowance;
  record_new_role(target, plan);
  router_.send_message(update.record.get_owner(), MoveProposal{update.shard, update.record.epoch, source, target});
}

}  // namespace coblob::protocol
