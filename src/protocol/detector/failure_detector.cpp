#include "protocol/detector/failure_detector.h"

#include <algorithm>
#include <utility>

#include "protocol/detector/node_lease_grantor.h"

namespace coblob::protocol {
namespace {

// In a new cluster, a member that has not yet answered gets this many fallback timeouts to learn its shards.
constexpr int kStartupTimeoutFactor = 3;
// The fallback timeout grows by this many typical round trips.
constexpr int kFallbackRoundTripCount = 8;
// The longest time that late handshakes count, in fallback timeouts.
constexpr int kLateHandshakesTimeoutFactor = 5;

}  // namespace

void FailureDetector::record_refusal(NodeId peer) {
  if (!refused_nodes_.contains(peer)) last_refusal_time_ = now_;
  refused_nodes_.insert(peer);
  if (responsive_nodes_.contains(peer)) last_heard_times_.raise_times(NodeSet({peer}), now_);
  responsive_nodes_.erase(peer);
}

NodeSet FailureDetector::get_later_joiners(NodeId node) const {
  const Time last_heard_time = is_responsive(node) ? kDistantPast : last_heard_times_.get_time(node);
  return last_heard_time != kDistantPast ? join_times_.get_nodes_since(last_heard_time) : NodeSet();
}

void FailureDetector::set_lease_requesters(const NodeSet& nodes) {
  // A node that still requests leases long after the last refusal is running.
  if (now_ - last_refusal_time_ > 2 * get_responsiveness_timeout()) refused_nodes_ -= nodes;
  const NodeSet previous_nodes = std::exchange(responsive_nodes_, (nodes & map_.get_roster()) - refused_nodes_);
  responsive_nodes_.insert(config_.id);
  last_heard_times_.raise_times(previous_nodes - responsive_nodes_, now_ - get_responsiveness_timeout());
  join_times_.raise_times(responsive_nodes_ - heard_nodes_, now_);
  for (NodeTimes* times : {&last_heard_times_, &join_times_})
    times->erase_times_before(now_ - config_.cluster.cache_lease);
  heard_nodes_ -= long_silent_nodes_;
  heard_nodes_ |= responsive_nodes_;
  if (responsive_nodes_.size() > 1) replaced_nodes_ = map_.get_roster() - heard_nodes_ - map_.get_members();

  const bool has_silent_nodes = !responsive_nodes_.contains_all(map_.get_roster());
  const NodeSet expected_nodes = get_expected_nodes();
  const NodeSet unexplained_nodes = has_silent_nodes ? expected_nodes - responsive_nodes_ - refused_nodes_ : NodeSet();
  has_widespread_silence_ = unexplained_nodes.size() > kGrantorCount + expected_nodes.size() / 8;
  if (!had_late_handshakes()) recently_silent_nodes_ = NodeSet();
  recently_silent_nodes_ |= unexplained_nodes;
  const NodeSet silent_nodes =
      has_silent_nodes && is_half_responsive() ? map_.get_roster() - responsive_nodes_ : NodeSet();
  silent_in_period_ &= silent_nodes;
  long_silent_nodes_ &= silent_nodes;
  if (now_ - period_start_ >= get_fallback_timeout(config_)) {
    long_silent_nodes_ = std::exchange(silent_in_period_, silent_nodes);
    period_start_ = now_;
  }
}

void FailureDetector::record_late_handshakes() {
  const Duration timeout = get_fallback_timeout(config_);
  if (!had_late_handshakes()) late_handshakes_start_ = now_;
  late_handshakes_expiry_ =
      now_ + std::clamp(now_ - late_handshakes_start_, timeout, kLateHandshakesTimeoutFactor * timeout);
}

bool FailureDetector::has_many_silent_nodes() const {
  // A node that has not joined has heard nobody.
  return responsive_nodes_.empty() || recently_silent_nodes_.size() > kGrantorCount;
}

void FailureDetector::set_peers(const NodeSet& nodes) {
  std::erase_if(peers_, [&](const auto& entry) { return !nodes.contains(entry.first); });
  for (const NodeId node : nodes.to_vector()) peers_.try_emplace(node, Peer{now_});
}

void FailureDetector::record_echo(NodeId peer, Time send_time) {
  if (const auto found = peers_.find(peer); found != peers_.end())
    found->second = {std::max(found->second.echo_time, send_time), true};
}

bool FailureDetector::is_suspected(NodeId node, const ShardRecord& record, Duration append_age) const {
  if (node == config_.id) return false;
  if (has_exited(node)) return true;
  const auto found = peers_.find(node);
  if (found == peers_.end() || now_ < own_lapse_time_ + 2 * config_.node_lease) return false;
  const auto& [echo_time, has_answered] = found->second;
  const Duration lag = std::min(std::max(now_ - echo_time, append_age), now_ - resume_time_);
  if (record.epoch == kFirstEpoch && !has_answered) return lag > kStartupTimeoutFactor * get_fallback_timeout(config_);
  // A delay that most peers have is this node's own or that of the network, and a new member would have it too.
  const Duration margin = kFallbackRoundTripCount * round_trip_;
  // P7 bounds the delay of a write by the long leases, also while most nodes are down.
  const Duration long_leases = config_.cluster.ownership_lease + config_.cluster.cache_lease;
  const Duration fallback_timeout = get_fallback_timeout(config_);
  return lag > std::min(fallback_timeout + margin, std::max(long_leases, fallback_timeout)) ||
         (now_ - echo_time > get_responsiveness_timeout() &&
          proofs_.prove_lapse(node, echo_time, LapseProofs::Purpose::kFailover));
}

bool FailureDetector::is_half_responsive() const {
  return 2 * responsive_nodes_.size() >= (get_expected_nodes() - refused_nodes_).size();
}

}  // namespace coblob::protocol
