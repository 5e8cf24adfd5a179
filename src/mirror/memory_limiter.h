#pragma once

#include <atomic>
#include <functional>

#include "mirror/arena.h"
#include "platform/heap_trimmer.h"

namespace coblob::mirror {

// Keeps the committed pages of the mirror plus the daemon's private memory within MirrorConfig::memory_bytes.
//
// The budgets limit only what is in use. Large values use the mirror and small ones mostly the heap, so when the sizes
// change, the part that shrinks must return its pages.
class MemoryLimiter {
 public:
  MemoryLimiter(MirrorFile& file, const Arena& arena, uint64_t cache_bytes)
      : file_(file), arena_(arena), cache_bytes_(cache_bytes) {}

  // Until this call, the private memory counts as 0.
  void set_private_memory_source(std::function<uint64_t()> read_bytes) { read_private_bytes_ = std::move(read_bytes); }
  // Sets the memory of the workers that the kernel charges to the daemon, and that the private memory source omits.
  void set_worker_bytes(uint64_t byte_count) { worker_bytes_ = byte_count; }
  // Sets the size of the heap buffer that the compactor is filling, whose unwritten pages no measurement shows.
  void set_moving_bytes(uint64_t byte_count) { moving_bytes_ = byte_count; }
  // Counts size bytes of a memory file until the result is destroyed, on any thread. Call make_room_for_copy first.
  [[nodiscard]] MemoryReservation reserve_copy(uint64_t size);
  // Returns the memory outside the mirror file.
  uint64_t get_private_bytes() const { return get_lasting_bytes() + get_overflow_bytes() + *copy_bytes_; }
  // Measures the private memory, and starts to return the heap's free pages if they are needed.
  void run_periodic_work(Time now);
  // Returns some of those pages. Returns false if none are left.
  bool continue_trim();

  // Returns how many more bytes of values fit without the eviction of a cached copy.
  uint64_t get_free_bytes() const;
  // True if the heap, without overflowed values, exceeds what the cache can give up. The heap cannot be compacted, so
  // it stays large while scattered blobs remain of very many small ones.
  bool is_heap_large() const { return is_heap_large_; }
  // While the limit is exceeded, returns one free page of the arena to the kernel. Returns false if it does not.
  bool release_page();
  // True if the limit is exceeded, and partly used pages have much free space.
  bool needs_packing() const;

  // Returns true if the pages of a new value of size bytes fit at once. It may release free pages for them.
  bool make_room(uint64_t size);
  // The same for a copy outside the arena, which a free extent cannot hold.
  bool make_room_for_copy(uint64_t size);
  // The same for the pages that extent lacks. It must not be free any more.
  bool make_room_for_extent(Extent extent);
  // Call it after the allocation of a value, which can take another extent than make_room has expected.
  void release_excess_pages();
  // True if the value would not fit beside replica_bytes even on an idle node.
  bool exceeds_capacity(uint64_t size, uint64_t replica_bytes) const;
  // Returns how many bytes views may keep beside replica_bytes, so that a further value of value_size bytes fits.
  uint64_t get_view_capacity(uint64_t replica_bytes, uint64_t value_size) const;
  // For a while, the maintenance makes room for size bytes, if the eviction of cached_bytes can be enough.
  void request_room(uint64_t size, uint64_t cached_bytes);
  // As request_room, for an operation that waits because make_room has failed. Also sets has_shortage for a while.
  void record_shortage(uint64_t size, uint64_t cached_bytes);
  bool has_shortage() const { return shortage_period_count_ != 0; }
  // True if that value needs the memory of further cached copies.
  bool needs_eviction() const;
  bool is_limit_exceeded() const {
    return get_used_bytes() > get_limit() || (awaited_size_ != 0 && !has_room(awaited_size_));
  }

 private:
  uint64_t get_lasting_bytes() const { return read_private_bytes_ ? heap_bytes_ + worker_bytes_ : 0; }
  uint64_t get_overflow_bytes() const { return read_private_bytes_ ? arena_.get_overflow_bytes() + moving_bytes_ : 0; }
  uint64_t get_used_bytes() const;
  // Of the index, the hot zone and the private memory.
  uint64_t get_bytes_outside_arena() const;
  // For new values. The rest of the overhead is for the growth of the heap between two measurements.
  uint64_t get_hard_limit() const { return file_.get_size() + kProcessOverheadBytes * 3 / 4; }
  bool has_room(uint64_t size, bool may_use_extent = true) const;
  bool release_pages_for(uint64_t size, bool may_use_extent);
  // Keeps the pages that are committed ahead of use within what a new value of size bytes leaves.
  void limit_headroom(uint64_t size);
  uint64_t get_limit() const { return file_.get_size() + kProcessOverheadBytes / 2; }

  MirrorFile& file_;
  const Arena& arena_;
  const uint64_t cache_bytes_;
  std::function<uint64_t()> read_private_bytes_;
  uint64_t heap_bytes_ = 0;  // The private memory without the overflowed values.
  uint64_t worker_bytes_ = 0;
  uint64_t moving_bytes_ = 0;
  std::shared_ptr<std::atomic<uint64_t>> copy_bytes_ = std::make_shared<std::atomic<uint64_t>>(0);
  uint64_t awaited_size_ = 0;  // Of the largest value for which the maintenance makes room.
  int awaited_period_count_ = 0;
  int shortage_period_count_ = 0;
  bool is_heap_large_ = false;
  HeapTrimmer trimmer_;
  Time next_trim_time_;
};

}  // namespace coblob::mirror
