#include <future>
#include <random>

#include "base/key_hash.h"
#include "client/connection.h"
#include "dataset_fixture.h"
#include "dataset_format/keys.h"

namespace coblob::test {
namespace {

using namespace std::string_literals;

// No other blob of a dataset has this size.
constexpr size_t kValueSize = 3;

TEST_F(DatasetTest, SnapshotsKeepTheirGeneration) {
  const DatasetSnapshot empty = require_value(reader_.get_snapshot());
  EXPECT_EQ(commit_values(writer_, {{"usd", "1"}, {"dem", "2"}, {"empty", ""}}), 1);
  const DatasetSnapshot first = require_value(reader_.get_snapshot());

  const std::string large_value = make_value(kMebibyte, 7);
  const Buffer buffer = require_value(writer_client_.create_buffer(large_value.size()));
  std::ranges::copy(get_bytes(large_value), buffer.data());
  const Transaction transaction = writer_.begin_transaction();
  ASSERT_OK(transaction.put("usd", "replaced"));
  ASSERT_OK(transaction.put("usd", "3"));
  ASSERT_OK(transaction.publish("large", buffer));
  ASSERT_OK(transaction.remove("dem"));
  ASSERT_OK(transaction.remove("absent"));
  EXPECT_EQ(require_value(reader_.get_snapshot()).generation(), 1);
  EXPECT_EQ(require_value(transaction.commit()), 2);
  EXPECT_STATUS(transaction.commit(), Status::kInvalidArgument, "has ended");
  EXPECT_STATUS(transaction.put("usd", "4"), Status::kInvalidArgument, "has ended");

  const DatasetSnapshot second = require_value(reader_.get_snapshot({.linearizable = true}));
  const std::vector<std::string_view> names{"usd", "dem", "large", "usd"};
  for (const auto& views : {second.get_many_uncached(names), second.get_many(names), second.get_many(names)}) {
    EXPECT_EQ(views[0]->get_text(), "3");
    EXPECT_STATUS(views[1], Status::kNotFound);
    EXPECT_EQ(views[2]->get_text(), large_value);
    EXPECT_EQ(views[3]->get_text(), "3");
  }
  EXPECT_EQ(second.list("u").size(), 1);
  EXPECT_EQ(empty.generation(), 0);
  EXPECT_EQ(read_contents(empty), Contents());
  EXPECT_EQ(read_contents(first), (Contents{{"usd", "1"}, {"dem", "2"}, {"empty", ""}}));
}

// Covers compactions, separate change lists, clear, and the reuse of the previous snapshot's entries.
TEST_F(DatasetTest, EachRetainedGenerationMatchesAModel) {
  enable_automatic_collections();
  const Dataset writer = open_dataset(writer_client_, {.retained_generation_count = 70, .collection_interval = 10ms});
  std::vector<Contents> generations(1);
  std::mt19937 random(1);
  while (generations.size() <= 150) {
    Contents contents = generations.back();
    const Transaction transaction = writer.begin_transaction();
    if (generations.size() % 50 == 45) {
      ASSERT_OK(transaction.clear());
      contents.clear();
    }
    for (size_t count = random() % 4; count > 0; --count) {
      const std::string name(random() % 10 == 0 ? 1024 : 1, static_cast<char>(random() % 8));
      if (random() % 4 == 0) {
        contents.erase(name);
        ASSERT_OK(transaction.remove(name));
      } else {
        ASSERT_OK(transaction.put(name, contents[name] = std::to_string(random())));
      }
    }
    ASSERT_EQ(require_value(transaction.commit()), generations.size());
    generations.push_back(contents);
    if (random() % 2 == 0) continue;
    ASSERT_EQ(read_contents(require_value(reader_.get_snapshot())), contents);
  }
  ASSERT_OK(writer.collect_garbage());
  for (uint64_t generation = 81; generation <= 150; ++generation)
    ASSERT_EQ(read_contents(require_value(reader_.get_snapshot({.generation = generation}))), generations[generation]);
  EXPECT_STATUS(reader_.get_snapshot({.generation = 80}), Status::kSnapshotExpired, "no longer retained");
  EXPECT_STATUS(reader_.get_snapshot({.generation = 151}), Status::kSnapshotExpired, "the last is 150");
  EXPECT_LT(require_value(reader_client_.stat(name_ + "/.dataset/head")).size, 2000);
}

TEST_F(DatasetTest, ConcurrentCommitsAndCollectionsDoNotConflict) {
  enable_automatic_collections();
  constexpr size_t kPublisherCount = 6;
  constexpr size_t kCommitCount = 30;
  std::vector<std::future<std::vector<uint64_t>>> publishers;
  for (size_t index = 0; index < kPublisherCount; ++index) {
    publishers.push_back(std::async(std::launch::async, [this, index] {
      const Client client = connect_to_node(index % 4);
      const Dataset dataset = open_dataset(client, {.retained_generation_count = 1, .collection_interval = 10ms});
      const std::string prefix = std::to_string(index);
      std::vector<uint64_t> generations;
      for (size_t count = 100; count < 100 + kCommitCount; ++count) {
        const std::string value = std::to_string(count);
        generations.push_back(commit_values(dataset, {{prefix + "a", value}, {prefix + "b", value}}));
      }
      return generations;
    }));
  }
  while (publishers.back().wait_for(5ms) != std::future_status::ready) {
    const DatasetSnapshot pinned = require_value(reader_.pin_snapshot("run", 1h));
    ASSERT_OK(reader_.collect_garbage());
    Contents contents = read_contents(pinned);
    for (size_t index = 0; index < kPublisherCount; ++index)
      ASSERT_EQ(contents[std::to_string(index) + "a"], contents[std::to_string(index) + "b"]);
    ASSERT_OK(reader_.delete_pin("run"));
  }
  std::set<uint64_t> generations;
  for (auto& publisher : publishers) std::ranges::copy(publisher.get(), std::inserter(generations, generations.end()));
  EXPECT_EQ(generations.size(), kPublisherCount * kCommitCount);
  EXPECT_EQ(*generations.rbegin(), kPublisherCount * kCommitCount);
  ASSERT_OK(reader_.collect_garbage());
  EXPECT_EQ(list_parts(kValueSize).size(), 2 * kPublisherCount);
}

TEST_F(DatasetTest, FailedConditionLeavesNoPartAndCanBeRepeated) {
  commit_values(writer_, {{"usd", "1"}});
  const Transaction transaction = writer_.begin_transaction();
  ASSERT_OK(transaction.put("usd", "new"));
  const Result<uint64_t> refusal = transaction.commit({.if_generation = 0});
  EXPECT_STATUS(refusal, Status::kVersionMismatch, "has generation 1");
  EXPECT_EQ(refusal.get_version(), 1);
  EXPECT_TRUE(wait_until([&] { return list_parts(kValueSize).empty(); }));
  EXPECT_EQ(require_value(transaction.commit({.if_generation = 1})), 2);
  EXPECT_EQ(read_contents(require_value(reader_.get_snapshot())), (Contents{{"usd", "new"}}));
}

TEST_F(DatasetTest, PinRetainsItsGenerationUntilItEnds) {
  const Dataset writer = open_dataset(writer_client_, {.retained_generation_count = 1});
  commit_values(writer, {{"usd", "old"}});
  const DatasetSnapshot unpinned = require_value(reader_.get_snapshot());
  commit_values(writer, {{"usd", "mid"}});
  EXPECT_EQ(require_value(writer.pin_snapshot("first", 1h, {.generation = 1})).generation(), 1);
  const DatasetSnapshot second = require_value(writer.pin_snapshot("second", 1h));
  EXPECT_STATUS(reader_.pin_snapshot("first", 1h), Status::kVersionMismatch, "for generation 1");
  commit_values(writer, {{"usd", "new"}});
  EXPECT_EQ(require_value(writer.collect_garbage()), 0);
  EXPECT_EQ(read_contents(require_value(reader_.get_snapshot({.pin = "first"}))), (Contents{{"usd", "old"}}));
  EXPECT_STATUS(reader_.pin_snapshot("late", 1h, {.generation = 1}), Status::kSnapshotExpired, "no longer retained");
  const std::vector<PinInfo> pins = require_value(reader_.list_pins());
  ASSERT_EQ(pins.size(), 2);
  EXPECT_EQ(std::tuple(pins[1].name, pins[1].generation), std::tuple("second", 2));
  EXPECT_GT(pins[1].ttl, 50min);

  ASSERT_OK(reader_.delete_pin("first"));
  EXPECT_STATUS(reader_.delete_pin("first"), Status::kNotFound, "pin first");
  ASSERT_OK(reader_.renew_pin("second", 1ms));
  EXPECT_TRUE(wait_until([&] { return require_value(reader_.list_pins()).empty(); }));
  EXPECT_STATUS(reader_.renew_pin("second", 1h), Status::kSnapshotExpired, "has expired");
  EXPECT_STATUS(reader_.get_snapshot({.pin = "second"}), Status::kSnapshotExpired, "has expired");
  EXPECT_EQ(require_value(writer.collect_garbage()), 2);
  EXPECT_STATUS(second.get("usd"), Status::kSnapshotExpired, "pin second");
  EXPECT_STATUS(unpinned.get("usd"), Status::kSnapshotExpired, "generation 1");
}

TEST_F(DatasetTest, OneOfManyConcurrentPinsWins) {
  commit_values(writer_, {{"usd", "1"}});
  std::vector<std::future<Status>> calls;
  while (calls.size() < 16)
    calls.push_back(std::async(std::launch::async, [this] { return reader_.pin_snapshot("run", 1h).get_status(); }));
  std::map<Status, int> counts;
  while (calls.front().wait_for(0s) != std::future_status::ready) commit_values(writer_, {{"usd", "2"}});
  for (auto& call : calls) ++counts[call.get()];
  EXPECT_EQ(counts, (std::map<Status, int>{{Status::kOk, 1}, {Status::kVersionMismatch, 15}}));
}

TEST_F(DatasetTest, CommitsCollectReplacedValuesAndThoseOfAFailedWriter) {
  enable_automatic_collections();
  const Dataset writer = open_dataset(writer_client_, {.collection_interval = 10ms});
  commit_values(writer, {{"usd", "old"}});
  ASSERT_OK(writer_client_.put(name_ + "/.dataset/0-1234-1", "xxx"));
  ASSERT_OK(writer_client_.put(name_ + "/.dataset/ffffff-1234-1", "xxx"));
  EXPECT_TRUE(wait_until([&] {
    commit_values(writer, {{"usd", "1"}});
    return list_parts(kValueSize).empty();
  }));
}

TEST_F(DatasetTest, CommitRepeatsAnAttemptThatACollectionHasEnded) {
  commit_values(writer_, {{"usd", "1"}});
  ASSERT_OK(reader_.collect_garbage());
  ASSERT_OK(writer_.get_snapshot());
  // The writer's last head now has an expired epoch.
  ASSERT_OK(reader_.collect_garbage());
  EXPECT_EQ(commit_values(writer_, {{"usd", "new"}}), 2);
  EXPECT_TRUE(wait_until([&] { return list_parts(kValueSize).size() == 1; }));
  EXPECT_EQ(read_contents(require_value(reader_.get_snapshot())), (Contents{{"usd", "new"}}));
}

TEST_F(DatasetTest, UploadedValuesOutlastAutomaticCollectionsOnly) {
  enable_automatic_collections();
  const Dataset writer = open_dataset(writer_client_, {.collection_interval = 10ms});
  const Transaction transaction = writer.begin_transaction();
  ASSERT_OK(transaction.put("a", "1"));
  ASSERT_OK(transaction.upload_values());
  for (int count = 0; count < 10; ++count) {
    commit_values(writer, {{"b", "2"}});
    std::this_thread::sleep_for(10ms);
  }
  ASSERT_OK(transaction.put("c", "3"));
  ASSERT_OK(transaction.commit());

  const Transaction collected = writer.begin_transaction();
  ASSERT_OK(collected.put("a", "bad"));
  ASSERT_OK(collected.upload_values());
  ASSERT_OK(reader_.collect_garbage());
  EXPECT_TRUE(list_parts(kValueSize).empty());
  EXPECT_STATUS(collected.commit(), Status::kSnapshotExpired, "upload_values");
  EXPECT_STATUS(collected.commit(), Status::kInvalidArgument, "has ended");
  EXPECT_EQ(read_contents(require_value(reader_.get_snapshot())), (Contents{{"a", "1"}, {"b", "2"}, {"c", "3"}}));
}

TEST_F(DatasetTest, CommitFailsWithoutAnUploadedValue) {
  const Transaction transaction = writer_.begin_transaction();
  ASSERT_OK(transaction.put("usd", "new"));
  ASSERT_OK(transaction.upload_values());
  ASSERT_OK(writer_client_.remove(list_parts(kValueSize).at(0)));
  EXPECT_STATUS(transaction.commit(), Status::kSnapshotExpired, "upload_values");
  EXPECT_EQ(require_value(reader_.get_snapshot()).generation(), 0);
}

TEST_F(DatasetTest, DestroyedTransactionDeletesItsUploadedValues) {
  {
    const Transaction transaction = writer_.begin_transaction();
    ASSERT_OK(transaction.put("usd", "new"));
    ASSERT_OK(transaction.upload_values());
  }
  ASSERT_OK(writer_client_.close());
  EXPECT_TRUE(list_parts(kValueSize).empty());
  EXPECT_TRUE(require_value(reader_client_.list(name_ + "/.dataset/lease/")).entries.empty());
}

TEST_F(DatasetTest, PublishedBufferCanBeRefilledBeforeTheCommit) {
  const Buffer buffer = require_value(writer_client_.create_buffer(kMebibyte));
  const Transaction transaction = writer_.begin_transaction();
  std::ranges::copy(get_bytes(make_value(kMebibyte, 1)), buffer.data());
  ASSERT_OK(transaction.publish("usd", buffer));
  std::ranges::copy(get_bytes(make_value(kMebibyte, 2)), buffer.data());
  ASSERT_OK(transaction.commit());
  EXPECT_TRUE(require_value(reader_.get_snapshot()).get("usd")->get_text() == make_value(kMebibyte, 1));
}

// The head fills up if the writers that should compact it are killed first.
TEST_F(DatasetTest, CommitCompactsAFullHead) {
  dataset::Head head{.dataset_id = 7};
  const dataset::ChangeList deletion{false, {{std::string(1000, 'n')}}};
  while (dataset::encode_stored_object(head).size() < dataset::kMaxHeadSize - 1000)
    head.log.commits.push_back({{0, head.log.commits.size()}, deletion});
  ASSERT_OK(writer_client_.put(name_ + "/.dataset/head", dataset::encode_stored_object(head)));
  EXPECT_EQ(commit_values(writer_, {{std::string(1000, 'm'), "1"}}), head.log.commits.size() + 1);
  EXPECT_LT(require_value(reader_client_.stat(name_ + "/.dataset/head")).size, 2000);
}

// A power loss would take a manifest in a shard without a disk, and leave its head.
TEST_F(DatasetTest, ManifestIsInTheShardOfItsHead) {
  const dataset::DatasetKeys keys(name_);
  const uint32_t shard_count = client::ClientAccess::get_connection(reader_client_).get_reader().get_shard_count();
  ASSERT_GT(shard_count, 1);
  for (int index = 0; index < 200; ++index) {
    commit_values(writer_, {});
    const View view = require_value(writer_client_.get(keys.get_head_key()));
    const auto manifest = dataset::decode_stored_object<dataset::Head>(view.get_bytes())->log.manifest;
    ASSERT_TRUE(manifest || index < 199);
    if (!manifest) continue;
    ASSERT_EQ(get_shard_of_hash(hash_key(keys.get_part_key({*manifest})), shard_count),
              get_shard_of_hash(hash_key(keys.get_head_key()), shard_count));
  }
}

TEST_F(DatasetTest, ManifestsAndPinsCanBeLarge) {
  Contents contents;
  for (size_t size = 700; size < 1000; ++size) contents.emplace(std::string(size, 'k'), "1");
  commit_values(writer_, contents);
  while (commit_values(writer_, {}) < 32) continue;
  ASSERT_OK(writer_.pin_snapshot("run", 1h));
  ASSERT_OK(writer_client_.close());
  EXPECT_LT(require_value(reader_client_.stat(name_ + "/.dataset/head")).size, 200);
  EXPECT_EQ(read_contents(require_value(reader_.get_snapshot())), contents);
  EXPECT_EQ(read_contents(require_value(reader_.get_snapshot({.pin = "run"}))), contents);
}

TEST_F(DatasetTest, SubscribedReadsAreHits) {
  commit_values(writer_, {{"earlier", "1"}});
  const Dataset subscriber = open_dataset(reader_client_, {.subscribe = true});
  const uint64_t miss_count = reader_client_.get_miss_count();
  for (int index = 0; index < 70; ++index) {
    const std::string value = std::to_string(index);
    commit_values(writer_, {{"usd", value}});
    ASSERT_EQ(read_contents(require_value(subscriber.get_snapshot())), (Contents{{"earlier", "1"}, {"usd", value}}));
  }
  EXPECT_EQ(reader_client_.get_miss_count(), miss_count);
}

// Part keys are never reused, so their absences would fill the caches and the owners' directories.
TEST_F(DatasetTest, DeletedPartLeavesNoCachedAbsence) {
  const Dataset subscriber = open_dataset(reader_client_, {.retained_generation_count = 1, .subscribe = true});
  commit_values(subscriber, {{"usd", "old"}});
  const std::string part_key = list_parts(kValueSize).at(0);
  ASSERT_OK(reader_client_.get_cached(part_key));
  commit_values(subscriber, {{"usd", "1"}});
  ASSERT_OK(subscriber.collect_garbage());
  EXPECT_STATUS(reader_client_.get_cached(part_key), Status::kUnavailable);
}

// As `coblob import --overwrite` does after a loss of data.
TEST_F(DatasetTest, ClearRepairsADatasetThatHasLostItsParts) {
  const Dataset writer = open_dataset(writer_client_, {.retained_generation_count = 1});
  while (commit_values(writer, {{std::string(1024, 'k'), "old"}}) < 34) continue;
  ASSERT_OK(writer_client_.close());
  for (const ListEntry& entry : require_value(reader_client_.list(name_ + "/")).entries) {
    if (!entry.key.ends_with("head")) std::ignore = reader_client_.remove(entry.key);
  }
  EXPECT_STATUS(reader_.get_snapshot(), Status::kDataLost);
  EXPECT_STATUS(reader_.collect_garbage(), Status::kDataLost);

  const Transaction transaction = reader_.begin_transaction();
  ASSERT_OK(transaction.clear());
  ASSERT_OK(transaction.put("usd", "new"));
  ASSERT_OK(transaction.commit());
  ASSERT_OK(reader_.collect_garbage());
  while (commit_values(reader_, {}) < 70) continue;
  ASSERT_OK(reader_.collect_garbage());
  EXPECT_EQ(read_contents(require_value(open_dataset(reader_client_).get_snapshot())), (Contents{{"usd", "new"}}));
}

TEST_F(DatasetTest, WaitEndsWithACommitATimeoutOrClose) {
  EXPECT_STATUS(reader_.wait_for_change(0, 20ms), Status::kTimeout, "no generation after 0");
  auto second_commit = std::async(std::launch::async, [this] { return reader_.wait_for_change(1); });
  auto closure = std::async(std::launch::async, [this] { return reader_.wait_for_change(2); });
  commit_values(writer_, {{"usd", "1"}});
  ASSERT_OK(writer_.collect_garbage());
  commit_values(writer_, {{"usd", "2"}});
  const DatasetSnapshot snapshot = require_value(second_commit.get());
  EXPECT_EQ(read_contents(snapshot), (Contents{{"usd", "2"}}));
  ASSERT_OK(reader_client_.close());
  EXPECT_STATUS(closure.get(), Status::kUnavailable, "closed");
  EXPECT_STATUS(snapshot.get("usd"), Status::kUnavailable, "closed");
  EXPECT_STATUS(reader_.begin_transaction().commit(), Status::kUnavailable, "closed");
}

TEST_F(DatasetTest, DeletedPartIsALossAndDeletedDatasetReusesNoGeneration) {
  commit_values(writer_, {{"usd", "old"}});
  const DatasetSnapshot snapshot = require_value(reader_.get_snapshot());
  ASSERT_OK(writer_client_.remove(list_parts(kValueSize).at(0)));
  EXPECT_STATUS(snapshot.get("usd"), Status::kDataLost, "although the generation is retained");
  ASSERT_OK(writer_client_.remove_prefix(name_ + "/.dataset/"));
  EXPECT_TRUE(require_value(writer_client_.list(std::string(1, '\0'))).entries.empty());
  const uint64_t generation = commit_values(writer_, {{"eur", "new"}});
  EXPECT_GT(generation, 1);
  EXPECT_EQ(require_value(reader_.wait_for_change(1, 10s)).generation(), generation);
  EXPECT_STATUS(reader_.get_snapshot({.generation = 1}), Status::kSnapshotExpired);
  EXPECT_STATUS(writer_.begin_transaction().commit({.if_generation = 1}), Status::kVersionMismatch);
  EXPECT_EQ(require_value(writer_.begin_transaction().commit({.if_generation = generation})), generation + 1);
  EXPECT_STATUS(snapshot.get("usd"), Status::kSnapshotExpired);
  EXPECT_EQ(read_contents(require_value(reader_.get_snapshot())), (Contents{{"eur", "new"}}));
}

TEST_F(DatasetTest, BadInputNamesItsCause) {
  for (const std::string& name : {std::string(), std::string(513, 'n'), "a/.dataset"s, "a/.dataset/b"s})
    EXPECT_STATUS(writer_client_.open_dataset(name), Status::kInvalidArgument, "the dataset name");
  EXPECT_STATUS(writer_client_.open_dataset("a", {0}), Status::kInvalidArgument, "retained_generation_count");
  EXPECT_STATUS(writer_client_.open_dataset("a", {1, 1ms}), Status::kInvalidArgument, "collection_interval");
  const Transaction transaction = writer_.begin_transaction();
  EXPECT_STATUS(transaction.put("", "1"), Status::kInvalidArgument, "the key has 0 bytes");
  EXPECT_STATUS(transaction.remove(std::string(1025, 'n')), Status::kInvalidArgument, "1025 bytes");
  EXPECT_STATUS(transaction.commit({.timeout = -1s}), Status::kInvalidArgument, "negative");
  EXPECT_STATUS(writer_.pin_snapshot("", 1h), Status::kInvalidArgument, "the pin name");
  EXPECT_STATUS(writer_.pin_snapshot("run", 0s), Status::kInvalidArgument, "ttl");
  ASSERT_OK(transaction.commit());
  ASSERT_OK(writer_client_.put(name_ + "/.dataset/head", "text"));
  EXPECT_STATUS(writer_.begin_transaction().commit(), Status::kInvalidArgument, "format version 1");
  EXPECT_STATUS(reader_.get_snapshot(), Status::kInvalidArgument, "format version 1");
  EXPECT_STATUS(reader_.collect_garbage(), Status::kInvalidArgument, "format version 1");
}

}  // namespace
}  // namespace coblob::test
