#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>

namespace coblob::mirror {

struct Extent {
  uint64_t offset = 0;
  uint64_t size = 0;

  uint64_t get_end() const { return offset + size; }
};

// A set of free extents: best fit, the lowest offset among equal sizes, and immediate coalescing.
class ExtentAllocator {
 public:
  // Returns the offset of size bytes that lie below end.
  std::optional<uint64_t> allocate_extent(uint64_t size, uint64_t end = UINT64_MAX);
  void free_extent(Extent extent);

  // Returns the first free extent that starts at or after offset.
  std::optional<Extent> find_next_extent(uint64_t offset) const;
  // Allocates a whole extent that find_next_extent returned.
  void remove_extent(Extent extent);

  std::optional<Extent> find_best_fit(uint64_t size, uint64_t end) const;
  int64_t get_extent_count() const { return size_by_offset_.size(); }
  uint64_t get_free_bytes() const { return free_bytes_; }

 private:
  void insert_extent(Extent extent);

  absl::btree_map<uint64_t, uint64_t> size_by_offset_;
  absl::btree_set<std::pair<uint64_t, uint64_t>> sizes_and_offsets_;
  uint64_t free_bytes_ = 0;
};

}  // namespace coblob::mirror
