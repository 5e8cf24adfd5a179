#pragma once

#include "mirror/block.h"

namespace coblob::mirror {

// Finds the resident blocks by offset, for the Compactor. Each write changes it and searches are rare, so each range of
// the file has an unordered list of the blocks that start in it.
class BlockIndex {
 public:
  explicit BlockIndex(uint64_t file_size)
      : mapping_(Mapping::map_anonymous((file_size / kRangeSize + 1) * sizeof(void*))) {
    mapping_.disable_huge_pages();
  }

  // block is resident, and stays at its offset until erase_block.
  void insert_block(Block& block) {
    const uint64_t range = get_block_offset(block) / kRangeSize;
    Block*& first = get_first_block(range);
    block.next_in_range_ = std::exchange(first, &block);
    block.link_to_this_ = &first;
    if (block.next_in_range_ != nullptr) block.next_in_range_->link_to_this_ = &block.next_in_range_;
    used_range_count_ = std::max(used_range_count_, range + 1);
  }

  static void erase_block(const Block& block) {
    *block.link_to_this_ = block.next_in_range_;
    if (block.next_in_range_ != nullptr) block.next_in_range_->link_to_this_ = block.link_to_this_;
  }

  Block* find_block_at(uint64_t offset) const {
    Block* block = offset / kRangeSize < used_range_count_ ? get_first_block(offset / kRangeSize) : nullptr;
    while (block != nullptr && get_block_offset(*block) != offset) block = block->next_in_range_;
    return block;
  }

  // Returns the last block that starts below offset, or null.
  Block* find_block_below(uint64_t offset) const {
    Block* last = nullptr;
    for (uint64_t range = std::min(offset / kRangeSize + 1, used_range_count_); last == nullptr && range-- > 0;) {
      for (Block* block = get_first_block(range); block != nullptr; block = block->next_in_range_) {
        if (get_block_offset(*block) < offset &&
            (last == nullptr || get_block_offset(*block) > get_block_offset(*last)))
          last = block;
      }
    }
    return last;
  }

 private:
  // The heads take a 2,048th of the used arena, and a list has at most 256 blocks.
  static constexpr uint64_t kRangeSize = 16 << 10;

  static uint64_t get_block_offset(const Block& block) { return get_offset(block.get_location()); }
  Block*& get_first_block(uint64_t range) const { return reinterpret_cast<Block**>(mapping_.data())[range]; }

  uint64_t used_range_count_ = 0;
  Mapping mapping_;
};

}  // namespace coblob::mirror
