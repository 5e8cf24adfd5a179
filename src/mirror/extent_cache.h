#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/extent_allocator.h"
#include "base/prefetch.h"
#include "mirror/layout.h"

namespace coblob::mirror {

// Free extents by exact size, in front of the ExtentAllocator, whose B-trees cost more than copying a small value.
// They are not merged with their neighbors, so the Arena removes them whenever it needs contiguous or unused memory.
class ExtentCache {
 public:
  // Returns false, and keeps nothing, if extent is too large or the cache would exceed max_bytes.
  bool add_extent(Extent extent, uint64_t max_bytes) {
    if (extent.size > kMaxExtentSize || byte_count_ + extent.size > max_bytes) return false;
    const size_t index = extent.size / kCacheLineSize;
    if (index >= offsets_by_size_.size()) offsets_by_size_.resize(index + 1);
    offsets_by_size_[index].push_back(extent.offset);
    byte_count_ += extent.size;
    return true;
  }

  // Returns the offset of the newest extent of that size.
  std::optional<uint64_t> take_extent(uint64_t size) {
    const size_t index = size / kCacheLineSize;
    if (index >= offsets_by_size_.size() || offsets_by_size_[index].empty()) return std::nullopt;
    const uint64_t offset = offsets_by_size_[index].back();
    offsets_by_size_[index].pop_back();
    byte_count_ -= size;
    return offset;
  }

  // Starts to load the first bytes of the extent that take_extent(size) would return.
  void prefetch_extent(uint64_t size, const std::byte* file_address) const {
    constexpr uint64_t kMaxPrefetchSize = 1024;
    const size_t index = size / kCacheLineSize;
    if (index >= offsets_by_size_.size() || offsets_by_size_[index].empty()) return;
    for (uint64_t offset = 0; offset < std::min(size, kMaxPrefetchSize); offset += kCacheLineSize)
      prefetch_address(file_address + offsets_by_size_[index].back() + offset);
  }

  std::optional<Extent> take_largest_extent() {
    while (!offsets_by_size_.empty() && offsets_by_size_.back().empty()) offsets_by_size_.pop_back();
    if (offsets_by_size_.empty()) return std::nullopt;
    const uint64_t size = (offsets_by_size_.size() - 1) * kCacheLineSize;
    return Extent{take_extent(size).value(), size};
  }

  uint64_t get_byte_count() const { return byte_count_; }

 private:
  static constexpr uint64_t kMaxExtentSize = 64 << 10;

  std::vector<std::vector<uint64_t>> offsets_by_size_;  // By size in cache lines.
  uint64_t byte_count_ = 0;
};

}  // namespace coblob::mirror
