#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>

#include "base/value.h"
#include "mirror/mirror_file.h"

namespace coblob::mirror {

class BlockStore;

// A value of an Arena. It is either resident, in the mirror file, or has overflowed to private memory.
class Block final : public ValueBuffer {
 public:
  static constexpr uint32_t kNoSlot = UINT32_MAX;

  bool is_resident() const { return is_resident_; }
  // Returns Location::kNone unless the block is resident.
  Location get_location() const;
  // Returns the buffer that holds the bytes of an overflowed block. Control thread only.
  const Value& get_private_storage() const;
  void prepare_pages(size_t end) const override;
  using ValueBuffer::clear_dirty_flag;

  bool was_cached = false;  // It has been the value of an entry before.

 private:
  friend class BlockIndex;
  friend class BlockStore;
  Block(BlockStore& store, size_t size) : ValueBuffer(nullptr, size), store_(store) {}

  bool is_resident_ = false;

 public:
  uint32_t slot_index = kNoSlot;  // Of the cache entry whose value or key this is.

 private:
  BlockStore& store_;
  Block* next_in_range_ = nullptr;  // These two link the list of the BlockIndex.
  Block** link_to_this_ = nullptr;
};
// The flags and slot_index fill the tail padding of ValueBuffer. Eight more bytes would cost 16 in malloc.
static_assert(sizeof(Block) == 56);
// The Block and its reference counts.
inline constexpr uint32_t kPrivateBytesPerBlock = 64 + 32;

// Owns the Block objects and their private memory. The last reference to a block can be released on any thread. The
// block then waits here until the control thread destroys it, so that thread may keep plain pointers to blocks.
class BlockStore {
 public:
  // Destroying the pointer closes the store. The store and the file then exist until the last block is released.
  struct Closer {
    void operator()(BlockStore* store) const { store->close_store(); }
  };
  using Pointer = std::unique_ptr<BlockStore, Closer>;
  static Pointer create_store(std::shared_ptr<MirrorFile> file) { return Pointer(new BlockStore(std::move(file))); }

  // The block has no storage yet.
  std::shared_ptr<Block> create_block(size_t size);
  // Returns null unless value is a block of this store.
  std::shared_ptr<Block> find_block(const Value& value) const;
  void set_resident_storage(Block& block, uint64_t offset);
  void set_private_storage(Block& block, Value bytes);
  // block may point to a destroyed Block.
  bool has_private_storage(const Block* block) const { return private_bytes_.contains(block); }

  // Returns a block that has no reference, or null. The caller must pass it to destroy_block.
  Block* take_released_block();
  void destroy_block(Block* block);
  // The total extent size of the blocks that take_released_block has not returned yet.
  uint64_t get_released_bytes() const { return released_bytes_.load(std::memory_order_relaxed); }

 private:
  friend class Block;
  explicit BlockStore(std::shared_ptr<MirrorFile> file) : file_(std::move(file)) {}

  void release_block(Block* block);
  void close_store();

  const std::shared_ptr<MirrorFile> file_;
  // The mutex guards these two only after the store is closed.
  absl::flat_hash_map<const Block*, AddressLock> private_bytes_;
  uint64_t block_count_ = 0;

  std::mutex mutex_;
  std::deque<Block*> released_blocks_;
  std::atomic<uint64_t> released_bytes_{0};
  bool is_closed_ = false;
};

inline Location Block::get_location() const {
  return is_resident() ? make_location(data() - store_.file_->get_address(0), size()) : Location::kNone;
}

}  // namespace coblob::mirror
