#pragma once

#include <deque>

#include "protocol/common/config.h"
#include "protocol/common/node_times.h"
#include "protocol/format/confirmation_messages.h"
#include "protocol/quorum/record_log.h"

namespace coblob::protocol {

// The lease without which this node reads no cached copy and does not act as an owner or answer as a backup.
//
// Invariant: the log holds every entry that had taken effect before get_request_time. So a node whose removal from the
// voters has taken effect stops serving within NodeConfig::quorum_lease, whether or not it learns of that.
class QuorumLease {
 public:
  // Listens to log, so it must not be moved.
  QuorumLease(const NodeConfig& config, RecordLog& log, const Time& now);
  QuorumLease(const QuorumLease&) = delete;
  QuorumLease& operator=(const QuorumLease&) = delete;

  bool is_valid() const { return now_ < deadline_; }
  Time get_deadline() const { return deadline_; }
  // Returns the time from which the last renewal counts.
  Time get_request_time() const { return request_time_; }
  // True if this node is in each set of voters from the effective to the newest position.
  bool is_voter() const { return is_voter_; }
  // listener runs when this node has become a voter, and must void all other leases that the node has requested so far.
  void set_admission_listener(std::function<void()> listener) { admission_listener_ = std::move(listener); }

  // The nodes of grants reported after request_time. Each counts once the log holds its position.
  void record_grants(const std::vector<Confirmation>& grants, Time request_time);
  // Also works without new grants, for a node that is a majority by itself.
  void renew_lease();
  // Ends the lease now. Only later requests can start another.
  void cancel_lease();
  // Returns the latest time after which a majority of each set of voters has reported, or kDistantPast.
  Time find_majority_time() const;

  // True if node is no voter, and has not been one for longer than a quorum lease.
  bool has_lease_ended(NodeId node) const { return now_ >= find_lease_end(node); }
  // Returns a time at which node had no quorum lease and after which a readmission would take effect, so that every
  // lease that node requested before it is void. Returns kDistantPast if there is none.
  Time get_lapse_time(NodeId node) const {
    return request_time_ >= find_lease_end(node) ? request_time_ : kDistantPast;
  }

 private:
  struct EarlyGrant {
    Confirmation grant;
    Time request_time;
  };

  void handle_log_change();
  Time find_lease_end(NodeId node) const;

  const NodeConfig& config_;
  const RecordLog& log_;
  const Time& now_;
  std::function<void()> admission_listener_;
  bool is_voter_ = false;

  NodeTimes grant_times_;                // For each node, the latest request that it has answered.
  std::deque<EarlyGrant> early_grants_;  // The log lacks their positions.
  Time cancellation_time_ = kDistantPast;
  Time request_time_ = kDistantPast;
  Time deadline_ = kDistantPast;

  NodeSet effective_voters_;
  NodeSet possible_voters_;  // In any set from the effective to the newest position.
  // A node outside possible_voters_ was removed before the later of these two times.
  NodeTimes removal_times_;
  Time tracking_start_ = now_;
};

}  // namespace coblob::protocol
