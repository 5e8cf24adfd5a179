#include "protocol/leases/read_lapse_prover.h"

namespace coblob::protocol {

void ReadLapseProver::record_cycle_start(uint64_t cycle) {
  const Time min_time = context_.now - context_.config.cluster.cache_lease;
  cycle_start_times_[cycle] = context_.now;
  while (cycle_start_times_.begin()->second < min_time) cycle_start_times_.erase(cycle_start_times_.begin());
  std::erase_if(inquiries_, [min_time](const auto& entry) { return entry.second.use_time < min_time; });
}

Time ReadLapseProver::prove_lapses(LeaseSummary& summary) {
  const std::vector<ExpiryAttestation> attestations = std::exchange(summary.attestations, {});
  const auto start = cycle_start_times_.find(summary.cycle);
  if (attestations.empty() || start == cycle_start_times_.end() || !context_.proofs.is_query_valid(start->second))
    return kDistantFuture;
  const NodeSet known_nodes = context_.proofs.get_lapsed_readers();
  const Time last_start_time = cycle_start_times_.rbegin()->second;
  Time cycle_time = kDistantFuture;
  for (const ExpiryAttestation& attestation : attestations) {
    Inquiry& inquiry = inquiries_[attestation.node];
    inquiry.use_time = context_.now;
    const bool is_proved = inquiry.attestations.add_attestation(attestation, start->second, context_.now);
    if (is_proved) summary.lapsed_readers.insert(attestation.node);
    const Time min_query_time = inquiry.attestations.get_min_query_time();
    if (!known_nodes.contains(attestation.node) && (is_proved || min_query_time > last_start_time))
      cycle_time = std::min(cycle_time, std::max(min_query_time, context_.now));
  }
  return cycle_time;
}

}  // namespace coblob::protocol
