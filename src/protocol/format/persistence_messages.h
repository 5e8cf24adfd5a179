// Messages by which an owner learns what the disks of its members hold (replication/flush_tracker.h, persistence/).
#pragma once

#include <optional>

#include "base/types.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

// The member sends a FlushReport for each change until its disk has index.
struct FlushRequest {
  static constexpr uint8_t kTypeId = 170;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  Epoch epoch = kNoEpoch;
  uint64_t index = 0;       // It is committed.
  bool is_awaited = false;  // An operation waits, so the member does not wait for its flush interval.
};

enum class DiskState : uint8_t {
  kPending,  // The replica has no checkpoint yet. Its first one will include FlushReport::commit_index.
  kCounted,  // The disk log follows the replica.
  kFailed,   // Like kPending, but the disk fails or lags by more than max_lag, or persistence is disabled.
};
constexpr DiskState get_last_enumerator(DiskState /*tag*/) { return DiskState::kFailed; }

struct FlushReport {
  static constexpr uint8_t kTypeId = 171;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  Epoch epoch = kNoEpoch;
  DiskState state = DiskState::kPending;
  uint64_t commit_index = 0;
  std::optional<uint64_t> flushed_index;  // The disk has the whole shard as of this index.
  bool is_backlogged = false;             // The member's queue for its disk is half full.
};

// Its answer is a ListReply without keys. See ListOperation::is_sync.
struct SyncRequest {
  static constexpr uint8_t kTypeId = 172;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  Epoch term = kNoEpoch;
  uint64_t id = 0;
};

}  // namespace coblob::protocol
