#include "mirror/compactor.h"

namespace coblob::mirror {
namespace {

using namespace std::chrono_literals;

constexpr size_t kBytesPerStep = 128 << 10;
constexpr size_t kMinSizeForPinCheck = 64 << 10;
constexpr size_t kMinSizeForMemoryCheck = 8 << 20;  // Smaller blocks must move at the limit too, to free pages.
constexpr Duration kRetryInterval = 50ms;
constexpr Duration kDelayAfterFailedSweep = 1s;
constexpr Duration kDelayPerFreeExtent = 100us;  // Limits futile sweeps to about 1% of a core.

}  // namespace

bool Compactor::run_step(Time now) {
  if (move_) {
    continue_move();
    return true;
  }
  for (Block* block : arena_.take_overflowed_blocks()) overflow_queue_.push_back(block);
  if (overflow_queue_.empty()) {
    if (deferred_blocks_.empty() || now < next_retry_time_) return reduce_fragmentation(now);
    overflow_queue_.swap(deferred_blocks_);
  }
  if (arena_.is_overflowed(overflow_queue_.front())) {
    place_block(*overflow_queue_.front(), now);
  } else {
    overflow_queue_.pop_front();
  }
  return true;
}

bool Compactor::reduce_fragmentation(Time now) {
  const bool is_due = now >= next_optional_sweep_time_ && arena_.get_allocated_bytes() >= next_optional_sweep_bytes_;
  if (is_due && gap_.size < arena_.get_max_extent_size() && arena_.is_fragmented(gap_.size)) {
    if (continue_sweep()) return true;
    next_optional_sweep_time_ = get_time_after_futile_pass(now);
    next_optional_sweep_bytes_ = arena_.get_allocated_bytes() + arena_.get_max_extent_size();
  }
  release_gap(0);
  return false;
}

Time Compactor::get_time_after_futile_pass(Time now) const {
  return now + kDelayAfterFailedSweep + arena_.get_free_extents().get_extent_count() * kDelayPerFreeExtent;
}

bool Compactor::pack_next_block(Time now) {
  if (now < next_packing_time_) return false;
  Block* block = arena_.find_block_below(packing_offset_);
  if (block == nullptr) {
    packing_offset_ = UINT64_MAX;
    is_packing_requested_ = false;
    next_packing_time_ = get_time_after_futile_pass(now);
    return false;
  }
  packing_offset_ = get_offset(block->get_location());
  if (!is_movable(*block)) return true;
  if (const auto offset = arena_.allocate_extent_below(get_extent_size(block->size()), packing_offset_)) {
    if (!start_move_to(*block, *offset)) arena_.free_extent({*offset, get_extent_size(block->size())});
  }
  return true;
}

bool Compactor::is_movable(const Block& block) const {
  return !block.is_address_locked() &&
         (block.size() < kMinSizeForPinCheck || !workers_.is_pinned(block.get_location())) && make_room_for_copy(block);
}

// A block exists twice while it moves.
bool Compactor::make_room_for_copy(const Block& block) const {
  return block.size() < kMinSizeForMemoryCheck || limiter_.make_room(block.size());
}

// block is the first of the overflow queue, and stays there while a sweep makes room for it.
void Compactor::place_block(Block& block, Time now) {
  if (!block.is_address_locked() && !make_room_for_copy(block)) {
    release_gap(0);
    on_move_refused_(block);
  } else if (!block.is_address_locked()) {
    if (start_move(block)) return overflow_queue_.pop_front();
    const uint64_t free_bytes = arena_.get_free_extents().get_free_bytes() + arena_.get_reclaimable_bytes() + gap_.size;
    if (free_bytes >= get_extent_size(block.size()) && now >= next_sweep_time_) {
      if (continue_sweep()) return;
      release_gap(0);
      next_sweep_time_ = now + kDelayAfterFailedSweep;
    }
  }
  deferred_blocks_.push_back(overflow_queue_.front());
  overflow_queue_.pop_front();
  next_retry_time_ = now + kRetryInterval;
}

bool Compactor::start_move(Block& block) {
  // Otherwise a block that has just left the end of the gap could return there, and the sweep would never end.
  if (gap_.size != 0) extend_gap();
  const uint64_t size = get_extent_size(block.size());
  if (const std::optional<uint64_t> offset = arena_.allocate_extent(size, /*may_grow=*/!is_sweep_optional())) {
    if (start_move_to(block, *offset)) return true;
    arena_.free_extent({*offset, size});
  }
  if (gap_.size < size || !start_move_to(block, gap_.offset)) return false;
  gap_ = {gap_.offset + size, gap_.size - size};
  return true;
}

// make_room_for_copy may have counted on the committed pages of another extent.
bool Compactor::start_move_to(Block& block, uint64_t offset) {
  const Extent extent{offset, get_extent_size(block.size())};
  if (block.size() >= kMinSizeForMemoryCheck && !limiter_.make_room_for_extent(extent)) return false;
  arena_.set_moving_block(&block);
  move_ = Move{.destination = arena_.prepare_destination(extent), .extent = extent};
  return true;
}

void Compactor::continue_move() {
  Block* block = arena_.get_moving_block();
  // A writer either holds an AddressLock or has called data() since the previous step.
  if (block == nullptr || block->is_address_locked() || (block->clear_dirty_flag() && move_->copied_bytes != 0)) {
    if (!move_->private_bytes) arena_.free_extent(move_->extent);
    if (block != nullptr && block->is_resident()) release_gap(gap_.get_end());
    if (block != nullptr && !block->is_resident()) deferred_blocks_.push_back(block);
    return end_move();
  }

  const size_t size = std::min(kBytesPerStep, block->size() - move_->copied_bytes);
  std::copy_n(block->get_bytes().data() + move_->copied_bytes, size, move_->destination + move_->copied_bytes);
  move_->copied_bytes += size;
  moved_bytes_ += size;
  if (move_->copied_bytes < block->size()) return;

  if (move_->private_bytes) {
    arena_.set_private_storage(*block, std::move(move_->private_bytes));
    overflow_queue_.push_front(block);
  } else {
    arena_.set_resident_storage(*block, move_->extent.offset);
  }
  end_move();
  on_block_moved_(*block);
}

void Compactor::end_move() {
  move_.reset();
  limiter_.set_moving_bytes(0);
}

// Returns false at the end of the arena.
bool Compactor::continue_sweep() {
  const bool is_reclaiming = arena_.reclaim_extents();
  if (gap_.size == 0 && is_reclaiming) return true;  // A gap should start at the first extent that becomes free.
  const std::optional<Extent> next = arena_.get_free_extents().find_next_extent(gap_.get_end());
  if (next && is_sweep_optional() && next->get_end() > arena_.get_used_end()) return false;
  if (extend_gap()) return true;
  if (gap_.size == 0) return false;
  Block* block = arena_.find_block_at(gap_.get_end());
  if (block == nullptr && is_reclaiming) return true;  // The extent after the gap may become free.
  if (block == nullptr || !move_block_after_gap(*block)) release_gap(gap_.get_end());
  return true;
}

bool Compactor::extend_gap() {
  const std::optional<Extent> next = arena_.get_free_extents().find_next_extent(gap_.get_end());
  if (!next || (gap_.size != 0 && next->offset != gap_.get_end())) return false;
  arena_.take_free_extent(*next);
  gap_ = {next->offset - gap_.size, gap_.size + next->size};
  return true;
}

bool Compactor::move_block_after_gap(Block& block) {
  if (is_sweep_optional() && gap_.size < arena_.get_max_extent_size() / 4) return false;
  if (!is_movable(block)) return false;
  if (!start_move(block)) {
    if (is_sweep_optional()) return false;
    // Workers may be reading the block, so its source and destination must not overlap: it returns to the gap
    // through private memory. Workers miss meanwhile.
    if (block.size() >= kMinSizeForMemoryCheck && !limiter_.make_room_for_copy(block.size())) return false;
    MutableValue private_bytes = std::make_shared<HeapBuffer>(block.size());
    arena_.set_moving_block(&block);
    limiter_.set_moving_bytes(block.size());
    move_ = Move{.destination = private_bytes->data(), .private_bytes = private_bytes};
  }
  return true;
}

void Compactor::release_gap(uint64_t next_offset) {
  if (gap_.size != 0) arena_.free_extent(gap_);
  gap_ = {next_offset, 0};
}

}  // namespace coblob::mirror
