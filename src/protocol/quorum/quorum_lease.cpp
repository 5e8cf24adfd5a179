#include "protocol/quorum/quorum_lease.h"

#include <algorithm>

namespace coblob::protocol {
namespace {

// A node gets a new position within a few lease cycles and heartbeats, and later grants replace the dropped ones.
constexpr size_t kMaxEarlyGrantCount = 64;

}  // namespace

QuorumLease::QuorumLease(const NodeConfig& config, RecordLog& log, const Time& now)
    : config_(config), log_(log), now_(now) {
  log.add_listener([this] { handle_log_change(); });
}

void QuorumLease::record_grants(const std::vector<Confirmation>& grants, Time request_time) {
  if (request_time <= std::max(cancellation_time_, request_time_)) return;
  for (const Confirmation& grant : grants) {
    if (log_.contains(grant.position)) {
      grant_times_.raise_times(grant.nodes, request_time);
    } else {
      if (early_grants_.size() == kMaxEarlyGrantCount) early_grants_.pop_front();
      early_grants_.push_back({grant, request_time});
    }
  }
  renew_lease();
}

Time QuorumLease::find_majority_time() const {
  const auto is_majority = [this](NodeSet nodes) {
    nodes.insert(config_.id);
    return std::ranges::all_of(log_.get_voter_sets(),
                               [&](const auto& entry) { return entry.second.is_majority(nodes); });
  };
  return is_majority({}) ? now_ : grant_times_.find_latest_time(is_majority);
}

void QuorumLease::renew_lease() {
  grant_times_.erase_times_before(now_ - config_.quorum_lease);
  const Time request_time = is_voter_ ? find_majority_time() : kDistantPast;
  if (request_time == kDistantPast) return;
  request_time_ = std::max(request_time_, request_time);
  deadline_ = std::max(deadline_, request_time + subtract_drift(config_.quorum_lease));
}

void QuorumLease::cancel_lease() {
  cancellation_time_ = now_;
  deadline_ = kDistantPast;
  grant_times_ = {};
  early_grants_.clear();
}

void QuorumLease::handle_log_change() {
  std::erase_if(early_grants_, [this](const EarlyGrant& early) {
    if (!log_.contains(early.grant.position)) return false;
    grant_times_.raise_times(early.grant.nodes, early.request_time);
    return true;
  });

  // One change can cover a readmission and another removal, so the sets before and after it do not suffice.
  const std::optional<NodeSet> admitted_nodes = effective_voters_.empty() ? std::nullopt : log_.get_passed_voters();
  const NodeSet& voters = log_.get_voters_after(log_.get_effective_position().index).get_nodes();
  if (!admitted_nodes) tracking_start_ = now_;
  removal_times_.raise_times((std::exchange(effective_voters_, voters) | admitted_nodes.value_or(NodeSet())) - voters,
                             now_);
  if (request_time_ != kDistantPast) removal_times_.erase_times_before(request_time_ - 2 * config_.quorum_lease);

  const bool was_voter = std::exchange(is_voter_, true);
  possible_voters_ = {};
  for (const auto& [index, set] : log_.get_voter_sets()) {
    possible_voters_ |= set.get_nodes();
    is_voter_ = is_voter_ && set.contains(config_.id);
  }
  if (!is_voter_) deadline_ = kDistantPast;
  if (is_voter_ && !was_voter && admission_listener_) admission_listener_();
  renew_lease();
}

Time QuorumLease::find_lease_end(NodeId node) const {
  if (possible_voters_.contains(node) || effective_voters_.empty()) return kDistantFuture;
  return std::max(tracking_start_, removal_times_.get_time(node)) + add_drift(config_.quorum_lease);
}

}  // namespace coblob::protocol
