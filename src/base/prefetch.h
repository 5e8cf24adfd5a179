#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>

namespace coblob {

// A lookup misses the CPU cache at each of these steps in turn. A group of operations overlaps those misses by
// prefetching one step for all its keys, and then the next. See journal/batched-operations.md.
enum class PrefetchStep : uint8_t { kBucket, kEntry, kValue };
inline constexpr std::array kPrefetchSteps{PrefetchStep::kBucket, PrefetchStep::kEntry, PrefetchStep::kValue};

inline constexpr size_t kMinPrefetchGroupSize = 4;
inline constexpr size_t kMaxPrefetchGroupSize = 32;

// GCC takes a function that only reads and prefetches for a pure one, and deletes the calls to it. The empty statement
// is a side effect that prevents this.
inline void prefetch_address(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

// Prefetches the addresses in the first kWordCount words of handle, which no interface exposes: the object and the
// reference counts of a shared_ptr, the state of a stop_token, or the target of a function. With another layout of the
// standard library, it only has no gain.
template <size_t kWordCount = 1, typename Handle>
void prefetch_target(const Handle& handle) {
  std::array<const void*, kWordCount> addresses{};
  static_assert(sizeof(addresses) <= sizeof(Handle));
  std::memcpy(addresses.data(), static_cast<const void*>(&handle), sizeof(addresses));
  for (const void* address : addresses) prefetch_address(address);
}

}  // namespace coblob
