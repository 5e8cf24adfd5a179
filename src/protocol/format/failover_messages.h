// Messages that change the members of a shard (failover/).
#pragma once

#include "protocol/format/health_report.h"
#include "protocol/format/records.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

enum class SparePurpose : uint8_t {
  kMove,
  kThirdCopy,
  kSecondCopy,
  // No node has memory for the copy. The owner still needs one backup's ownership lease to serve reads, and two backups
  // to commit the deletes that free memory.
  kLeaseGrantor,
};
constexpr SparePurpose get_last_enumerator(SparePurpose /*tag*/) { return SparePurpose::kLeaseGrantor; }

struct SpareRequest {
  static constexpr uint8_t kTypeId = 30;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  Epoch epoch = kNoEpoch;
  uint64_t shard_bytes = 0;
  SparePurpose purpose = SparePurpose::kMove;
  MemoryFit max_fit = MemoryFit::kOverLimit;
  uint64_t free_share_bytes = 0;  // See PlacementTable::get_free_share_bytes.
};

struct SpareReply {
  static constexpr uint8_t kTypeId = 31;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  Epoch epoch = kNoEpoch;
  bool is_accepted = false;
  SparePurpose purpose = SparePurpose::kMove;
  MemoryFit fit = MemoryFit::kNone;
};

// The sender is a member without memory for its backfill. The owner answers with a SpareRequest that has the present
// size of the shard, and looks for a replacement.
struct MemoryShortage {
  static constexpr uint8_t kTypeId = 32;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  Epoch epoch = kNoEpoch;
};

// Asks the owner to give the role of `from` to `to`. Without `to`, `from` is weak, and the receiver chooses a spare.
// The receiver for a weak owner is the backup that is to succeed it.
struct MoveProposal {
  static constexpr uint8_t kTypeId = 33;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kUrgent;

  ShardId shard{};
  Epoch epoch = kNoEpoch;
  NodeId from = kNoNode;
  NodeId to = kNoNode;
  MemoryFit max_fit = MemoryFit::kFull;  // On `to`, or on the chosen spare.
};

}  // namespace coblob::protocol
