// What nodes exchange about node leases and read leases (detector/node_lease.h).
#pragma once

#include <optional>

#include "base/types.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

// The bound keeps every sum of times from overflowing.
constexpr bool is_valid_grant_duration(Duration duration) {
  return duration > Duration::min() / 64 && duration < Duration::max() / 64;
}

// Part of a heartbeat to a grantor. A heartbeat without it releases the grantor.
struct NodeLeaseRequest {
  Duration duration{};       // Zero asks only for heartbeats.
  uint8_t proof_size = 1;    // How many grantors prove a lapse together.
  uint64_t generation = 0;   // Their last requests must agree on this.
  Duration read_duration{};  // The least that a grant of the read lease must last.
  bool renews_read_lease = true;

  bool is_valid() const {
    return is_valid_grant_duration(duration) && is_valid_grant_duration(read_duration) && proof_size > 0;
  }
};

// Both durations count from the request, and are zero for a refusal.
struct NodeLeaseGrant {
  Duration duration{};
  Duration read_duration{};
  std::optional<Duration> attestation_age;  // Since the grantor last attested that the read lease had expired.

  bool is_valid() const {
    return is_valid_grant_duration(duration) && is_valid_grant_duration(read_duration) &&
           is_valid_grant_duration(attestation_age.value_or(Duration()));
  }
};

// What grantor knows about its last grant to node.
struct ExpiryAttestation {
  NodeId node = kNoNode;
  NodeId grantor = kNoNode;
  Duration time_to_expiry{};  // Negative if the grant has expired.
  uint8_t proof_size = 1;
  uint64_t generation = 0;

  bool is_valid() const { return is_valid_grant_duration(time_to_expiry) && proof_size > 0; }
};

struct LapseQuery {
  static constexpr uint8_t kTypeId = 11;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kUrgent;

  NodeId node = kNoNode;
  Duration send_time{};  // On the sender's clock.
};

// Only a grantor of node answers.
struct LapseAnswer {
  static constexpr uint8_t kTypeId = 12;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kUrgent;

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
