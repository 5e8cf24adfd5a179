#pragma once

#include <cstdint>

namespace coblob::protocol {

// The kTrafficClass of a message type selects its connection. A message with an is_urgent field that is set uses the
// urgent connection in any class.
enum class TrafficClass : uint8_t {
  kData,
  kDeferrableData,  // Frequent, and no read waits for it. See Environment::send_deferrable_frame.
  kUrgent,          // Does not wait behind data, so that a backlog causes no failover.
  kLease,           // Urgent, and also sent by an idle node.
  // These go to nodes with which the sender has no other business, and their number grows with that of the late nodes.
  // See Environment::send_optional_frame.
  kOptionalData,
  kOptionalUrgent,
};

constexpr bool is_urgent_class(TrafficClass traffic_class) {
  return traffic_class != TrafficClass::kData && traffic_class != TrafficClass::kDeferrableData &&
         traffic_class != TrafficClass::kOptionalData;
}

constexpr bool is_optional_class(TrafficClass traffic_class) {
  return traffic_class == TrafficClass::kOptionalData || traffic_class == TrafficClass::kOptionalUrgent;
}

}  // namespace coblob::protocol
