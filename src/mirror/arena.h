#pragma once

#include "mirror/block_index.h"
#include "mirror/extent_cache.h"
#include "mirror/reclaimer.h"

namespace coblob::mirror {

// Allocates blocks in the mirror file. The extent of a block that is released or moved passes through the Reclaimer.
class Arena {
 public:
  Arena(std::shared_ptr<MirrorFile> file, Reclaimer& reclaimer);

  // The block overflows if no free extent is large enough.
  std::shared_ptr<Block> allocate_block(size_t size);
  // Returns an overflowed block that refers to the bytes of value.
  std::shared_ptr<Block> wrap_value(Value value);
  // Returns a resident copy of bytes, or null.
  std::shared_ptr<Block> copy_bytes(ByteSpan bytes);
  // Returns null unless value is a block of this arena.
  std::shared_ptr<Block> find_block(const Value& value) const { return blocks_->find_block(value); }

  // Destroys up to max_count blocks whose last reference is gone, and runs one step of the Reclaimer. Returns true if
  // more calls must follow.
  bool collect_released_blocks(size_t max_count = Reclaimer::kMaxCountPerStep);
  // The same, but requests a pin scan however little is retired, and calls flush_extent_cache.
  bool reclaim_extents();
  // Until resume_extent_cache, get_free_extents gets all freed extents. Later collections add the cached ones.
  void flush_extent_cache() { is_extent_cache_enabled_ = false; }
  void resume_extent_cache() { is_extent_cache_enabled_ = true; }

  // True if the blocks and the retained extents leave too little of the arena free to compact it.
  bool is_overcommitted() const { return get_spare_bytes() == 0; }
  // Returns how many more bytes would make it so.
  uint64_t get_spare_bytes() const;
  // True if much committed memory is free, yet another block of the largest size would commit more.
  bool is_fragmented(uint64_t reserved_free_bytes) const;
  void collect_statistics(MirrorStatistics& statistics) const;

  // Of the extents that reclaim_extents will free unless they are pinned.
  uint64_t get_reclaimable_bytes() const {
    return blocks_->get_released_bytes() + reclaimer_.get_unscanned_bytes() + extent_cache_.get_byte_count();
  }
  // Of the resident blocks and the retained extents, without the pages under overlays.
  uint64_t get_occupied_bytes() const;
  // Returns one page of a free extent, or under overlays, to the kernel. Returns false if none is committed.
  bool release_unused_page() const;
  uint64_t get_overflow_bytes() const { return overflow_bytes_; }
  uint64_t get_used_end() const { return used_end_; }
  uint64_t get_used_bytes() const { return used_end_ - file_.get_header().arena_offset; }
  uint64_t get_max_extent_size() const { return max_extent_size_; }
  uint64_t get_allocated_bytes() const { return allocated_bytes_; }

  // Extents without a block. Whoever takes one must free it or move a block there.
  const ExtentAllocator& get_free_extents() const { return free_extents_; }
  // Prefers the memory below get_used_end, and takes no other unless may_grow is set.
  std::optional<uint64_t> allocate_extent(uint64_t size, bool may_grow);
  std::optional<uint64_t> allocate_extent_below(uint64_t size, uint64_t end) {
    return free_extents_.allocate_extent(size, end);
  }
  void take_free_extent(Extent extent) { free_extents_.remove_extent(extent); }
  void free_extent(Extent extent) { free_extents_.free_extent(extent); }
  // The same for an extent from the Reclaimer, which may be cached for the next block of its size.
  void recycle_extent(Extent extent);

  // A plain pointer to a block is valid until the next call that allocates or collects blocks.
  Block* find_block_at(uint64_t offset) const { return block_index_.find_block_at(offset); }
  // Returns the last block that starts below offset, or null.
  Block* find_block_below(uint64_t offset) const { return block_index_.find_block_below(offset); }
  // Returns the blocks that allocate_block and wrap_value have left in private memory since the last call.
  std::vector<Block*> take_overflowed_blocks() { return std::exchange(overflowed_blocks_, {}); }
  // block may be a pointer that is no longer valid.
  bool is_overflowed(const Block* block) const { return blocks_->has_private_storage(block); }

  // One block at a time can be moving. get_moving_block returns null once that block is destroyed.
  void set_moving_block(Block* block) { moving_block_ = block; }
  Block* get_moving_block() const { return moving_block_; }
  // Call it before bytes are copied to extent.
  std::byte* prepare_destination(Extent extent);
  // Each retires the previous storage of block. The caller must remove it from the index before the next collection.
  void set_resident_storage(Block& block, uint64_t offset);
  void set_private_storage(Block& block, Value bytes);

 private:
  void retire_storage(Block& block);
  uint64_t get_referenced_bytes() const;

  MirrorFile& file_;
  Reclaimer& reclaimer_;
  BlockStore::Pointer blocks_;

  ExtentAllocator free_extents_;
  ExtentCache extent_cache_;
  bool is_extent_cache_enabled_ = false;
  BlockIndex block_index_{file_.get_size()};
  std::vector<Block*> overflowed_blocks_;
  Block* moving_block_ = nullptr;

  uint64_t capacity_;
  uint64_t used_end_ = 0;         // The highest offset ever used.
  uint64_t written_end_ = 0;      // Also covers abandoned moves. All bytes from here on are zero.
  uint64_t max_extent_size_ = 0;  // Of all blocks so far.
  uint64_t allocated_bytes_ = 0;  // Of all blocks so far.
  uint64_t resident_bytes_ = 0;
  uint64_t overflow_bytes_ = 0;
};

}  // namespace coblob::mirror
