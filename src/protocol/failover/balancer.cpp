#include "protocol/failover/balancer.h"

namespace coblob::protocol {
namespace {

// Per node: shards that are not fully replicated, including those that the present run proposes.
constexpr int kMaxIncomingShards = 4;
// Per node and run.
constexpr int kMaxHandovers = 1;
constexpr int kMaxBackupMovesPerRun = 64;
// Each search for a target visits all nodes. This bounds the time for which a run blocks the control thread.
constexpr size_t kMaxNodeVisitsPerRun = 32'768;
// For all weak nodes together. A handover copies no data, so a large cluster makes more of them.
constexpr size_t kMaxReplacementsPerRelief = 16;
constexpr size_t kMinHandoversPerRelief = 8;
constexpr size_t kNodesPerHandover = 32;
constexpr int kReliefsPerRun = 4;

}  // namespace

void Balancer::run_timers(bool is_elected) {
  // Writes are waiting for a node that has just become slow.
  if (context_.now < next_run_time_ && relieved_nodes_.contains_all(context_.health.get_slow_nodes())) return;
  relieved_nodes_ = context_.health.get_slow_nodes();
  next_run_time_ = context_.now + context_.get_retry_timeout(0);
  record_failures();
  expire_moves();
  if (!is_elected) return availability_starts_.clear();
  relieve_weak_nodes();
  if (run_count_++ % kReliefsPerRun != 0) return;
  // The substitutes of a restarting node have too many replicas, and its successor too few, until it has rejoined.
  const Time restart_timeout_time = context_.now + get_restart_timeout(context_.config);
  pause_end_time_ = context_.map.has_substitutes() ? std::min(pause_end_time_, restart_timeout_time) : kDistantFuture;
  if (pause_end_time_ == kDistantFuture || context_.now >= pause_end_time_) balance_shards();
}

// Runs on every node, because any can become the balancer.
void Balancer::record_failures() {
  const NodeSet& roster = context_.map.get_replica_candidates();
  const NodeSet& weak_nodes = context_.health.get_weak_nodes();
  formerly_weak_nodes_ |= weak_nodes;
  formerly_weak_nodes_ &= roster;
  context_.health.erase_memory_rows(context_.map.get_ended_nodes());
  // The score of a weak node has a backoff.
  for (const NodeId node : (previous_members_ - context_.map.get_members() - weak_nodes).to_vector())
    backoffs_[node].record_failure(context_.config.rebalance_delay, context_.now);
  previous_members_ = context_.map.get_members();
  std::erase_if(backoffs_, [&](const auto& entry) { return !roster.contains(entry.first); });
}

void Balancer::expire_moves() {
  for (auto next = pending_moves_.begin(); next != pending_moves_.end();) {
    auto& [shard, move] = *next;
    const ShardRecord& record = context_.map.get_record(shard);
    // The change of members follows its intent.
    if (record.epoch == move.epoch + 1 && record.is_intent()) {
      move.epoch = record.epoch;
      move.expiry = context_.now + get_move_timeout();
    }
    next = record.epoch != move.epoch || context_.now >= move.expiry ? pending_moves_.erase(next) : std::next(next);
  }
}

PlacementTable Balancer::make_table() const {
  PlacementTable table = context_.make_placement_table();
  for (const auto& [shard, move] : pending_moves_) apply_move(move, table);
  return table;
}

void Balancer::apply_move(const PendingMove& move, PlacementTable& table) {
  if (table.find_node(move.from) == nullptr || table.find_node(move.to) == nullptr) return;
  PlacementNode& source = table.get_node(move.from);
  PlacementNode& target = table.get_node(move.to);
  if (move.moves_owner) {
    --source.load.owned_shard_count;
    ++target.load.owned_shard_count;
    return;
  }
  source.used_bytes -= std::min(move.shard_bytes, source.used_bytes);
  ++source.outgoing_count;
  target.used_bytes += move.shard_bytes;
  ++target.incoming_count;
}

void Balancer::record_move(const ShardUpdate& update, PendingMove move, PlacementTable& table) {
  move.epoch = update.record.epoch;
  move.expiry = context_.now + get_move_timeout();
  apply_move(move, table);
  pending_moves_[update.shard] = move;
}

void Balancer::relieve_weak_nodes() {
  if ((context_.health.get_weak_nodes() & context_.map.get_members()).empty()) return;
  std::vector<const ShardUpdate*> updates;
  for (const ShardUpdate& update : context_.map.get_shards()) {
    const auto is_slow = [this](const ShardMember& member) { return context_.health.is_slow(member.node); };
    if (context_.health.is_weak(update.record.get_owner()) || std::ranges::any_of(update.record.members, is_slow))
      updates.push_back(&update);
  }
  if (updates.empty()) return;
  // The order is random, so that shards whose moves are refused do not block the others.
  std::ranges::shuffle(updates, random_);
  PlacementTable table = make_table();
  size_t replacement_budget = kMaxReplacementsPerRelief;
  // A weak owner that needs a successor delays reads, and must not wait for the replicas of all slow nodes.
  size_t successor_budget = kMaxReplacementsPerRelief;
  size_t handover_budget = kMinHandoversPerRelief + table.get_nodes().size() / kNodesPerHandover;
  for (const ShardUpdate* update : updates) {
    const ShardRecord& record = update->record;
    // A second successor would compete with the first, so a pending handover is only repeated.
    const auto pending = pending_moves_.find(update->shard);
    const bool is_repeated = pending != pending_moves_.end() && pending->second.moves_owner &&
                             context_.health.is_weak(pending->second.from) &&
                             !context_.health.is_weak(pending->second.to);
    const std::optional<PendingMove> move = is_repeated ? pending->second : choose_relief(*update, table);
    if (!move) continue;
    size_t& spare_budget = context_.health.is_weak(record.get_owner()) ? successor_budget : replacement_budget;
    size_t& budget = move->moves_owner ? handover_budget : spare_budget;
    if (budget == 0) continue;
    --budget;
    if (!is_repeated) record_move(*update, *move, table);
    router_.send_message(move->moves_owner ? move->to : record.get_owner(),
                         MoveProposal{update->shard, record.epoch, move->from});
  }
}

std::optional<Balancer::PendingMove> Balancer::choose_relief(const ShardUpdate& update,
                                                             const PlacementTable& table) const {
  const ShardRecord& record = update.record;
  const auto get_level = [this](NodeId node) { return context_.health.get_capacity_level(node); };
  const NodeId owner = record.get_owner();
  std::vector<NodeId> backups = record.get_nodes();
  backups.erase(backups.begin());
  if (backups.empty()) return std::nullopt;
  const NodeId worst_backup = std::ranges::max(backups, {}, get_level);
  const PendingMove replacement{worst_backup};
  if (get_level(owner) < CapacityLevel::kWeak) return replacement;

  // The newest member may not be complete.
  const bool are_all_complete = record.is_fully_replicated() || record.is_intent();
  if (!are_all_complete && backups.size() > 1)
    backups.erase(std::ranges::max_element(backups, {}, [&](NodeId node) {
      return std::ranges::find(record.members, node, &ShardMember::node)->join_epoch;
    }));
  const PlacementNode* successor = table.find_node(choose_successor(table, update.shard, backups));
  const bool is_better = successor != nullptr && successor->is_available && successor->level < get_level(owner);
  const bool has_weak_backup = get_level(worst_backup) >= CapacityLevel::kWeak;
  // Without a backup that has capacity left, the shard first gets one, unless writes are waiting for its owner.
  if (is_better && (get_level(owner) == CapacityLevel::kSlow || can_own_another_shard(table, *successor) ||
                    (are_all_complete && !has_weak_backup))) {
    return PendingMove{owner, successor->id, /*moves_owner=*/true};
  }
  return has_weak_backup && (are_all_complete || get_level(worst_backup) == CapacityLevel::kSlow)
             ? std::optional(replacement)
             : std::nullopt;
}

void Balancer::balance_shards() {
  Plan plan = make_plan();
  if (plan.allowances.size() < kReplicaCount) return;
  const auto get_load = [&](const auto& entry) {
    const PlacementNode& row = plan.table.get_node(entry.first);
    return std::pair(row.level,
                     get_count_per_byte(row, row.load.replica_count + row.incoming_count, /*is_source=*/false));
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
    const bool is_stable = update.record.is_fully_replicated() && !pending_moves_.contains(update.shard) &&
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
    if (record.is_fully_replicated() || record.is_intent()) continue;
    // A shard that is or was read-only may be waiting for memory that only moves can free.
    if (record.members.size() < kReplicaCount || record.history.back().nodes.size() < kReplicaCount) continue;
    ++incoming_counts[record.members.back().node];
  }
  Plan plan{make_table()};
  for (const NodeId node : available_nodes.to_vector()) {
    const Time start = availability_starts_.try_emplace(node, context_.now).first->second;
    const PlacementNode* row = plan.table.find_node(node);
    const auto backoff = backoffs_.find(node);
    if (context_.now - start < context_.config.rebalance_delay || row == nullptr ||
        (backoff != backoffs_.end() && backoff->second.is_active(context_.now))) {
      continue;
    }
    const int incoming_count = incoming_counts[node] + row->incoming_count;
    plan.allowances[node] = {kMaxIncomingShards - incoming_count, kMaxHandovers};
    if (incoming_count < kMaxIncomingShards) plan.targets.insert(node);
    if (incoming_count > 0) record_new_role(node, plan);
    if (row->level != CapacityLevel::kFull ||
        gain_times_.get_time(node) + context_.config.rebalance_delay > context_.now)
      plan.deny_shards(node);
  }
  return plan;
}

// A node that was weak must keep its full capacity for rebalance_delay after each shard that it has copied or taken.
void Balancer::record_new_role(NodeId node, Plan& plan) {
  if (!formerly_weak_nodes_.contains(node)) return;
  gain_times_.erase_times_before(context_.now - context_.config.rebalance_delay);
  gain_times_.raise_times(NodeSet({node}), context_.now);
  plan.deny_shards(node);
}

bool Balancer::move_ownership(const ShardUpdate& update, Plan& plan) {
  std::vector<NodeId> backups = update.record.get_nodes();
  const PlacementNode& owner = plan.table.get_node(backups.front());
  backups.erase(backups.begin());
  const PlacementNode& target = plan.table.get_node(choose_successor(plan.table, update.shard, backups));
  Allowance& allowance = plan.allowances[target.id];
  if (!evens_out_ownership(plan.table, owner, target) || allowance.handover_count <= 0) return false;
  --allowance.handover_count;
  record_new_role(target.id, plan);
  record_move(update, {owner.id, target.id, /*moves_owner=*/true}, plan.table);
  router_.send_message(owner.id, MoveProposal{update.shard, update.record.epoch, owner.id, target.id});
  return true;
}

bool Balancer::move_backup(const ShardUpdate& update, NodeId source, const std::vector<NodeId>& other_members,
                           Plan& plan) {
  const PlacementNode& source_node = plan.table.get_node(source);
  // Only the members know the size of a shard. The target refuses one that is too large, and the next run tries others.
  const uint64_t shard_bytes = source_node.used_bytes / (source_node.load.replica_count - source_node.outgoing_count);
  const std::optional<MemberChoice> target =
      choose_move(plan.table, source, {update.shard, shard_bytes, other_members, plan.targets});
  if (!target) return false;
  record_move(update, {source, target->node, /*moves_owner=*/false, shard_bytes}, plan.table);
  if (--plan.allowances[target->node].replica_count <= 0) plan.targets.erase(target->node);
  record_new_role(target->node, plan);
  router_.send_message(update.record.get_owner(),
                       MoveProposal{update.shard, update.record.epoch, source, target->node, target->fit});
  return true;
}

}  // namespace coblob::protocol
