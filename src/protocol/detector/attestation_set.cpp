#include "protocol/detector/attestation_set.h"

#include <algorithm>

#include "protocol/common/config.h"

namespace coblob::protocol {

bool AttestationSet::add_attestation(const ExpiryAttestation& attestation, Time query_time, Time now) {
  if (query_time <= std::max(lapse_time_, intervals_[attestation.grantor].end_time)) return false;
  const Time expiry = now + std::max(add_drift(attestation.time_to_expiry), subtract_drift(attestation.time_to_expiry));
  intervals_[attestation.grantor] = {expiry, query_time, attestation.generation};

  std::vector<Time> start_times;
  for (const auto& [grantor, interval] : intervals_) {
    if (interval.end_time >= query_time && interval.generation == attestation.generation)
      start_times.push_back(interval.start_time);
  }
  if (start_times.size() < attestation.proof_size) return false;
  std::ranges::sort(start_times);
  min_query_time_ = start_times[attestation.proof_size - 1];
  if (min_query_time_ > query_time) return false;
  lapse_time_ = query_time;
  return true;
}

NodeSet AttestationSet::get_grantors() const {
  NodeSet grantors;
  for (const auto& [grantor, interval] : intervals_) grantors.insert(grantor);
  return grantors;
}

}  // namespace coblob::protocol
