#include "mirror/arena.h"

#include <cstring>

namespace coblob::mirror {
namespace {

// A pin scan takes each worker's pin line out of its CPU cache, so one scan covers many retired values.
constexpr uint64_t kMinBytesPerScan = 256 << 10;
constexpr uint64_t kMaxBytesPerScan = 8 << 20;

// An allocation collects enough to keep up without maintenance, and in time proportional to its size.
size_t get_collection_count(size_t value_size) {
  return std::clamp<size_t>(value_size / 4096, 4, Reclaimer::kMaxCountPerStep);
}

}  // namespace

Arena::Arena(std::shared_ptr<MirrorFile> file, Reclaimer& reclaimer)
    : file_(*file),
      reclaimer_(reclaimer),
      blocks_(BlockStore::create_store(std::move(file))),
      capacity_(file_.get_size() - file_.get_header().arena_offset) {
  used_end_ = file_.get_header().arena_offset;
  free_extents_.free_extent({file_.get_header().arena_offset, capacity_});
}

std::optional<uint64_t> Arena::allocate_extent(uint64_t size, bool may_grow) {
  const std::optional<uint64_t> offset = free_extents_.allocate_extent(size, used_end_);
  return offset || !may_grow ? offset : free_extents_.allocate_extent(size);
}

std::shared_ptr<Block> Arena::allocate_block(size_t size) {
  collect_released_blocks(get_collection_count(size));
  std::optional<uint64_t> offset = extent_cache_.take_extent(get_extent_size(size));
  extent_cache_.prefetch_extent(get_extent_size(size), file_.get_address(0));  // For the next value of a batch.
  if (!offset) offset = allocate_extent(get_extent_size(size), /*may_grow=*/true);
  if (!offset) {
    flush_extent_cache();
    reclaimer_.request_scan(1);
    collect_released_blocks(get_collection_count(size));
    offset = allocate_extent(get_extent_size(size), /*may_grow=*/true);
  }
  if (!offset) return wrap_value(std::make_shared<HeapBuffer>(size));
  allocated_bytes_ += size;
  std::shared_ptr<Block> block = blocks_->create_block(size);
  set_resident_storage(*block, *offset);
  return block;
}

std::shared_ptr<Block> Arena::wrap_value(Value value) {
  allocated_bytes_ += value->size();
  std::shared_ptr<Block> block = blocks_->create_block(value->size());
  set_private_storage(*block, std::move(value));
  overflowed_blocks_.push_back(block.get());
  return block;
}

std::shared_ptr<Block> Arena::copy_bytes(ByteSpan bytes) {
  std::shared_ptr<Block> block = allocate_block(bytes.size());
  if (!block->is_resident()) return nullptr;
  std::copy(bytes.begin(), bytes.end(), block->data());
  return block;
}

void Arena::recycle_extent(Extent extent) {
  const uint64_t max_cached_bytes = std::min(kMaxBytesPerScan, capacity_ / 128);
  if (!is_extent_cache_enabled_ || !extent_cache_.add_extent(extent, max_cached_bytes)) free_extent(extent);
}

std::byte* Arena::prepare_destination(Extent extent) {
  written_end_ = std::max(written_end_, extent.get_end());
  file_.commit_arena(written_end_);
  file_.restore_pages(extent);
  return file_.get_address(extent.offset);
}

void Arena::set_resident_storage(Block& block, uint64_t offset) {
  const Extent extent{offset, get_extent_size(block.size())};
  // A write to memory that has never held a value could wait for the PageCommitter.
  if (offset + block.size() < written_end_) {
    std::memset(file_.get_address(offset + block.size()), 0, extent.size - block.size());
  }
  prepare_destination(extent);
  retire_storage(block);
  blocks_->set_resident_storage(block, offset);
  block_index_.insert_block(block);
  resident_bytes_ += extent.size;
  used_end_ = std::max(used_end_, extent.get_end());
  max_extent_size_ = std::max(max_extent_size_, extent.size);
}

void Arena::set_private_storage(Block& block, Value bytes) {
  retire_storage(block);
  blocks_->set_private_storage(block, std::move(bytes));
  overflow_bytes_ += get_extent_size(block.size());
}

void Arena::retire_storage(Block& block) {
  if (block.is_resident()) {
    BlockIndex::erase_block(block);
    reclaimer_.retire_location(block.get_location());
    resident_bytes_ -= get_extent_size(block.size());
  } else if (overflow_bytes_ != 0 && is_overflowed(&block)) {
    overflow_bytes_ -= get_extent_size(block.size());
  }
}

bool Arena::collect_released_blocks(size_t max_count) {
  for (size_t count = 0; count < max_count; ++count) {
    Block* block = blocks_->take_released_block();
    if (block == nullptr) break;
    if (block == moving_block_) moving_block_ = nullptr;
    retire_storage(*block);
    blocks_->destroy_block(block);
  }
  const auto has_extents_to_flush = [this] { return !is_extent_cache_enabled_ && extent_cache_.get_byte_count() != 0; };
  for (size_t count = 0; count < max_count && has_extents_to_flush(); ++count)
    free_extent(extent_cache_.take_largest_extent().value());
  reclaimer_.request_scan(std::clamp(resident_bytes_ / 64, kMinBytesPerScan, kMaxBytesPerScan));
  return reclaimer_.run_step(max_count) || blocks_->get_released_bytes() != 0 || has_extents_to_flush();
}

bool Arena::reclaim_extents() {
  flush_extent_cache();
  if (collect_released_blocks()) return true;
  reclaimer_.request_scan(1);
  return reclaimer_.run_step(Reclaimer::kMaxCountPerStep);
}

bool Arena::is_fragmented(uint64_t reserved_free_bytes) const {
  if (max_extent_size_ < kHugePageSize) return false;
  const uint64_t free_bytes = free_extents_.get_free_bytes() + reserved_free_bytes;
  const uint64_t unused_bytes = file_.get_size() - used_end_;

  return free_bytes > unused_bytes + std::max(resident_bytes_ / 12, 2 * max_extent_size_) &&
         !free_extents_.find_best_fit(max_extent_size_, used_end_);
}

uint64_t Arena::get_referenced_bytes() const {
  return resident_bytes_ + overflow_bytes_ - blocks_->get_released_bytes();
}

uint64_t Arena::get_occupied_bytes() const {
  return resident_bytes_ - std::min(resident_bytes_, blocks_->get_released_bytes()) +
         reclaimer_.get_retained_memory_bytes();
}

bool Arena::release_unused_page() const {
  return std::ranges::any_of(reclaimer_.get_overlays().get_overlaid_locations(),
                             [this](Location location) { return file_.release_page(get_overlay_pages(location)); }) ||
         free_extents_.has_large_extent(kHugePageSize, [this](Extent extent) { return file_.release_page(extent); });
}

uint64_t Arena::get_spare_bytes() const {
  const uint64_t usable_bytes = get_usable_arena_bytes(capacity_);
  return usable_bytes - std::min(usable_bytes, get_referenced_bytes() + reclaimer_.get_retained_bytes());
}

void Arena::collect_statistics(MirrorStatistics& statistics) const {
  const uint64_t referenced_bytes = get_referenced_bytes();
  statistics.overflow_bytes = std::min(overflow_bytes_, referenced_bytes);
  statistics.value_bytes = referenced_bytes - statistics.overflow_bytes;
  statistics.retained_bytes = reclaimer_.get_retained_bytes();
}

}  // namespace coblob::mirror
