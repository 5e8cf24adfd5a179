// Messages about writes and their replication (gateway/, shards/write_admission.h, replication/).
#pragma once

#include "protocol/format/log_entry.h"
#include "protocol/format/records.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

struct WriteRequest {
  static constexpr uint8_t kTypeId = 20;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kDeferrableData;

  ShardId shard{};
  Epoch term = kNoEpoch;
  RequestId request;
  uint64_t attempt = 0;  // Increases with each WriteRequest of the origin. A node handles each attempt at most once.
  std::string key;
  Payload payload;
  WriteCondition condition = WriteCondition::kNone;
  Version expected_version = 0;
  Duration time_to_live{};
  Duration timeout{};       // After this long, the origin reports the outcome as unknown.
  bool is_inquiry = false;  // Has no payload, and asks whether an earlier attempt was ordered.
  WallTime expiry_time{};   // See WriteOperation.
  bool is_durable = false;
  WriteAttributes attributes;
};

struct WriteReply {
  static constexpr uint8_t kTypeId = 21;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kDeferrableData;

  uint64_t sequence = 0;
  WriteOutcome outcome;
  bool is_durable = false;  // An owner that has inherited the entry does not know that its origin needs this.
};

// Answers an inquiry for a write that could be ordered now. No earlier attempt in this term has an effect.
struct PayloadRequest {
  static constexpr uint8_t kTypeId = 41;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  uint64_t sequence = 0;
  uint64_t attempt = 0;
};

// This one attempt has no effect.
struct WriteRefusal {
  static constexpr uint8_t kTypeId = 22;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  uint64_t sequence = 0;
  uint64_t attempt = 0;
  Status status = Status::kUnavailable;
  NodeId limiting_node = kNoNode;
  bool is_limited_by_disks = false;
};

// Without a source, it only asks whether the receiver has reserved_bytes free.
struct StageRequest {
  static constexpr uint8_t kTypeId = 23;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  Payload payload;
  NodeId source = kNoNode;
  uint64_t reserved_bytes = 0;  // Of the receiver's replica budget.
  NodeSet members;
  uint64_t peer_bytes_per_second = 0;  // If not 0, the other members have received the value at least this fast.
  std::string blob_key;                // For the children of the receiver that cache it.
  bool frees_memory = false;           // See WriteAttributes.
  Since<7, bool> defers_evictions;     // Another member may still refuse the write.
};

// Answers a StageRequest with defers_evictions that the member does not refuse, if no StageReply follows at once.
struct StageAcceptance {
  static constexpr uint8_t kTypeId = 54;
  static constexpr ClusterVersion kFirstVersion = 7;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ValueId id;
  bool needs_evictions = false;  // The member does nothing until a request permits them.
};

// Tells a sharer to pull a large value that is about to replace its copy. The answer is a StageReply.
struct PreloadRequest {
  static constexpr uint8_t kTypeId = 24;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  std::string key;
  Payload payload;
  NodeId source = kNoNode;
  NodeSet holders;  // The members and the other sharers.
};

// From a sharer, kResourceExhausted says that it will soon need the memory of the value.
struct StageReply {
  static constexpr uint8_t kTypeId = 25;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ValueId id;
  Status status = Status::kOk;
  uint64_t bytes_per_second = 0;  // The rate of a member's pull, or 0.
  uint64_t reservable_bytes = 0;  // With kOutOfMemory, the most that the member could reserve for any write.
};

struct StageCancellation {
  static constexpr uint8_t kTypeId = 26;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ValueId id;
};

struct Append {
  static constexpr uint8_t kTypeId = 27;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kDeferrableData;

  ShardId shard{};
  Epoch epoch = kNoEpoch;
  // If set, entries is the owner's whole uncommitted log, and a member may start this epoch from it.
  std::optional<ShardUpdate> synchronization;
  LogPosition commit;
  uint64_t first_index = 0;
  std::vector<LogEntry> entries;
  uint64_t max_commit_index = UINT64_MAX;  // See TailOrigin.
};

// No owner up to epoch commits an entry after index.
struct CommitBound {
  Epoch epoch = kNoEpoch;
  uint64_t index = UINT64_MAX;
};

struct AppendReply {
  static constexpr uint8_t kTypeId = 28;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kDeferrableData;

  ShardId shard{};
  Epoch epoch = kNoEpoch;
  uint64_t last_index = 0;
  bool is_complete = false;
  uint64_t write_allowance = 0;  // See Context::get_write_allowance.
  uint64_t commit_index = 0;
  CommitBound retired_bound;  // From the sender's newest retired replica.
};

// The backup could not use an Append, because an earlier one is missing.
struct AppendRefusal {
  static constexpr uint8_t kTypeId = 29;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
};

}  // namespace coblob::protocol
