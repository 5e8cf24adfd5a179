#include "protocol/failover/balancer.h"

namespace coblob::protocol {
namespace {

// Per node: shards that are not fully replicated, including those that the present run proposes.
constexpr int kMaxIncomingShards = 4;
// Per node and run. Each handover makes all nodes revalidate their copies of one shard.
constexpr int kMaxHandovers = 1;
constexpr int kMaxBackupMovesPerRun = 64;
// Each search for a target visits all nodes. This bounds the time for which a run blocks the control thread.
constexpr size_t kMaxNodeVisitsPerRun = 32'768;
// For all slow nodes together: this many handovers, and twice as many replacements of a backup.
constexpr int kMaxHandoversPerEvacuation = 8;
constexpr int kEvacuationsPerRun = 4;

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
  context_.health.erase_memory_rows(context_.map.get_ended_nodes());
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
  if (plan.allowances.size() < kReplicaCount) return;
  const auto get_load = [&](const auto& entry) {
    const PlacementNode& row = plan.table.get_node(entry.first);
    return get_count_per_byte(row, row.load.replica_count, /*is_source=*/false);
  };
  // A copy, because other nodes remain as empty after this one has got its replicas.
  const PlacementNode emptiest = plan.table.get_node(std::ranges::min_element(plan.allowances, {}, get_load)->first);
  const size_t max_search_count = kMaxNodeVisitsPerRun / plan.table.get_nodes().size();
  size_t search_count = 0;
  int move_count = 0;
  // The start is random, so that shards whose moves are refused do not block the others.
  const std::vector<ShardUpdate>& shards = context_.map.get_shards();
  const size_t start = random_() % shards.size();
  for (size_t offset = 0; offset < shards.size() && move_count < kMaxBackupMovesPerRun; ++offset) {
    const ShardUpdate& update = shards[(start + offset) % shards.size()];
    const std::vector<NodeId> nodes = update.record.get_nodes();
    const bool is_stable = update.record.is_fully_replicated() &&
                           std::ranges::all_of(nodes, [&](NodeId node) { return plan.allowances.contains(node); });
    if (!is_stable || move_ownership(update, plan)) continue;
    for (size_t index = 1; index < kReplicaCount && search_count < max_search_count; ++index) {
      const std::vector<NodeId> other_members{nodes[0], nodes[kReplicaCount - index]};
      if (!may_need_move(plan.table, plan.table.get_node(nodes[index]), other_members, emptiest)) continue;
      ++search_count;
      if (!move_backup(update, nodes[index], other_members, plan)) continue;
      ++move_count;
      break;
    }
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
  Plan plan{context_.make_placement_table()};
  for (const NodeId node : available_nodes.to_vector()) {
    Time& start = availability_starts_.try_emplace(node, context_.now).first->second;
    const int incoming_count = incoming_counts[node];
    if (incoming_count > 0 && formerly_slow_nodes_.contains(node)) start = context_.now;
    const auto backoff = backoffs_.find(node);
    if (context_.now - start < context_.config.rebalance_delay ||
        (backoff != backoffs_.end() && backoff->second.is_active(context_.now)) ||
        plan.table.find_node(node) == nullptr) {
      continue;
    }
    plan.allowances[node] = {kMaxIncomingShards - incoming_count, kMaxHandovers};
    if (incoming_count < kMaxIncomingShards) plan.targets.insert(node);
  }
  return plan;
}

// A node that was slow must stay healthy for another rebalance_delay after each shard that it has copied or taken over.
void Balancer::record_new_role(NodeId node, Plan& plan) {
  if (!formerly_slow_nodes_.contains(node)) return;
  plan.allowances[node] = {};
  plan.targets.erase(node);
  availability_starts_[node] = context_.now;
}

bool Balancer::move_ownership(const ShardUpdate& update, Plan& plan) {
  const auto get_load = [&](const ShardMember& member, bool is_source = false) {
    const PlacementNode& node = plan.table.get_node(member.node);
    return get_count_per_byte(node, node.load.owned_shard_count, is_source);
  };
  const ShardMember& owner = update.record.members.front();
  const ShardMember& target = *std::ranges::min_element(update.record.members, {}, get_load);
  Allowance& allowance = plan.allowances[target.node];
  if (get_load(owner, /*is_source=*/true) <= get_load(target) || allowance.handover_count <= 0) return false;
  --allowance.handover_count;
  record_new_role(target.node, plan);
  --plan.table.get_node(owner.node).load.owned_shard_count;
  ++plan.table.get_node(target.node).load.owned_shard_count;
  router_.send_message(owner.node, MoveProposal{update.shard, update.record.epoch, owner.node, target.node});
  return true;
}

bool Balancer::move_backup(const ShardUpdate& update, NodeId source, const std::vector<NodeId>& other_members,
                           Plan& plan) {
  PlacementNode& source_node = plan.table.get_node(source);
  // Only the members know the size of a shard. The target refuses one that is too large, and the next run tries others.
  const uint64_t shard_bytes = source_node.used_bytes / (source_node.load.replica_count - source_node.outgoing_count);
  const std::optional<MemberChoice> target =
      choose_move(plan.table, source, {update.shard, shard_bytes, other_members, plan.targets});
  if (!target) return false;
  source_node.used_bytes -= shard_bytes;
  ++source_node.outgoing_count;
  plan.table.get_node(target->node).used_bytes += shard_bytes;
  ++plan.table.get_node(target->node).incoming_count;
  if (--plan.allowances[target->node].replica_count <= 0) plan.targets.erase(target->node);
  record_new_role(target->node, plan);
  router_.send_message(update.record.get_owner(),
                       MoveProposal{update.shard, update.record.epoch, source, target->node, target->fit});
  return true;
}

}  // namespace coblob::protocol
