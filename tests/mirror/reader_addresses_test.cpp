#include "mirror/reader_addresses.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "test_mirror.h"

namespace coblob::mirror {
namespace {

constexpr uint64_t kGibibyte = uint64_t{1} << 30;
constexpr uintptr_t kLoaderEnd = 0x7f00'00dc'1000;

TEST(ReaderAddresses, FollowTheLoader) {
  const ReaderAddresses addresses =
      choose_reader_addresses({kLoaderEnd, kLoaderEnd + 100 * kGibibyte, 8 * kMiB}, 30 * kGibibyte);
  EXPECT_EQ(addresses.region, kLoaderEnd);
  EXPECT_EQ(addresses.mirror, 0x7f00'0200'0000U);
}

TEST(ReaderAddresses, LeaveRoomForTheStack) {
  const auto choose_addresses = [](uint64_t gap_size, uint64_t stack_limit) {
    return choose_reader_addresses({kLoaderEnd, kLoaderEnd + gap_size, stack_limit}, 30 * kGibibyte);
  };
  EXPECT_NE(choose_addresses(47 * kGibibyte, 8 * kMiB).mirror, 0U);
  EXPECT_EQ(choose_addresses(46 * kGibibyte, 8 * kMiB).mirror, 0U);
  EXPECT_NE(choose_addresses(46 * kGibibyte, 8 * kMiB).region, 0U);
  EXPECT_EQ(choose_addresses(47 * kGibibyte, kGibibyte).mirror, 0U);
  EXPECT_EQ(choose_addresses(47 * kGibibyte, UINT64_MAX - 1).region, 0U);
  EXPECT_EQ(choose_addresses(128 * kMiB, 8 * kMiB).region, 0U);  // The gap without address randomization.
  EXPECT_EQ(choose_reader_addresses({kLoaderEnd, kLoaderEnd - kGibibyte, 0}, kMiB).region, 0U);
}

TEST(ReaderAddresses, AreUnsetWithoutALoader) {
  const ReaderAddresses addresses = choose_reader_addresses({0, kLoaderEnd, 8 * kMiB}, kMiB);
  EXPECT_EQ(addresses.region, 0U);
  EXPECT_EQ(addresses.mirror, 0U);
}

TEST(ReaderAddresses, AreUsedByTheFirstReaderOnly) {
  const MirrorConfig config;
  const ReaderAddresses addresses = choose_reader_addresses(read_address_space(), config.memory_bytes);
  if (addresses.mirror == 0) GTEST_SKIP() << "the gap below the stack of this process is too small";
  if (msync(reinterpret_cast<void*>(addresses.region), 1, MS_ASYNC) == 0) GTEST_SKIP() << "mappings grow upward";
  TestMirror mirror(config);
  TestWorker second_worker(mirror.writer, 2);
  mirror.store_text("key", "value");

  EXPECT_EQ(reinterpret_cast<uintptr_t>(&mirror.worker.reader.get_header()), addresses.mirror);
  const PinnedValue value = mirror.worker.pin_value("key");
  EXPECT_LT(reinterpret_cast<uintptr_t>(value.pin) - addresses.region, sizeof(WorkerRegion));
  release_pin(value.pin);

  const auto second_address = reinterpret_cast<uintptr_t>(&second_worker.reader.get_header());
  EXPECT_NE(second_address, addresses.mirror);
  EXPECT_EQ(second_address % kHugePageSize, 0U);
  EXPECT_EQ(second_worker.read_text("key"), "value");
}

}  // namespace
}  // namespace coblob::mirror
