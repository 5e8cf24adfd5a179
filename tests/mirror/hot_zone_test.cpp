#include <gtest/gtest.h>

#include <thread>

#include "test_mirror.h"

namespace coblob::mirror {
namespace {

// The first tier of this mirror ends at 2 MiB, the small tiers at 8 MiB, and the large tier at 12 MiB.
class HotZoneTest : public testing::Test {
 protected:
  HotZoneTest() : unread_replica_(mirror_.writer.allocate_value(224 * kMiB)) { mirror_.finish_maintenance(); }

  uint64_t get_read_offset(std::string_view key) {
    const PinnedValue value = mirror_.worker.pin_value(key);
    const uint64_t offset = get_offset(value.pin->load());
    release_pin(value.pin);
    return offset;
  }

  void read_keys(int first_index, int key_count, int round_count) {
    for (int round = 0; round < round_count; ++round) {
      for (int index = 0; index < key_count; ++index) mirror_.worker.look_up(make_key(first_index + index));
      mirror_.finish_maintenance();
    }
  }

  void promote_key(std::string_view key) {
    for (int count = 0; count < 100; ++count) mirror_.worker.look_up(key);
    mirror_.finish_maintenance();
  }

  bool is_read_from_large_tier(std::string_view key) {
    const uint64_t offset = get_read_offset(key);
    return offset >= 8 * kMiB && offset < 12 * kMiB;
  }

  // The first attempts fail, because another thread commits the pages of the tier.
  void promote_large_value(std::string_view key) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(20);
    while (!is_read_from_large_tier(key)) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      promote_key(key);
    }
  }

  // The first copy requests the pages of the small tiers, which another thread commits.
  void wait_for_small_tiers() {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(20);
    while (mirror_.worker.reader.get_header().committed_ranges[kHotZonePart].end < 8 * kMiB) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      std::this_thread::yield();
    }
  }

  // Reading the statistics collects the read logs, but runs no step of the copy.
  void start_large_copy(std::string_view key) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(20);
    while (mirror_.writer.collect_statistics().hot_zone_bytes < kMiB) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      for (int count = 0; count < 100; ++count) mirror_.worker.look_up(key);
    }
  }

  static std::string make_random_text(size_t size, uint32_t seed) {
    std::string text(size, '\0');
    std::ranges::generate(text, std::mt19937(seed));
    return text;
  }

  TestMirror mirror_{{.memory_bytes = 288 * kMiB, .cache_bytes = 48 * kMiB, .poison_freed_values = true}};
  Value unread_replica_;
};

TEST_F(HotZoneTest, KeepsAFrequentlyReadKeyAndItsRefillsInTheFirstHugePage) {
  for (const std::string& key : {std::string("short"), std::string(200, 'k')}) {
    mirror_.store_text(key, "first");
    EXPECT_GT(get_read_offset(key), kHugePageSize);
    promote_key(key);
    for (const size_t size : {1000, 0, 65, 20'000, 1}) {
      const std::string text(size, 'v');
      mirror_.store_text(key, text);
      EXPECT_LT(get_read_offset(key), kHugePageSize);
      const PinnedValue value = mirror_.worker.pin_value(key);
      EXPECT_EQ(get_text({value.data, get_extent_size(size)}), text + std::string(get_extent_size(size) - size, '\0'));
      release_pin(value.pin);
      promote_key(key);
    }
    mirror_.writer.erase_entry(key);
  }
  EXPECT_EQ(mirror_.writer.collect_statistics().hot_zone_bytes, 0U);
}

TEST_F(HotZoneTest, FollowsARefillToALargeValueAndToAnAbsence) {
  const std::string large_text(kMiB, 'v');
  for (const std::string& key : {std::string("short"), std::string(200, 'k')}) {
    mirror_.store_text(key, "small");
    promote_key(key);
    mirror_.store_text(key, large_text);
    EXPECT_TRUE(mirror_.worker.read_text(key) == large_text);
    mirror_.store_text(key, "small");
    promote_key(key);
    mirror_.writer.store_entry(key, {++mirror_.last_version});
    EXPECT_EQ(mirror_.worker.look_up(key), LookupResult::kAbsent);
  }
}

TEST_F(HotZoneTest, YieldsTheFirstTierToANewWorkingSet) {
  for (int index = 0; index < 600; ++index) mirror_.store_uninitialized(make_key(index), 4 * kKiB);
  read_keys(0, 300, 4);
  read_keys(300, 300, 24);
  for (int index = 300; index < 600; ++index) ASSERT_LT(get_read_offset(make_key(index)), kHugePageSize) << index;
}

TEST_F(HotZoneTest, TakesAtMostAThirtySecondOfTheArena) {
  for (int index = 0; index < 3000; ++index) mirror_.store_uninitialized(make_key(index), 8 * kKiB);
  read_keys(0, 3000, 8);
  const MirrorStatistics statistics = mirror_.writer.collect_statistics();
  EXPECT_GT(statistics.hot_zone_bytes, kMiB);
  EXPECT_LE(statistics.hot_zone_bytes, statistics.value_bytes / 32);
}

TEST_F(HotZoneTest, ReplacesUnreadCopiesAfterOneRead) {
  constexpr int kKeyCount = 600;
  for (int index = 0; index < kKeyCount; ++index) {
    mirror_.store_uninitialized(make_key(index), 16 * kKiB);
    mirror_.finish_maintenance();
    ASSERT_NO_FATAL_FAILURE(wait_for_small_tiers());
  }
  const std::string key = make_key(kKeyCount - 1);
  ASSERT_GT(get_read_offset(key), 12 * kMiB);
  mirror_.finish_maintenance();
  EXPECT_LT(get_read_offset(key), 8 * kMiB);
}

TEST_F(HotZoneTest, KeepsAPinnedCopyThroughARefillAndTheReleaseOfTheMirror) {
  mirror_.store_text("key", "old");
  promote_key("key");
  const PinnedValue value = mirror_.worker.pin_value("key");
  ASSERT_LT(get_offset(value.pin->load()), kHugePageSize);
  mirror_.store_text("key", "new");
  mirror_.finish_maintenance();
  EXPECT_EQ(get_text(value), "old");
  EXPECT_TRUE(mirror_.worker.reader.release_mirror());
  EXPECT_EQ(get_text(value), "old");
}

TEST_F(HotZoneTest, CopiesAFrequentlyReadLargeValueWithItsPadding) {
  for (const std::string& key : {std::string("short"), std::string(200, 'k')}) {
    for (const size_t size : {kMaxSmallValueSize + 1, 3 * kMiB + 5, kMiB}) {
      const std::string text = make_random_text(size, size);
      mirror_.store_text(key, text);
      EXPECT_FALSE(is_read_from_large_tier(key));
      promote_large_value(key);
      const PinnedValue value = mirror_.worker.pin_value(key);
      EXPECT_TRUE(get_text({value.data, get_extent_size(size)}) ==
                  text + std::string(get_extent_size(size) - size, '\0'));
      release_pin(value.pin);
    }
    mirror_.writer.erase_entry(key);
  }
  EXPECT_EQ(mirror_.writer.collect_statistics().hot_zone_bytes, 0U);
}

TEST_F(HotZoneTest, NeverPublishesAnIncompleteCopy) {
  for (const std::string& key : {std::string("short"), std::string(200, 'k')}) {
    for (const size_t next_size : {10UL, 2 * kMiB}) {
      const std::string text = make_random_text(2 * kMiB, 1);
      mirror_.store_text(key, text);
      start_large_copy(key);
      mirror_.writer.store_entry(key, *mirror_.writer.find_entry(key));
      EXPECT_TRUE(mirror_.worker.read_text(key) == text);

      const std::string next_text = make_random_text(next_size, 2);
      mirror_.store_text(key, next_text);
      mirror_.finish_maintenance();
      EXPECT_TRUE(mirror_.worker.read_text(key) == next_text);
      mirror_.writer.erase_entry(key);
    }
    mirror_.store_uninitialized(key, 2 * kMiB);
    start_large_copy(key);
    mirror_.writer.erase_entry(key);
    mirror_.finish_maintenance();
    EXPECT_EQ(mirror_.writer.collect_statistics().hot_zone_bytes, 0U);
  }
}

TEST_F(HotZoneTest, YieldsTheLargeTierOnceItsPinIsReleased) {
  const std::string text = make_random_text(3 * kMiB, 1);
  mirror_.store_text("old", text);
  mirror_.store_uninitialized("new", 3 * kMiB);
  promote_large_value("old");
  const PinnedValue value = mirror_.worker.pin_value("old");
  while (is_read_from_large_tier("old")) promote_key("new");
  promote_key("new");
  EXPECT_FALSE(is_read_from_large_tier("new"));
  EXPECT_TRUE(get_text(value) == text);
  release_pin(value.pin);
  promote_large_value("new");
  EXPECT_TRUE(mirror_.worker.read_text("old") == text);
}

TEST(HotZone, CopiesNothingInASmallArena) {
  TestMirror mirror;
  mirror.store_text("key", "value");
  for (int count = 0; count < 100; ++count) mirror.worker.look_up("key");
  mirror.finish_maintenance();
  EXPECT_EQ(mirror.writer.collect_statistics().hot_zone_bytes, 0U);
}

}  // namespace
}  // namespace coblob::mirror
