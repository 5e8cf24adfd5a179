#include "mirror/mirror_trimmer.h"

#include <sys/mman.h>

#include <algorithm>

namespace coblob::mirror {
namespace {

Extent get_used_index(const MirrorHeader& header) {
  return {header.index_offset, (header.bucket_count + slot_state::kMaxProbeDistance) * sizeof(IndexSlot)};
}

}  // namespace

// Cancelling the leases would not do: a lookup may have loaded its deadline already.
void end_all_lookups(MirrorHeader& header) {
  const Extent index = get_used_index(header);
  auto* slots = reinterpret_cast<IndexSlot*>(reinterpret_cast<std::byte*>(&header) + index.offset);
  for (IndexSlot& slot : std::span(slots, index.size / sizeof(IndexSlot))) {
    const uint64_t state = slot.state.load(std::memory_order_relaxed);
    if ((state & slot_state::kKeySizeMask) != 0)
      slot.state.store(state & ~slot_state::kKeySizeMask, std::memory_order_relaxed);
  }
  // It pairs with the pin in MirrorLookup::attempt_lookup.
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

MirrorTrimmer::MirrorTrimmer(const Mapping& mirror, const std::vector<Location>& pinned_locations, bool keeps_index)
    : mirror_(mirror) {
  const auto& header = *reinterpret_cast<const MirrorHeader*>(mirror_.data());
  kept_extents_.push_back({0, kLeaseTableOffset + header.shard_count * sizeof(SharedDeadline)});
  if (keeps_index) kept_extents_.push_back(get_used_index(header));
  for (const Location location : pinned_locations) {
    if (get_offset(location) < mirror_.size()) kept_extents_.push_back({get_offset(location), get_size(location)});
  }
  kept_extents_.push_back({mirror_.size(), 0});
  std::ranges::sort(kept_extents_, {}, &Extent::offset);
}

MirrorTrimmer::~MirrorTrimmer() {
  // A worker maps the committed ranges, which would allocate their pages again.
  for (CommittedRange& range : reinterpret_cast<MirrorHeader*>(mirror_.data())->committed_ranges)
    range.end = range.begin;
  const size_t page_size = getpagesize();
  uint64_t gap_begin = 0;
  for (const Extent& extent : kept_extents_) {
    const uint64_t gap_end = round_down(extent.offset, page_size);
    if (gap_begin < gap_end) madvise(mirror_.data() + gap_begin, gap_end - gap_begin, MADV_REMOVE);
    gap_begin = std::max<uint64_t>(gap_begin, round_up(extent.get_end(), page_size));
  }
}

}  // namespace coblob::mirror
