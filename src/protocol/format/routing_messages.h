// Messages that route frames and large values (messaging/).
#pragma once

#include "protocol/format/log_entry.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

struct Forwarded {
  static constexpr uint8_t kTypeId = 0;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  NodeId origin = kNoNode;
  NodeId destination = kNoNode;
  std::string frame;
  bool is_urgent = false;
  Since<7, bool> is_aggregated;  // The direct link works, and frame is deferrable (aggregator_routes.h).
};

struct LinkProbe {
  static constexpr uint8_t kTypeId = 1;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kOptionalUrgent;

  bool is_reply = false;
  Duration send_time{};  // Of the request, on its sender's clock.
};

// Like LinkProbe, but behind the data that waits for the receiver (data_link_monitor.h).
struct DataProbe {
  static constexpr uint8_t kTypeId = 55;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kOptionalData;

  bool is_reply = false;
  bool requests_detour = false;  // The receiver must send its data through the forwarder of this probe.
  Duration send_time{};
  std::string padding;
};

// Tells a forwarder to pull a large value, which the sender pulls from it in turn. It is repeated meanwhile.
struct ForwardedPull {
  static constexpr uint8_t kTypeId = 2;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  Payload payload;
  NodeId source = kNoNode;
};

// The receiver answers with a SourceOffer if it has min_received_size bytes and fewer uploads than max_upload_count.
struct SourceQuery {
  static constexpr uint8_t kTypeId = 3;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ValueId id;
  uint64_t min_received_size = 0;
  uint32_t max_upload_count = 0;
};

struct SourceOffer {
  static constexpr uint8_t kTypeId = 4;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ValueId id;
  uint64_t received_size = 0;
};

}  // namespace coblob::protocol
