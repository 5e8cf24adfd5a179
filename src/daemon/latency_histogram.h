#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/types.h"

namespace coblob::daemon {

// Counts durations in buckets whose upper bounds double from 32 us to 16.8 s. The last bucket has no bound.
struct LatencyHistogram {
  static constexpr Duration kFirstBound = std::chrono::microseconds(32);
  static constexpr size_t kBoundCount = 20;

  static constexpr Duration get_upper_bound(size_t bucket_index) { return kFirstBound * (1 << bucket_index); }

  void record_duration(Duration duration) {
    const auto multiple = static_cast<uint64_t>((duration - Duration(1)) / kFirstBound);
    ++bucket_counts[std::min<size_t>(std::bit_width(multiple), kBoundCount)];
    sum += duration;
  }

  std::array<uint64_t, kBoundCount + 1> bucket_counts{};
  Duration sum{};
};

}  // namespace coblob::daemon
