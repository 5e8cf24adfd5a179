#include "protocol/failure_detector.h"

#include <algorithm>
#include <utility>

namespace coblob::protocol {
namespace {

constexpr int kLeasesPerSilencePeriod = 10;

}  // namespace

void FailureDetector::record_refusal(NodeId peer) {
  if (!refused_nodes_.contains(peer)) last_refusal_time_ = now_;
  refused_nodes_.insert(peer);
  responsive_nodes_.erase(peer);
}

void FailureDetector::set_lease_requesters(const NodeSet& nodes) {
  // A node that still requests leases long after the last refusal is running.
  if (now_ - last_refusal_time_ > 2 * config_.cluster.cache_lease) refused_nodes_ -= nodes;
  responsive_nodes_ = (nodes & map_.get_roster()) - refused_nodes_;
  responsive_nodes_.insert(config_.id);

  const bool has_silent_nodes = !responsive_nodes_.contains_all(map_.get_roster());
  const NodeSet silent_nodes =
      has_silent_nodes && is_half_responsive() ? map_.get_roster() - responsive_nodes_ : NodeSet();
  silent_in_period_ &= silent_nodes;
  long_silent_nodes_ &= silent_nodes;
  if (now_ - period_start_ >= config_.cluster.cache_lease * kLeasesPerSilencePeriod) {
    long_silent_nodes_ = std::exchange(silent_in_period_, silent_nodes);
    period_start_ = now_;
  }
}

bool FailureDetector::is_half_responsive() const {
  return 2 * responsive_nodes_.size() >= (map_.get_roster() - refused_nodes_).size();
}

bool FailureDetector::is_orphaned(const ShardRecord& record) const {
  return are_members_dead(record, {}) && are_members_dead(record, get_unconfirmed_refusals());
}

bool FailureDetector::needs_confirmation() const {
  return !get_unconfirmed_refusals().empty() &&
         std::ranges::any_of(map_.get_shards(), [this](const ShardUpdate& update) {
           return are_members_dead(update.record, {}) && !is_orphaned(update.record);
         });
}

bool FailureDetector::are_members_dead(const ShardRecord& record, const NodeSet& exempt_nodes) const {
  return std::ranges::all_of(record.members, [&](const ShardMember& member) {
    const NodeId holder = map_.get_successor(member.node);
    return has_lost_data(holder) && !exempt_nodes.contains(holder);
  });
}

bool FailureDetector::is_loss_plausible(const ShardRecord& record) const {
  size_t dead_holder_count = 0;
  for (const NodeId node : record.get_data_holders()) {
    const NodeId holder = map_.get_successor(node);
    if (is_responsive(holder)) continue;
    if (!has_lost_data(holder)) return false;
    ++dead_holder_count;
  }
  return dead_holder_count >= kReplicaCount - 1;
}

}  // namespace coblob::protocol
