#include "mirror/extent_allocator.h"

namespace coblob::mirror {

std::optional<Extent> ExtentAllocator::find_best_fit(uint64_t size, uint64_t end) const {
  const auto best_fit = std::find_if(sizes_and_offsets_.lower_bound({size, 0}), sizes_and_offsets_.end(),
                                     [&](const auto& extent) { return extent.second + size <= end; });
  if (best_fit == sizes_and_offsets_.end()) return std::nullopt;
  return Extent{best_fit->second, best_fit->first};
}

std::optional<uint64_t> ExtentAllocator::allocate_extent(uint64_t size, uint64_t end) {
  const std::optional<Extent> extent = find_best_fit(size, end);
  if (!extent) return std::nullopt;
  remove_extent(*extent);
  insert_extent({extent->offset + size, extent->size - size});
  return extent->offset;
}

void ExtentAllocator::free_extent(Extent extent) {
  if (const auto next = size_by_offset_.find(extent.get_end()); next != size_by_offset_.end()) {
    extent.size += next->second;
    remove_extent({next->first, next->second});
  }
  if (auto position = size_by_offset_.lower_bound(extent.offset); position != size_by_offset_.begin()) {
    --position;
    const Extent previous{position->first, position->second};
    if (previous.get_end() == extent.offset) {
      remove_extent(previous);
      extent = {previous.offset, previous.size + extent.size};
    }
  }
  insert_extent(extent);
}

std::optional<Extent> ExtentAllocator::find_next_extent(uint64_t offset) const {
  const auto next = size_by_offset_.lower_bound(offset);
  if (next == size_by_offset_.end()) return std::nullopt;
  return Extent{next->first, next->second};
}

void ExtentAllocator::remove_extent(Extent extent) {
  size_by_offset_.erase(extent.offset);
  sizes_and_offsets_.erase({extent.size, extent.offset});
  free_bytes_ -= extent.size;
}

void ExtentAllocator::insert_extent(Extent extent) {
  if (extent.size == 0) return;
  size_by_offset_.emplace(extent.offset, extent.size);
  sizes_and_offsets_.emplace(extent.size, extent.offset);
  free_bytes_ += extent.size;
}

}  // namespace coblob::mirror
