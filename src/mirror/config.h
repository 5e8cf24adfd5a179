#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>

#include "base/types.h"

namespace coblob::mirror {

struct MirrorConfig {
  uint32_t shard_count = 64;
  // Limit of the index, the hot zone and all values together. At least 8% of it hold no values, so cached copies are
  // evicted before all budgets are full. Memory is committed as the contents grow.
  uint64_t memory_bytes = 256 << 20;
  uint64_t cache_bytes = 64 << 20;  // Cached copies, with their keys and index slots.
  uint64_t pin_bytes = 32 << 20;    // Retained values. They may also borrow up to cache_bytes of free memory.
  uint64_t replica_bytes = 0;       // Only affects the sizes of the index and the arena.
  Duration min_refill_duration{};   // For this long, only their bytes limit the unread refills of an entry.
  bool use_huge_pages = true;
  // For tests: overwrites freed values with kPoisonByte and reuses them at once. It costs a pin scan per allocation.
  bool poison_freed_values = false;
};

// The daemon's memory beyond memory_bytes: its code, its buffers, and the growth between two measurements.
inline constexpr uint64_t kProcessOverheadBytes = 64 << 20;

// Returns how many bytes of values the mirror holds beside its index and its hot zone.
uint64_t compute_value_capacity(const MirrorConfig& config);

// Returns how much memory the views of earlier daemons may keep when a daemon starts.
constexpr uint64_t get_max_inherited_bytes(uint64_t memory_bytes, uint64_t replica_bytes) {
  return memory_bytes - std::min(memory_bytes, std::max(replica_bytes, memory_bytes / 8));
}

// Counts some bytes against memory_bytes until its last copy is destroyed.
using MemoryReservation = std::shared_ptr<const void>;

inline constexpr uint8_t kPoisonByte = 0xdd;

}  // namespace coblob::mirror
