#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "mirror/layout.h"

namespace coblob::mirror {

// The daemon's side of ViewOverlays. As a part of each pin scan, it sends the requests and finds the *overlaid* values:
// retained ones whose pages no worker reads any more. Their extents stay retained.
class OverlayRegistry {
 public:
  // The index of the PinLine of each request or overlay of one worker.
  using WorkerRecords = absl::flat_hash_map<Location, uint32_t>;

  // The next scan requests overlays for all retained values that have pages for one.
  void request_overlays() { is_request_due_ = true; }

  void start_scan();
  // Call it after the scan of a worker's pins, of which retained_locations are retained and have pages for an overlay.
  // It passes the locations that must also stay retained to retain. Returns true if the worker has a new request.
  bool scan_worker(WorkerRegion& region, WorkerRecords& records,
                   const absl::flat_hash_set<Location>& retained_locations, absl::FunctionRef<bool(Location)> retain);
  void finish_scan();

  // Both are from the last scan.
  const absl::flat_hash_set<Location>& get_overlaid_locations() const { return overlaid_locations_; }
  uint64_t get_overlaid_bytes() const { return overlaid_bytes_; }  // Of their pages.

 private:
  bool is_request_due_ = false;
  bool is_requesting_ = false;                            // In the current scan.
  absl::flat_hash_map<Location, bool> needs_file_pages_;  // The locations of the current scan.
  absl::flat_hash_set<Location> overlaid_locations_;
  uint64_t overlaid_bytes_ = 0;
};

}  // namespace coblob::mirror
