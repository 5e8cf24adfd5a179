#pragma once

#include <optional>
#include <vector>

#include "mirror/layout.h"
#include "platform/shared_memory.h"

namespace coblob::mirror {

// The worker's side of overlays: at the daemon's request, it maps a private copy over the pages of a retained value, so
// that the daemon can free those pages. The views of the value keep their addresses and their pins.
class ViewOverlays {
 public:
  // Copies one huge page for a request in region. Returns true if more steps must follow.
  bool run_step(WorkerRegion& region, const Mapping& mirror) noexcept;
  // Maps the mirror file again in the place of each overlay whose value has no pin.
  void remove_unused_overlays(WorkerRegion& region, const Mapping& mirror) noexcept;
  // For a mirror that serves no more lookups. The overlays stay mapped, and their values stay retained.
  void release_file_mappings() noexcept;

 private:
  struct Overlay {
    uint32_t line_index;
    Location location;
    Mapping file_pages;  // A second mapping of the pages that the overlay hides.
  };

  struct Copy {
    Overlay overlay;
    Mapping private_pages;
    uint64_t copied_bytes = 0;
  };

  // Returns false if no request is left.
  bool start_copy(WorkerRegion& region, const Mapping& mirror) noexcept;
  void finish_copy(WorkerRegion& region, const Mapping& mirror) noexcept;

  std::vector<Overlay> overlays_;
  std::optional<Copy> copy_;
  uint32_t handled_request_count_ = 0;
};

// True if the daemon retains a value for a request or an overlay in region.
bool has_overlay_records(const WorkerRegion& region) noexcept;

}  // namespace coblob::mirror
