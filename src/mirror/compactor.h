#pragma once

#include <deque>
#include <functional>

#include "mirror/arena.h"
#include "mirror/memory_limiter.h"

namespace coblob::mirror {

// Makes overflowed blocks resident, in small steps.
//
// If the arena has enough free bytes but no large enough extent, the compactor sweeps it: it takes a free extent, the
// *gap*, and moves the block that follows it, either to another free extent or to the start of the gap. The gap absorbs
// the free extents that it meets. At a pinned or locked block, the sweep continues with a new gap behind that block.
//
// A sweep without an overflowed block is *optional*. It keeps room for the largest block in the committed memory.
class Compactor {
 public:
  // on_block_moved must remove the block's previous location from the index.
  // on_move_refused gets an overflowed block that does not fit in the memory twice.
  Compactor(Arena& arena, MemoryLimiter& limiter, const WorkerRegistry& workers,
            std::function<void(Block&)> on_block_moved, std::function<void(Block&)> on_move_refused)
      : arena_(arena),
        limiter_(limiter),
        workers_(workers),
        on_block_moved_(std::move(on_block_moved)),
        on_move_refused_(std::move(on_move_refused)) {}

  // Returns false if there is nothing to do at this time.
  bool run_step(Time now);

  // Starts to move the next block, from the end of the arena downward, to a free extent below it, so that whole pages
  // become free. Call it only after run_step has returned false. Returns false for a while after the first block.
  bool pack_next_block(Time now);
  // Makes is_packing_requested true until pack_next_block has reached the first block.
  void request_packing() { is_packing_requested_ = true; }
  bool is_packing_requested() const { return is_packing_requested_; }

  uint64_t get_moved_bytes() const { return moved_bytes_; }

 private:
  // Of the arena's moving block.
  struct Move {
    std::byte* destination = nullptr;
    Extent extent;  // Of the destination, unless private_bytes is set.
    MutableValue private_bytes;
    size_t copied_bytes = 0;
  };

  bool is_sweep_optional() const { return overflow_queue_.empty(); }
  bool reduce_fragmentation(Time now);
  void place_block(Block& block, Time now);
  bool start_move(Block& block);
  // Returns false if the destination's pages do not fit in the memory.
  bool start_move_to(Block& block, uint64_t offset);
  bool is_movable(const Block& block) const;
  bool make_room_for_copy(const Block& block) const;
  Time get_time_after_futile_pass(Time now) const;
  void continue_move();
  void end_move();
  bool continue_sweep();
  bool extend_gap();
  bool move_block_after_gap(Block& block);
  void release_gap(uint64_t next_offset);

  Arena& arena_;
  MemoryLimiter& limiter_;
  const WorkerRegistry& workers_;
  std::function<void(Block&)> on_block_moved_;
  std::function<void(Block&)> on_move_refused_;
  std::optional<Move> move_;
  bool is_packing_requested_ = false;
  Extent gap_;  // While its size is 0, its offset is where the sweep looks for the next gap.
  // A pointer in these is valid only if Arena::is_overflowed is true for it.
  std::deque<Block*> overflow_queue_;
  std::deque<Block*> deferred_blocks_;
  Time next_retry_time_;
  Time next_sweep_time_;
  Time next_optional_sweep_time_;
  Time next_packing_time_;
  uint64_t packing_offset_ = UINT64_MAX;
  uint64_t next_optional_sweep_bytes_ = 0;
  uint64_t moved_bytes_ = 0;
};

}  // namespace coblob::mirror
