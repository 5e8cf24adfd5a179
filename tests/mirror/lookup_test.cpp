#include <gmock/gmock.h>
#include <sys/mman.h>

#include <deque>
#include <filesystem>
#include <future>
#include <map>
#include <random>

#include "coblob/detail/short_key_hash.h"
#include "mirror/mirror_file.h"
#include "test_mirror.h"

namespace coblob::mirror {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Lookup, ReturnsAlignedValuesOfEverySize) {
  TestMirror mirror({.memory_bytes = 512 * kMiB, .cache_bytes = 300 * kMiB});
  for (const size_t size : {size_t{0}, size_t{1}, size_t{64}, size_t{65}, 3 * kMiB, kMaxValueSize}) {
    const std::string text(size, 'v');
    ASSERT_TRUE(mirror.store_text("key", text));
    const PinnedValue value = mirror.worker.pin_value("key");
    ASSERT_NE(value.pin, nullptr);
    EXPECT_TRUE(get_text(value) == text);
    EXPECT_EQ(value.version, mirror.last_version);
    EXPECT_EQ(reinterpret_cast<uintptr_t>(value.data) % 64, 0U);
    release_pin(value.pin);
  }
}

TEST(Lookup, ComparesEveryKeyByteWhenHashesCollide) {
  TestMirror mirror;
  for (const size_t size : {1, 7, 8, 9, 31, 39, 40, 41, 1024}) {
    const std::string key(size, '\0');
    ASSERT_TRUE(mirror.store_text(key, "value"));
    EXPECT_EQ(mirror.worker.read_text(key), "value");
    for (size_t index = 0; index < size; ++index) {
      std::string other_key = key;
      other_key[index] = 1;
      PinnedValue value;
      EXPECT_EQ(mirror.worker.reader.find_value({other_key, hash_key(key)}, {}, value), LookupResult::kMiss);
    }
  }
}

TEST(Lookup, TheInlineHashEqualsTheHashOfTheStore) {
  std::mt19937 random(1);
  for (size_t step = 0; step < 100 * short_key_hash::kMaxKeySize; ++step) {
    std::string key(1 + step % short_key_hash::kMaxKeySize, '\0');
    std::ranges::generate(key, std::ref(random));
    ASSERT_EQ(short_key_hash::compute_hash(key), hash_key(key)) << key.size();
  }
}

TEST(Lookup, TheCommonCaseNeedsARegisteredThreadAFreePinAndTheSameLayout) {
  TestMirror mirror;
  mirror.store_text("key", "value");
  const auto is_found = [&] {
    PinnedValue value;
    if (mirror.worker.reader.find_common_case(make_hashed_key("key"), value) != LookupResult::kFound) return false;
    release_pin(value.pin);
    return true;
  };
  EXPECT_TRUE(is_found());
  EXPECT_FALSE(std::async(std::launch::async, is_found).get());
  const PinnedValue held_value = mirror.worker.pin_value("key");
  EXPECT_FALSE(is_found());
  release_pin(held_value.pin);

  const uint32_t other_version = kLayoutVersion + 1;
  std::memcpy(static_cast<void*>(&mirror.worker.reader), &other_version, sizeof(other_version));
  EXPECT_FALSE(is_found());
  EXPECT_EQ(mirror.worker.read_text("key"), "value");
}

TEST(Lookup, MissesOnInvalidKeys) {
  TestMirror mirror;
  for (const std::string& key : {std::string(), std::string(kMaxKeySize + 1, 'k')}) {
    EXPECT_FALSE(mirror.store_text(key, "value"));
    EXPECT_EQ(mirror.worker.look_up(key), LookupResult::kMiss);
  }
}

TEST(Lookup, ReportsCachedAbsenceWithItsVersion) {
  TestMirror mirror;
  mirror.store_text("key", "value");
  mirror.writer.store_entry("key", {.version = 7});
  PinnedValue value;
  EXPECT_EQ(mirror.worker.reader.find_value(make_hashed_key("key"), {}, value), LookupResult::kAbsent);
  EXPECT_EQ(value.version, 7U);
  EXPECT_FALSE(mirror.worker.reader.has_pins());
}

TEST(Lookup, AppliesMinVersionAndSettledState) {
  TestMirror mirror;
  for (const Value& value : {Value(), Value(make_value(mirror.writer, "value"))}) {
    const LookupResult hit = value ? LookupResult::kFound : LookupResult::kAbsent;
    mirror.writer.store_entry("key", {5, value});
    EXPECT_EQ(mirror.worker.look_up("key", {.min_version = 5}), hit);
    EXPECT_EQ(mirror.worker.look_up("key", {.min_version = 6}), LookupResult::kMiss);
    EXPECT_EQ(mirror.worker.look_up("key", {.is_linearizable = true}), LookupResult::kMiss);
    mirror.writer.store_entry("key", {5, value, true});
    EXPECT_EQ(mirror.worker.look_up("key", {.is_linearizable = true}), hit);
  }
}

TEST(Lookup, NeedsTheCommonLeaseOrThatOfTheShard) {
  MirrorWriter writer({.shard_count = 2});
  TestWorker worker(writer);
  writer.store_entry("key", {1, make_value(writer, "value")});
  const ShardId shard = get_shard_of_hash(hash_key("key"), 2);
  writer.extend_all_leases(read_clock());
  writer.extend_shard_lease(static_cast<ShardId>(1 - shard), Time::max());
  EXPECT_EQ(worker.look_up("key"), LookupResult::kMiss);

  const Time deadline = read_clock() + 1h;
  writer.extend_shard_lease(shard, deadline);
  writer.extend_shard_lease(shard, Time());
  EXPECT_EQ(worker.look_up("key"), LookupResult::kFound);
  EXPECT_EQ(worker.reader.get_lease_deadline(hash_key("key")), deadline);

  writer.extend_all_leases(deadline);
  EXPECT_EQ(TestWorker(writer, 2, 2h).look_up("key"), LookupResult::kMiss);
}

TEST(Lookup, EndsWhenTheDaemonDiedDuringAnUpdate) {
  const MirrorFile file({});
  file.get_header().common_lease_deadline = Duration::max();
  file.get_header().common_boot_deadline = Duration::max();
  auto* slots = reinterpret_cast<IndexSlot*>(file.get_address(file.get_header().index_offset));
  IndexSlot& slot = slots[get_home_slot(hash_key("k"), file.get_header().bucket_count)];
  slot.key[0] = 'k';
  slot.state = slot_state::kWriting | 1;
  MirrorReader reader(file.get_descriptor(), create_worker_region().get(),
                      create_memory_file("ledger", sizeof(PinLedger)).get());
  PinnedValue value;
  EXPECT_EQ(reader.find_value(make_hashed_key("k"), {}, value), LookupResult::kMiss);
}

TEST(Lookup, AgreesWithAMapWhileTheIndexGrows) {
  TestMirror mirror;
  std::map<std::string, std::optional<std::string>> expected;
  std::mt19937 random(1);
  for (int step = 0; step < 100'000; ++step) {
    const uint32_t index = random() % 40'000;
    const std::string key = make_key(index) + std::string(index % 50, '.');
    ASSERT_EQ(mirror.worker.read_text(key), expected[key]);
    ASSERT_EQ(mirror.writer.find_entry(key).has_value(), expected[key].has_value());
    if (random() % 4 == 0) {
      mirror.writer.erase_entry(key);
      expected[key].reset();
    } else {
      ASSERT_TRUE(mirror.store_text(key, expected[key].emplace(std::to_string(step))));
    }
  }
  for (const auto& [key, text] : expected) {
    mirror.worker.reader.prefetch_values(std::array{make_hashed_key(key)});
    ASSERT_EQ(mirror.worker.read_text(key), text);
  }
}

TEST(Lookup, MarksOnlyThePresentEntriesOfOneShard) {
  TestMirror mirror({.shard_count = 4});
  for (int index = 0; index < 200; ++index) mirror.store_text(make_key(index), "value");
  mirror.writer.mark_shard_entries(ShardId{2});
  for (int index = 200; index < 300; ++index) mirror.store_text(make_key(index), "unmarked");
  size_t value_count = 0;
  for (size_t count = 7; count == 7; value_count += count) {
    const std::vector<KeyedEntry> entries = mirror.writer.take_marked_entries(ShardId{2}, 7);
    for (const KeyedEntry& taken : entries) mirror.writer.erase_entry(taken.key);
    count = entries.size();
  }
  size_t erased_count = 0;
  for (int index = 0; index < 200; ++index) {
    const bool is_erased = get_shard_of_hash(hash_key(make_key(index)), 4) == 2;
    EXPECT_EQ(mirror.worker.look_up(make_key(index)) == LookupResult::kMiss, is_erased);
    erased_count += is_erased;
  }
  EXPECT_EQ(value_count, erased_count);
}

TEST(Lookup, OnlyANewEntryStartsMarked) {
  TestMirror mirror({.shard_count = 1});
  mirror.store_text("marked", "value");
  mirror.writer.mark_shard_entries(ShardId{0});
  for (const char* key : {"unmarked", "replaced"}) mirror.store_text(key, "value");
  for (const char* key : {"new", "replaced"})
    ASSERT_TRUE(mirror.writer.store_entry(key, {.version = 9, .starts_marked = true}));
  const std::vector<KeyedEntry> entries = mirror.writer.take_marked_entries(ShardId{0}, SIZE_MAX);
  ASSERT_EQ(entries.size(), 2U);
  EXPECT_EQ(entries[0].key, "new");
  EXPECT_EQ(entries[1].key, "marked");
}

TEST(ValueHint, FollowsTheMostReadOfTheKeysThatShareIt) {
  TestMirror mirror;
  const size_t hint_index = get_value_hint_index(hash_key("cold"));
  std::string hot_key;
  for (int index = 0; get_value_hint_index(hash_key(hot_key)) != hint_index; ++index) hot_key = make_key(index);
  mirror.store_text("cold", "cold");
  mirror.store_text(hot_key, "hot1");
  const Mapping mapping =
      Mapping::map_file(mirror.writer.get_descriptor(), MirrorConfig().memory_bytes, Mapping::Access::kReadOnly);
  const auto& hint = reinterpret_cast<const MirrorHeader*>(mapping.data())->value_hints[hint_index];
  const auto get_hinted_text = [&] { return get_text({mapping.data() + hint * kCacheLineSize, 4}); };
  EXPECT_EQ(get_hinted_text(), "cold");
  mirror.worker.look_up(hot_key);
  mirror.finish_maintenance();
  EXPECT_EQ(get_hinted_text(), "hot1");
  mirror.store_text(hot_key, "hot2");
  mirror.store_text("cold", "cold");
  EXPECT_EQ(get_hinted_text(), "hot2");
}

TEST(ChangeNotification, WakesAWaiterOnStoreAndOnErase) {
  TestMirror mirror;
  MirrorReader& reader = mirror.worker.reader;
  const uint64_t key_hash = hash_key("key");
  for (const bool is_store : {true, false}) {
    const uint32_t change_count = reader.get_change_count(key_hash);
    auto waiter = std::async(std::launch::async, [&] { reader.wait_for_change(key_hash, change_count, 60s); });
    EXPECT_EQ(waiter.wait_for(50ms), std::future_status::timeout);
    if (is_store) {
      mirror.store_text("key", "value");
    } else {
      mirror.writer.erase_entry("key");
    }
    EXPECT_EQ(waiter.wait_for(30s), std::future_status::ready);
  }
}

TEST(ChangeNotification, ReachesManyWorkersWithTheNextMaintenance) {
  TestMirror mirror;
  const uint64_t key_hash = hash_key("key");
  std::vector<uint64_t> reported_hashes;
  std::deque<MirrorReader> readers;
  for (int index = 0; index < 20; ++index) {
    const FileDescriptor region = create_worker_region();
    mirror.writer.attach_worker(region.get(), index, [&](uint64_t hash) { reported_hashes.push_back(hash); });
    readers.emplace_back(mirror.writer.get_descriptor(), region.get(), mirror.writer.get_ledger_descriptor())
        .set_watch_bit(get_watch_bit(key_hash), index < 5);
  }
  auto waiter = std::async(std::launch::async, [&] { readers.back().wait_for_change(key_hash, 0, 60s); });
  EXPECT_EQ(waiter.wait_for(50ms), std::future_status::timeout);
  mirror.store_text("key", "value");
  mirror.store_text("other", "value");
  EXPECT_TRUE(mirror.writer.run_maintenance(mirror.now));  // So that the caller sends the reports.
  EXPECT_EQ(waiter.wait_for(30s), std::future_status::ready);
  EXPECT_EQ(reported_hashes, std::vector(5, key_hash));
}

TEST(ChangeNotification, IgnoresAStoreThatFails) {
  TestMirror mirror({.cache_bytes = kMiB});
  EXPECT_FALSE(mirror.store_uninitialized("key", 2 * kMiB));
  EXPECT_EQ(mirror.worker.reader.get_change_count(hash_key("key")), 0U);
}

TEST(Attach, WorkersCannotChangeTheMirrorFile) {
  const MirrorWriter writer({});
  const int descriptor = writer.get_descriptor();
  EXPECT_THROW(Mapping::map_file(descriptor, 4096, Mapping::Access::kReadWrite), std::system_error);
  const Mapping mapping = Mapping::map_file(descriptor, 4096, Mapping::Access::kReadOnly);
  EXPECT_NE(mprotect(mapping.data(), 4096, PROT_READ | PROT_WRITE), 0);
  EXPECT_LT(pwrite(descriptor, "x", 1, 0), 0);
  EXPECT_NE(ftruncate(descriptor, 0), 0);
  EXPECT_NE(madvise(mapping.data(), 4096, MADV_REMOVE), 0);
  const std::string path = "/proc/self/fd/" + std::to_string(descriptor);
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms::none);
}

TEST(Attach, RefusesAnotherLayoutVersionAndNamesBoth) {
  MirrorWriter writer({});
  const FileDescriptor file = create_worker_region();
  const uint32_t version = 99;
  ASSERT_EQ(pwrite(file.get(), &version, sizeof(version), 0), 4);
  const auto names_versions = [](uint32_t client_version, uint32_t daemon_version) {
    return ThrowsMessage<LayoutMismatchError>(
        AllOf(HasSubstr("client library uses shared-memory layout version " + std::to_string(client_version)),
              HasSubstr("daemon uses version " + std::to_string(daemon_version))));
  };
  EXPECT_THAT([&] { writer.attach_worker(file.get(), 1); }, names_versions(version, kLayoutVersion));
  EXPECT_THAT(
      [&] { const MirrorReader reader(file.get(), create_worker_region().get(), writer.get_ledger_descriptor()); },
      names_versions(kLayoutVersion, version));
}

TEST(Attach, RefusesATruncatedRegion) {
  MirrorWriter writer({});
  const FileDescriptor file = create_memory_file("truncated", 4096);
  ASSERT_EQ(pwrite(file.get(), &kLayoutVersion, sizeof(kLayoutVersion), 0), 4);
  EXPECT_THAT([&] { writer.attach_worker(file.get(), 1); }, ThrowsMessage<std::runtime_error>(HasSubstr("4096 bytes")));
}

TEST(Attach, ARegionOfRandomBytesDoesNotDisturbOtherWorkers) {
  TestMirror mirror;
  const TestWorker corrupt_worker(mirror.writer);
  const Mapping region =
      Mapping::map_file(corrupt_worker.region.get(), sizeof(WorkerRegion), Mapping::Access::kReadWrite);
  std::generate_n(reinterpret_cast<uint64_t*>(region.data()), region.size() / 8, std::mt19937_64(1));
  for (int step = 0; step < 10; ++step) {
    ASSERT_TRUE(mirror.store_text("key", std::to_string(step)));
    mirror.finish_maintenance();
    EXPECT_EQ(mirror.writer.collect_statistics().workers.size(), 2U);
    EXPECT_EQ(mirror.worker.read_text("key"), std::to_string(step));
  }
}

TEST(Start, NamesTheRequestedAndAvailableBytes) {
  EXPECT_THAT([] { const MirrorWriter writer({.memory_bytes = kMaxFileSize}); },
              ThrowsMessage<std::runtime_error>(
                  testing::ContainsRegex("2199023255552 bytes requested, [0-9]+ bytes available")));
}

TEST(Start, AnEmptyMirrorCommitsAtMostThreeHugePages) {
  EXPECT_EQ(MirrorWriter({.memory_bytes = 100 * kMiB}).get_committed_bytes(), 2 * kHugePageSize);
  EXPECT_EQ(MirrorWriter({.memory_bytes = 1024 * kMiB}).get_committed_bytes(), 3 * kHugePageSize);
}

}  // namespace
}  // namespace coblob::mirror
