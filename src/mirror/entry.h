#pragma once

#include "mirror/block.h"
#include "mirror/eviction_policy.h"

namespace coblob::mirror {

// The state of the HotZone.
struct HotState {
  static constexpr uint32_t kNoValue = UINT32_MAX;

  uint32_t offset = 0;  // Of the copy, or 0. It holds a long key, a value, or the one and then the other.
  uint32_t value_size = kNoValue;
  double rank = 0;
  // Both counts halve with each epoch.
  float read_count = 0;
  float write_count = 0;
  uint32_t epoch = 0;
  uint32_t uncopied_size = 0;  // Of a large value. Readers use the original until it is 0.
};

// The daemon's private record of a cached key. The key itself is in the slot or in key_block.
struct Entry : EvictionItem {
  uint16_t unread_refill_count = 0;
  uint16_t key_size = 0;
  uint32_t slot_index = 0;
  std::shared_ptr<Block> key_block;  // Set if the key is longer than kMaxInlineKeySize.
  std::shared_ptr<Block> value;      // Null for a cached absence.
  Version version = 0;
  Time expiry = kDistantFuture;
  Time first_unread_refill_time;
  uint32_t index_in_shard = 0;
  bool is_settled = false;
  bool is_announced = false;  // False during its first store_entry. Waiters do not learn of a store that fails.

  HotState hot;

  void prefetch_fields() const {
    for (size_t offset = 0; offset < sizeof(Entry) + kCacheLineSize - 1; offset += kCacheLineSize)
      prefetch_address(reinterpret_cast<const char*>(this) + std::min(offset, sizeof(Entry) - 1));
  }

  uint64_t get_long_key_bytes() const { return key_block ? get_extent_size(key_size) : 0; }
  bool has_hot_value() const {
    return hot.offset != 0 && hot.value_size != HotState::kNoValue && hot.uncopied_size == 0;
  }

  // Both return what readers should use, or Location::kNone if the bytes are in private memory.
  Location get_value_location() const {
    if (has_hot_value()) return make_location(hot.offset + get_long_key_bytes(), hot.value_size);
    return value ? value->get_location() : kEmptyLocation;
  }
  Location get_key_location() const {
    if (!key_block) return kEmptyLocation;
    return hot.offset != 0 ? make_location(hot.offset, key_size) : key_block->get_location();
  }

  ~Entry() {
    if (value) value->slot_index = Block::kNoSlot;
    if (key_block) key_block->slot_index = Block::kNoSlot;
  }
};

}  // namespace coblob::mirror
