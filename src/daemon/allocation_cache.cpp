#include "daemon/allocation_cache.h"

#include <array>
#include <cstdint>
#include <cstdlib>
#include <new>

namespace coblob::daemon {
namespace {

// The classes are glibc's chunk sizes, so rounding a size up to its class takes no memory.
constexpr size_t kClassSpacing = 16;
constexpr size_t kChunkHeaderSize = 8;
constexpr size_t kClassCount = 64;
// A batch of 1,024 reads holds up to four small blocks for each.
constexpr size_t kMaxBlocksPerClass = 4096;
constexpr size_t kMaxBytesPerClass = 256 << 10;

// Links inside the blocks would make each allocation wait for a cache miss. Element 0 is unused.
constinit std::array<std::array<void*, kMaxBlocksPerClass + 1>, kClassCount> free_blocks{};
constinit std::array<uint16_t, kClassCount> free_block_counts{};
[[gnu::tls_model("initial-exec")]] thread_local constinit bool is_cache_enabled = false;

constexpr size_t get_class_size(size_t index) { return index * kClassSpacing + kChunkHeaderSize; }
constexpr size_t get_class_index(size_t size) { return (size + kChunkHeaderSize - 1) / kClassSpacing; }
constexpr size_t kMaxCachedSize = get_class_size(kClassCount - 1);

[[maybe_unused]] void* allocate_block(size_t size) {
  if (size <= kMaxCachedSize) {
    const size_t index = get_class_index(size);
    if (uint16_t& count = free_block_counts[index]; is_cache_enabled && count != 0) {
      __builtin_prefetch(free_blocks[index][--count], /*rw=*/1);
      return free_blocks[index][count + 1];
    }
    size = get_class_size(index);  // Any thread's block can end in the cache.
  }
  void* const block = std::malloc(size);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

[[maybe_unused]] void free_block(void* block, size_t size) {
  if (size > kMaxCachedSize || !is_cache_enabled || block == nullptr) return std::free(block);
  const size_t index = get_class_index(size);
  uint16_t& count = free_block_counts[index];
  if (count == kMaxBlocksPerClass || count * size >= kMaxBytesPerClass) return std::free(block);
  free_blocks[index][++count] = block;
}

}  // namespace

void enable_allocation_cache() { is_cache_enabled = true; }

}  // namespace coblob::daemon

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
void* operator new(size_t size) { return coblob::daemon::allocate_block(size); }
void operator delete(void* block) noexcept { std::free(block); }
void operator delete(void* block, size_t size) noexcept { coblob::daemon::free_block(block, size); }
#endif
