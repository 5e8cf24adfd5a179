// Messages about quotas and evictions (policies/).
#pragma once

#include "protocol/format/policy_table.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

// No byte count in these messages is higher, so that their sums cannot wrap.
inline constexpr uint64_t kMaxReportedBytes = uint64_t{1} << 44;

// Orders the messages of one coordinator. A report that repeats one describes a later state than that message.
using CoordinatorSequence = uint64_t;

constexpr bool is_valid_age(Duration age) { return age >= Duration::zero() && age <= Duration::max() / 4; }

// The evictable blobs of one replica, of one policy or of all.
struct EvictableBlobs {
  uint64_t byte_count = 0;
  uint32_t next_bytes = 0;  // Of the blob that would be evicted next.
  Duration next_age{};

  bool is_valid() const { return byte_count <= kMaxReportedBytes && is_valid_age(next_age); }
};

struct ShardUsage {
  uint32_t index = 0;  // Into UsageReport::shards.
  uint64_t used_bytes = 0;
  EvictableBlobs evictable;

  bool is_valid() const { return used_bytes <= kMaxReportedBytes && evictable.byte_count <= used_bytes; }
};

struct PolicyReport {
  PolicyIndex policy = 0;
  uint64_t reserved_bytes = 0;      // The growth by admitted writes that have not committed.
  uint64_t demanded_bytes = 0;      // The growth by the writes that wait for credit.
  Duration demand_age{};            // Of the first of them.
  std::vector<ShardUsage> shards;   // By index. Those without a blob of the policy are omitted.
  Since<7, uint64_t> credit_bytes;  // What the sender may still admit until it gets the reply.
  // The most that one of the waiting writes needs beside the unevictable blobs.
  Since<7, uint64_t> required_room_bytes;
  // If set, asks for PolicyCredit::confirmed_bytes since this sequence, or since the reply if that is lower.
  Since<7, std::optional<CoordinatorSequence>> min_sequence;

  bool is_valid() const {
    return reserved_bytes <= kMaxReportedBytes && demanded_bytes <= kMaxReportedBytes && is_valid_age(demand_age) &&
           credit_bytes.value <= kMaxReportedBytes;
  }
};

struct ReportedShard {
  ShardId shard{};
  Version commit_version = 0;
  Since<7, bool> is_current;  // The sender has committed all writes to the shard that have been acknowledged.
};

// Goes to the coordinator, and replaces the sender's credit for each policy in it.
struct UsageReport {
  static constexpr uint8_t kTypeId = 110;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  uint64_t id = 0;
  uint64_t revision = 0;              // Of the PolicyTable.
  std::vector<ReportedShard> shards;  // Those that the sender owns and has counted.
  std::vector<PolicyReport> policies;
  Since<7, CoordinatorSequence> sequence;  // The last one from the receiver.
  // The sender has reported to another coordinator since the receiver last answered, which may grant the same room.
  Since<7, bool> has_changed_coordinator;
};

struct PolicyCredit {
  PolicyIndex policy = 0;
  uint64_t credit_bytes = 0;  // The growth that the receiver may admit, counted from its report.
  uint64_t used_bytes = 0;    // In the whole cluster.
  uint64_t evictable_bytes = 0;
  Since<7, bool> lacks_shards;  // The totals omit some shards, so the receiver only keeps its credit.
  // The unevictable bytes of the shards whose owners have reported since PolicyReport::min_sequence.
  Since<7, uint64_t> confirmed_bytes;
};

struct UsageReply {
  static constexpr uint8_t kTypeId = 111;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  uint64_t id = 0;
  bool is_complete = false;           // Otherwise some owners have yet to count all policies of the revision.
  std::vector<PolicyCredit> credits;  // For the policies that they have counted.
  Since<7, CoordinatorSequence> sequence;
};

// Asks for a UsageReport.
struct UsageQuery {
  static constexpr uint8_t kTypeId = 112;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  PolicyIndex policy = 0;
  Since<7, CoordinatorSequence> sequence;
  Since<7, bool> keeps_credit;  // Otherwise the coordinator needs the receiver's credit for another node.
};

// Several nodes can send the same target, and each can repeat it, without a further effect.
struct EvictionTarget {
  ShardId shard{};
  uint64_t remaining_bytes = 0;  // The evictable blobs may keep this many.
  Version max_version = 0;       // The sender has not seen later blobs, so they stay.
  // They may keep this many more if the next blob is over twice their excess. The sender knows only one blob's size.
  Since<7, uint64_t> tolerance_bytes;

  friend bool operator==(const EvictionTarget&, const EvictionTarget&) = default;
};

// From a member that needs memory, or from the coordinator for a policy that needs room in its quota.
struct EvictionRequest {
  static constexpr uint8_t kTypeId = 113;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  uint64_t revision = 0;
  std::optional<PolicyIndex> policy;  // If unset, the targets are for all evictable blobs.
  std::vector<EvictionTarget> targets;
};

}  // namespace coblob::protocol
