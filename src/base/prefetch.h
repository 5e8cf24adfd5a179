#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace coblob {

// A lookup misses the CPU cache at each of these steps in turn. A group of operations overlaps those misses by
// prefetching one step for all its keys, and then the next. See journal/batched-operations.md.
enum class PrefetchStep : uint8_t { kBucket, kEntry, kValue };
inline constexpr std::array kPrefetchSteps{PrefetchStep::kBucket, PrefetchStep::kEntry, PrefetchStep::kValue};

inline constexpr size_t kMinPrefetchGroupSize = 4;
inline constexpr size_t kMaxPrefetchGroupSize = 32;

}  // namespace coblob
