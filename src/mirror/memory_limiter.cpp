#include "mirror/memory_limiter.h"

namespace coblob::mirror {
namespace {

// A pass takes time even if the free pages of the heap have already been returned.
constexpr int kTrimIntervalPerTrimTime = 50;
constexpr uint64_t kMinBytesForPacking = 4 * kHugePageSize;
constexpr int kShortagePeriodCount = 20;  // Of run_periodic_work. Longer than the interval of a caller's retries.

}  // namespace

void MemoryLimiter::run_periodic_work(Time now) {
  if (shortage_period_count_ != 0) --shortage_period_count_;
  if (awaited_period_count_ != 0 && --awaited_period_count_ == 0) awaited_size_ = 0;
  if (!read_private_bytes_) return;
  if (!trimmer_.is_running() && now >= next_trim_time_ &&
      get_free_bytes() <= (is_heap_large_ ? kMaxValueSize : awaited_size_)) {
    trimmer_.start_pass();
    next_trim_time_ = now;
  }
  const uint64_t private_bytes = read_private_bytes_();
  const uint64_t min_heap_bytes = private_bytes - std::min(private_bytes, get_overflow_bytes());
  // The measurement lacks the pages of overflowed values that are not written yet, so the estimate falls slowly.
  heap_bytes_ = std::clamp(heap_bytes_ - heap_bytes_ / 64, min_heap_bytes, private_bytes);
  is_heap_large_ = min_heap_bytes + worker_bytes_ > cache_bytes_ + kProcessOverheadBytes / 2;
  limit_headroom(0);
}

MemoryReservation MemoryLimiter::reserve_copy(uint64_t size) {
  *copy_bytes_ += size;
  return {this, [copy_bytes = copy_bytes_, size](const void* /*limiter*/) { *copy_bytes -= size; }};
}

bool MemoryLimiter::continue_trim() {
  if (!trimmer_.is_running()) return false;
  const Time start_time = read_clock();
  trimmer_.run_step();
  next_trim_time_ += (read_clock() - start_time) * kTrimIntervalPerTrimTime;
  return true;
}

uint64_t MemoryLimiter::get_free_bytes() const {
  // Without this reserve for fragmentation, a full node would pack its arena continuously.
  const uint64_t usable_bytes = get_limit() - file_.get_size() / 32;
  // A copy is short-lived, so it evicts cached copies only if it has to wait for their memory.
  const uint64_t copy_bytes = *copy_bytes_;
  const uint64_t used_bytes = get_bytes_outside_arena() + arena_.get_occupied_bytes();
  return usable_bytes + copy_bytes - std::min(usable_bytes + copy_bytes, used_bytes);
}

// The committer adds to the committed bytes meanwhile, so the order of the loads makes each result an upper bound.
uint64_t MemoryLimiter::get_used_bytes() const {
  const uint64_t pending_bytes = file_.get_pending_arena_bytes();
  return pending_bytes + file_.get_committed_bytes() + get_private_bytes();
}

uint64_t MemoryLimiter::get_bytes_outside_arena() const {
  const uint64_t arena_bytes = file_.get_committed_arena_bytes();
  return file_.get_committed_bytes() - arena_bytes + get_private_bytes();
}

bool MemoryLimiter::has_room(uint64_t size, bool may_use_extent) const {
  if (get_used_bytes() + size <= get_hard_limit()) return true;
  if (!may_use_extent) return false;
  const std::optional<Extent> extent =
      arena_.get_free_extents().find_best_fit(get_extent_size(size), arena_.get_used_end());
  return extent && file_.is_committed({extent->offset, size});
}

bool MemoryLimiter::make_room(uint64_t size) { return release_pages_for(size, /*may_use_extent=*/true); }

bool MemoryLimiter::make_room_for_copy(uint64_t size) { return release_pages_for(size, /*may_use_extent=*/false); }

bool MemoryLimiter::release_pages_for(uint64_t size, bool may_use_extent) {
  if (!has_room(size, may_use_extent)) {
    if (get_bytes_outside_arena() + arena_.get_occupied_bytes() + size > get_hard_limit()) return false;
    while (!has_room(size, may_use_extent)) {
      if (!arena_.release_unused_page()) return false;
    }
  }
  if (size >= awaited_size_) awaited_size_ = 0;
  limit_headroom(size);
  return true;
}

bool MemoryLimiter::make_room_for_extent(Extent extent) {
  const uint64_t missing_bytes = file_.count_missing_bytes(extent);
  return missing_bytes == 0 || release_pages_for(missing_bytes, /*may_use_extent=*/false);
}

void MemoryLimiter::release_excess_pages() {
  while (get_used_bytes() > get_hard_limit() && arena_.release_unused_page()) {
  }
}

void MemoryLimiter::limit_headroom(uint64_t size) {
  file_.set_spare_bytes(get_hard_limit() - std::min(get_hard_limit(), get_used_bytes() + size));
}

bool MemoryLimiter::exceeds_capacity(uint64_t size, uint64_t replica_bytes) const {
  return size + replica_bytes > get_limit();
}

uint64_t MemoryLimiter::get_view_capacity(uint64_t replica_bytes, uint64_t value_size) const {
  const uint64_t metadata_bytes = file_.get_committed_bytes() -
                                  std::min(file_.get_committed_bytes(), file_.get_committed_arena_bytes()) +
                                  get_lasting_bytes();
  // Only a value that waits for memory evicts the last quarter of the cache.
  return get_limit() - std::min(get_limit(), metadata_bytes + replica_bytes + std::max(value_size, cache_bytes_ / 4));
}

void MemoryLimiter::record_shortage(uint64_t size, uint64_t cached_bytes) {
  shortage_period_count_ = kShortagePeriodCount;
  request_room(size, cached_bytes);
}

void MemoryLimiter::request_room(uint64_t size, uint64_t cached_bytes) {
  const uint64_t needed_bytes = get_bytes_outside_arena() + arena_.get_occupied_bytes() + size;
  if (size < awaited_size_ || needed_bytes > get_hard_limit() + cached_bytes) return;
  awaited_size_ = size;
  awaited_period_count_ = kShortagePeriodCount;
}

bool MemoryLimiter::needs_eviction() const {
  return awaited_size_ != 0 &&
         get_bytes_outside_arena() + arena_.get_occupied_bytes() + awaited_size_ + kMinBytesForPacking >
             get_hard_limit();
}

bool MemoryLimiter::release_page() { return is_limit_exceeded() && arena_.release_unused_page(); }

bool MemoryLimiter::needs_packing() const {
  return is_limit_exceeded() && file_.get_committed_arena_bytes() >
                                    arena_.get_occupied_bytes() + arena_.get_reclaimable_bytes() + kMinBytesForPacking;
}

}  // namespace coblob::mirror
