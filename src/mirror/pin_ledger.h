// The one file that the daemon and all its workers write. Its contents only decide whether a view is a private copy.
#pragma once

#include <optional>

#include "mirror/layout.h"

namespace coblob::mirror {

// Shares the PinLimit among the hits of all workers. It is valid only while WorkerRegion::max_pinned_bytes is set.
struct PinLedger {
  static constexpr uint64_t kBitCount = uint64_t{1} << 20;

  // Each power of two of sizes has a bitmap with one bit per that many bytes of the mirror, so two values never share a
  // bit. The smallest values, and invalid locations, have none.
  static std::optional<uint64_t> find_bit(Location location, uint64_t file_size) {
    const uint64_t size = get_size(location);
    const uint64_t min_size = std::bit_ceil(file_size) / (kBitCount / 2);
    if (size < min_size || get_offset(location) + size > file_size) return std::nullopt;
    const uint64_t class_size = std::bit_floor(size);
    return kBitCount - kBitCount / (class_size / min_size) + get_offset(location) / class_size;
  }

  bool has_bit(std::optional<uint64_t> bit) const {
    return bit && (pinned_bits[*bit / 64].load(std::memory_order_relaxed) >> (*bit % 64) & 1) != 0;
  }
  // Returns false if the bit was already set.
  bool set_bit(std::optional<uint64_t> bit) {
    return !bit || (pinned_bits[*bit / 64].fetch_or(uint64_t{1} << (*bit % 64)) >> (*bit % 64) & 1) == 0;
  }
  // Returns false, and claims nothing, if byte_count does not fit.
  bool claim_bytes(uint64_t byte_count) {
    for (uint64_t claimed = claimed_bytes; claimed + byte_count <= max_claimed_bytes;) {
      if (claimed_bytes.compare_exchange_weak(claimed, claimed + byte_count)) return true;
    }
    return false;
  }

  // The total of the pins that were added beyond the figures of a scan. A closed view is not subtracted.
  std::atomic<uint64_t> claimed_bytes;
  // claimed_bytes at the start of the last scan, plus the free bytes that it found.
  std::atomic<uint64_t> max_claimed_bytes;
  // The values that the last scan found pinned or that were claimed since. A further pin of one needs no memory.
  alignas(kCacheLineSize) std::array<std::atomic<uint64_t>, kBitCount / 64> pinned_bits;
};

}  // namespace coblob::mirror
