// How long workers can read a cached copy after its time to live has ended, if its delete does not reach this node.
//
// Workers compare only lease deadlines with the clock. The daemon drops each expired copy, and the leases of a daemon
// that does not run end within kMaxExpiryDelay.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace coblob::protocol {

inline constexpr Duration kMaxExpiryDelay = std::chrono::seconds(2);
// A copy stays this long after its expiry, so that a timely delete replaces it without a miss. A new owner accepts a
// copy whose expiry is this much later than its own.
inline constexpr Duration kExpiryTolerance = kMaxExpiryDelay / 8;

// The time to live of a refill starts at most this long after its owner sent it.
inline constexpr Duration kMaxRefillDelay = kMaxExpiryDelay * 3 / 8;

constexpr bool is_copy_overdue(Time expiry, Time now) { return expiry <= now - kExpiryTolerance; }

// Applies to each deadline that workers get, because dropping the copies that expired during a pause takes many events.
constexpr Time limit_lease_deadline(Time deadline, Time earliest_expiry) {
  return std::min(deadline, earliest_expiry + kMaxExpiryDelay - kMaxRefillDelay);
}

}  // namespace coblob::protocol
