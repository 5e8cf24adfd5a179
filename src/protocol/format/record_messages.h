// Messages that copy the record log between nodes (metadata/). ShardUpdate is also a message.
//
// A node that sees a sender_positions field in any message requests the entries that it lacks from the sender. That
// field is no confirmation, but in a Heartbeat it grants a quorum lease.
#pragma once

#include "protocol/format/record_entry.h"
#include "protocol/format/record_format.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

struct RecordNotice {
  static constexpr uint8_t kTypeId = 60;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kUrgent;

  RecordPositions sender_positions;
  uint64_t etcd_index = 0;  // The receiver reads etcd unless it has the entries up to this one.
  // etcd has just lost or regained the position of the sender. The receiver checks its own.
  bool has_etcd_changed = false;
};

struct RecordRequest {
  static constexpr uint8_t kTypeId = 61;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kUrgent;

  RecordPositions positions;  // Of the sender.
};

// A node also adopts one that it has not requested.
struct RecordReply {
  static constexpr uint8_t kTypeId = 62;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kUrgent;

  RecordPositions positions;  // Of the sender.
  RecordSegment segment;
  std::optional<RecordLogImage> image;  // Replaces segment if the sender has trimmed the requester's position.
};

// Asks the receiver to append an entry, as the batching peer or because etcd has not answered the sender. Any number of
// copies are safe.
struct SwapRequest {
  static constexpr uint8_t kTypeId = 63;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kOptionalData;

  uint64_t id = 0;
  RecordPositions sender_positions;
  EntryKind kind = EntryKind::kEmpty;
  std::vector<RecordChange> changes;
  std::vector<NodeId> forced_voters;
  bool is_exclusive = false;  // The entry must directly follow sender_positions.newest.
  // Set in a first attempt, which any other receiver passes on to this node. The reply then waits for the effect of the
  // entry, and also reports a failure.
  NodeId batching_peer = kNoNode;
  NodeId proposer = kNoNode;  // Set by the node that passes it on.
};

// etcd has answered the receiver of a SwapRequest, whose log now includes the outcome.
struct SwapReply {
  static constexpr uint8_t kTypeId = 64;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kUrgent;

  RecordPositions sender_positions;
  bool has_failed = false;  // Instead, the sender could not pass a first attempt to etcd.
};

}  // namespace coblob::protocol
