#pragma once

#include <map>
#include <optional>

#include "protocol/common/config.h"
#include "protocol/common/node_set.h"
#include "protocol/format/node_lease_messages.h"

namespace coblob::protocol {

// The two short leases that this node's grantors renew in heartbeats (docs/leases.md). The ownership leases depend on
// the node lease, which grows while this node is late. The cache leases also depend on the read lease, which does not.
//
// Invariant: at no instant before the deadline of a lease can enough grantors attest that their grants of it have
// expired. Whoever collects such attestations (lapse_proofs.h) knows that every dependent lease requested before is
// void.
class NodeLease {
 public:
  NodeLease(const NodeConfig& config, const Time& now) : config_(config), now_(now) {}

  bool is_valid() const { return now_ < deadline_; }
  // True if the node lease has been unbroken since request_time.
  bool covers_request(Time request_time) const { return is_valid() && request_time >= start_time_; }
  Time get_start_time() const { return start_time_; }
  Time get_deadline() const { return deadline_; }

  bool has_read_lease() const { return now_ < get_read_deadline(); }
  bool covers_read_request(Time request_time) const {
    return has_read_lease() && request_time >= get_read_start_time();
  }
  // A gap that no grantors can have proved does not restart the read lease.
  Time get_read_start_time() const { return std::max(read_start_time_, start_time_); }
  Time get_read_deadline() const { return std::min(read_deadline_, deadline_); }

  // Former grantors stay until the new ones have granted. stopped_nodes can no longer attest.
  void set_grantors(NodeSet grantors, const NodeSet& stopped_nodes);
  // Returns the nodes that need heartbeats.
  NodeSet get_peers() const;
  // Returns the request for a heartbeat that is sent to peer now and echoes one that arrived at receive_time.
  std::optional<NodeLeaseRequest> make_request(NodeId peer, Time receive_time, Duration round_trip);
  // Reports that peer has answered the heartbeat that was sent at request_time.
  void record_echo(NodeId peer, Time request_time, const NodeLeaseGrant& grant);

  // Ends both leases now. Only later requests can start others.
  void cancel_lease();
  // Lets both leases run out, so that the grantors can prove it.
  void stop_renewing() { is_renewing_ = false; }
  // Returns true if the read lease ended so long ago that this node should report the lapse itself. The next read lease
  // is then a restart.
  bool declare_read_lapse();

 private:
  // A new one starts when a grant has expired, so that this grantor cannot attest together with those that fail
  // later.
  struct Generation {
    uint64_t number = 0;
    Time start_time = kDistantPast;
    uint8_t proof_size = 0;
  };
  // One lease at one grantor.
  struct Grant {
    Time attestation_start = kDistantPast;  // The grantor cannot attest earlier.
    Time expiry = kDistantPast;

    void extend_grant(Time request_time, Duration duration);
  };
  // A grantor that may have received a request.
  struct GrantorState {
    Grant node_grant;
    Grant read_grant;
    Time read_attestation_time = kDistantPast;  // It has not attested between this time and its last grant.
    Time attestation_end = kDistantPast;
    // The newest request that it has is from one of these generations.
    Generation oldest_generation;
    Generation newest_generation;
    uint8_t min_proof_size = 0;
    Time release_time = kDistantFuture;  // Every heartbeat after this time has released it.
    bool is_requested = false;           // By the last heartbeat. It then enters each new generation.
  };

  bool needs_former_grantors() const;
  // Returns the earliest time at which the grantors of generation could prove a lapse.
  Time find_proof_time(Grant GrantorState::*lease, uint64_t generation, uint8_t proof_size) const;
  Time find_deadline(Grant GrantorState::*lease) const;
  // True if enough grantors may have attested since read_deadline_.
  bool is_read_gap_provable() const;
  void extend_deadlines();
  // Returns the duration that a new grant needs in order to last until deadline, and at least min_duration.
  Duration get_min_duration(Time deadline, Duration min_duration) const;

  const NodeConfig& config_;
  const Time& now_;
  NodeSet grantors_;
  std::map<NodeId, GrantorState> grantor_states_;
  Generation generation_;
  Time start_time_ = kDistantPast;
  Time deadline_ = kDistantPast;
  Time read_start_time_ = kDistantPast;
  Time read_deadline_ = kDistantPast;
  // When grantor_states_ last lost an entry or a small proof size, or this node declared a lapse.
  Time provable_gap_time_ = kDistantPast;
  Time cancellation_time_ = kDistantPast;
  bool is_renewing_ = true;
};

}  // namespace coblob::protocol
