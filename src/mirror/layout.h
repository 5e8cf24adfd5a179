// The shared-memory layout, with the functions on it that a hit does not need.
#pragma once

#include <stdexcept>

#include "base/extent_allocator.h"
#include "coblob/detail/mirror_layout.h"
#include "platform/clock.h"
#include "platform/shared_memory.h"

namespace coblob::mirror {

static_assert(kLocationSizeBits == std::bit_width(kMaxValueSize));
static_assert(kMaxKeySize <= slot_state::kKeySizeMask);

struct LayoutMismatchError : std::runtime_error {
  using std::runtime_error::runtime_error;
};
enum class FileCreator : uint8_t { kDaemon, kWorker };

// Throws LayoutMismatchError, naming both versions, unless the file starts with kLayoutVersion.
void check_layout_version(int descriptor, FileCreator creator);

// Returns MirrorHeader::cluster_id without the cost of a MirrorReader.
uint64_t read_cluster_id(int mirror_descriptor);

// A lease deadline in the header or the lease table.
using SharedDeadline = std::atomic<Duration>;

// Per worker. An overlay costs three of the 65,530 mappings that vm.max_map_count permits by default.
inline constexpr uint32_t kMaxOverlayCount = 1024;

// Returns the huge pages that hold only bytes of the value at location. The result may be empty.
constexpr Extent get_overlay_pages(Location location) {
  const uint64_t begin = round_up(get_offset(location), kHugePageSize);
  return {begin, std::max(begin, round_down(get_offset(location) + get_size(location), kHugePageSize)) - begin};
}

static_assert(kTransientSizeOffset + 1 == kMaxValueSize);
constexpr bool is_transient_pin(Location pin_value) { return get_size(pin_value) > kMaxValueSize; }
constexpr Location get_pinned_location(Location pin_value) {
  return is_transient_pin(pin_value) ? Location{static_cast<uint64_t>(pin_value) - kTransientSizeOffset} : pin_value;
}

// Calls visit(index, location, is_transient) for each occupied pin from begin_index up to end_index. Returns how many
// it has loaded.
template <typename Visitor>
uint32_t visit_pins(const WorkerRegion& region, Visitor visit, uint32_t begin_index = 0,
                    uint32_t end_index = kMaxPinCount) {
  uint32_t loaded_count = 0;
  for (const auto& [begin, end] :
       {std::pair{0U, region.get_thread_count()}, {kFirstSparePin, region.get_pin_count()}}) {
    for (uint32_t index = std::max(begin, begin_index); index < std::min(end, end_index); ++index, ++loaded_count) {
      const Location pin_value = region.pin_lines[index].pin.load();
      if (pin_value != Location::kNone) visit(index, get_pinned_location(pin_value), is_transient_pin(pin_value));
    }
  }
  return loaded_count;
}

}  // namespace coblob::mirror
