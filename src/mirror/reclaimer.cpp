#include "mirror/reclaimer.h"

#include <cstring>

namespace coblob::mirror {
namespace {

constexpr size_t kMaxNewLocationsPerScan = 8192;
constexpr size_t kPinsPerExtent = 16;  // Scanning them takes about as long as freeing one extent.
constexpr uint64_t kScanCountPerPeriod = 16 * Reclaimer::kMaxCountPerStep;  // About 3 ms.

}  // namespace

void Reclaimer::retire_location(Location location) {
  waiting_locations_.push_back(location);
  retired_bytes_ += get_extent_size(get_size(location));
  bytes_since_request_ += get_extent_size(get_size(location));
}

void Reclaimer::request_scan(uint64_t min_bytes) {
  if (retired_bytes_ == 0 || (bytes_since_request_ < min_bytes && !poison_freed_values_)) return;
  bytes_since_request_ = 0;
  is_scan_requested_ = true;
}

void Reclaimer::request_periodic_scan(bool is_forced) {
  scan_debt_ -= std::min(scan_debt_, kScanCountPerPeriod);
  if (scan_debt_ != 0) return;
  request_scan(0);
  if (is_forced) force_scan();
}

bool Reclaimer::run_step(size_t max_count) {
  if (is_scan_requested_ && !is_scanning_ && unpinned_locations_.empty()) start_scan();
  const auto mark_pinned = [this](Location location) {
    const auto position = is_pinned_by_location_.find(location);
    return position != is_pinned_by_location_.end() && (position->second = true);
  };
  if (is_scanning_) scan_debt_ += max_count;
  if (is_scanning_ && !workers_.continue_scan(max_count * kPinsPerExtent, mark_pinned)) finish_scan();
  for (size_t count = 0; count < max_count && !unpinned_locations_.empty(); ++count) {
    free_location(unpinned_locations_.back());
    unpinned_locations_.pop_back();
  }
  return is_scan_requested_ || is_scanning_ || !unpinned_locations_.empty();
}

// A location that is retired from now on waits for the next scan, because this one may have passed its pin.
void Reclaimer::start_scan() {
  const size_t new_count = std::min(waiting_locations_.size(), kMaxNewLocationsPerScan);
  // After many frees, each large allocation takes 2 ms in glibc, so the table must not grow in steps.
  is_pinned_by_location_.reserve(is_pinned_by_location_.size() + new_count);
  for (size_t count = 0; count < new_count; ++count) {
    is_pinned_by_location_.emplace(waiting_locations_.front(), false);
    waiting_locations_.pop_front();
  }
  is_scan_requested_ = !waiting_locations_.empty();
  is_scanning_ = true;
  scan_debt_ = 0;
  workers_.start_scan();
}

void Reclaimer::finish_scan() {
  is_scanning_ = false;
  retained_bytes_ = 0;
  for (auto next = is_pinned_by_location_.begin(); next != is_pinned_by_location_.end();) {
    const auto position = next++;
    if (std::exchange(position->second, false)) {
      retained_bytes_ += get_extent_size(get_size(position->first));
    } else {
      unpinned_locations_.push_back(position->first);
      is_pinned_by_location_.erase(position);
    }
  }
  if (is_pinned_by_location_.empty()) is_pinned_by_location_.clear();  // Releases a large table.
  workers_.apply_pin_budget(retained_bytes_);
}

void Reclaimer::free_location(Location location) {
  const Extent extent{get_offset(location), get_extent_size(get_size(location))};
  if (poison_freed_values_) std::memset(file_.get_address(extent.offset), kPoisonByte, extent.size);
  retired_bytes_ -= extent.size;
  free_extent_(extent);
}

}  // namespace coblob::mirror
