#pragma once

#include <string>

#include "mirror/arena.h"
#include "mirror/eviction_policy.h"

namespace coblob::mirror {

// The daemon's private record of a cached key.
struct Entry : EvictionItem {
  std::string key;
  std::shared_ptr<Block> key_block;  // Set if the key is longer than kMaxInlineKeySize.
  std::shared_ptr<Block> value;      // Null for a cached absence.
  Version version = 0;
  uint32_t slot_index = 0;
  uint32_t index_in_shard = 0;
  uint8_t unread_refill_count = 0;
  bool is_settled = false;
  bool is_announced = false;  // False during its first store_entry. Waiters do not learn of a store that fails.

  ~Entry() {
    if (key_block) key_block->entry = nullptr;
    if (value) value->entry = nullptr;
  }
};

}  // namespace coblob::mirror
