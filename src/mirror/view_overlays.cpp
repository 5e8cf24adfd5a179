#include "mirror/view_overlays.h"

#include <cstring>

namespace coblob::mirror {
namespace {

// The daemon uses the first free line for each request.
uint32_t get_overlay_line_count(const WorkerRegion& region) {
  return std::min(region.overlay_request_count.load(), kMaxOverlayCount);
}

}  // namespace

bool has_overlay_records(const WorkerRegion& region) noexcept {
  return std::ranges::any_of(std::span(region.pin_lines).first(get_overlay_line_count(region)),
                             [](const PinLine& line) { return line.overlay_state != OverlayState::kNone; });
}

bool ViewOverlays::run_step(WorkerRegion& region, const Mapping& mirror) noexcept {
  if (!copy_ && !start_copy(region, mirror)) return false;
  const uint64_t offset = get_overlay_pages(copy_->overlay.location).offset + copy_->copied_bytes;
  std::memcpy(copy_->private_pages.data() + copy_->copied_bytes, mirror.data() + offset, kHugePageSize);
  copy_->copied_bytes += kHugePageSize;
  if (copy_->copied_bytes == copy_->private_pages.size()) finish_copy(region, mirror);
  return true;
}

bool ViewOverlays::start_copy(WorkerRegion& region, const Mapping& mirror) noexcept {
  const uint32_t request_count = region.overlay_request_count;
  if (request_count == handled_request_count_ || region.borrower_count != 0) return false;
  for (uint32_t index = 0; index < get_overlay_line_count(region); ++index) {
    PinLine& line = region.pin_lines[index];
    OverlayState expected = OverlayState::kRequested;
    if (!line.overlay_state.compare_exchange_strong(expected, OverlayState::kCopying)) continue;
    const Location location = line.overlay_location;
    const Extent pages = get_overlay_pages(location);
    try {
      overlays_.reserve(overlays_.size() + 1);
      Overlay overlay{index, location, mirror.duplicate_range(pages.offset, pages.size)};
      copy_ = Copy{std::move(overlay), Mapping::map_anonymous(pages.size)};
      return true;
    } catch (const std::exception&) {
      line.overlay_state = OverlayState::kNone;  // The daemon repeats the request while it needs the pages.
    }
  }
  handled_request_count_ = request_count;
  return false;
}

void ViewOverlays::finish_copy(WorkerRegion& region, const Mapping& mirror) noexcept {
  Copy copy = *std::exchange(copy_, std::nullopt);
  std::atomic<OverlayState>& state = region.pin_lines[copy.overlay.line_index].overlay_state;
  try {
    // A child that has borrowed the pins during the copy reads the file's pages.
    if (region.borrower_count == 0) {
      copy.private_pages.make_read_only();
      std::move(copy.private_pages).move_over(mirror.data() + get_overlay_pages(copy.overlay.location).offset);
      overlays_.push_back(std::move(copy.overlay));  // start_copy has reserved the element.
      state = OverlayState::kMapped;
      return;
    }
  } catch (const std::exception&) {
    // The views still use the file's pages.
  }
  state = OverlayState::kNone;
}

// The index no longer has these locations, so a pin that is set from now on belongs to a lookup that will fail.
void ViewOverlays::remove_unused_overlays(WorkerRegion& region, const Mapping& mirror) noexcept {
  if (overlays_.empty()) return;
  std::ranges::sort(overlays_, {}, &Overlay::location);
  std::array<bool, kMaxOverlayCount> is_pinned_by_line{};
  visit_pins(region, [&](uint32_t /*index*/, Location location, bool /*is_transient*/) {
    const auto overlay = std::ranges::lower_bound(overlays_, location, {}, &Overlay::location);
    if (overlay != overlays_.end() && overlay->location == location) is_pinned_by_line[overlay->line_index] = true;
  });
  for (Overlay& overlay : overlays_) {
    if (!is_pinned_by_line[overlay.line_index] &&
        overlay.file_pages.try_move_over(mirror.data() + get_overlay_pages(overlay.location).offset)) {
      region.pin_lines[overlay.line_index].overlay_state = OverlayState::kNone;
    }
  }
  std::erase_if(overlays_, [](const Overlay& overlay) { return overlay.file_pages.data() == nullptr; });
}

void ViewOverlays::release_file_mappings() noexcept {
  overlays_.clear();
  copy_.reset();
}

}  // namespace coblob::mirror
