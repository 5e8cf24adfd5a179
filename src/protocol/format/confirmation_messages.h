// Messages by which the voters confirm entries of the record log (voting/).
#pragma once

#include "protocol/common/node_set.h"
#include "protocol/format/record_entry.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

// The newest position of each of nodes was position when it reported.
struct Confirmation {
  RecordPosition position;
  NodeSet nodes;
};

// Asks a root to collect the confirmations of the sender's entries, and to tell it when they have taken effect.
struct CollectionRequest {
  static constexpr uint8_t kTypeId = 70;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kUrgent;

  RecordSegment segment;
  RecordPositions positions;  // Of the sender. The receiver requests only the entries that segment does not give it.
};

struct ConfirmationRequest {
  static constexpr uint8_t kTypeId = 71;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kUrgent;

  NodeId collector = kNoNode;
  uint64_t round = 0;
  RecordSegment segment;
  RecordPositions positions;  // As in CollectionRequest.
  NodeSet children;           // The receiver forwards the request to these and merges their replies.
  NodeSet confirmers;         // Those that have recently answered the collector. Only for reports to the operator.
};

struct ConfirmationReply {
  static constexpr uint8_t kTypeId = 72;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kUrgent;

  NodeId collector = kNoNode;
  uint64_t round = 0;
  RecordPositions sender_positions;
  std::vector<Confirmation> confirmations;
};

}  // namespace coblob::protocol
