#include "protocol/voting/departed_node_cleaner.h"

#include "protocol/quorum/deletion_planner.h"
#include "protocol/quorum/newest_records.h"

namespace coblob::protocol {
namespace {

// A check can scan all shards, and each deletion makes the proposals that are in flight start again.
constexpr int kChecksPerRetention = 16;

}  // namespace

void DepartedNodeCleaner::MembershipTimer::set_nodes(NodeSet nodes, Time now) {
  start_times_.raise_times(nodes - nodes_, now);
  nodes_ = std::move(nodes);
}

NodeSet DepartedNodeCleaner::MembershipTimer::find_nodes_since(Time max_start_time) {
  start_times_.erase_times_before(max_start_time);
  return nodes_ - start_times_.get_nodes_since(max_start_time);
}

void DepartedNodeCleaner::run_timers() {
  const ClusterMap& map = context_.map;
  const NodeSet& voters = context_.log.get_voters_after(context_.log.get_newest_position().index).get_nodes();
  silence_timer_.set_nodes(map.get_roster() - voters - context_.detector.get_responsive_nodes(), context_.now);
  end_timer_.set_nodes(map.get_ended_nodes(), context_.now);
  fence_late_proposals();
  if (context_.now < next_check_time_) return;
  const Duration retention = context_.config.departed_node_retention;
  next_check_time_ = context_.now + retention / kChecksPerRetention;
  const NodeSet ended_nodes = end_timer_.find_nodes_since(context_.now - retention);
  // A node that has just registered is not responsive until a lease cycle has named it.
  const Duration min_silence = std::max(retention, context_.config.node_lease);
  propose_deletion(ended_nodes | silence_timer_.find_nodes_since(context_.now - min_silence));
  erase_ended_nodes(ended_nodes);
}

void DepartedNodeCleaner::fence_late_proposals() {
  if (!tree_.is_root() || context_.now < next_fence_time_ || !context_.quorum_lease.is_valid()) return;
  next_fence_time_ = context_.now + kIoRetryDelay;
  std::optional<RecordChange> change = plan_proposal_fence(context_.log, context_.map);
  if (!change) return;
  next_fence_time_ = kDistantFuture;
  sync_.propose_entry({.kind = EntryKind::kDeletion, .changes = {std::move(*change)}},
                      [this](ProposalOutcome /*outcome*/) { next_fence_time_ = context_.now + kMaxRetryTimeout; });
}

// The other components have had the whole retention to find them in ClusterMap::get_ended_nodes.
void DepartedNodeCleaner::erase_ended_nodes(const NodeSet& nodes) {
  const NodeSet unrecorded_nodes = context_.map.select_unrecorded_nodes(nodes);
  if (!unrecorded_nodes.empty()) context_.map.erase_ended_nodes(unrecorded_nodes - get_shard_nodes(context_.map));
}

void DepartedNodeCleaner::propose_deletion(const NodeSet& nodes) {
  // An unreadable record may name any node.
  if (nodes.empty() || !tree_.is_root() || !context_.quorum_lease.is_valid() || !sync_.describe_problem().empty())
    return;
  if (context_.log.has_pending_entries()) {
    next_check_time_ = context_.now + kIoRetryDelay;
    return;
  }
  NodeSet departed_nodes;
  for (const NodeId node : nodes.to_vector()) {
    if (context_.quorum_lease.has_lease_ended(node)) departed_nodes.insert(node);
  }
  std::vector<RecordChange> changes = plan_deletion(context_.log, context_.map, departed_nodes);
  if (changes.empty()) return;
  const Time check_time = std::exchange(next_check_time_, kDistantFuture);
  sync_.propose_entry({.kind = EntryKind::kDeletion, .changes = std::move(changes), .is_exclusive = true},
                      [this, check_time](ProposalOutcome outcome) {
                        // Further nodes may not have fitted into the entry.
                        next_check_time_ =
                            outcome == ProposalOutcome::kUnknown ? check_time : context_.now + kIoRetryDelay;
                      });
}

}  // namespace coblob::protocol
