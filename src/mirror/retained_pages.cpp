#include "mirror/retained_pages.h"

#include <algorithm>
#include <cstring>

namespace coblob::mirror {
namespace {

// Each range costs two of the 65,530 mappings that vm.max_map_count permits by default.
constexpr uint64_t kMaxRetainedRangeCount = 1024;
// Bounds the address space that a copy needs, unless the mirror has more than kMaxRetainedRangeCount such steps.
constexpr uint64_t kMinCopyStepSize = uint64_t{1} << 20;

}  // namespace

std::vector<PageRange> RetainedPages::find_pinned_ranges(const WorkerRegion& region) const {
  const size_t page_size = getpagesize();
  std::vector<PageRange> ranges;
  visit_pins(region, [&](uint32_t /*index*/, Location location, bool /*is_transient*/) {
    if (get_size(location) == 0) return;
    const uint64_t offset = get_offset(location);
    const PageRange range{round_down(offset, page_size), round_up(offset + get_size(location), page_size)};
    // Any other pin belongs to a lookup that will miss, or to the parent process.
    const auto retained = std::ranges::lower_bound(ranges_, range.end, {}, &PageRange::end);
    if (retained != ranges_.end() && retained->begin <= range.begin) ranges.push_back(range);
  });
  std::sort(ranges.begin(), ranges.end());
  std::vector<PageRange> merged;
  for (const PageRange& range : ranges) {
    if (merged.empty() || merged.back().end < range.begin) merged.push_back(range);
    merged.back().end = std::max(merged.back().end, range.end);
  }
  return merged;
}

void RetainedPages::discard_unpinned_pages(const std::vector<PageRange>& pinned_ranges) {
  // The earlier gaps have at least this size, so each new range lies within an earlier one.
  const uint64_t min_gap_size = mapping_.size() / kMaxRetainedRangeCount;
  std::vector<PageRange> new_ranges;
  for (const PageRange& range : pinned_ranges) {
    if (new_ranges.empty() || range.begin - new_ranges.back().end >= min_gap_size) new_ranges.push_back(range);
    new_ranges.back().end = range.end;
  }
  auto next = new_ranges.begin();
  for (auto [begin, end] : ranges_) {
    for (; next != new_ranges.end() && next->end <= end; ++next) {
      mapping_.replace_with_zero_pages(begin, next->begin - begin);
      begin = next->end;
    }
    mapping_.replace_with_zero_pages(begin, end - begin);
  }
  ranges_ = std::move(new_ranges);
}

void RetainedPages::copy_pinned_pages(const std::vector<PageRange>& pinned_ranges) const {
  const uint64_t step_size = round_up(mapping_.size() / kMaxRetainedRangeCount, kMinCopyStepSize);
  for (const PageRange& range : ranges_) {
    for (uint64_t begin = range.begin; begin < range.end; begin += step_size) {
      const uint64_t end = std::min(begin + step_size, range.end);
      Mapping copy = Mapping::map_anonymous(end - begin);
      copy.disable_huge_pages();
      for (auto pinned = std::ranges::upper_bound(pinned_ranges, begin, {}, &PageRange::end);
           pinned != pinned_ranges.end() && pinned->begin < end; ++pinned) {
        const uint64_t offset = std::max(pinned->begin, begin);
        std::memcpy(copy.data() + (offset - begin), mapping_.data() + offset, std::min(pinned->end, end) - offset);
      }
      copy.make_read_only();
      std::move(copy).move_over(mapping_.data() + begin);
    }
  }
}

void RetainedPages::unmap_discarded_pages(uint64_t min_offset) {
  if (!mapping_.is_owner()) return;
  for (const PageRange& range : ranges_) {
    mapping_.unmap_range(min_offset, range.begin - min_offset);
    min_offset = range.end;
  }
  mapping_.unmap_range(min_offset, mapping_.size() - min_offset);
}

}  // namespace coblob::mirror
