// Messages that find a log and copy a shard (shards/log_recovery.h, shards/backfill.h).
#pragma once

#include "protocol/format/log_entry.h"
#include "protocol/format/records.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

struct LogTail {
  Epoch log_epoch = kNoEpoch;  // 0 if there is no log.
  LogPosition commit;
  std::vector<LogEntry> entries;
  TailOrigin origin;
};

struct LogRequest {
  static constexpr uint8_t kTypeId = 36;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardUpdate update;
  uint64_t id = 0;
  uint64_t base_index = 0;  // Only replicas with a lower base count.
  WallTime sender_wall_time{};
};

// A replica from the disk log. It proves nothing about later commits, so only a salvage uses its position.
struct DiskPosition {
  Epoch reset_epoch = kNoEpoch;
  LogPosition commit;
  WallTime last_write_time{};

  bool is_newer_than(const std::optional<DiskPosition>& other) const {
    return !other || std::pair(reset_epoch, commit.index) > std::pair(other->reset_epoch, other->commit.index);
  }
};

struct LogReply {
  static constexpr uint8_t kTypeId = 37;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  uint64_t id = 0;
  NodeSet incarnations;  // The sender and its predecessors.
  LogTail tail;
  std::optional<DiskPosition> disk_position;
};

// A position in a replica's write results, which are ordered by origin and sequence.
struct ResultCursor {
  NodeId origin = kNoNode;
  uint64_t sequence = 0;
  // The copied blobs have no effect of a later entry, so the reader takes later results from its log.
  uint64_t max_index = UINT64_MAX;

  bool has_started() const { return origin != kNoNode; }
};

struct BackfillRequest {
  static constexpr uint8_t kTypeId = 38;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  uint64_t id = 0;
  Epoch epoch = kNoEpoch;  // Of the requester's record.
  Epoch min_log_epoch = kNoEpoch;
  LogPosition base;  // The requester lacks the effects of the entries up to this one.
  std::string start_after;
  Version known_version = 0;  // The requester has the values of all blobs up to this version.
  WallTime sender_wall_time{};
  uint32_t max_bytes = 0;  // A page ends with the blob that exceeds this.
  ResultCursor first_result;
};

struct BackfillPage {
  static constexpr uint8_t kTypeId = 39;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  uint64_t id = 0;
  bool is_available = false;
  LogPosition source_base;
  std::vector<BlobState> blobs;
  bool is_last = false;
  std::vector<OriginResults> results;       // They follow the last blob.
  std::optional<ResultCursor> next_result;  // Set if results has filled the page.
  uint64_t source_index = 0;                // The page has no effect of a later entry.
};

// Tells a draining node that the sender will copy one of its shards, and that the sender's backfills advance.
struct BackfillProgress {
  static constexpr uint8_t kTypeId = 40;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  bool is_urgent = true;
};

}  // namespace coblob::protocol
