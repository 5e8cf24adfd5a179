#include "mirror/overlay_registry.h"

#include <bitset>

namespace coblob::mirror {

void OverlayRegistry::start_scan() {
  is_requesting_ = std::exchange(is_request_due_, false);
  needs_file_pages_.clear();
}

bool OverlayRegistry::scan_worker(WorkerRegion& region, WorkerRecords& records,
                                  const absl::flat_hash_set<Location>& retained_locations,
                                  absl::FunctionRef<bool(Location)> retain) {
  std::bitset<kMaxOverlayCount> is_line_used;
  for (auto next = records.begin(); next != records.end();) {
    const auto record = next++;
    const auto [location, line_index] = *record;
    std::atomic<OverlayState>& shared_state = region.pin_lines[line_index].overlay_state;
    OverlayState state = shared_state;
    const bool is_withdrawn = state == OverlayState::kRequested && !retained_locations.contains(location) &&
                              shared_state.compare_exchange_strong(state, OverlayState::kNone);
    if (is_withdrawn || state == OverlayState::kNone) {
      records.erase(record);
      continue;
    }
    // A new value in this extent would be hidden from the worker until it has removed the overlay.
    retain(location);
    is_line_used[line_index] = true;
    needs_file_pages_[location] |= state != OverlayState::kMapped;
  }

  bool has_new_request = false;
  uint32_t line_index = 0;
  for (const Location location : retained_locations) {
    if (records.contains(location)) continue;
    needs_file_pages_[location] = true;
    if (!is_requesting_ || overlaid_locations_.contains(location) || records.size() == kMaxOverlayCount) continue;
    while (is_line_used[line_index]) ++line_index;
    is_line_used[line_index] = true;
    records.emplace(location, line_index);
    region.pin_lines[line_index].overlay_location = location;
    region.pin_lines[line_index].overlay_state = OverlayState::kRequested;
    ++region.overlay_request_count;
    has_new_request = true;
  }
  return has_new_request;
}

// A value stays overlaid: a later pin belongs to a lookup that will fail, or to a child that has inherited an overlay.
void OverlayRegistry::finish_scan() {
  absl::flat_hash_set<Location> locations;
  overlaid_bytes_ = 0;
  for (const auto& [location, needs_file_pages] : needs_file_pages_) {
    if (needs_file_pages && !overlaid_locations_.contains(location)) continue;
    locations.insert(location);
    overlaid_bytes_ += get_overlay_pages(location).size;
  }
  overlaid_locations_ = std::move(locations);
}

}  // namespace coblob::mirror
