// Messages about subscriptions (subscriptions/). A push is an ordinary Invalidation.
#pragma once

#include "base/key_hash.h"
#include "base/operations.h"
#include "protocol/format/records.h"

namespace coblob::protocol {

// The size of a prefix in the high bits, and its hash. A collision costs only messages that the subscriber ignores.
using PrefixDigest = uint64_t;
inline constexpr int kPrefixHashBits = 52;

inline PrefixDigest make_prefix_digest(std::string_view prefix) {
  return (PrefixDigest{prefix.size()} << kPrefixHashBits) | (hash_key(prefix) >> (64 - kPrefixHashBits));
}

// Replaces the prefixes that the sender has registered under a lower ID.
struct PrefixRegistration {
  static constexpr uint8_t kTypeId = 45;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  uint64_t id = 0;
  std::vector<PrefixDigest> prefixes;
  std::vector<ShardTerm> terms;  // Those of the receiver that the sender knows.
};

struct PrefixRegistrationReply {
  static constexpr uint8_t kTypeId = 46;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  uint64_t id = 0;
  uint64_t min_round = 0;  // The rounds from this ID on started after the registration was received.
};

// From an owner to itself, once the write has settled.
struct SettledChange {
  static constexpr uint8_t kTypeId = 47;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ChangeEvent event;
  NodeSet subscribers;
};

// An owner repeats a batch until it is acknowledged, and only then sends one with a higher ID.
struct EventBatch {
  static constexpr uint8_t kTypeId = 48;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  uint64_t id = 0;
  std::vector<ChangeEvent> events;
  std::vector<ShardTerm> terms;  // Of the shards of the events, as the sender knows them.
};

struct EventBatchReply {
  static constexpr uint8_t kTypeId = 49;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  uint64_t id = 0;
};

}  // namespace coblob::protocol
