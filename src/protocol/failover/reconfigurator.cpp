#include "protocol/failover/reconfigurator.h"

namespace coblob::protocol {
namespace {

// A succession holds from the first epoch of a membership, so that the owner and a later recovery agree on it.
void record_successions(const ClusterMap& map, ShardRecord& record) {
  if (record.members.size() == kReplicaCount || record.membership_epoch != record.epoch) return;
  for (const NodeId holder : record.get_data_holders()) {
    const Succession succession{holder, map.get_successor(holder)};
    if (succession.successor != holder && record.has_member(succession.successor) &&
        std::ranges::count(record.successions, succession) == 0) {
      record.successions.push_back(succession);
    }
  }
}

}  // namespace

void Reconfigurator::handle_spare_request(NodeId sender, const SpareRequest& request) {
  const bool is_current = request.epoch >= context_.map.get_record(request.shard).epoch;
  if (!is_current) table_.redirect_request(sender, request.shard);
  const MemoryFit fit = is_current && !is_draining_ && !table_.is_file_active() ? spare_memory_.reserve_memory(request)
                                                                                : MemoryFit::kNone;
  router_.send_message(sender, SpareReply{request.shard, request.epoch, fit <= request.max_fit, request.purpose, fit});
}

void Reconfigurator::handle_spare_reply(NodeId sender, const SpareReply& reply) {
  const auto found = changes_.find(reply.shard);
  LocalShard* shard = table_.find_shard(reply.shard);
  if (found == changes_.end() || found->second.epoch != reply.epoch || shard == nullptr) return;
  PendingChange& change = found->second;
  change.unanswered_spares.erase(sender);
  if (reply.is_accepted) {
    change.accepted_spares.insert(sender);
    change.known_fits[sender] = reply.fit;
    reconfigure_shard(reply.shard, *shard);
  } else if (!change.accepted_spares.contains(sender)) {
    change.next_request_time = context_.now;
    // The spare may still accept the second copy.
    if (reply.purpose != SparePurpose::kThirdCopy || !change.lacks_second_copy) change.known_fits[sender] = reply.fit;
  }
}

void Reconfigurator::handle_shortage(NodeId sender, const MemoryShortage& shortage) {
  const ShardRecord& record = context_.map.get_record(shortage.shard);
  if (!table_.is_owner(shortage.shard) || shortage.epoch != record.epoch || !record.has_member(sender)) return;
  get_change(shortage.shard).member_without_memory = sender;
  router_.send_message(sender,
                       SpareRequest{shortage.shard, record.epoch, spare_memory_.estimate_shard_bytes(shortage.shard),
                                    SparePurpose::kLeaseGrantor, MemoryFit::kLastResort});
}

void Reconfigurator::handle_move(const MoveProposal& move) {
  const ShardRecord& record = context_.map.get_record(move.shard);
  if (move.epoch != record.epoch || !record.has_member(move.from) || !record.has_member(context_.config.id)) return;
  const bool moves_owner = move.from == record.get_owner();
  if (move.to != kNoNode && record.has_member(move.to) != moves_owner) return;
  const bool is_for_backup = moves_owner && move.to == kNoNode;
  if (table_.is_owner(move.shard) == is_for_backup) return;
  get_change(move.shard).move = move;
  get_change(move.shard).move_time = context_.now;
}

void Reconfigurator::run_timers() {
  std::erase_if(next_proposal_times_, [this](const auto& entry) { return entry.second <= context_.now; });
  std::erase_if(changes_,
                [this](const auto& entry) { return entry.second.epoch != context_.map.get_record(entry.first).epoch; });
  std::erase_if(slow_holders_,
                [this](const auto& entry) { return context_.map.get_record(entry.first).history.empty(); });
  visit_next_shards(table_.get_shards(), next_shard_, std::bind_front(&Reconfigurator::reconfigure_shard, this));
}

void Reconfigurator::reconfigure_shard(ShardId id, LocalShard& shard) {
  if (!can_propose(id) || (table_.is_file_active() && shard.has_role<LocalShard::FormerMember>())) return;
  update_slow_holders(id);
  const ShardObservation observation = observe_shard(id, shard);
  const RecordPlan plan = plan_next_record(context_, observation);
  if (plan.needs_change()) {
    get_change(id);
  } else {
    changes_.erase(id);
  }
  if (plan.ends_replica_wait) awaited_replicas_.erase(id);
  if (plan.new_awaited_node != kNoNode) awaited_replicas_[id] = {plan.new_awaited_node, context_.now};
  if (plan.search) run_search(id, *plan.search);
  const bool is_proposed = !can_propose(id);
  if (table_.is_owner(id)) {
    shard.set_repair_state(
        {observation.complete_replica_count, plan.delays_backfill || (is_proposed && awaited_replicas_.contains(id))});
  }
  if (is_proposed) return;
  if (plan.record) propose_record(id, *plan.record, find_counter(id, plan.record->get_nodes()));
}

void Reconfigurator::update_slow_holders(ShardId id) {
  const std::vector<Membership>& history = context_.map.get_record(id).history;
  if (slow_holders_.contains(id) && (history.empty() || slow_holders_[id].first_epoch != history.front().first_epoch))
    slow_holders_.erase(id);
  if (history.empty()) return;
  NodeSet nodes = context_.health.get_slow_nodes();
  // The proposal of a root can arrive before the levels.
  if (const auto change = changes_.find(id);
      table_.is_owner(id) && change != changes_.end() && change->second.move && change->second.move->to == kNoNode)
    nodes.insert(change->second.move->from);
  // A backup knows of such a proposal only from the delay.
  if (!table_.is_owner(id) && table_.find_shard(id)->get_repair_state().is_backfill_delayed)
    nodes |= context_.health.get_weak_nodes() - NodeSet(context_.map.get_record(id).get_nodes());
  nodes &= NodeSet(history.front().nodes);
  if (nodes.empty()) return;
  slow_holders_.try_emplace(id, SlowHolders{history.front().first_epoch, {}, context_.now}).first->second.nodes |=
      nodes;
}

ShardObservation Reconfigurator::observe_shard(ShardId id, const LocalShard& shard) const {
  const ShardRecord& record = context_.map.get_record(id);
  ShardObservation observation{.shard = id,
                               .is_draining = is_draining_,
                               .suspected_members = get_suspected_members(record),
                               .complete_replica_count = shard.get_repair_state().complete_replica_count};
  if (const Replica* replica = shard.get_replica()) {
    observation.has_replica = true;
    observation.is_complete = replica->is_complete();
    observation.byte_count = replica->get_byte_count();
    observation.commit_version = replica->get_commit().version;
  }
  if (const auto found = changes_.find(id); found != changes_.end()) {
    const Duration age = context_.now - found->second.start_time;
    if (found->second.epoch == record.epoch) {
      observation.change_age = age;
      observation.member_without_memory = found->second.member_without_memory;
      if (context_.now - found->second.move_time < context_.get_retry_timeout(2)) observation.move = found->second.move;
    }
  }
  if (const auto found = slow_holders_.find(id); found != slow_holders_.end()) observation.slow_holders = found->second;
  if (!table_.is_owner(id)) return observation;

  if (const OwnerHandle owner = shard.borrow_owner()) {
    observation.complete_members = owner->get_replicator().get_complete_members();
    observation.have_members_flushed = owner->get_flush_tracker().have_members_flushed();
    observation.checkpointed_members = owner->get_flush_tracker().get_checkpointed_members();
    observation.pending_members = owner->get_flush_tracker().get_pending_members();
  }
  observation.complete_replica_count = observation.complete_members.size();
  observation.has_exhausted_sources = !observation.is_complete && recovery_.has_exhausted_sources(id);
  observation.is_querying_sources = record.is_lost && !observation.is_complete && recovery_.is_querying_sources(id);
  if (record.is_loss_accepted) observation.salvage_sources = recovery_.get_salvage_sources(id);
  if (record.is_loss_accepted) observation.salvaged_write_time = recovery_.get_salvaged_write_time(id);
  observation.can_release_term = (observation.move || !record.history.empty()) && table_.can_release_term(id);
  if (const auto found = awaited_replicas_.find(id); found != awaited_replicas_.end()) {
    observation.awaited_replica = found->second;
  }
  return observation;
}

NodeSet Reconfigurator::get_suspected_members(const ShardRecord& record) const {
  NodeSet nodes;
  for (const ShardMember& member : record.members) {
    if (heartbeats_.is_suspected(member.node, record)) nodes.insert(member.node);
  }
  return nodes;
}

Reconfigurator::PendingChange& Reconfigurator::get_change(ShardId id) {
  PendingChange& change = changes_[id];
  const Epoch epoch = context_.map.get_record(id).epoch;
  if (change.epoch != epoch) change = {epoch, context_.now};
  return change;
}

bool Reconfigurator::finish_pass(PendingChange& change) {
  const bool have_all_answered = std::exchange(change.unanswered_spares, {}).empty();
  if (!have_all_answered) ++change.pass_count;
  if (have_all_answered) change.answer_deadline = kDistantFuture;
  if (have_all_answered && !change.known_fits.empty()) change.repair_purpose = SparePurpose::kLeaseGrantor;
  std::erase_if(change.known_fits, [&](const auto& entry) { return !change.accepted_spares.contains(entry.first); });
  return have_all_answered;
}

bool Reconfigurator::lacks_member(const ShardRecord& record) const {
  return !record.has_member(context_.config.id) ||
         record.members.size() - get_suspected_members(record).size() < kReplicaCount;
}

MemberRequest Reconfigurator::make_member_request(ShardId id, PendingChange& change, const SpareSearch& search) const {
  const ShardRecord& record = context_.map.get_record(id);
  const NodeSet members(record.get_nodes());
  MemberRequest request{.shard = id,
                        .shard_bytes = search.is_for_substitute ? 0 : spare_memory_.estimate_shard_bytes(id),
                        .members = search.kept_members,
                        .candidates = (search.candidates & change.accepted_spares) - members,
                        .alternatives = context_.detector.get_available_nodes() - get_suspected_members(record),
                        .known_fits = change.known_fits,
                        .reserved_nodes = change.reserved_spares,
                        .data_sources = NodeSet(context_.map.get_data_sources(id))};
  // If the drain timed out, the repair after it would take the same memory, while the shard has only two replicas.
  if ((request.shard_bytes == 0 || context_.now - change.start_time >= context_.config.drain_timeout / 2) &&
      !(members & context_.map.get_draining_nodes()).empty())
    change.uses_repair_memory = true;
  if (search.is_for_holder) {
    request.alternatives = {};
    // The shard keeps its second failure domain.
    const NodeSet& domain_nodes = context_.map.get_domain_nodes(context_.config.id);
    if (domain_nodes.contains_all(NodeSet(search.kept_members)) && !domain_nodes.contains_all(members))
      request.candidates -= domain_nodes;
  } else if (lacks_member(record) || change.member_without_memory != kNoNode || change.uses_repair_memory) {
    request.alternatives -= members;
  } else {
    // To keep the member is an alternative to a move.
    request.max_fit = change.move ? change.move->max_fit : MemoryFit::kFull;
    for (const NodeId member : record.get_nodes()) request.known_fits[member] = MemoryFit::kAmple;
  }
  request.alternatives -= search.excluded_nodes - members;
  // A node can take part in the lease cycles although no request reaches it.
  if (context_.now >= change.answer_deadline) request.alternatives -= change.unanswered_spares;
  return request;
}

// A spare must consent, so a node that reaches only etcd cannot evict healthy members.
std::optional<std::vector<NodeId>> Reconfigurator::fill_membership(ShardId id, const SpareSearch& search) {
  PendingChange& change = get_change(id);
  if (change.accepted_spares.empty() && context_.now < change.next_request_time) return std::nullopt;
  const ShardRecord& record = context_.map.get_record(id);
  const PlacementTable table = context_.make_placement_table();
  MemberRequest request = make_member_request(id, change, search);
  std::vector<NodeId>& nodes = request.members;
  // One record adds at most one member without memory.
  const auto needs_member_without_memory = [&] {
    const bool is_only_addition = nodes.size() == 1 || nodes == record.get_nodes();
    return is_only_addition && change.repair_purpose == SparePurpose::kLeaseGrantor;
  };
  const auto choose_next_member = [&] {
    if (!needs_member_without_memory()) return choose_member(table, request);
    // All have refused the copy, whatever the table says.
    MemberRequest grantor_request = request;
    grantor_request.alternatives = {};
    return choose_member(table, grantor_request);
  };
  while (const std::optional<MemberChoice> choice = choose_next_member()) nodes.push_back(choice->node);
  if (nodes.size() == kReplicaCount) propose_members(id, nodes);
  if (nodes.size() == kReplicaCount || context_.now < change.next_request_time) return std::nullopt;

  const bool is_repair = lacks_member(record);
  Duration timeout = context_.get_retry_timeout(0) / 2;
  // The first spare may have failed together with the member, and the cache leases of the shard are running out.
  // So the second spare is asked at the next tick.
  if (is_repair && change.unanswered_spares.empty() && change.pass_count == 0)
    timeout = std::min(timeout, timeout / 8 + 2 * context_.health.get_round_trip());
  change.next_request_time = context_.now + timeout;
  change.lacks_second_copy = is_repair && nodes.size() == 1;
  request.candidates =
      search.candidates - NodeSet(record.get_nodes()) - change.accepted_spares - change.unanswered_spares;
  const size_t accepted_count = nodes.size();
  while (const std::optional<MemberChoice> choice = choose_next_member()) {
    SparePurpose purpose = request.max_fit > MemoryFit::kFull ? SparePurpose::kThirdCopy : SparePurpose::kMove;
    if (is_repair && (nodes.size() == 1 || needs_member_without_memory())) purpose = change.repair_purpose;
    const MemoryFit max_fit = purpose == SparePurpose::kLeaseGrantor ? MemoryFit::kLastResort : choice->fit;
    router_.send_request(choice->node,
                         SpareRequest{id, record.epoch, request.shard_bytes, purpose, max_fit,
                                      table.get_free_share_bytes(*table.find_node(choice->node))},
                         change.pass_count);
    nodes.push_back(choice->node);
    change.unanswered_spares.insert(choice->node);
    change.answer_deadline = std::min(change.answer_deadline, context_.now + get_fallback_timeout(context_.config));
  }
  change.unanswered_spares &= search.candidates;
  return nodes.size() == accepted_count && finish_pass(change) ? std::optional(nodes) : std::nullopt;
}

void Reconfigurator::run_search(ShardId id, const SpareSearch& search) {
  const std::optional<std::vector<NodeId>> nodes = fill_membership(id, search);
  if (!nodes) return;
  if (search.accepts_two_members && nodes->size() == kReplicaCount - 1 &&
      *nodes != context_.map.get_record(id).get_nodes()) {
    propose_members(id, *nodes);
  }
}

// etcd can apply a swap long after the spare has consented and crashed. If the shard counted as fully replicated until
// then, two more crashes would end all members of the new record. So an intent is stored before the deciding consent,
// unless etcd says that a member has ended. A refused connection does not count, because a firewall can cause it.
bool Reconfigurator::needs_intent(const ShardRecord& record, const std::vector<NodeId>& nodes) const {
  return record.is_fully_replicated() && !NodeSet(record.get_nodes()).contains_all(NodeSet(nodes)) &&
         (NodeSet(record.get_nodes()) & context_.map.get_ended_nodes()).empty();
}

void Reconfigurator::resume_change(ShardId id, const PendingChange& change) {
  // A takeover has already waited for its turn, and a move gets a new timeout.
  get_change(id).move = change.move;
  get_change(id).move_time = context_.now;
  get_change(id).known_fits = change.known_fits;
  // A node that was loading its replicas may accept by now.
  std::erase_if(get_change(id).known_fits, [](const auto& entry) { return entry.second == MemoryFit::kNone; });
  get_change(id).answer_deadline = change.answer_deadline;
  if (context_.now >= change.answer_deadline) get_change(id).unanswered_spares = change.unanswered_spares;
  get_change(id).uses_repair_memory = change.uses_repair_memory;
  get_change(id).reserved_spares = change.accepted_spares;
  if (!table_.is_owner(id) && !change.move) get_change(id).start_time = change.start_time;
  next_proposal_times_.erase(id);
  if (LocalShard* shard = table_.find_shard(id)) reconfigure_shard(id, *shard);
}

void Reconfigurator::propose_members(ShardId id, const std::vector<NodeId>& nodes) {
  const ShardRecord& record = context_.map.get_record(id);
  if (needs_intent(record, nodes)) return propose_record(id, record.make_intent());
  propose_record(id, record.make_successor(nodes), find_counter(id, nodes));
}

uint64_t* Reconfigurator::find_counter(ShardId id, const std::vector<NodeId>& nodes) const {
  const ShardRecord& record = context_.map.get_record(id);
  if (nodes.front() != record.get_owner()) {
    const auto change = changes_.find(id);
    const bool is_move =
        change != changes_.end() && change->second.move && !heartbeats_.is_suspected(record.get_owner(), record);
    return table_.is_owner(id) || is_move ? &context_.counters.handovers : &context_.counters.takeovers;
  }
  const NodeSet removed_nodes = NodeSet(record.get_nodes()) - NodeSet(nodes);
  const NodeSet faulty_nodes = get_suspected_members(record) | context_.health.get_slow_nodes();
  return (removed_nodes & faulty_nodes).empty() ? nullptr : &context_.counters.backup_replacements;
}

void Reconfigurator::propose_record(ShardId id, ShardRecord record, uint64_t* success_counter) {
  record_successions(context_.map, record);
  next_proposal_times_[id] = kDistantFuture;
  if (record.epoch > kMaxEpoch) {
    return context_.write_log(LogLevel::kWarning, "shard ", id, " has used all ", kMaxEpoch,
                              " epochs and cannot change its members");
  }
  COBLOB_CHECK(record.is_valid() && record.epoch == context_.map.get_record(id).epoch + 1, "shard ", id, ", epoch ",
               record.epoch, ", members ", absl::StrJoin(record.get_nodes(), " "));
  if (const OwnerHandle owner = table_.activate_owner(id)) owner->get_replicator().record_proposal(context_.now);
  const bool is_takeover = record.get_owner() == context_.config.id && !table_.is_owner(id);
  proposer_.propose_record(id, record, [this, id, record, success_counter, is_takeover](bool is_stored) {
    const auto change = changes_.extract(id);
    next_proposal_times_[id] =
        context_.now + (context_.map.get_record(id).epoch < record.epoch ? context_.get_retry_timeout(0) : 0ms);
    if (!is_stored) return;
    if (change && record.is_intent() && record.membership_epoch == record.epoch)
      return resume_change(id, change.mapped());
    if (success_counter != nullptr) ++*success_counter;
    // The first heartbeat of the term precedes the next plan, and would let the joiner start its backfill.
    if (is_takeover && table_.is_owner(id) && (awaited_replicas_.contains(id) || slow_holders_.contains(id))) {
      LocalShard& shard = *table_.find_shard(id);
      shard.set_repair_state({shard.get_repair_state().complete_replica_count, true});
    }
    // Nobody serves a new term until its members learn of it. The lease cycles tell the other nodes.
    if (record.term == record.epoch) {
      for (const NodeId node : record.get_nodes()) router_.send_urgent_message(node, context_.map.get_update(id));
    }
    context_.write_log(record.is_lost ? LogLevel::kWarning : LogLevel::kInfo, "shard ", id, " epoch ", record.epoch,
                       ": members ", record.get_nodes(), record.is_fully_replicated() ? "; fully replicated" : "",
                       record.is_lost ? "; data lost" : "");
  });
}

}  // namespace coblob::protocol
