#pragma once

#include <map>
#include <optional>

#include "protocol/common/config.h"
#include "protocol/common/node_set.h"
#include "protocol/format/node_lease_messages.h"

namespace coblob::protocol {

// The short lease on which all cache and ownership leases of this node depend. Its grantors grant it in heartbeats.
//
// Invariant: at no instant before get_deadline can enough grantors attest that their grants have expired.
// So whoever collects such attestation (lapse_proofs.h) knows that this node has lost every lease requested before.
// See journal/node-leases.md.
class NodeLease {
 public:
  NodeLease(const NodeConfig& config, const Time& now) : config_(config), now_(now) {}

  bool is_valid() const { return now_ < deadline_; }
  // True if the node lease has been unbroken since request_time.
  bool covers_request(Time request_time) const { return is_valid() && request_time >= start_time_; }
  Time get_start_time() const { return start_time_; }
  Time get_deadline() const { return deadline_; }

  // Former grantors stay until the new ones have granted. stopped_nodes can no longer attest.
  void set_grantors(NodeSet grantors, const NodeSet& stopped_nodes);
  // Returns the nodes that need heartbeats.
  NodeSet get_peers() const;
  // Returns the request for a heartbeat that is sent to peer now and echoes one that arrived at receive_time.
  std::optional<NodeLeaseRequest> make_request(NodeId peer, Time receive_time, Duration round_trip);
  // Reports that peer has granted duration, which may be zero, for the heartbeat sent at request_time.
  void record_echo(NodeId peer, Time request_time, Duration duration);

  // Ends the lease now. Only later requests can start another.
  void cancel_lease();
  // Lets the lease run out, so that the grantors can prove it.
  void stop_renewing() { is_renewing_ = false; }

 private:
  // A new one starts when a grant has expired, so that this grantor cannot attest together with those that fail
  // later.
  struct Generation {
    uint64_t number = 0;
    Time start_time = kDistantPast;
    uint8_t proof_size = 0;
  };
  // A grantor that may have received a request.
  struct GrantorState {
    Time attestation_start;  // It cannot attest earlier.
    Time attestation_end = kDistantPast;
    Time grant_expiry = kDistantPast;
    // The newest request that it has is from one of these generations.
    Generation oldest_generation;
    Generation newest_generation;
    uint8_t min_proof_size = 0;
    Time release_time = kDistantFuture;  // Every heartbeat after this time has released it.
  };

  bool needs_former_grantors() const;
  // Returns the earliest time at which the grantors of generation could prove a lapse.
  Time find_proof_time(uint64_t generation, uint8_t proof_size) const;
  void extend_deadline();

  const NodeConfig& config_;
  const Time& now_;
  NodeSet grantors_;
  std::map<NodeId, GrantorState> grantor_states_;
  Generation generation_;
  Time start_time_ = kDistantPast;
  Time deadline_ = kDistantPast;
  Time cancellation_time_ = kDistantPast;
  bool is_renewing_ = true;
};

}  // namespace coblob::protocol
