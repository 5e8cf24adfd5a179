#include "congestion/write_interval.h"

#include <algorithm>

namespace coblob::congestion {

Duration get_write_interval(DeferralClass deferral_class, Duration round_trip) {
  using namespace std::chrono_literals;
  // Busy cores alone cause round trips of a few milliseconds, and the wait saves no packets there.
  const Duration interval = round_trip < 6ms ? Duration::zero() : std::min<Duration>(round_trip, 20ms) / 2;
  if (deferral_class == DeferralClass::kDefault) return interval;
  if (deferral_class == DeferralClass::kRelayedRound) return 4 * interval;
  // The round trip of a healthy sender is far below that of its weak peer.
  return std::max(4 * interval, std::min<Duration>(4 * round_trip, 20ms));
}

}  // namespace coblob::congestion
