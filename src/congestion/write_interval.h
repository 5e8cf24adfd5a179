// The least time between two partial packets to one peer. See journal/fewer-packets.md.
#pragma once

#include "base/types.h"

namespace coblob::congestion {

// In ascending order of the interval. The lowest class among the queued frames of a peer applies to all of them.
enum class DeferralClass : uint8_t {
  kDefault,
  kRelayedRound,  // It waits for its latest sharer anyway.
  kWeakNode,      // To or from a weak node, whose round trips grow with each packet.
};

// round_trip is that to the median peer. The result is zero if round_trip is.
Duration get_write_interval(DeferralClass deferral_class, Duration round_trip);

}  // namespace coblob::congestion
