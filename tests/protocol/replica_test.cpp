#include "protocol/replication/replica.h"

#include <random>

#include "test_context.h"

namespace coblob::protocol {
namespace {

using Blobs = std::map<std::string, Version>;

Payload make_test_payload() { return make_payload(std::make_shared<HeapBuffer>(100)); }
LogEntry make_put(const char* key, Version version, RequestId request = {}) {
  return {version, request, {Status::kOk, version}, key, make_test_payload()};
}
LogEntry make_delete(const char* key, Version version) { return {version, {}, {Status::kOk, version}, key}; }
LogEntry make_rejection(const char* key, Version version) { return {version, {}, {Status::kVersionMismatch}, key}; }

Blobs list_blobs(const Replica& replica) {
  Blobs blobs;
  for (const ListedKey& listed : replica.list_keys({.limit = 100}).keys) blobs[listed.key] = listed.version;
  return blobs;
}

void append_entries(Replica& replica, const std::vector<LogEntry>& entries, uint64_t commit_index) {
  for (const LogEntry& entry : entries) replica.append_entry(entry);
  replica.commit_through(commit_index);
}

std::unique_ptr<Replica> load_replica(Context& context, const SavedReplica& saved) {
  const ReplicaHeader header = decode_replica_header(saved.header).value();
  std::unique_ptr<Replica> replica = Replica::create_loaded_replica(context);
  replica->load_header(header, context.now);
  auto blob = saved.blobs.begin();
  for (; blob != saved.blobs.end() - std::ssize(header.tail.entries); ++blob) replica->load_blob(*blob, context.now);
  for (const LogEntry& entry : header.tail.entries) replica->load_entry(entry, *blob++, context.now);
  return replica;
}

TEST(ReplicaTest, LogDecidesBlobsAndSurvivesSaving) {
  const struct {
    const char* name;
    std::vector<LogEntry> entries;
    uint64_t commit_index;
    Blobs expected_blobs;
    Version expected_latest_version;  // Of "a".
    uint64_t expected_value_count;    // Those that take memory.
  } cases[] = {
      {"uncommitted put", {make_put("a", 1)}, 0, {}, 1, 1},
      {"committed put", {make_put("a", 1)}, 1, {{"a", 1}}, 1, 1},
      {"uncommitted overwrite", {make_put("a", 1), make_put("a", 2)}, 1, {{"a", 1}}, 2, 2},
      {"committed overwrite", {make_put("a", 1), make_put("a", 2)}, 2, {{"a", 2}}, 2, 1},
      {"uncommitted delete", {make_put("a", 1), make_delete("a", 2)}, 1, {{"a", 1}}, 0, 1},
      {"committed delete", {make_put("a", 1), make_put("b", 2), make_delete("a", 3)}, 3, {{"b", 2}}, 0, 1},
      {"failed conditions", {make_put("a", 1), make_rejection("a", 2), make_rejection("a", 3)}, 2, {{"a", 1}}, 1, 1},
      {"commit index beyond the log", {make_put("a", 1)}, 9, {{"a", 1}}, 1, 1},
  };
  for (const auto& row : cases) {
    SCOPED_TRACE(row.name);
    TestNode node(1);
    auto original = std::make_unique<Replica>(node.context, LogPosition());
    append_entries(*original, row.entries, row.commit_index);
    EXPECT_EQ(node.context.replica_bytes, row.expected_value_count * Replica::get_footprint("a", make_test_payload()));
    const SavedReplica saved = original->make_source(ShardId{7}).copy_replica();
    auto loaded = load_replica(node.context, saved);
    EXPECT_EQ(decode_replica_header(saved.header).value().shard, 7U);
    for (const Replica* replica : {original.get(), loaded.get()}) {
      EXPECT_EQ(list_blobs(*replica), row.expected_blobs);
      EXPECT_EQ(replica->get_latest_state("a").version, row.expected_latest_version);
      EXPECT_EQ(replica->get_commit().index, std::min(row.commit_index, row.entries.size()));
      EXPECT_EQ(replica->get_last_index(), row.entries.size());
    }
    original.reset();
    loaded.reset();
    EXPECT_EQ(node.context.replica_bytes, 0U);
  }
}

TEST(ReplicaTest, ReachesOnlyPositionsOfItsOwnLog) {
  TestNode node(1);
  Replica replica(node.context, {});
  append_entries(replica, {make_put("a", 11), make_put("a", 12), make_put("a", 13)}, 1);
  const struct {
    const char* name;
    LogPosition position;
    bool expected;
  } cases[] = {
      {"start", {0, 0}, true},
      {"committed", {1, 11}, true},
      {"uncommitted with the same version", {3, 13}, true},
      {"uncommitted with the version of another term", {3, 23}, false},
      {"beyond the log", {4, 14}, false},
  };
  for (const auto& row : cases) EXPECT_EQ(replica.has_reached(row.position), row.expected) << row.name;
}

TEST(ReplicaTest, KeepsResultsUntilTheOriginAbandonsThem) {
  TestNode node(1);
  Replica replica(node.context, {});
  const NodeId origin{4};
  append_entries(replica,
                 {make_put("a", 1, {origin, 10, 10}), make_put("a", 2, {origin, 11, 10}),
                  make_put("a", 3, {origin, 12, 11}), make_put("a", 4, {origin, 13, 13})},
                 3);
  const struct {
    const char* name;
    RequestId request;
    Version expected_version;  // 0 if there is no result.
    bool is_abandoned;
  } cases[] = {
      {"below the oldest pending sequence", {origin, 10}, 0, true},
      {"oldest pending", {origin, 11}, 2, false},
      {"newest committed", {origin, 12}, 3, false},
      {"uncommitted", {origin, 13}, 0, false},
      {"another origin", {NodeId{5}, 10}, 0, false},
  };
  for (const auto& row : cases) {
    SCOPED_TRACE(row.name);
    EXPECT_EQ(replica.find_result(row.request).value_or(WriteOutcome()).version, row.expected_version);
    EXPECT_EQ(replica.is_abandoned(row.request), row.is_abandoned);
  }
}

TEST(ReplicaTest, BackfillDoesNotUndoNewerEntries) {
  const struct {
    const char* name;
    std::vector<LogEntry> joiner_entries;
    Blobs expected_blobs;
  } cases[] = {
      {"no entry", {}, {{"a", 1}, {"b", 2}}},
      {"overwrite", {make_put("a", 3)}, {{"a", 3}, {"b", 2}}},
      {"delete", {make_delete("a", 3)}, {{"b", 2}}},
      {"delete and put", {make_delete("a", 3), make_put("a", 4)}, {{"a", 4}, {"b", 2}}},
      {"new key", {make_put("c", 3)}, {{"a", 1}, {"b", 2}, {"c", 3}}},
  };
  for (const auto& row : cases) {
    SCOPED_TRACE(row.name);
    TestNode node(1);
    Replica source(node.context, {});
    append_entries(source, {make_put("a", 1), make_put("b", 2)}, 2);
    Replica joiner(node.context, source.get_commit());
    append_entries(joiner, row.joiner_entries, 9);
    EXPECT_FALSE(joiner.is_complete());
    // Each page has one blob.
    const BackfillPage first_page = source.read_page({});
    const BackfillPage last_page = source.read_page({.start_after = first_page.blobs.back().key});
    EXPECT_FALSE(first_page.is_last);
    EXPECT_TRUE(last_page.is_last);
    joiner.merge_page(first_page, nullptr, 0);
    joiner.merge_page(last_page, nullptr, 0);
    joiner.set_base(last_page.source_base);
    EXPECT_TRUE(joiner.is_complete());
    EXPECT_EQ(list_blobs(joiner), row.expected_blobs);
  }
}

class ReplicaCopyTest : public testing::Test {
 protected:
  static Version get_version(uint64_t index) { return make_version(get_next_epoch(kFirstEpoch), index); }
  static LogPosition get_position(uint64_t index) { return {index, index == 0 ? 0 : get_version(index)}; }

  // Returns a replica that has the entries above base_index, up to commit_index.
  std::unique_ptr<Replica> create_replica(uint64_t base_index, uint64_t commit_index) {
    auto replica = std::make_unique<Replica>(node_.context, get_position(base_index));
    append_entries(*replica, {entries_.begin() + static_cast<ptrdiff_t>(base_index), entries_.end()}, commit_index);
    return replica;
  }
  static void copy_replica(Replica& replica, const Replica& source) {
    replica.merge_page(source.read_page({.max_bytes = 1 << 20}), nullptr, 0);
    replica.set_base(source.get_base());
  }
  void add_put(const char* key) { entries_.push_back(make_put(key, get_version(entries_.size() + 1))); }
  void add_delete(const char* key) { entries_.push_back(make_delete(key, get_version(entries_.size() + 1))); }
  uint64_t draw_index(uint64_t min, uint64_t max) { return min + random_() % (max - min + 1); }
  void draw_entries() {
    entries_.clear();
    for (std::map<std::string, bool> is_present; entries_.size() < kEntryCount;) {
      const char* key = random_() % 4 == 0 ? "a" : "b";
      is_present[key] = !is_present[key] || random_() % 3 == 0;
      is_present[key] ? add_put(key) : add_delete(key);
    }
  }
  // The first two replicas are complete.
  void run_random_copies(const std::vector<std::unique_ptr<Replica>>& replicas) {
    for (int step = 0; step < 40; ++step) {
      Replica& replica = *replicas[draw_index(2, replicas.size() - 1)];
      Replica& source = *replicas[draw_index(0, replicas.size() - 1)];
      if (random_() % 4 == 0) replica.commit_through(replica.get_commit().index + 1);
      if (source.get_base().index >= replica.get_base().index || source.get_commit().index < replica.get_base().index)
        continue;
      const Replica* known_replica = random_() % 2 == 0 ? replicas[0].get() : nullptr;
      const Version known_version = known_replica != nullptr ? known_replica->get_commit().version : 0;
      replica.merge_page(source.read_page({.known_version = known_version, .max_bytes = 1 << 20}), known_replica,
                         known_version);
      if (random_() % 4 != 0) replica.set_base(source.get_base());
    }
  }

  static constexpr uint64_t kEntryCount = 11;
  std::mt19937 random_{1};
  TestNode node_{4};
  std::vector<LogEntry> entries_;
};

// Joiners copy from each other and from removed members, in any order, with interruptions and with a known replica.
TEST_F(ReplicaCopyTest, AnyOrderOfCopiesGivesTheBlobsOfTheLog) {
  for (int round = 0; round < 20'000; ++round) {
    draw_entries();
    std::vector<std::unique_ptr<Replica>> replicas;
    for (int count = 0; count < 7; ++count) {
      const uint64_t base_index = count < 2 ? 0 : draw_index(1, kEntryCount);
      replicas.push_back(create_replica(base_index, draw_index(base_index, kEntryCount)));
    }
    run_random_copies(replicas);
    const Blobs expected_blobs = list_blobs(*create_replica(0, kEntryCount));
    for (const std::unique_ptr<Replica>& replica : replicas) {
      if (const uint64_t base_index = replica->get_base().index; base_index != 0)
        copy_replica(*replica, *create_replica(0, draw_index(base_index, kEntryCount)));
      replica->commit_through(kEntryCount);
      ASSERT_EQ(list_blobs(*replica), expected_blobs) << "round " << round;
    }
  }
}

// A saved file of an earlier release can have such an entry.
TEST(ReplicaTest, AbsentBlobHasNoExpiry) {
  TestNode node(1);
  Replica replica(node.context, {1, 1});
  replica.append_entry({.version = 2, .key = "a", .time_to_live = 1s});
  EXPECT_EQ(replica.get_tail().entries.at(0).time_to_live, Duration::zero());
  replica.commit_next_entry();
  replica.merge_page({.blobs = {{.key = "b", .version = 1, .time_to_live = 1s}}}, nullptr, 0);
  EXPECT_TRUE(replica.get_expiries().empty());
}

TEST(ReplicaTest, ExpiriesKeepKeysOfEachSizeInOrder) {
  TestNode node(1);
  Replica replica(node.context, {});
  std::vector<std::string> keys;
  Version version = 0;
  for (size_t size = 1; size <= kMaxKeySize; ++size) {
    LogEntry entry = make_put(keys.emplace_back(size, size <= 100 ? 'a' : '\xff').c_str(), ++version);
    entry.time_to_live = 1s;
    replica.append_entry(std::move(entry));
    replica.commit_next_entry();
  }
  std::vector<std::string> expiring_keys;
  for (const auto& [expiry, key] : replica.get_expiries()) expiring_keys.emplace_back(key);
  EXPECT_EQ(expiring_keys, keys);
  for (const std::string& key : keys) {
    EXPECT_NE(replica.find_blob(key), nullptr);
    replica.append_entry({.version = ++version, .key = key});
    replica.commit_through(replica.get_last_index());
  }
  EXPECT_EQ(replica.get_blob_count(), 0U);
  EXPECT_TRUE(replica.get_expiries().empty());
}

TEST(ReplicaTest, DiscardedEntriesLeaveNoTrace) {
  TestNode node(1);
  Replica replica(node.context, {});
  append_entries(replica, {make_put("a", 1), make_put("a", 2), make_put("b", 3)}, 1);
  replica.discard_log();
  EXPECT_EQ(replica.get_last_index(), 1U);
  EXPECT_EQ(replica.get_latest_state("a").version, 1U);
  EXPECT_EQ(replica.get_log_message_bytes(), 0U);
  EXPECT_EQ(node.context.replica_bytes, replica.get_blob_bytes());
  EXPECT_THROW(replica.commit_next_entry(), CheckFailure);
}

TEST(ReplicaTest, RejectsASavedIndexThatCouldWrap) {
  TestNode node(1);
  EXPECT_FALSE(decode_replica_header(Replica(node.context, {UINT64_MAX, 1}).make_source(ShardId{}).header));
}

TEST(ReplicaTest, PageOfAnOlderSourceKeepsTheExpiryOfTheKnownVersion) {
  TestNode node(1);
  Replica known_replica(node.context, {});
  LogEntry expiring_put = make_put("expiring", 4);
  expiring_put.time_to_live = 5s;
  append_entries(known_replica, {make_put("lasting", 3), expiring_put}, 2);
  Replica replica(node.context, {2, 2});
  replica.merge_page({.blobs = {{"expiring", 1}, {"lasting", 2, {}, 1s}}}, &known_replica, 4);
  EXPECT_EQ(replica.get_latest_state("expiring").expiry, node.context.now + 5s);
  EXPECT_EQ(replica.get_latest_state("lasting").expiry, kDistantFuture);
}

TEST(ReplicaTest, PageErasesOnlyTheBlobsThatItProvesDeleted) {
  const std::vector<BlobState> page_blobs = {{"c", 3}, {"e", 9}};
  const struct {
    const char* name;
    BackfillPage page;
    size_t max_count;
    Blobs expected_blobs;
  } cases[] = {
      {"middle page", {.blobs = page_blobs}, 9, {{"a", 1}, {"c", 3}, {"d", 6}, {"f", 4}}},
      {"last page", {.blobs = page_blobs, .is_last = true}, 9, {{"a", 1}, {"c", 3}, {"d", 6}}},
      {"limit", {.blobs = page_blobs, .is_last = true}, 1, {{"a", 1}, {"c", 3}, {"d", 6}, {"f", 4}}},
      {"incomplete source",
       {.source_base = {4, 4}, .is_last = true},
       9,
       {{"a", 1}, {"b", 2}, {"c", 3}, {"d", 6}, {"f", 4}}},
  };
  for (const auto& row : cases) {
    SCOPED_TRACE(row.name);
    TestNode node(1);
    Replica replica(node.context, {});
    append_entries(replica, {make_put("a", 1), make_put("b", 2), make_put("c", 3), make_put("f", 4), make_put("d", 6)},
                   5);
    replica.release_budget();
    replica.erase_deleted_blobs({.base = {4, 5}, .start_after = "a"}, row.page, row.max_count);
    EXPECT_EQ(list_blobs(replica), row.expected_blobs);
    EXPECT_EQ(node.context.retired_bytes, row.expected_blobs.size() * Replica::get_footprint("a", make_test_payload()));
  }
}

TEST(ReplicaTest, DowntimeDoesNotShortenTheTimeToLiveOfAnAdoptedBlob) {
  TestNode node(1);
  Replica active(node.context, {});
  LogEntry kept_put = make_put("kept", 2);
  kept_put.time_to_live = 5h;
  append_entries(active, {make_put("adopted", 1), kept_put}, 2);
  const auto loaded = load_replica(node.context, active.make_source(ShardId{}).copy_replica());
  loaded->adopt_blob(active, "adopted", 0, {3, make_test_payload(), node.context.now + 5h});

  const WallTime wall_time = node.context.environment.read_wall_clock();
  node.context.wall_clock.record_load(wall_time - 1h);
  node.context.wall_clock.record_peer_time(NodeId{2}, wall_time + 1h);
  const BackfillPage page = loaded->read_page({.max_bytes = 1000});
  ASSERT_EQ(page.blobs.size(), 2U);
  EXPECT_EQ(page.blobs[0].time_to_live, 5h);
  EXPECT_LT(page.blobs[1].time_to_live, 4h + 1min);
  EXPECT_EQ(loaded->make_source(ShardId{}).copy_replica().blobs[0].time_to_live, 5h);
}

}  // namespace
}  // namespace coblob::protocol
