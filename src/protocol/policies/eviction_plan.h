// Decides how much each shard evicts, for the memory of a member or for the quota of a policy.
#pragma once

#include "protocol/format/policy_messages.h"

namespace coblob::protocol {

struct EvictableShard {
  ShardId shard{};
  Version commit_version = 0;
  EvictableBlobs blobs;
};

// room_bytes is what the limit leaves beside all that cannot be evicted now, including the writes that wait for room.
constexpr bool needs_eviction(uint64_t evictable_bytes, uint64_t room_bytes) {
  return evictable_bytes > room_bytes - room_bytes / 10;
}

// Once needs_eviction holds, the targets leave 85% of the room to the blobs, and remove the oldest ones.
std::vector<EvictionTarget> plan_evictions(std::vector<EvictableShard> shards, uint64_t room_bytes);

}  // namespace coblob::protocol
