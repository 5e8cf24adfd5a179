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
// A grantor is retained for the whole fallback timeout if one in this many nodes is silent.
constexpr size_t kRetentionSlope = 8;

}  // namespace

void FailureDetector::record_refusal(NodeId peer) {
  if (!get_refusing_nodes().contains(peer)) last_refusal_time_ = now_;
  if (is_responsive(peer)) last_heard_times_.raise_times(NodeSet({peer}), now_);
  states_.apply_event(PeerEvent::kRefusal, NodeSet({peer}));
}

NodeSet FailureDetector::get_later_joiners(NodeId node) const {
  const Time last_heard_time = is_responsive(node) ? kDistantPast : last_heard_times_.get_time(node);
  return last_heard_time != kDistantPast ? join_times_.get_nodes_since(last_heard_time) : NodeSet();
}

void FailureDetector::set_lease_requesters(const NodeSet& nodes) {
  if (now_ - last_refusal_time_ > 2 * get_responsiveness_timeout())
    states_.apply_event(PeerEvent::kRefusalDisproved, nodes & get_refusing_nodes());
  const NodeSet& silent_nodes = states_.get_nodes(PeerState::kSilent);
  NodeSet requesters = (nodes & map_.get_roster()) - get_refusing_nodes();
  requesters.insert(config_.id);
  const NodeSet missing_nodes = get_responsive_nodes() - requesters;
  const NodeSet new_nodes = requesters - get_responsive_nodes();
  last_heard_times_.raise_times(missing_nodes, now_ - get_responsiveness_timeout());
  join_times_.raise_times(new_nodes - silent_nodes, now_);
  for (NodeTimes* times : {&last_heard_times_, &join_times_})
    times->erase_times_before(now_ - config_.cluster.cache_lease);
  states_.apply_event(PeerEvent::kLeaseRequest, new_nodes);
  states_.apply_event(PeerEvent::kMissedLeaseRequest, missing_nodes);
  states_.apply_event(PeerEvent::kForgotten, silent_nodes - map_.get_roster());
  update_silence_timeouts();
  if (requesters.size() > 1) replaced_nodes_ = map_.get_roster() - requesters - silent_nodes - map_.get_members();
}

void FailureDetector::update_silence_timeouts() {
  NodeSet nodes = map_.get_roster() - get_responsive_nodes();
  if (!nodes.empty() && !is_half_responsive())
    states_.apply_event(PeerEvent::kMajorityLost, std::exchange(nodes, NodeSet()));
  silence_starts_.raise_times(nodes - timed_nodes_, now_);
  timed_nodes_ = std::move(nodes);
  silence_starts_.erase_times_before(now_ - get_fallback_timeout(config_));
  states_.apply_event(PeerEvent::kSilenceTimeout, timed_nodes_ - silence_starts_.get_nodes_since(kDistantPast));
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
  if (found == peers_.end()) return false;
  const auto& [echo_time, has_answered] = found->second;
  // What has ended this node's lease may still silence a peer that has not answered since.
  if (now_ < own_lapse_time_ + 2 * config_.node_lease && echo_time <= own_lapse_time_) return false;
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

Duration FailureDetector::get_grantor_retention() const {
  const NodeSet expected_nodes = get_expected_nodes();
  const size_t silent_count = (expected_nodes - get_responsive_nodes() - get_refusing_nodes()).size();
  const size_t excess_count = silent_count - std::min<size_t>(silent_count, kGrantorCount);
  const size_t node_count = std::max<size_t>(expected_nodes.size(), 1);
  return get_fallback_timeout(config_) * std::min(kRetentionSlope * excess_count, node_count) / node_count;
}

bool FailureDetector::is_half_responsive() const {
  return 2 * get_responsive_nodes().size() >= (get_expected_nodes() - get_refusing_nodes()).size();
}

}  // namespace coblob::protocol
