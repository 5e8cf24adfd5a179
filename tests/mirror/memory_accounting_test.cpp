// Memory that no budget of values covers.
#include <gtest/gtest.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "test_mirror.h"

namespace coblob::mirror {
namespace {

// Returns how much of the mapping that contains address is resident.
uint64_t read_resident_bytes(const void* address) {
  std::ifstream file("/proc/self/smaps");
  bool is_selected = false;
  for (std::string line; std::getline(file, line);) {
    uintptr_t begin = 0;
    uintptr_t end = 0;
    char separator = 0;
    if (std::istringstream(line) >> std::hex >> begin >> separator >> end && separator == '-')
      is_selected = begin <= reinterpret_cast<uintptr_t>(address) && reinterpret_cast<uintptr_t>(address) < end;
    if (is_selected && line.starts_with("Rss:")) return std::stoull(line.substr(4)) * kKiB;
  }
  throw std::runtime_error("/proc/self/smaps has no mapping for the address");
}

// For conditions that depend on the thread that commits the pages.
template <typename Condition>
bool poll_until(Condition condition) {
  for (int count = 0; count < 15'000; ++count) {
    if (condition()) return true;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return false;
}

TEST(MemoryAccounting, NewValueDoesNotGetTheMemoryOfAPendingMove) {
  constexpr uint64_t kTotalMebibytes = 256;
  constexpr uint64_t kBlockMebibytes = 56;
  constexpr uint64_t kNewValueMebibytes = 52;
  TestMirror mirror({.memory_bytes = kTotalMebibytes * kMiB});
  mirror.writer.set_private_memory_source([] { return 0; });
  std::vector<Value> gaps;
  std::vector<Value> blocks;
  for (int count = 0; count < 3; ++count) {
    gaps.push_back(mirror.writer.allocate_value(16 * kMiB));
    blocks.push_back(mirror.writer.allocate_value(kBlockMebibytes * kMiB));
  }
  gaps.clear();
  mirror.finish_maintenance();
  // It fits in no gap, and neither does the first block, which therefore moves through private memory.
  blocks.push_back(mirror.writer.allocate_value(kBlockMebibytes * kMiB));
  ASSERT_EQ(mirror.writer.collect_statistics().overflow_bytes, kBlockMebibytes * kMiB);
  ASSERT_TRUE(poll_until([&] {
    mirror.writer.run_maintenance(mirror.now += std::chrono::milliseconds(1));
    return mirror.writer.collect_statistics().moved_bytes != 0;
  }));
  uint64_t peak_mebibytes = (blocks.size() + 1) * kBlockMebibytes;
  // A refusal could also be due to pages that are still being committed.
  if (poll_until([&] { return mirror.writer.make_room(kNewValueMebibytes * kMiB) == Status::kOk; }))
    peak_mebibytes += kNewValueMebibytes;
  EXPECT_LE(peak_mebibytes, kTotalMebibytes + 64);
}

// A move can go to an extent whose pages are released, while another free extent has all its pages.
TEST(MemoryAccounting, OverwritesOfLargeValuesStayWithinTheLimit) {
  constexpr uint64_t kTotalBytes = 256 * kMiB;
  TestMirror mirror({.memory_bytes = kTotalBytes, .use_huge_pages = false});
  mirror.writer.set_private_memory_source([] { return 0; });
  std::mt19937_64 random(1);
  std::array<Value, 5> values;
  uint64_t peak_bytes = 0;
  const auto run_step = [&] {
    const bool has_more_work = mirror.writer.run_maintenance(mirror.now += std::chrono::milliseconds(5));
    const MirrorStatistics statistics = mirror.writer.collect_statistics();
    peak_bytes = std::max(peak_bytes, statistics.committed_bytes + statistics.private_bytes);
    return has_more_work;
  };
  for (int count = 0; count < 150; ++count) {
    const size_t size = draw_log_uniform(random, 32 * kMiB, 72 * kMiB);
    Value value = mirror.writer.make_room(size) == Status::kOk ? mirror.writer.allocate_value(size) : nullptr;
    values[random() % values.size()] = std::move(value);
    while (run_step()) {
    }
  }
  EXPECT_GT(mirror.writer.collect_statistics().moved_bytes, kTotalBytes);
  EXPECT_LE(peak_bytes / kMiB, (kTotalBytes + kProcessOverheadBytes) / kMiB - 8);
}

TEST(MemoryAccounting, LongKeysCountInTheResidentSizeWithoutPrefaulting) {
  constexpr uint64_t kKeyCount = 5120;
  constexpr uint64_t kValueSize = 64 * kKiB;
  constexpr uint64_t kMaxResidentMebibytes = 160;
  const std::string prefix(48, 'k');
  TestMirror mirror({.memory_bytes = 640 * kMiB, .cache_bytes = 500 * kMiB});
  mirror.worker.reader.disable_prefaulting();
  const auto store_value = [&](uint64_t index, size_t size) {
    const MutableValue value = mirror.writer.allocate_value(size);
    std::memset(value->data(), 1, size);
    ASSERT_TRUE(mirror.writer.store_entry(prefix + make_key(index), {++mirror.last_version, value}));
  };
  for (uint64_t index = 0; index < kKeyCount; ++index) store_value(index, kValueSize);
  // The values that are read lie apart from their keys, which the others spread over the arena.
  constexpr uint64_t kReadStride = 8;
  for (uint64_t index = 0; index < kKeyCount; index += kReadStride) store_value(index, 2 * kValueSize);
  const auto has_huge_pages = [&] {
    const MirrorStatistics statistics = mirror.writer.collect_statistics();
    return statistics.huge_page_bytes + 8 * kMiB >= statistics.committed_bytes;
  };
  if (!poll_until(has_huge_pages)) GTEST_SKIP() << "requires huge pages";
  const std::byte* address = nullptr;
  for (uint64_t index = 0; index < kKeyCount; index += kReadStride) {
    const PinnedValue value = mirror.worker.pin_value(prefix + make_key(index));
    ASSERT_NE(value.pin, nullptr);
    ASSERT_EQ(get_text(value), std::string(2 * kValueSize, 1));
    address = value.data;
    release_pin(value.pin);
  }
  mirror.worker.reader.update_page_tables();
  const uint64_t resident_mebibytes = read_resident_bytes(address) / kMiB;
  EXPECT_LE(resident_mebibytes, kMaxResidentMebibytes);
}

TEST(MemoryAccounting, WorkersEvictCachedCopiesAndAreThenRefused) {
  TestMirror mirror({.memory_bytes = 64 * kMiB, .cache_bytes = 32 * kMiB});
  mirror.writer.set_private_memory_source([] { return 48 * kMiB; });
  for (uint64_t index = 0; index < 30; ++index) ASSERT_TRUE(mirror.store_uninitialized(make_key(index), kMiB));
  mirror.finish_maintenance();
  ASSERT_EQ(mirror.writer.collect_statistics().entry_count, 30);
  std::vector<WorkerId> workers;
  while (mirror.writer.has_room_for_worker()) {
    ASSERT_LT(workers.size(), 1000);
    workers.push_back(mirror.writer.attach_worker(create_worker_region().get(), 1));
    mirror.finish_maintenance();
  }
  EXPECT_GT(workers.size(), 400);
  EXPECT_LE(mirror.writer.collect_statistics().cache_bytes, 8 * kMiB);
  for (const WorkerId worker : std::span(workers).first(100)) mirror.writer.detach_worker(worker);
  EXPECT_TRUE(mirror.writer.has_room_for_worker());
}

}  // namespace
}  // namespace coblob::mirror
