#pragma once

#include <map>

#include "protocol/common/node_set.h"
#include "protocol/format/node_lease_messages.h"

namespace coblob::protocol {

// Combines the attestations about one lease of one node into proofs that it had lapsed at some instant.
class AttestationSet {
 public:
  // The grantor made attestation between query_time and now. Returns true if it completes a proof for query_time.
  bool add_attestation(const ExpiryAttestation& attestation, Time query_time, Time now);

  // Returns the latest instant with a proof, or kDistantPast.
  Time get_lapse_time() const { return lapse_time_; }
  // Returns the earliest time of a query that can succeed, as far as the attestations show.
  Time get_min_query_time() const { return min_query_time_; }
  NodeSet get_grantors() const;

 private:
  // The grantor could attest at each instant from start_time to end_time.
  struct Interval {
    Time start_time;
    Time end_time = kDistantPast;
    uint64_t generation = 0;
  };

  std::map<NodeId, Interval> intervals_;
  Time lapse_time_ = kDistantPast;
  Time min_query_time_ = kDistantPast;
};

}  // namespace coblob::protocol
