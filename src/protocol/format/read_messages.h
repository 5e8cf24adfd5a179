// Messages about reads, listings and invalidations (coherence/, gateway/list_gateway.h).
#pragma once

#include "protocol/format/log_entry.h"
#include "protocol/format/node_lease_messages.h"
#include "protocol/format/records.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

struct FetchRequest {
  static constexpr uint8_t kTypeId = 14;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  Epoch term = kNoEpoch;
  uint64_t id = 0;
  std::string key;
  bool is_linearizable = false;  // If the first reply is not settled, a second one follows when it is.
  Version known_version = 0;     // The reply omits the value of this version.
  bool needs_lease = false;
  bool bypasses_cache = false;  // The reply is not cacheable.
};

struct FetchReply {
  static constexpr uint8_t kTypeId = 15;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  uint64_t id = 0;
  std::string key;
  Status status = Status::kOk;  // kOk also for an absent blob.
  Version version = 0;
  Payload payload;
  NodeId source = kNoNode;  // The node from which to pull a large value.
  bool is_cacheable = false;
  bool is_settled = false;
  Duration time_to_live{};        // Remaining; zero means unlimited.
  std::vector<ShardTerm> leases;  // Cache leases that count from the request.
  NodeSet holders;                // Other sharers that have or receive a large value.
};

struct BackupReadRequest {
  static constexpr uint8_t kTypeId = 50;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  Epoch term = kNoEpoch;
  uint64_t id = 0;
  std::string key;
};

// The status is kUnavailable if a later request may succeed, and kNotFound if only the owner can answer.
struct BackupReadReply {
  static constexpr uint8_t kTypeId = 51;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  uint64_t id = 0;
  std::string key;
  Status status = Status::kUnavailable;
  Version version = 0;
  Value value;  // It can replace an older copy, but creates none.
  bool has_time_to_live = false;
};

// Ends the backup lease of a removed backup. All commits of the shard wait for the answer.
struct RemovalNotice {
  static constexpr uint8_t kTypeId = 52;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kUrgent;

  ShardUpdate update;
  bool is_urgent = true;
};

struct RemovalAnswer {
  static constexpr uint8_t kTypeId = 53;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kUrgent;

  ShardId shard{};
  Epoch epoch = kNoEpoch;
  bool is_urgent = true;
};

struct CachedCopy {
  std::string key;
  Version version = 0;
  Duration time_to_live{};
};

struct RevalidationRequest {
  static constexpr uint8_t kTypeId = 42;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  Epoch term = kNoEpoch;
  uint64_t id = 0;
  std::vector<CachedCopy> copies;
  bool is_prolonged = false;  // The sender has too many copies for writes to await its last batch.
};

// The mean round trip from node to its median peer, as node itself has measured it.
struct NodeRoundTrip {
  NodeId node = kNoNode;
  uint16_t milliseconds = 0;
};

struct InvalidationAnswer {
  static constexpr uint8_t kTypeId = 17;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kDeferrableData;

  NodeId owner = kNoNode;
  ShardId shard{};
  uint64_t round = 0;
  NodeSet answered;
  NodeSet kept;    // Those that have a valid copy.
  NodeSet queued;  // Weak nodes to which the relay has sent the round itself, and whose answers it will pass on.
  std::vector<NodeRoundTrip> round_trips;  // Of those that answered a relayed round.
};

struct Invalidation {
  static constexpr uint8_t kTypeId = 16;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kDeferrableData;

  NodeId owner = kNoNode;
  ShardId shard{};
  Epoch term = kNoEpoch;
  uint64_t round = 0;
  std::string key;
  Version version = 0;  // Copies with a lower version become invalid.
  std::optional<Payload> successor;
  Duration time_to_live{};               // Of successor.
  std::optional<LeaseCycle> send_cycle;  // With a time to live: a cycle that began before the owner sent the message.
  NodeSet subtree;                       // Further targets, to which the receiver relays the message.
  uint8_t relay_depth = 0;
  Duration relay_timeout{};
  NodeId chain_head = kNoNode;  // If set, subtree is the rest of a chain, whose last node answers to this relay.
  NodeSet chain_answered;
  NodeSet chain_kept;
  std::vector<NodeRoundTrip> chain_round_trips;
  bool is_successor_omitted = false;     // A receiver with an older copy keeps it, and answers with a RefillRequest.
  bool keeps_read_copies = false;        // An eviction that applies only to a push that no worker has read.
  std::optional<Version> value_version;  // A copy with at least this version has the value of the omitted successor.
};

// Asks for an Invalidation with its successor. The round still awaits the sender.
struct RefillRequest {
  static constexpr uint8_t kTypeId = 44;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  uint64_t round = 0;
};

struct RevalidationReply {
  static constexpr uint8_t kTypeId = 43;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  uint64_t id = 0;
  std::vector<uint8_t> is_tracked;  // For the first copies, until their refills fill the reply. Empty for a refusal.
  std::vector<ShardTerm> leases;
  std::vector<Invalidation> refills;  // For the tracked copies that are outdated.
};

struct ListRequest {
  static constexpr uint8_t kTypeId = 18;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  Epoch term = kNoEpoch;
  uint64_t id = 0;
  std::string prefix;
  std::string start_after;
  uint32_t limit = 0;
  bool is_exact = false;
};

// A ListReply with this many keys ends once they total kListBytesPerKey for each key of the request's limit.
inline constexpr uint32_t kMinListReplyLength = 8;
inline constexpr uint64_t kListBytesPerKey = 64;

struct ListReply {
  static constexpr uint8_t kTypeId = 19;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  uint64_t id = 0;
  ListOutcome outcome;
};

struct TermNotice {
  static constexpr uint8_t kTypeId = 34;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardUpdate update;
  bool is_urgent = false;  // The receiver answers at once, and reads no copy until it has revalidated them.
};

// The sender neither reads nor serves a state from before this term.
struct TermNoticeAnswer {
  static constexpr uint8_t kTypeId = 35;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  Epoch term = kNoEpoch;
  bool is_urgent = false;
};

}  // namespace coblob::protocol
