#include "mirror/block.h"

#include <typeinfo>

namespace coblob::mirror {

void Block::prepare_pages(size_t end) const {
  if (is_resident()) store_.file_->help_to_commit_arena(get_offset(get_location()) + end);
}

const Value& Block::get_private_storage() const { return store_.private_bytes_.at(this).get_value(); }

std::shared_ptr<Block> BlockStore::create_block(size_t size) {
  ++block_count_;
  // A deleter without captures adds no bytes to the reference counts.
  return {new Block(*this, size), [](Block* block) { block->store_.release_block(block); }};
}

std::shared_ptr<Block> BlockStore::find_block(const Value& value) const {
  const ValueBuffer& buffer = *value;
  if (typeid(buffer) != typeid(Block) || &static_cast<const Block&>(buffer).store_ != this) return nullptr;
  return std::static_pointer_cast<Block>(std::const_pointer_cast<ValueBuffer>(value));
}

void BlockStore::set_resident_storage(Block& block, uint64_t offset) {
  block.set_data(file_->get_address(offset));
  block.is_resident_ = true;
  if (!private_bytes_.empty()) private_bytes_.erase(&block);
}

void BlockStore::set_private_storage(Block& block, Value bytes) {
  block.set_data(const_cast<std::byte*>(bytes->data()));
  block.is_resident_ = false;
  private_bytes_.emplace(&block, AddressLock(std::move(bytes)));
}

Block* BlockStore::take_released_block() {
  if (get_released_bytes() == 0) return nullptr;
  const std::lock_guard lock(mutex_);
  Block* block = released_blocks_.front();
  released_blocks_.pop_front();
  released_bytes_.store(get_released_bytes() - get_extent_size(block->size()), std::memory_order_relaxed);
  return block;
}

void BlockStore::destroy_block(Block* block) {
  if (!block->is_resident()) private_bytes_.erase(block);
  delete block;
  --block_count_;
}

void BlockStore::release_block(Block* block) {
  std::unique_lock lock(mutex_);
  if (!is_closed_) {
    released_blocks_.push_back(block);
    released_bytes_.store(get_released_bytes() + get_extent_size(block->size()), std::memory_order_relaxed);
    return;
  }
  // These bytes may be another block of this store, so they are released after the mutex.
  const auto private_bytes = private_bytes_.extract(block);
  const bool is_last = --block_count_ == 0;
  lock.unlock();
  delete block;
  if (is_last) delete this;
}

void BlockStore::close_store() {
  std::unique_lock lock(mutex_);
  is_closed_ = true;
  const std::deque<Block*> blocks = std::move(released_blocks_);
  const bool is_empty = block_count_ == 0;
  lock.unlock();
  if (is_empty) delete this;
  for (Block* block : blocks) block->store_.release_block(block);
}

}  // namespace coblob::mirror
