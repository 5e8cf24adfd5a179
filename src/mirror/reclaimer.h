#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>

#include "base/extent_allocator.h"
#include "mirror/mirror_file.h"
#include "mirror/worker_registry.h"

namespace coblob::mirror {

using ExtentAllocator = BasicExtentAllocator<absl::btree_set>;

// Frees the bytes that the index no longer refers to. They are *retired* until a scan finds no pin on them, and
// *retained* once a scan has found one.
class Reclaimer {
 public:
  // Takes about 0.2 ms as the max_count of run_step.
  static constexpr size_t kMaxCountPerStep = 256;

  Reclaimer(MirrorFile& file, WorkerRegistry& workers, bool poison_freed_values,
            std::function<void(Extent)> free_extent)
      : file_(file),
        workers_(workers),
        poison_freed_values_(poison_freed_values),
        free_extent_(std::move(free_extent)) {}

  // No slot may refer to location any more.
  void retire_location(Location location);
  // Requests a scan if at least min_bytes have been retired since the last request.
  void request_scan(uint64_t min_bytes);
  // Requests a scan if any bytes are retired, or if is_forced. After a long scan, it ignores some calls.
  void request_periodic_scan(bool is_forced);
  // Forces a scan between two periodic ones, unless the pins are too many for one step.
  void request_short_scan() {
    if (scan_debt_ <= kMaxCountPerStep && !is_scanning_) force_scan();
  }
  // Requests a scan even if nothing is retired, which updates the WorkerRegistry's statistics.
  void force_scan() { is_scan_requested_ = true; }
  // Frees up to max_count extents, and scans a proportional number of pins. Returns true if more steps must follow.
  bool run_step(size_t max_count);

  uint64_t get_retained_bytes() const { return retained_bytes_; }
  const OverlayRegistry& get_overlays() const { return workers_.get_overlays(); }
  // The retained bytes that need the daemon's memory, unlike the pages under overlays.
  uint64_t get_retained_memory_bytes() const { return retained_bytes_ - get_overlays().get_overlaid_bytes(); }
  // Of the extents that the next steps free unless they are pinned.
  uint64_t get_unscanned_bytes() const { return retired_bytes_ - retained_bytes_; }

 private:
  void start_scan();
  void finish_scan();
  void free_location(Location location);

  MirrorFile& file_;
  WorkerRegistry& workers_;
  bool poison_freed_values_;
  std::function<void(Extent)> free_extent_;

  // A retired location passes through these three in order.
  std::deque<Location> waiting_locations_;
  absl::flat_hash_map<Location, bool> is_pinned_by_location_;  // Those of the current scan, and the retained ones.
  std::vector<Location> unpinned_locations_;

  uint64_t retired_bytes_ = 0;
  uint64_t retained_bytes_ = 0;
  uint64_t bytes_since_request_ = 0;
  uint64_t scan_debt_ = 0;  // The max_count of the steps of the last scan, less a share for each periodic request.
  bool is_scan_requested_ = false;
  bool is_scanning_ = false;
};

}  // namespace coblob::mirror
