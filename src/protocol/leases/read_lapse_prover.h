#pragma once

#include <map>

#include "protocol/format/lease_messages.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// A root's proofs of lapsed read leases. Each announcement is a query about all nodes, and grantors answer it in their
// reports, so one proof serves all owners and costs no message.
class ReadLapseProver {
 public:
  explicit ReadLapseProver(const Context& context) : context_(context) {}

  void record_cycle_start(uint64_t cycle);
  // Replaces the attestations of summary with the proofs that they complete. Returns the earliest time at which a cycle
  // could prove or announce a new lapse, or kDistantFuture.
  Time prove_lapses(LeaseSummary& summary);

 private:
  struct Inquiry {
    AttestationSet attestations;
    Time use_time;
  };

  const Context& context_;
  std::map<uint64_t, Time> cycle_start_times_;
  std::map<NodeId, Inquiry> inquiries_;
};

}  // namespace coblob::protocol
