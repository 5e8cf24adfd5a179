#include <gtest/gtest.h>
#include <sys/stat.h>

#include <random>
#include <thread>

#include "mirror/mirror_file.h"
#include "test_mirror.h"

namespace coblob::mirror {
namespace {

constexpr MirrorConfig kSmallConfig{.memory_bytes = 32 * kMiB, .cache_bytes = 4 * kMiB, .poison_freed_values = true};

MutableValue make_filled_value(MirrorWriter& writer, size_t size, size_t seed) {
  MutableValue value = writer.allocate_value(size);
  std::memset(value->data(), static_cast<int>(seed % kPoisonByte), size);
  return value;
}

bool has_fill(const Value& value, size_t seed) {
  const std::byte* data = value->data();
  return data[0] == static_cast<std::byte>(seed % kPoisonByte) && std::memcmp(data, data + 1, value->size() - 1) == 0;
}

// Fills 28 MiB and releases every second value.
std::vector<Value> fragment_arena(MirrorWriter& writer, size_t value_size, size_t hole_size) {
  std::vector<Value> values;
  std::vector<Value> released_values;
  while ((values.size() + 1) * (value_size + hole_size) <= 28 * kMiB) {
    released_values.push_back(writer.allocate_value(hole_size));
    values.push_back(make_filled_value(writer, value_size, values.size()));
  }
  return values;
}

void expect_resident_and_intact(MirrorWriter& writer, const std::vector<Value>& values) {
  EXPECT_EQ(writer.collect_statistics().overflow_bytes, 0U);
  for (size_t index = 0; index < values.size(); ++index) ASSERT_TRUE(has_fill(values[index], index)) << index;
}

TEST(Compaction, MakesRoomForALargeValue) {
  // The values of 3 MiB fit in no hole, so they move through private memory.
  for (const auto& [value_size, hole_size] : {std::pair{4 * kKiB, 4 * kKiB}, std::pair{3 * kMiB, 2 * kMiB}}) {
    TestMirror mirror(kSmallConfig);
    std::vector<Value> values = fragment_arena(mirror.writer, value_size, hole_size);
    values.push_back(make_filled_value(mirror.writer, 14 * kMiB, values.size()));
    EXPECT_EQ(mirror.writer.collect_statistics().overflow_bytes, 14 * kMiB);
    mirror.finish_maintenance();
    expect_resident_and_intact(mirror.writer, values);
  }
}

TEST(Compaction, RepublishesMovedEntriesAndRespectsPinsAndLocks) {
  TestMirror mirror(kSmallConfig);
  Value first_value = mirror.writer.allocate_value(4 * kKiB);
  const std::string long_key(100, 'k');
  mirror.store_text(long_key, "moved");
  mirror.store_text("pinned", "pinned");
  const std::byte* old_address = mirror.writer.find_entry(long_key)->value->data();
  const PinnedValue pinned = mirror.worker.pin_value("pinned");
  std::vector<Value> values = fragment_arena(mirror.writer, 4 * kKiB, 4 * kKiB);
  const AddressLock lock(values[10]);
  const std::byte* locked_address = values[10]->data();
  first_value.reset();

  values.push_back(make_filled_value(mirror.writer, 10 * kMiB, values.size()));
  mirror.finish_maintenance();
  expect_resident_and_intact(mirror.writer, values);
  EXPECT_NE(mirror.writer.find_entry(long_key)->value->data(), old_address);
  EXPECT_EQ(mirror.worker.read_text(long_key), "moved");
  EXPECT_EQ(get_text(pinned), "pinned");
  EXPECT_EQ(values[10]->data(), locked_address);
}

TEST(MemoryLimit, PagesAreReturnedWhilePrivateMemoryNeedsThem) {
  TestMirror mirror({.memory_bytes = 128 * kMiB, .poison_freed_values = true});
  uint64_t private_bytes = 0;
  mirror.writer.set_private_memory_source([&] { return private_bytes; });
  const auto get_file_bytes = [&] {
    struct stat attributes {};
    fstat(mirror.writer.get_descriptor(), &attributes);
    return static_cast<uint64_t>(attributes.st_blocks) * 512;
  };
  std::vector<Value> values;
  std::vector<Value> released_values;
  while (values.size() < 100) {
    released_values.push_back(make_filled_value(mirror.writer, 900 * kKiB, 1));
    values.push_back(make_filled_value(mirror.writer, 100 * kKiB, values.size()));
  }
  mirror.store_text("pinned", "pinned");
  const PinnedValue pinned = mirror.worker.pin_value("pinned");
  mirror.writer.erase_entry("pinned");
  while (mirror.writer.get_committed_bytes() < 100 * kMiB) std::this_thread::yield();
  released_values.clear();
  mirror.finish_maintenance();
  EXPECT_GE(get_file_bytes(), 100 * kMiB);

  private_bytes = 128 * kMiB;
  for (int count = 0; count < 3; ++count) mirror.finish_maintenance();
  const TestWorker new_worker(mirror.writer);
  EXPECT_LE(get_file_bytes(), 40 * kMiB);
  EXPECT_EQ(get_text(pinned), "pinned");

  private_bytes = 0;
  while (values.size() < 190) values.push_back(make_filled_value(mirror.writer, kMiB, values.size()));
  mirror.finish_maintenance();
  expect_resident_and_intact(mirror.writer, values);
  EXPECT_GE(mirror.writer.get_committed_bytes(), 100 * kMiB);
}

TEST(MemoryLimit, CacheYieldsToPrivateMemory) {
  TestMirror mirror({.memory_bytes = 64 * kMiB, .cache_bytes = 40 * kMiB});
  for (int index = 0; index < 36; ++index) mirror.store_uninitialized(make_key(index), kMiB);
  mirror.writer.set_private_memory_source([] { return 72 * kMiB; });
  mirror.finish_maintenance();
  EXPECT_NEAR(mirror.writer.collect_statistics().entry_count, 19, 2);
}

TEST(MemoryLimit, HeapThatTheCacheCannotOffsetLimitsTheReplicas) {
  TestMirror mirror({.memory_bytes = 256 * kMiB, .cache_bytes = 32 * kMiB});
  mirror.writer.set_private_memory_source([] { return 120 * kMiB; });
  mirror.finish_maintenance();
  EXPECT_NEAR(mirror.writer.get_replica_growth_limit(), 156 * kMiB, 4 * kMiB);
}

TEST(MemoryLimit, OnlyALargeHeapLimitsTheReplicas) {
  TestMirror mirror({.memory_bytes = 256 * kMiB, .cache_bytes = 256 * kMiB * 3 / 10});
  uint64_t private_bytes = 100 * kMiB;
  mirror.writer.set_private_memory_source([&] { return private_bytes; });
  mirror.finish_maintenance();
  EXPECT_EQ(mirror.writer.get_replica_growth_limit(), UINT64_MAX);
  private_bytes = 200 * kMiB;
  mirror.finish_maintenance();
  EXPECT_NEAR(mirror.writer.get_replica_growth_limit(), 76 * kMiB, 4 * kMiB);
  const Value replica = mirror.writer.allocate_value(80 * kMiB);
  EXPECT_EQ(mirror.writer.get_replica_growth_limit(), 0U);
}

// Returns replica_count values of 1 MiB, with a cached value after each of the first 75.
std::vector<Value> interleave_replicas_and_copies(TestMirror& mirror, size_t replica_count, uint64_t heap_bytes) {
  mirror.writer.set_private_memory_source([heap_bytes] { return heap_bytes; });
  mirror.finish_maintenance();
  std::vector<Value> replicas;
  while (replicas.size() < replica_count) {
    replicas.push_back(make_filled_value(mirror.writer, kMiB, replicas.size()));
    if (replicas.size() <= 75) mirror.store_uninitialized(make_key(replicas.size()), kMiB);
  }
  while (mirror.writer.get_committed_bytes() < (replica_count + 75) * kMiB) std::this_thread::yield();
  return replicas;
}

constexpr MirrorConfig kFullNodeConfig{.memory_bytes = 256 * kMiB, .cache_bytes = 100 * kMiB};

TEST(MemoryLimit, CachedValueThatDoesNotFitTwiceBecomesAHit) {
  TestMirror mirror(kFullNodeConfig);
  const std::vector<Value> replicas = interleave_replicas_and_copies(mirror, 110, 40 * kMiB);
  for (size_t index = 1; index <= 75; ++index) mirror.writer.erase_entry(make_key(index));
  mirror.store_uninitialized("large", 90 * kMiB);
  ASSERT_EQ(mirror.writer.collect_statistics().overflow_bytes, 90 * kMiB);
  for (int count = 0; count < 5; ++count) mirror.finish_maintenance();
  if (!mirror.writer.find_entry("large")) mirror.store_uninitialized("large", 90 * kMiB);  // The next miss.
  EXPECT_EQ(mirror.worker.look_up("large"), LookupResult::kFound);
  expect_resident_and_intact(mirror.writer, replicas);
}

// A shortage makes refused writes release their values and start again, which cannot help this move.
TEST(MemoryLimit, CachedReplicaThatDoesNotFitTwiceCausesNoShortage) {
  TestMirror mirror(kFullNodeConfig);
  const std::vector<Value> replicas = interleave_replicas_and_copies(mirror, 110, 40 * kMiB);
  for (size_t index = 1; index <= 75; ++index) mirror.writer.erase_entry(make_key(index));
  const Value large_replica = mirror.writer.allocate_value(90 * kMiB);
  ASSERT_TRUE(mirror.writer.store_entry("large", {1, large_replica}));
  for (int count = 0; count < 30; ++count) mirror.finish_maintenance();
  ASSERT_EQ(mirror.writer.collect_statistics().overflow_bytes, 90 * kMiB);
  EXPECT_FALSE(mirror.writer.has_memory_shortage());
}

TEST(MemoryLimit, CacheIsEvictedForTheMoveOfACachedReplica) {
  TestMirror mirror(kFullNodeConfig);
  std::vector<Value> replicas = interleave_replicas_and_copies(mirror, 90, 0);
  replicas.push_back(make_filled_value(mirror.writer, 80 * kMiB, replicas.size()));
  ASSERT_EQ(mirror.writer.collect_statistics().overflow_bytes, 80 * kMiB);
  for (int count = 0; count < 10; ++count) {
    mirror.writer.store_entry("large", {1, replicas.back()});
    mirror.finish_maintenance();
  }
  EXPECT_EQ(mirror.worker.look_up("large"), LookupResult::kFound);
  expect_resident_and_intact(mirror.writer, replicas);
}

TEST(Compaction, KeepsAWriteMadeDuringAMove) {
  TestMirror mirror({.memory_bytes = 256 * kMiB});
  Value first_value = mirror.writer.allocate_value(128 * kMiB);
  const MutableValue value = make_filled_value(mirror.writer, 128 * kMiB, 0);
  first_value.reset();
  while (mirror.writer.collect_statistics().moved_bytes == 0) mirror.writer.run_maintenance(mirror.now);
  ASSERT_NE(mirror.writer.collect_statistics().overflow_bytes, 0U);
  value->data()[0] = std::byte{1};
  mirror.finish_maintenance();
  EXPECT_EQ(mirror.writer.collect_statistics().overflow_bytes, 0U);
  EXPECT_EQ(value->data()[0], std::byte{1});
}

TEST(Compaction, KeepsANearlyFullArenaUsableUnderChurn) {
  TestMirror mirror(kSmallConfig);
  std::mt19937_64 random(1);
  std::vector<Value> values;
  for (size_t index = 0; index < 200; ++index) values.push_back(make_filled_value(mirror.writer, 1, index));
  size_t total_size = values.size();
  for (int step = 0; step < 3000; ++step) {
    const size_t index = random() % values.size();
    const size_t size = draw_log_uniform(random, 1, 8 * kMiB);
    if (total_size + size - values[index]->size() > 29 * kMiB) continue;
    total_size += size - values[index]->size();
    values[index] = make_filled_value(mirror.writer, size, index);
    mirror.now += std::chrono::milliseconds(10);
    mirror.writer.run_maintenance(mirror.now);
  }
  mirror.finish_maintenance();
  mirror.finish_maintenance();  // The sweep in progress may have started behind the free extents.
  EXPECT_GT(mirror.writer.collect_statistics().moved_bytes, 0U);
  expect_resident_and_intact(mirror.writer, values);
}

TEST(Arena, CopiesHeapValuesIn) {
  TestMirror mirror;
  HeapAllocator heap;
  const std::string large_text(8 * kMiB, 'v');
  ASSERT_TRUE(mirror.writer.store_entry("key", {1, make_value(heap, "small")}));
  EXPECT_EQ(mirror.worker.read_text("key"), "small");
  ASSERT_TRUE(mirror.writer.store_entry("key", {2, make_value(heap, large_text)}));
  EXPECT_EQ(mirror.worker.look_up("key"), LookupResult::kMiss);
  mirror.finish_maintenance();
  EXPECT_TRUE(mirror.worker.read_text("key") == large_text);
}

TEST(Arena, OneValueCanBeStoredUnderTwoKeys) {
  TestMirror mirror;
  mirror.store_text("first", "value");
  ASSERT_TRUE(mirror.writer.store_entry("second", *mirror.writer.find_entry("first")));
  mirror.writer.erase_entry("first");
  mirror.finish_maintenance();
  EXPECT_EQ(mirror.worker.read_text("second"), "value");
}

TEST(Arena, FreesManyReleasedValuesInBoundedSteps) {
  TestMirror mirror({.memory_bytes = 64 * kMiB, .cache_bytes = 4 * kMiB});
  std::vector<Value> values(100'000);
  for (Value& value : values) value = mirror.writer.allocate_value(512);
  values.clear();
  const Value large_value = mirror.writer.allocate_value(48 * kMiB);
  EXPECT_EQ(mirror.writer.collect_statistics().overflow_bytes, 48 * kMiB);  // Neither call has freed all the values.
  mirror.finish_maintenance();
  EXPECT_EQ(mirror.writer.collect_statistics().value_bytes, 48 * kMiB);
}

TEST(Arena, CachedExtentsYieldToALargeValue) {
  TestMirror mirror({.memory_bytes = 64 * kMiB, .cache_bytes = 4 * kMiB});
  std::vector<Value> values(100'000);
  for (Value& value : values) value = mirror.writer.allocate_value(512);
  std::ranges::shuffle(values, std::mt19937_64(1));
  values.clear();
  mirror.finish_maintenance();
  const Value large_value = mirror.writer.allocate_value(56 * kMiB);
  EXPECT_EQ(mirror.writer.collect_statistics().overflow_bytes, 56 * kMiB);  // They divide the free memory.
  mirror.finish_maintenance();
  EXPECT_EQ(mirror.writer.collect_statistics().value_bytes, 56 * kMiB);
}

TEST(Arena, CommitsPagesForSeveralThreadsThatFillValues) {
  MirrorWriter writer({});
  std::vector<MutableValue> values(4);
  {
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < values.size(); ++index) {
      values[index] = writer.allocate_value(16 * kMiB);
      threads.emplace_back([index, &value = *values[index], lock = AddressLock(values[index])] {
        value.prepare_pages(value.size());
        std::memset(value.data(), static_cast<int>(index), value.size());
      });
    }
  }
  while (writer.get_committed_bytes() < 64 * kMiB) std::this_thread::yield();
  expect_resident_and_intact(writer, {values.begin(), values.end()});
}

TEST(Arena, IndexShrinksOnlyIfTheReplicasAndTheCacheNeedItsMemory) {
  MirrorConfig config{.memory_bytes = 2560 * kMiB, .cache_bytes = 768 * kMiB, .use_huge_pages = false};
  for (const auto& [replica_bytes, expected_index_bytes] :
       {std::pair{1280 * kMiB, 256 * kMiB}, {1440 * kMiB, 128 * kMiB}}) {
    config.replica_bytes = replica_bytes;
    const MirrorFile file(config);
    EXPECT_EQ(file.get_size(), config.memory_bytes);
    EXPECT_EQ(file.get_max_bucket_count() * sizeof(IndexSlot), expected_index_bytes);
    EXPECT_GE(get_usable_arena_bytes(file.get_size() - file.get_header().arena_offset),
              replica_bytes + config.cache_bytes);
  }
  config.replica_bytes = config.memory_bytes - config.cache_bytes;
  EXPECT_EQ(MirrorFile(config).get_max_bucket_count() * sizeof(IndexSlot), 128 * kMiB);
}

TEST(Arena, ValuesAreReleasedOnAnyThreadAndOutliveTheWriter) {
  Value survivor;
  {
    MirrorWriter writer(kSmallConfig);
    std::thread([value = writer.allocate_value(kMiB)]() mutable { value.reset(); }).join();
    EXPECT_EQ(writer.collect_statistics().value_bytes, 0U);
    survivor = make_filled_value(writer, kMiB, 1);
  }
  EXPECT_TRUE(has_fill(survivor, 1));
}

}  // namespace
}  // namespace coblob::mirror
