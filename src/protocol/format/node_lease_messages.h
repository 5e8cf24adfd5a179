// What nodes exchange about node leases (detector/node_lease.h).
#pragma once

#include "base/types.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

// The bound keeps every sum of times from overflowing.
constexpr bool is_valid_grant_duration(Duration duration) {
  return duration > Duration::min() / 64 && duration < Duration::max() / 64;
}

// Part of a heartbeat to a grantor. A heartbeat without it releases the grantor.
struct NodeLeaseRequest {
  Duration duration{};      // Zero asks only for heartbeats.
  uint8_t proof_size = 1;   // How many grantors prove a lapse together.
  uint64_t generation = 0;  // Their last requests must agree on this.

  bool is_valid() const { return is_valid_grant_duration(duration) && proof_size > 0; }
};

struct LapseQuery {
  static constexpr uint8_t kTypeId = 11;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kOptionalData;

  NodeId node = kNoNode;
  Duration send_time{};  // On the sender's clock.
};

// Only a grantor of node answers.
struct LapseAnswer {
  static constexpr uint8_t kTypeId = 12;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  LapseQuery query;
  Duration time_to_expiry{};  // Of the grantor's last grant. Negative if that has expired.
  uint8_t proof_size = 1;
  uint64_t generation = 0;

  bool is_valid() const { return is_valid_grant_duration(time_to_expiry) && proof_size > 0; }
};

// A cycle of a lease tree. All nodes take part in it, so it dates an event without a common clock.
struct LeaseCycle {
  NodeId root = kNoNode;
  uint64_t number = 0;
};

}  // namespace coblob::protocol
