#include "daemon/allocation_cache.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <thread>
#include <vector>

namespace coblob::daemon {
namespace {

TEST(AllocationCacheTest, BlocksOfOtherThreadsAndSizesAreLargeEnough) {
  enable_allocation_cache();
  std::allocator<char> allocator;   // It calls the sized operator delete.
  std::vector<char*> blocks(1100);  // By size.
  std::thread([&] {
    for (size_t size = 0; size < blocks.size(); ++size) blocks[size] = allocator.allocate(size);
  }).join();
  for (size_t size = 0; size < blocks.size(); ++size) {
    allocator.deallocate(blocks[size], size);
    blocks[size] = allocator.allocate(size + 1);
    EXPECT_GT(malloc_usable_size(blocks[size]), size);
  }
  std::thread([&] {
    for (size_t size = 0; size < blocks.size(); ++size) allocator.deallocate(blocks[size], size + 1);
  }).join();
}

TEST(AllocationCacheTest, ReturnsMostOfManyFreedBlocksToTheHeap) {
  constexpr size_t kSize = 500;
  enable_allocation_cache();
  std::allocator<char> allocator;  // It calls the sized operator delete.
  std::vector<char*> blocks(20'000);
  const size_t initial_bytes = mallinfo2().uordblks;
  for (char*& block : blocks) block = allocator.allocate(kSize);
  for (char* block : blocks) allocator.deallocate(block, kSize);
  EXPECT_LT(mallinfo2().uordblks, initial_bytes + (300 << 10));
}

}  // namespace
}  // namespace coblob::daemon
