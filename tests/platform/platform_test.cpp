#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <fstream>

#include "platform/available_memory.h"
#include "platform/clock.h"
#include "platform/cpu_loss_meter.h"
#include "platform/heap_trimmer.h"
#include "platform/shared_memory.h"

namespace coblob {
namespace {

TEST(Clock, NeverGoesBackward) {
  Time previous_time = read_clock();
  for (int count = 0; count < 1'000'000; ++count) {
    const Time now = read_clock();
    ASSERT_GE(now, std::exchange(previous_time, now));
  }
}

TEST(HeapTrimmer, ReturnsFreePagesInSmallStepsAndKeepsUsedBytes) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "sanitizers replace the allocator";
#endif
  constexpr size_t kKeptInterval = 4000;
  const std::string expected_text(1000, 'x');
  std::vector<std::string> texts(16 * kKeptInterval + 1, expected_text);
  for (size_t index = 0; index < texts.size(); ++index) {
    if (index % kKeptInterval != 0) std::string().swap(texts[index]);
  }
  const FileDescriptor statm_file(open("/proc/self/statm", O_RDONLY | O_CLOEXEC));
  const uint64_t initial_bytes = read_private_memory(statm_file.get());

  HeapTrimmer trimmer;
  uint64_t resident_bytes = initial_bytes;
  for (trimmer.start_pass(); trimmer.run_step();) {
    const uint64_t previous_bytes = std::exchange(resident_bytes, read_private_memory(statm_file.get()));
    // The kernel updates the count in batches.
    ASSERT_LE(previous_bytes, resident_bytes + 8 * HeapTrimmer::kMaxBlockSize);
  }
  EXPECT_GE(initial_bytes, resident_bytes + (48 << 20));
  for (size_t index = 0; index < texts.size(); index += kKeptInterval) EXPECT_EQ(texts[index], expected_text);
}

TEST(SharedMemory, LargeMappingsAreAlignedAndShareTheirBytes) {
  const size_t size = kHugePageSize + 1;
  const FileDescriptor file = create_memory_file("test", size);
  EXPECT_EQ(get_sealed_file_size(file.get()), size);
  const Mapping writable = Mapping::map_file(file.get(), size, Mapping::Access::kReadWrite);
  const Mapping readable = Mapping::map_file(file.get(), size, Mapping::Access::kReadOnly);
  writable.data()[size - 1] = std::byte{7};
  EXPECT_EQ(readable.data()[size - 1], std::byte{7});
  EXPECT_EQ(reinterpret_cast<uintptr_t>(readable.data()) % kHugePageSize, 0U);
}

TEST(SharedMemory, RefusesAFileThatCanShrink) {
  const FileDescriptor file(memfd_create("test", MFD_ALLOW_SEALING));
  EXPECT_THROW(get_sealed_file_size(file.get()), std::system_error);
}

TEST(CpuLossMeter, CombinesStolenTimeAndRunQueueDelay) {
  const auto root = std::filesystem::path(testing::TempDir()) / ("coblob-cpu-" + std::to_string(getpid()));
  create_directories(root / "proc/thread-self");
  CpuLossMeter meter(root);
  const auto measure_loss = [&](int64_t milliseconds, const char* ticks, const char* schedstat) {
    std::ofstream(root / "proc/stat") << "cpu  " << ticks << " 0 0\ncpu0 1 2 3\n";
    std::ofstream(root / "proc/thread-self/schedstat") << schedstat;
    return meter.measure_loss(Time(std::chrono::milliseconds(milliseconds)));
  };
  EXPECT_EQ(measure_loss(0, "100 0 0 0 0 0 0 900", "5 7000000000 1"), 0);
  EXPECT_EQ(measure_loss(100, "110 0 0 0 0 0 0 910", "5 7000000000 1"), 0) << "before the interval ends";
  EXPECT_DOUBLE_EQ(measure_loss(500, "200 0 20 30 0 0 0 950", "6 7000000000 2"), 0.25);
  // Half of each further interval is stolen, and the thread waits in a run queue for half of it.
  for (int64_t index = 1; index <= 10; ++index) {
    const std::string ticks = std::to_string(200 + 100 * index) + " 0 20 30 0 0 0 " + std::to_string(950 + 100 * index);
    const std::string schedstat = "7 " + std::to_string(7'000'000'000 + 250'000'000 * index) + " 3";
    EXPECT_DOUBLE_EQ(measure_loss(500 + 500 * index, ticks.c_str(), schedstat.c_str()), index < 10 ? 0.5 : 0.75);
  }
  EXPECT_EQ(measure_loss(6000, "1300 0 20 30 0 0 0 2050", ""), 0) << "an unreadable file";
  remove_all(root);
}

TEST(AvailableMemory, IsTheLowestOfTheHostAndTheCgroupLimits) {
  const auto root = std::filesystem::path(testing::TempDir()) / ("coblob-memory-" + std::to_string(getpid()));
  const auto write_file = [&](const char* path, const char* text) {
    create_directories((root / path).parent_path());
    std::ofstream(root / path) << text;
  };
  write_file("proc/meminfo", "MemTotal:  9000 kB\nMemAvailable:  8000 kB\n");
  write_file("proc/self/cgroup", "4:memory:/legacy\n0::/parent/child\n");
  write_file("sys/fs/cgroup/parent/child/memory.max", "max\n");
  EXPECT_EQ(read_available_memory(root), 8000U * 1024);
  write_file("sys/fs/cgroup/parent/memory.max", "5000\n");
  EXPECT_EQ(read_available_memory(root), 5000U);
  write_file("sys/fs/cgroup/memory/legacy/memory.limit_in_bytes", "4000\n");
  EXPECT_EQ(read_available_memory(root), 4000U);
  write_file("sys/fs/cgroup/parent/memory.stat", "anon 1000\nfile 4000\nshmem 500\n");
  EXPECT_EQ(read_cgroup_memory(root).back().shared_bytes, 500U);
  write_file("sys/fs/cgroup/memory/legacy/memory.stat", "rss 1\nshmem 2\ntotal_rss 2000\ntotal_shmem 700\n");
  EXPECT_EQ(read_cgroup_memory(root).front().shared_bytes, 700U);
  remove_all(root);
}

}  // namespace
}  // namespace coblob
