// The operations that a node performs for its workers.
#pragma once

#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/encoding_version.h"
#include "base/value.h"
#include "coblob/policy.h"
#include "coblob/status.h"

namespace coblob {

constexpr Status get_last_enumerator(Status /*tag*/) { return Status::kQuotaExceeded; }

// Returns what a worker or a cache-only node of an earlier release gets instead of a status that it cannot decode.
constexpr Status get_compatible_enumerator(Status status, EncodingVersion version) {
  const bool is_known = status != Status::kQuotaExceeded || version == kDefaultEncodingVersion || version >= 6;
  return is_known ? status : Status::kOutOfMemory;
}

inline bool is_valid_key(const std::string& key) { return !key.empty() && key.size() <= kMaxKeySize; }

constexpr bool is_valid_time_to_live(Duration time_to_live, bool has_value) {
  return has_value ? time_to_live >= Duration::zero() : time_to_live == Duration::zero();
}

struct ReadOperation {
  std::string key;
  bool is_linearizable = false;
  Version min_version = 0;
  Duration timeout{};
  bool bypasses_cache = false;  // A miss leaves no copy on this node and no entry in the owner's directory.
};

struct ReadOutcome {
  Status status = Status::kOk;
  Version version = 0;  // Set for kOk and kNotFound. Two reads with equal versions saw no write between them.
  Value value;          // Set for kOk. It answers this read even if it is not in the cache.
  NodeId limiting_node = kNoNode;  // The owner that did not serve the read, if known.
  // Counts value against the node's budget for reads. Keep it until the worker has the value.
  std::shared_ptr<const void> reservation;
};

enum class WriteCondition : uint8_t {
  kNone,
  kIfVersion,
  // With an expected_version, it also fails if the key may have been deleted after that. The failure then has the last
  // version that the owner has ordered. Owners of release 0.5.0 omit this check.
  kIfAbsent,
  // The value is a dataset::HeadUpdate. The owner stores the result of applying it to the current value, if it applies.
  kDatasetUpdate,
  // Writes no blob. The key is a prefix, and the value its encoded Policy. A null value deletes that.
  kPolicyUpdate,
};
constexpr WriteCondition get_last_enumerator(WriteCondition /*tag*/) { return WriteCondition::kPolicyUpdate; }

inline constexpr size_t kMaxPolicyCount = 64;
inline constexpr size_t kMaxPolicyPrefixSize = 256;
inline constexpr uint64_t kMinQuotaBytes = 1024;
inline constexpr uint64_t kMaxQuotaBytes = uint64_t{1} << 60;

// What a write takes from the blob that it replaces.
enum class KeptPart : uint8_t { kNone, kValue, kTimeToLive };
constexpr KeptPart get_last_enumerator(KeptPart /*tag*/) { return KeptPart::kTimeToLive; }

struct WriteAttributes {
  KeptPart kept_part = KeptPart::kNone;  // With kValue, the write has no value, and is no delete.
  std::optional<bool> is_evictable;      // If unset, the policy of the key decides.
  // It is part of a dataset commit that only deletes, so it may exceed a quota and, slightly, the replica budget.
  bool frees_memory = false;
};

struct WriteOperation {
  std::string key;
  Value value;  // Null deletes the key.
  WriteCondition condition = WriteCondition::kNone;
  Version expected_version = 0;  // For kIfVersion, which fails on an absent key.
  Duration time_to_live{};       // Zero means unlimited.
  Duration timeout{};
  Since<6, WallTime> expiry_time;  // Unless it is zero, the owner shortens time_to_live so that it ends by then.
  Since<6, bool> is_durable;       // kOk waits for the disks of the members.
  Since<6, WriteAttributes> attributes;
};

inline bool is_valid_write(const WriteOperation& operation) {
  const bool keeps_value = operation.attributes.value.kept_part == KeptPart::kValue;
  return is_valid_key(operation.key) && (!operation.value || operation.value->size() <= kMaxValueSize) &&
         is_valid_time_to_live(operation.time_to_live, operation.value || keeps_value) &&
         !(keeps_value && operation.value);
}

// A delete of an absent key gives kNotFound; a failed condition gives kVersionMismatch.
struct WriteOutcome {
  Status status = Status::kOk;
  Version version = 0;  // kOk: the version of the write. kVersionMismatch: the current version, or 0 if absent.
  NodeId limiting_node = kNoNode;    // The node that refused the write, or the owner that did not answer, if known.
  uint64_t generation = 0;           // Of the head after a kDatasetUpdate with kOk. A saved file does not keep it.
  bool is_limited_by_disks = false;  // Of a refusal: no member of the shard can store its log.

  // Each log entry has an outcome, so only one with a generation takes the bytes for it.
  static constexpr uint8_t kGenerationFlag = 0x80;
  static constexpr uint8_t kDiskFlag = 0x40;
  void encode(auto& encoder) const {
    const Status compatible_status = get_compatible_enumerator(status, encoder.get_version());
    encoder.write(static_cast<uint8_t>(static_cast<uint8_t>(compatible_status) |
                                       (generation != 0 ? kGenerationFlag : 0) |
                                       (is_limited_by_disks ? kDiskFlag : 0)));
    encoder.write(version);
    encoder.write(limiting_node);
    if (generation != 0) encoder.write(generation);
  }
  void decode(auto& decoder) {
    const auto tag = decoder.template read<uint8_t>();
    status = static_cast<Status>(tag & ~(kGenerationFlag | kDiskFlag));
    is_limited_by_disks = (tag & kDiskFlag) != 0;
    decoder.require(status <= get_last_enumerator(status));
    decoder.read(version);
    decoder.read(limiting_node);
    if ((tag & kGenerationFlag) != 0) decoder.read(generation);
  }
};

// Changes whenever the loss of any shard is accepted: the sum of the reset epochs of all shards. 0 means unknown.
using HistoryId = uint64_t;

inline constexpr uint32_t kMaxListLimit = 10'000;

struct ListOperation {
  std::string prefix;
  std::string start_after;  // Only keys above this one, in byte order.
  uint32_t limit = 0;       // 1 to kMaxListLimit.
  Duration timeout{};
  bool is_exact = false;  // Only the key that equals prefix. Asks one owner instead of all.
  // Lists no key. Each owner answers once the writes that it has acknowledged are on the disks of the members.
  // kResourceExhausted with a limiting node says that those disks have failed.
  Since<6, bool> is_sync;
  Since<6, bool> lists_policies;  // Lists no key, and fills ListOutcome::policies.
  // A sync fails with kDataLost unless the cluster still has this ID. 0 stands for the ID at the start of the sync.
  Since<7, HistoryId> history_id;
};

inline bool is_valid_list(const ListOperation& operation) {
  return operation.limit != 0 && operation.limit <= kMaxListLimit && operation.prefix.size() <= kMaxKeySize &&
         operation.start_after.size() <= kMaxKeySize;
}

struct ListedKey {
  std::string key;
  Version version = 0;
  uint64_t size = 0;
  Duration time_to_live{};  // Remaining; zero means unlimited.
  Since<6, bool> is_evictable;
};

struct ListOutcome {
  Status status = Status::kOk;
  std::vector<ListedKey> keys;  // In byte order. May be shorter than the limit, but is not empty if has_more is set.
  bool has_more = false;
  Since<6, std::vector<PolicyInfo>> policies;
};

// A ListOutcome is part of the peer and worker messages, and this addition is not.
struct LocalListOutcome : ListOutcome {
  NodeId limiting_node = kNoNode;  // An owner that did not answer, if known.
};

inline constexpr size_t kMaxPrefixesPerNode = 256;
inline constexpr size_t kMaxSubscriptionsPerNode = 1024;

struct SubscribeOperation {
  std::string prefix;  // A valid key.
  Duration timeout{};
  bool is_resumed = false;  // It is confirmed at once, and a gap precedes the first event of each owner.
};

using SubscriptionId = uint64_t;

// A settled write under a subscribed prefix, or a gap: events may be missing, and a list that starts now shows their
// effects.
struct ChangeEvent {
  std::string changed_key;
  Version version = 0;
  bool is_deleted = false;

  bool is_gap() const { return changed_key.empty(); }
};

// Control thread only. Each callback runs exactly once, soon after the timeout at the latest, possibly before the
// call returns. A callback must not start another operation synchronously.
class OperationService {
 public:
  using ReadCallback = std::function<void(const ReadOutcome&)>;
  using WriteCallback = std::function<void(const WriteOutcome&)>;
  using ListCallback = std::function<void(const LocalListOutcome&)>;
  using SubscribeCallback = std::function<void(Status)>;
  using EventCallback = std::function<void(const ChangeEvent&)>;

  virtual ~OperationService() = default;
  // now is read after the worker's request was received.
  // Soon after a stop is requested through stop_token, a read or a listing ends without its callback.
  virtual void start_read(ReadOperation operation, Time now, ReadCallback callback, std::stop_token stop_token) = 0;
  // Starts to load the memory for reads of keys, which may follow. It has no other effect.
  virtual void prefetch_reads(std::span<const std::string_view> /*keys*/) {}
  virtual void start_write(WriteOperation operation, Time now, WriteCallback callback) = 0;
  // Only a hint. False if a write of key would wait for a silent or missing member of its shard.
  virtual bool is_shard_available(std::string_view /*key*/) const { return true; }
  virtual void start_list(ListOperation operation, Time now, ListCallback callback, std::stop_token stop_token) = 0;
  // Includes each accepted loss that precedes a write or a sync whose callback has run.
  virtual HistoryId get_history_id() const = 0;
  // callback gets kOk once all owners push the writes under the prefix to this node. event_callback then runs for each
  // event until end_subscription. Any other status ends the subscription.
  virtual SubscriptionId start_subscription(SubscribeOperation operation, Time now, SubscribeCallback callback,
                                            EventCallback event_callback) = 0;
  // Has no effect if the subscription has ended.
  virtual void end_subscription(SubscriptionId id) = 0;
};

}  // namespace coblob
