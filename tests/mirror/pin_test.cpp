#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <fstream>
#include <list>
#include <set>
#include <thread>

#include "test_mirror.h"

namespace coblob::mirror {
namespace {

bool is_mirror_file_mapped() {
  std::ifstream mappings("/proc/self/maps");
  return std::string(std::istreambuf_iterator<char>(mappings), {}).find("coblob-mirror") != std::string::npos;
}

TEST(Pin, KeepsBytesUntilAnyThreadReleasesIt) {
  TestMirror mirror;
  mirror.store_text("key", "old");
  const PinnedValue value = mirror.worker.pin_value("key");
  mirror.store_text("key", "new");
  mirror.finish_maintenance();
  EXPECT_EQ(get_text(value), "old");
  EXPECT_EQ(mirror.worker.read_text("key"), "new");

  std::thread(release_pin, value.pin).join();
  mirror.finish_maintenance();
  EXPECT_EQ(value.data[0], std::byte{kPoisonByte});
}

TEST(Pin, IsDroppedWhenItsWorkerDetaches) {
  TestMirror mirror;
  mirror.store_uninitialized("key", kMiB);
  mirror.worker.pin_value("key");
  mirror.writer.erase_entry("key");
  EXPECT_EQ(mirror.writer.collect_statistics().retained_bytes, kMiB);
  mirror.writer.detach_worker(mirror.worker.id);
  const MirrorStatistics statistics = mirror.writer.collect_statistics();
  EXPECT_EQ(statistics.retained_bytes, 0U);
  EXPECT_EQ(statistics.hit_count, 1U);
}

TEST(Pin, TableGrowsToItsLimitAndThenLookupsMiss) {
  TestMirror mirror(MirrorConfig{});
  std::vector<PinnedValue> values;
  do {
    mirror.store_text("key", std::to_string(values.size()));
  } while (values.emplace_back(mirror.worker.pin_value("key")).pin != nullptr);
  values.pop_back();
  EXPECT_GT(values.size(), kMaxPinCount * 9 / 10);
  for (size_t index = 0; index < values.size(); ++index) {
    ASSERT_EQ(get_text(values[index]), std::to_string(index));
    release_pin(values[index].pin);
  }
  EXPECT_EQ(mirror.worker.look_up("key"), LookupResult::kFound);
}

TEST(Pin, SurvivesAForkDuringAScan) {
  TestMirror mirror(MirrorConfig{});
  mirror.store_text("other", "value");
  for (int count = 0; count < 50'000; ++count) mirror.worker.pin_value("other");
  TestWorker parent(mirror.writer);
  mirror.store_text("key", "inherited");
  const PinnedValue value = parent.pin_value("key");
  mirror.writer.erase_entry("key");
  ASSERT_EQ(mirror.writer.collect_statistics().workers.back().pin_count, 0U);  // The scan has not reached the parent.
  mirror.writer.attach_worker(parent.reader.prepare_fork().get(), 2);
  release_pin(value.pin);
  mirror.finish_maintenance();
  EXPECT_EQ(mirror.writer.collect_statistics().retained_bytes, kCacheLineSize);
}

TEST(Pin, BudgetRefusesOnlyViewsOfTheWorkerThatExceedsIt) {
  TestMirror mirror({.cache_bytes = 3 * kMiB, .pin_bytes = kMiB});
  TestWorker retaining_worker(mirror.writer, 42);
  mirror.store_uninitialized("key", 2 * kMiB);
  const PinnedValue value = retaining_worker.pin_value("key");
  mirror.store_text("key", "new");
  mirror.finish_maintenance();
  EXPECT_EQ(retaining_worker.look_up("key"), LookupResult::kFound);
  const Value replica = mirror.writer.allocate_value(228 * kMiB);  // Takes the free memory.
  mirror.finish_maintenance();
  EXPECT_EQ(retaining_worker.look_up("key"), LookupResult::kPinRefused);
  EXPECT_EQ(retaining_worker.look_up("key", {.is_transient = true}), LookupResult::kFound);
  EXPECT_EQ(mirror.worker.look_up("key"), LookupResult::kFound);
  const WorkerStatistics statistics = mirror.writer.collect_statistics().workers.at(1);
  EXPECT_EQ(statistics.process_id, 42);
  EXPECT_EQ(statistics.pinned_bytes, 2 * kMiB);
  EXPECT_EQ(statistics.retained_bytes, 2 * kMiB);

  release_pin(value.pin);
  mirror.finish_maintenance();
  EXPECT_EQ(retaining_worker.look_up("key"), LookupResult::kFound);
}

// 40 cached values of 1 MiB that are also replicas, of which workers may pin 16.
class PinLimitTest : public testing::Test {
 protected:
  PinLimitTest() {
    for (uint64_t index = 0; index < 40; ++index) {
      replicas_.push_back(mirror_.writer.allocate_value(kMiB));
      mirror_.writer.store_entry(make_key(index), {1, replicas_.back()});
    }
    // A new value is charged at first, so some were evicted.
    for (uint64_t index = 0; index < 40; ++index) mirror_.writer.store_entry(make_key(index), {1, replicas_[index]});
    mirror_.finish_maintenance();
  }

  // Returns false if a worker would get a private copy.
  bool open_view(TestWorker& worker, uint64_t index) {
    if (worker.look_up(make_key(index)) == LookupResult::kPinRefused) return false;
    return worker.pin_value(make_key(index)).pin != nullptr ||
           mirror_.writer.pin_value(worker.id, *worker.reader.reserve_pin(), replicas_[index]);
  }

  TestMirror mirror_{{.memory_bytes = 64 * kMiB, .cache_bytes = 12 * kMiB, .pin_bytes = 4 * kMiB}};
  std::vector<Value> replicas_;
};

TEST_F(PinLimitTest, CountsEachValueOnceAndKeepsAReserve) {
  for (uint64_t index = 0; index < 40; ++index) EXPECT_EQ(open_view(mirror_.worker, index), index < 16) << index;
  mirror_.finish_maintenance();
  TestWorker other(mirror_.writer);
  // Only misses are decided by the pins of all workers.
  for (uint64_t index = 0; index < 40; ++index) mirror_.writer.erase_entry(make_key(index));
  EXPECT_TRUE(open_view(other, 20));
  EXPECT_TRUE(open_view(other, 21));
  EXPECT_FALSE(open_view(other, 22));
  for (uint64_t index = 0; index < 16; ++index) EXPECT_TRUE(open_view(other, index)) << index;
}

TEST_F(PinLimitTest, NeverTurnsAHitIntoAMiss) {
  std::list<TestWorker> idle_workers;
  for (int count = 0; count < 32; ++count) idle_workers.emplace_back(mirror_.writer);
  mirror_.finish_maintenance();
  for (uint64_t index = 0; index < 16; ++index) EXPECT_NE(mirror_.worker.pin_value(make_key(index)).pin, nullptr);
  EXPECT_EQ(mirror_.worker.look_up(make_key(16)), LookupResult::kPinRefused);
}

TEST_F(PinLimitTest, CountsRepeatedViewsOnceBetweenTwoScans) {
  for (uint64_t index = 0; index < 16; ++index) {
    for (int count = 0; count < 50; ++count) ASSERT_NE(mirror_.worker.pin_value(make_key(index)).pin, nullptr) << index;
  }
  EXPECT_EQ(mirror_.worker.look_up(make_key(16)), LookupResult::kPinRefused);
  EXPECT_EQ(mirror_.worker.look_up(make_key(0)), LookupResult::kFound);
}

TEST_F(PinLimitTest, HitsRespectTheScannedPinsOfOtherWorkersAndShareThem) {
  for (uint64_t index = 0; index < 12; ++index) ASSERT_TRUE(open_view(mirror_.worker, index));
  TestWorker other(mirror_.writer);
  mirror_.finish_maintenance();
  for (uint64_t index = 20; index < 24; ++index) EXPECT_NE(other.pin_value(make_key(index)).pin, nullptr) << index;
  EXPECT_EQ(other.look_up(make_key(24)), LookupResult::kPinRefused);
  for (uint64_t index = 0; index < 12; ++index) EXPECT_NE(other.pin_value(make_key(index)).pin, nullptr) << index;
}

TEST_F(PinLimitTest, CopyInProgressAdmitsNoViewOfItsValue) {
  for (uint64_t index = 0; index < 16; ++index) ASSERT_TRUE(open_view(mirror_.worker, index));
  const std::string key = make_key(16);
  PinnedValue copied_value;
  ASSERT_EQ(mirror_.worker.reader.find_value(make_hashed_key(key), {.is_transient = true}, copied_value),
            LookupResult::kFound);
  EXPECT_EQ(mirror_.worker.look_up(key), LookupResult::kPinRefused);
  mirror_.finish_maintenance();
  release_pin(copied_value.pin);
  EXPECT_EQ(mirror_.worker.look_up(key), LookupResult::kPinRefused);
}

TEST(Pin, TransientPinKeepsTheBytesOfAnySize) {
  for (const uint64_t size : {uint64_t{1}, uint64_t{2}, kMiB, uint64_t{kMaxValueSize}}) {
    TestMirror mirror({.memory_bytes = 512 * kMiB, .cache_bytes = 300 * kMiB});
    ASSERT_TRUE(mirror.store_uninitialized("key", size));
    PinnedValue value;
    ASSERT_EQ(mirror.worker.reader.find_value(make_hashed_key("key"), {.is_transient = true}, value),
              LookupResult::kFound);
    EXPECT_EQ(value.size, size);
    mirror.writer.erase_entry("key");
    EXPECT_EQ(mirror.writer.collect_statistics().retained_bytes, get_extent_size(size));
  }
}

TEST_F(PinLimitTest, HitsOfSeveralWorkersShareTheLimitBetweenTwoScans) {
  std::list<TestWorker> workers;
  for (int count = 0; count < 4; ++count) workers.emplace_back(mirror_.writer);
  mirror_.finish_maintenance();
  std::vector<uint64_t> pinned_indexes;
  uint64_t index = 0;
  for (TestWorker& worker : workers) {
    for (int count = 0; count < 10; ++count, ++index) {
      if (worker.pin_value(make_key(index)).pin != nullptr) pinned_indexes.push_back(index);
    }
  }
  // Each thread's first pin needs no claim.
  EXPECT_EQ(pinned_indexes.size(), 16 + workers.size());
}

TEST_F(PinLimitTest, WorkersClaimTheSameValuesOnceBetweenTwoScans) {
  std::list<TestWorker> workers;
  for (int count = 0; count < 8; ++count) workers.emplace_back(mirror_.writer);
  mirror_.finish_maintenance();
  for (uint64_t index = 0; index < 16; ++index) {
    for (TestWorker& worker : workers) EXPECT_NE(worker.pin_value(make_key(index)).pin, nullptr) << index;
  }
}

TEST_F(PinLimitTest, ClosedViewsLeaveTheLimitToOtherWorkers) {
  TestWorker other(mirror_.writer);
  mirror_.finish_maintenance();
  ASSERT_TRUE(open_view(other, 0));
  for (uint64_t index = 1; index < 40; ++index) ASSERT_EQ(other.look_up(make_key(index)), LookupResult::kFound);
  for (uint64_t index = 20; index < 36; ++index) EXPECT_NE(mirror_.worker.pin_value(make_key(index)).pin, nullptr);
}

// Returns how many hits are refused while 8 workers in turn open and close 16 MiB of views, under a limit of 64 MiB.
// The daemon runs its maintenance after each worker, unless turn_time is 0.
size_t count_refusals_after_closed_views(uint64_t value_size, Duration turn_time = {}) {
  TestMirror mirror({.memory_bytes = 256 * kMiB, .cache_bytes = 60 * kMiB, .pin_bytes = 4 * kMiB});
  std::vector<Value> replicas;
  while (replicas.size() < 128 * kMiB / value_size) {
    replicas.push_back(mirror.writer.allocate_value(value_size));
    mirror.writer.store_entry(make_key(replicas.size() - 1), {1, replicas.back()});
  }
  // A new value is charged at first, so some were evicted.
  for (size_t index = 0; index < replicas.size(); ++index)
    mirror.writer.store_entry(make_key(index), {1, replicas[index]});
  std::list<TestWorker> workers;
  while (workers.size() < 8) workers.emplace_back(mirror.writer);
  mirror.finish_maintenance();
  size_t refusal_count = 0;
  size_t index = 0;
  for (TestWorker& worker : workers) {
    const PinnedValue first_view = worker.pin_value(make_key(0));  // It takes the thread's own pin.
    std::vector<Pin*> pins = {first_view.pin};
    for (uint64_t count = 0; count < 16 * kMiB / value_size; ++count) {
      const std::string key = make_key(index++);
      PinnedValue value;
      const LookupResult result = worker.reader.find_value(make_hashed_key(key), {}, value);
      EXPECT_NE(result, LookupResult::kMiss) << key;
      if (result == LookupResult::kFound) pins.push_back(value.pin);
      refusal_count += result == LookupResult::kPinRefused ? 1 : 0;
    }
    std::ranges::for_each(pins, release_pin);
    mirror.now += turn_time;
    while (turn_time != Duration::zero() && mirror.writer.run_maintenance(mirror.now)) continue;
  }
  return refusal_count;
}

TEST(Pin, ManyClaimsStartAScanBeforeThePeriodicOne) {
  EXPECT_EQ(count_refusals_after_closed_views(kMiB, std::chrono::milliseconds(3)), 0U);
}

TEST(Pin, ClosedViewsOfLargeValuesRefuseNoHit) { EXPECT_EQ(count_refusals_after_closed_views(8 * kMiB), 0U); }

// A known issue: a claim lasts until the next scan.
TEST(Pin, ClosedViewsOfSmallValuesRefuseHits) {
  const size_t refusal_count = count_refusals_after_closed_views(kMiB);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal_count, 0U), "refusal_count");
}

TEST(PinLedger, ValuesThatDoNotOverlapHaveDistinctBits) {
  std::mt19937_64 random;
  for (const uint64_t file_size : {16 * kMiB, 1024 * kMiB, 3000 * kMiB}) {
    std::set<uint64_t> bits;
    for (uint64_t offset = kCacheLineSize, size = 1; offset + size <= file_size;) {
      if (const auto bit = PinLedger::find_bit(make_location(offset, size), file_size)) {
        ASSERT_LT(*bit, PinLedger::kBitCount);
        ASSERT_TRUE(bits.insert(*bit).second) << offset;
      } else {
        ASSERT_LT(size, file_size >> 18);
      }
      offset += get_extent_size(size);
      size = draw_log_uniform(random, 1, file_size / 1024.0);
    }
    EXPECT_GT(bits.size(), 1000U);
    EXPECT_FALSE(PinLedger::find_bit(make_location(file_size, kMiB), file_size));
  }
}

TEST_F(PinLimitTest, DoesNotCountClosedViews) {
  ASSERT_TRUE(open_view(mirror_.worker, 0));
  for (uint64_t index = 1; index < 40; ++index) {
    EXPECT_EQ(mirror_.worker.look_up(make_key(index)), LookupResult::kFound) << index;
    const uint32_t pin_index = *mirror_.worker.reader.reserve_pin();
    EXPECT_TRUE(mirror_.writer.pin_value(mirror_.worker.id, pin_index, replicas_[index])) << index;
    release_pin(mirror_.worker.reader.get_pinned_value(pin_index).pin);
  }
}

TEST_F(PinLimitTest, CoversTheFirstPinOfEachWorker) {
  std::list<TestWorker> workers;
  for (uint64_t index = 0; index < 40; ++index) {
    EXPECT_EQ(open_view(workers.emplace_back(mirror_.writer), index), index < 16) << index;
    mirror_.finish_maintenance();
  }
}

TEST_F(PinLimitTest, BoundsTheFirstPinsOfWorkersOfEarlierReleases) {
  std::list<TestWorker> workers;
  for (uint64_t index = 0; index < 40; ++index) {
    TestWorker& worker = workers.emplace_back(mirror_.writer);
    const Mapping region = map_worker_region(worker.region.get());
    reinterpret_cast<WorkerRegion*>(region.data())->supports_first_view_claims = 0;
    mirror_.finish_maintenance();
    EXPECT_EQ(open_view(worker, index), index <= 20) << index;
    mirror_.finish_maintenance();
  }
}

TEST_F(PinLimitTest, FirstViewAtTheLimitMayBeSmallOrAlreadyPinned) {
  const Value small_replica = make_value(mirror_.writer, "value");
  mirror_.writer.store_entry("small", {1, small_replica});
  for (uint64_t index = 0; index < 16; ++index) ASSERT_TRUE(open_view(mirror_.worker, index));
  std::list<TestWorker> workers;
  while (workers.size() < 8) workers.emplace_back(mirror_.writer);
  mirror_.finish_maintenance();
  TestWorker& worker = workers.front();
  EXPECT_EQ(worker.look_up(make_key(20)), LookupResult::kPinRefused);
  EXPECT_EQ(worker.look_up(make_key(0)), LookupResult::kFound);
  PinnedValue value;
  EXPECT_EQ(worker.reader.find_common_case(make_hashed_key("small"), value), LookupResult::kFound);
}

TEST(Pin, AdmitsOneHitAboveTheLimitBesideSmallViews) {
  TestMirror mirror({.memory_bytes = 128 * kMiB, .cache_bytes = 36 * kMiB, .pin_bytes = 4 * kMiB});
  const std::array<uint64_t, 3> sizes = {5, 10 * kMiB, 10 * kMiB};
  for (uint64_t index = 0; index < sizes.size(); ++index)
    mirror.writer.store_entry(make_key(index), {1, mirror.writer.allocate_value(sizes[index])});
  // Replicas that fill the node lower the limit to pin_bytes.
  mirror.writer.set_replica_size_source([] { return 192 * kMiB; });
  mirror.finish_maintenance();
  ASSERT_NE(mirror.worker.pin_value(make_key(0)).pin, nullptr);
  mirror.finish_maintenance();
  ASSERT_NE(mirror.worker.pin_value(make_key(1)).pin, nullptr);
  EXPECT_EQ(mirror.worker.look_up(make_key(2)), LookupResult::kPinRefused);

  TestWorker other(mirror.writer);
  mirror.finish_maintenance();
  ASSERT_NE(other.pin_value(make_key(0)).pin, nullptr);
  EXPECT_EQ(other.look_up(make_key(2)), LookupResult::kPinRefused);
}

TEST(Pin, ClosedViewAboveTheLimitAdmitsTheNextOne) {
  TestMirror mirror({.memory_bytes = 128 * kMiB, .cache_bytes = 36 * kMiB, .pin_bytes = 4 * kMiB});
  for (uint64_t index = 0; index < 2; ++index)
    mirror.writer.store_entry(make_key(index), {1, mirror.writer.allocate_value(10 * kMiB)});
  // Replicas that fill the node lower the limit to pin_bytes.
  mirror.writer.set_replica_size_source([] { return 192 * kMiB; });
  mirror.finish_maintenance();
  for (uint64_t count = 0; count < 4; ++count) {
    const PinnedValue view = mirror.worker.pin_value(make_key(count % 2));
    ASSERT_NE(view.pin, nullptr) << count;
    mirror.finish_maintenance();
    release_pin(view.pin);
  }
}

TEST(Pin, RefusalsAtTheLimitShareOneRecount) {
  constexpr uint64_t kValueSize = 4 * kKiB;
  constexpr uint64_t kViewCount = 4096;
  TestMirror mirror({.memory_bytes = 128 * kMiB, .cache_bytes = 15 * kMiB, .pin_bytes = kMiB});
  std::vector<Value> replicas;
  while (replicas.size() < kViewCount + 100) {
    replicas.push_back(mirror.writer.allocate_value(kValueSize));
    mirror.writer.store_entry(make_key(replicas.size() - 1), {1, replicas.back()});
  }
  for (size_t index = 0; index < replicas.size(); ++index)
    mirror.writer.store_entry(make_key(index), {1, replicas[index]});
  mirror.finish_maintenance();
  std::vector<PinnedValue> views;
  for (uint64_t index = 0; index < kViewCount; ++index) views.push_back(mirror.worker.pin_value(make_key(index)));
  const std::string key = make_key(kViewCount + 1);
  ASSERT_EQ(mirror.worker.look_up(key), LookupResult::kPinRefused);
  for (size_t index = 1; index < 100; ++index) release_pin(views[index].pin);
  // Only a recount notices the closed views.
  uint64_t refusal_count = 0;
  while (refusal_count < kViewCount && mirror.worker.look_up(key) == LookupResult::kPinRefused) ++refusal_count;
  EXPECT_GE(refusal_count, 16U);
  EXPECT_LE(refusal_count, 256U);
}

TEST(Pin, HandsOverAValueThatIsNotCached) {
  TestMirror mirror;
  const uint32_t pin_index = mirror.worker.reader.reserve_pin().value();
  HeapAllocator heap;
  EXPECT_FALSE(mirror.writer.pin_value(mirror.worker.id, pin_index, make_value(heap, "private")));
  EXPECT_FALSE(mirror.writer.pin_value(mirror.worker.id, pin_index + 1, make_value(mirror.writer, "unreserved")));
  EXPECT_FALSE(mirror.writer.pin_value(mirror.worker.id, kMaxPinCount, make_value(mirror.writer, "out of range")));
  ASSERT_TRUE(mirror.writer.pin_value(mirror.worker.id, pin_index, make_value(mirror.writer, "value")));
  mirror.finish_maintenance();
  EXPECT_EQ(get_text(mirror.worker.reader.get_pinned_value(pin_index)), "value");
}

TEST(Pin, ProtectsAForkedChildAfterTheParentReleasesIt) {
  TestMirror mirror;
  mirror.store_text("key", "inherited");
  const PinnedValue value = mirror.worker.pin_value("key");
  const FileDescriptor child_region = mirror.worker.reader.prepare_fork();
  EXPECT_EQ(mirror.worker.look_up("key"), LookupResult::kMiss);
  mirror.writer.attach_worker(child_region.get(), 2);
  const pid_t child = fork();
  if (child == 0) {
    mirror.worker.reader.resume_in_child();
    raise(SIGSTOP);
    const bool is_correct = get_text(value) == "inherited" && mirror.worker.read_text("key") == "new";
    release_pin(value.pin);
    _exit(is_correct ? 0 : 1);
  }
  mirror.worker.reader.resume_in_parent();
  release_pin(value.pin);
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, WUNTRACED), child);
  mirror.store_text("key", "new");
  mirror.finish_maintenance();
  kill(child, SIGCONT);
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(mirror.worker.read_text("key"), "new");
  EXPECT_EQ(mirror.writer.collect_statistics().retained_bytes, 0U);
}

TEST(Pin, OutlivesTheMirrorFileAsAPrivateCopy) {
  auto mirror = std::make_unique<TestMirror>();
  TestWorker worker(mirror->writer);
  const std::string large_text(100'000, 'v');
  mirror->store_text("small", "value");
  mirror->store_text("large", large_text);
  const PinnedValue small_value = worker.pin_value("small");
  const PinnedValue large_value = worker.pin_value("large");
  mirror.reset();

  for (const size_t max_copied_bytes : {size_t{0}, kMiB}) {
    EXPECT_EQ(worker.reader.release_mirror(max_copied_bytes), max_copied_bytes != 0);
    EXPECT_EQ(is_mirror_file_mapped(), max_copied_bytes == 0);
    EXPECT_EQ(get_text(small_value), "value");
    EXPECT_EQ(get_text(large_value), large_text);
    EXPECT_EQ(worker.look_up("small"), LookupResult::kMiss);
  }
}

}  // namespace
}  // namespace coblob::mirror
