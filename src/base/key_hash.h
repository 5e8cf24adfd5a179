#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <string_view>

#include "base/types.h"

namespace coblob {

// Part of the stored format: the hash decides the shard of a saved key.
inline uint64_t hash_key(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

// Uses the high 32 bits of key_hash, which leaves the low bits independent for hash indexes.
constexpr ShardId get_shard_of_hash(uint64_t key_hash, uint32_t shard_count) {
  return static_cast<ShardId>(((key_hash >> 32) * shard_count) >> 32);
}

}  // namespace coblob
