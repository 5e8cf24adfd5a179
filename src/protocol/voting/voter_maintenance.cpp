#include "protocol/voting/voter_maintenance.h"

#include "protocol/quorum/voter_departure.h"

namespace coblob::protocol {

void VoterMaintenance::run_timers() {
  const VoterSet& voters = context_.log.get_voters_after(context_.log.get_newest_position().index);
  planner_.record_heard_nodes(voters, context_.detector.get_responsive_nodes(), context_.now);
  if (!tree_.is_root() || !context_.quorum_lease.is_valid()) {
    probed_voters_ = {};
    return;
  }
  expel_silent_voters(voters);
  record_effect();
}

void VoterMaintenance::expel_silent_voters(const VoterSet& voters) {
  // A node becomes unresponsive only after the responsiveness timeout, and has lost its node lease after this one.
  const Duration timeout = std::max(context_.config.cluster.ownership_lease, 2 * context_.config.node_lease) -
                           context_.detector.get_responsiveness_timeout();
  const Time max_start_time = context_.now - timeout - kDelayPerRootRank * tree_.get_root_rank();
  // The lease trees alone do not tell a failed node from a healthy one with failed group leaders.
  const NodeSet suspects =
      voters.size() > kMinVoterCount ? planner_.find_silent_voters(max_start_time + timeout / 2) : NodeSet();
  if (!probed_voters_.contains_all(suspects)) {
    collector_.probe_nodes(suspects - probed_voters_);
    planner_.limit_silence(suspects - probed_voters_, max_start_time + timeout / 2);
  }
  probed_voters_ = suspects;
  if (!can_propose() || suspects.empty()) return;
  const std::vector<NodeId> nodes =
      planner_.choose_expelled_voters(voters, find_draining_voters(context_.log), max_start_time, kMaxChangesPerEntry);
  if (nodes.empty()) return;
  std::vector<RecordChange> changes;
  changes.reserve(nodes.size());
  for (const NodeId node : nodes) changes.push_back(context_.log.make_expulsion_change(node, /*is_expelled=*/true));
  propose_entry(EntryKind::kExpulsion, std::move(changes));
}

// Any entry names the effective position of its proposer. A restart of all nodes then needs no former voter, and a node
// whose saved file has entries of another branch can leave that.
void VoterMaintenance::record_effect() {
  const RecordLog& log = context_.log;
  const uint64_t recorded_index = log.get_recorded_effective_index();
  const uint64_t effective_index = log.get_effective_position().index;
  const bool has_voter_change =
      recorded_index < log.get_last_voter_change_index() && log.get_last_voter_change_index() <= effective_index;
  const bool is_last_entry_unrecorded = !log.has_pending_entries() && recorded_index < effective_index &&
                                        log.find_entry(effective_index)->kind != EntryKind::kEmpty;
  if (!has_voter_change && !is_last_entry_unrecorded) return unrecorded_effect_time_.reset();
  if (!unrecorded_effect_time_ || (!has_voter_change && effective_index != unrecorded_index_))
    unrecorded_effect_time_ = context_.now;
  unrecorded_index_ = effective_index;
  // Other changes come in bursts, whose entries name each other.
  const Duration delay =
      (has_voter_change ? Duration::zero() : kMaxRetryTimeout) + kDelayPerRootRank * tree_.get_root_rank();
  if (can_propose() && context_.now >= *unrecorded_effect_time_ + delay) propose_entry(EntryKind::kEmpty, {});
}

void VoterMaintenance::request_readmission() {
  const RecordLog& log = context_.log;
  const NodeId own_node = context_.config.id;
  if (context_.quorum_lease.is_voter() || !context_.has_joined || !log.get_newest_roster().contains(own_node) ||
      log.get_voters_after(log.get_newest_position().index).contains(own_node)) {
    return expulsion_time_.reset();
  }
  if (!expulsion_time_) expulsion_time_ = context_.now;
  // A node that reaches only etcd would be a silent voter again.
  const Time min_majority_time = *expulsion_time_ - context_.detector.get_responsiveness_timeout();
  if (!can_propose() || context_.quorum_lease.find_majority_time() < min_majority_time) return;
  // A new node has never had a quorum lease.
  if (context_.quorum_lease.get_request_time() != kDistantPast) {
    context_.write_log(LogLevel::kWarning,
                       "this node was expelled from the voters while it was silent, and asks for readmission");
  }
  propose_entry(EntryKind::kReadmission, {log.make_expulsion_change(own_node, /*is_expelled=*/false)});
}

void VoterMaintenance::propose_entry(EntryKind kind, std::vector<RecordChange> changes) {
  is_proposing_ = true;
  sync_.propose_entry(
      {.kind = kind, .changes = std::move(changes), .awaits_effect = false}, [this](ProposalOutcome outcome) {
        is_proposing_ = false;
        const bool is_answered = outcome == ProposalOutcome::kStored || outcome == ProposalOutcome::kConflict;
        min_proposal_time_ = context_.now + (is_answered ? kIoRetryDelay : kMaxRetryTimeout);
      });
}

}  // namespace coblob::protocol
