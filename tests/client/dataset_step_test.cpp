// Pauses a dataset call before each of its requests, and lets other clients or a power loss act meanwhile.
#include "client/async_write_calls.h"
#include "client_fixture.h"
#include "coblob/dataset.h"
#include "model_store.h"

namespace coblob::test {
namespace {

using Contents = std::map<std::string, std::string>;
using Shard = ModelStore::Shard;

constexpr const char* kDatasetPrefix = "market/.dataset/";
constexpr const char* kHeadKey = "market/.dataset/head";
constexpr const char* kTimerKey = "market/.dataset/timer";

template <typename T>
T require_result(Result<T> result) {
  if (!result)
    throw std::runtime_error(std::string(get_status_name(result.get_status())) + ": " + result.get_message());
  return std::move(*result);
}

class DatasetStepTest : public ::testing::Test {
 protected:
  static Client connect_to_node(const ModelNode& node) {
    return require_result(Client::connect(node.socket_path, {.prefault = false}));
  }

  static void wait_for_maintenance(const Client& client) {
    EXPECT_STATUS(run_call(client, std::make_shared<client::WriteBarrierCall>(std::nullopt)), Status::kOk);
  }

  // Each new handle checks the timer after its first commit.
  static Dataset open_market(const Client& client) {
    return require_result(client.open_dataset("market", {.retained_generation_count = 1, .collection_interval = 1h}));
  }

  // Calls run_step(0), run_step(1) and so on with an empty store, until run_paused finds no such step.
  void run_at_each_step(const std::function<void(size_t)>& run_step) {
    size_t step = 0;
    for (has_paused_ = true; has_paused_ && !HasFailure(); ++step) {
      SCOPED_TRACE("step " + std::to_string(step));
      cluster_.run_change([this] { cluster_.store = {}; });
      generations_.clear();
      run_step(step);
    }
    EXPECT_GT(step, 1);
  }

  // Runs call and its background work, and interference once step operations have run. Unless repeats is set, the call
  // then continues without a pause.
  void run_paused(size_t step, const std::function<void(const Dataset&)>& call,
                  const std::function<void()>& interference, bool repeats = false) {
    const Dataset dataset = open_market(paused_client_);
    cluster_.run_change([&] { cluster_.paused_node.allow_operations(step); });
    auto result = std::async(std::launch::async, [&] {
      call(dataset);
      wait_for_maintenance(paused_client_);
    });
    has_paused_ = false;
    while (result.wait_for(100us) != std::future_status::ready) {
      if (!cluster_.paused_node.has_held_operations) continue;
      has_paused_ = true;
      interference();
      cluster_.run_change([&] { cluster_.paused_node.allow_operations(repeats ? step : SIZE_MAX); });
    }
    cluster_.run_change([&] { cluster_.paused_node.allow_operations(SIZE_MAX); });
    result.get();
  }

  // Each value is new. The commit is durable, and its maintenance has ended on return.
  uint64_t commit_entry(const std::string& name) {
    const Transaction transaction = open_market(client_).begin_transaction();
    EXPECT_STATUS(transaction.put(name, std::to_string(++value_count_)), Status::kOk);
    const uint64_t generation = require_result(transaction.commit({.durable = true}));
    wait_for_maintenance(client_);
    return generation;
  }

  void expire_timer() { std::ignore = client_.remove(kTimerKey); }

  void lose_power(std::optional<Shard> flushed_shard = std::nullopt) {
    cluster_.run_change([&] {
      if (flushed_shard) cluster_.store.flush_shard(*flushed_shard);
      cluster_.store.salvage_shards();
    });
  }

  static Result<Contents> read_contents(const DatasetSnapshot& snapshot) {
    Contents contents;
    const std::vector<DatasetEntry> entries = snapshot.list();
    std::vector<std::string_view> keys(entries.size());
    std::ranges::transform(entries, keys.begin(), &DatasetEntry::key);
    const std::vector<Result<View>> views = snapshot.get_many(keys);
    for (size_t index = 0; index < keys.size(); ++index) {
      if (!views[index]) return views[index].get_outcome();
      contents.emplace(keys[index], views[index]->get_text());
    }
    return contents;
  }

  void check_contents(uint64_t generation, const Result<Contents>& contents) {
    ASSERT_OK(contents) << "generation " << generation;
    EXPECT_EQ(generations_.try_emplace(generation, *contents).first->second, *contents) << "generation " << generation;
  }

  // The invariant: each generation that the dataset or a pin has is readable, and has the contents that its number had
  // before. Returns those of the current one.
  Contents check_generations() {
    const Dataset dataset = open_market(client_);
    const DatasetSnapshot current = require_result(dataset.get_snapshot());
    check_contents(current.generation(), read_contents(current));
    for (const auto& [generation, contents] : generations_) {
      const Result<DatasetSnapshot> snapshot = dataset.get_snapshot({.generation = generation});
      if (snapshot.get_status() == Status::kSnapshotExpired) continue;
      EXPECT_STATUS(snapshot, Status::kOk) << "generation " << generation;
      if (snapshot) check_contents(generation, read_contents(*snapshot));
    }
    for (const PinInfo& pin : require_result(dataset.list_pins())) {
      const Result<Contents> contents = read_contents(require_result(dataset.get_snapshot({.pin = pin.name})));
      if (!has_deletion_ || contents.get_status() != Status::kSnapshotExpired) check_contents(pin.generation, contents);
    }
    return generations_[current.generation()];
  }

  ModelCluster cluster_;
  Client client_ = connect_to_node(cluster_.other_node);
  Client paused_client_ = connect_to_node(cluster_.paused_node);
  std::map<uint64_t, Contents> generations_;
  bool has_paused_ = false;
  bool has_deletion_ = false;
  int value_count_ = 0;
};

enum class Call : uint8_t {
  kCommit,
  kOrdinaryCommit,
  kConditionalCommit,
  kUpload,
  kCollect,
  kPin,
  kRenewPin,
  kRead,
  kDelete,
  kCount
};
enum class Event : uint8_t {
  kCommits,
  kDeletion,
  kPowerLoss,
  kPowerLossAfterHeadFlush,
  kPowerLossAfterPinFlush,
  kPowerLossAfterPartFlush,
  kCount
};

class DatasetInvariantTest : public DatasetStepTest, public ::testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  // The next commit compacts the log and collects garbage. A power loss undoes the last two commits and the deletion
  // of a pin. Ordinary commits only delete here, because others can survive without their values.
  void prepare_dataset() {
    ASSERT_OK(client_.put(kTimerKey, ""));
    const Dataset dataset = open_market(client_);
    for (int index = 0; index < 31; ++index) {
      if (index == 29) {
        ASSERT_OK(client_.sync_writes());
      }
      const Transaction transaction = dataset.begin_transaction();
      const std::string name = "curve" + std::to_string(index % 4);
      ASSERT_OK(index < 29 ? transaction.put(name, std::to_string(++value_count_)) : transaction.remove(name));
      ASSERT_OK(transaction.commit());
      if (index == 10) {
        ASSERT_OK(dataset.pin_snapshot("deleted", 1h));
      }
      if (index == 20) {
        ASSERT_OK(dataset.pin_snapshot("kept", 1h));
      }
      if (index == 25) {
        ASSERT_OK(dataset.collect_garbage());
      }
      if (index >= 28) check_generations();
    }
    wait_for_maintenance(client_);
    ASSERT_OK(dataset.delete_pin("deleted"));
    expire_timer();
  }

  void run_call(Call call, const Dataset& dataset) {
    const Transaction transaction = dataset.begin_transaction();
    ASSERT_OK(call == Call::kOrdinaryCommit ? transaction.remove("curve0") : transaction.put("own", "1"));
    if (call == Call::kUpload && !transaction.upload_values()) return;
    if (call <= Call::kUpload) {
      const auto if_generation = call == Call::kConditionalCommit ? std::optional(uint64_t{31}) : std::nullopt;
      commit_result_ = transaction.commit({.if_generation = if_generation, .durable = call != Call::kOrdinaryCommit});
    }
    if (call == Call::kCollect) std::ignore = dataset.collect_garbage();
    if (call == Call::kRenewPin) std::ignore = dataset.renew_pin("kept", 1h);
    if (call == Call::kDelete) {
      ASSERT_OK(paused_client_.remove_prefix(kDatasetPrefix));
    }
    if (call != Call::kPin && call != Call::kRead) return;
    const DatasetSnapshot snapshot =
        require_result(call == Call::kPin ? dataset.pin_snapshot("new", 1h) : dataset.get_snapshot());
    read_result_.emplace(snapshot.generation(), read_contents(snapshot));
  }

  void run_event(Event event) {
    check_generations();
    if (event == Event::kDeletion) {
      ASSERT_OK(client_.remove_prefix(kDatasetPrefix));
    }
    if (event == Event::kPowerLoss) lose_power();
    if (event == Event::kPowerLossAfterHeadFlush) lose_power(Shard::kHeads);
    if (event == Event::kPowerLossAfterPinFlush) lose_power(Shard::kPins);
    if (event == Event::kPowerLossAfterPartFlush) lose_power(Shard::kOthers);
    check_generations();
    for (int index = 0; index < commit_count_; ++index) {
      const uint64_t generation = commit_entry("other" + std::to_string(index));
      EXPECT_GT(generation, generations_.rbegin()->first);
      check_generations();
    }
    if (event == Event::kCommits) {
      ASSERT_OK(open_market(client_).collect_garbage());
    }
  }

  int commit_count_ = 0;
  std::optional<Result<uint64_t>> commit_result_;
  std::optional<std::pair<uint64_t, Result<Contents>>> read_result_;
};

// Three commits after a power loss reach the index that a paused compaction has read.
TEST_P(DatasetInvariantTest, GenerationHasOneContentAndStaysReadable) {
  const auto call = static_cast<Call>(std::get<0>(GetParam()));
  const auto event = static_cast<Event>(std::get<1>(GetParam()));
  has_deletion_ = call == Call::kDelete || event == Event::kDeletion;
  prepare_dataset();
  ModelStore prepared_store;
  cluster_.run_change([&] { prepared_store = cluster_.store; });
  const std::map<uint64_t, Contents> prepared_generations = generations_;
  for (const int commit_count : {0, 3}) {
    commit_count_ = commit_count;
    SCOPED_TRACE(std::to_string(commit_count) + " commits after the event");
    run_at_each_step([&](size_t step) {
      cluster_.run_change([&] { cluster_.store = prepared_store; });
      generations_ = prepared_generations;
      commit_result_.reset();
      read_result_.reset();
      run_paused(
          step, [&](const Dataset& dataset) { run_call(call, dataset); }, [&] { run_event(event); });
      const Contents contents = check_generations();
      if (read_result_ && read_result_->second.get_status() != Status::kSnapshotExpired)
        check_contents(read_result_->first, read_result_->second);
      if (call == Call::kConditionalCommit && *commit_result_ && generations_.contains(**commit_result_)) {
        Contents expected = generations_.at(31);
        expected.emplace("own", "1");
        EXPECT_EQ(generations_.at(**commit_result_), expected);
      }
      if (call == Call::kCommit) {
        ASSERT_OK(*commit_result_);
      }
      if (commit_result_ && call != Call::kOrdinaryCommit && event != Event::kDeletion) {
        EXPECT_EQ(contents.contains("own"), commit_result_->is_ok());
      }
      lose_power(Shard::kOthers);
      const Contents recovered_contents = check_generations();
      for (int index = 0; index < commit_count && has_paused_ && call != Call::kDelete; ++index)
        EXPECT_TRUE(recovered_contents.contains("other" + std::to_string(index)));
    });
  }
}

INSTANTIATE_TEST_SUITE_P(CallsAndEvents, DatasetInvariantTest,
                         ::testing::Combine(::testing::Range(0, static_cast<int>(Call::kCount)),
                                            ::testing::Range(0, static_cast<int>(Event::kCount))));

void commit_empty_transaction(const Dataset& dataset) { ASSERT_OK(dataset.begin_transaction().commit()); }

// The snapshot is replaced just before the timer of the paused collector expires.
TEST_F(DatasetStepTest, PausedCollectorExpiresNoFreshSnapshot) {
  run_at_each_step([&](size_t step) {
    commit_entry("usd");
    expire_timer();
    std::optional<DatasetSnapshot> snapshot;
    run_paused(step, commit_empty_transaction, [&] {
      if (!client_.stat(kTimerKey)) return;
      commit_entry("usd");
      snapshot = require_result(open_market(client_).get_snapshot());
      commit_entry("usd");
    });
    expire_timer();
    commit_entry("eur");
    if (snapshot) {
      EXPECT_STATUS(snapshot->get("usd"), Status::kOk);
    }
  });
}

TEST_F(DatasetStepTest, LateCollectorEndsNoUploadAndNoFreshSnapshot) {
  run_at_each_step([&](size_t step) {
    commit_entry("usd");
    expire_timer();
    const Transaction transaction = open_market(client_).begin_transaction();
    std::optional<DatasetSnapshot> snapshot;
    run_paused(step, commit_empty_transaction, [&] {
      ASSERT_OK(transaction.put("eur", "1"));
      ASSERT_OK(transaction.upload_values());
      snapshot = require_result(open_market(client_).get_snapshot());
      expire_timer();
      commit_entry("usd");
    });
    ASSERT_OK(transaction.commit());
    wait_for_maintenance(client_);
    if (snapshot) {
      EXPECT_STATUS(snapshot->get("usd"), Status::kOk);
    }
  });
}

// All writes of the ModelStore have ascending versions.
TEST_F(DatasetStepTest, LeaseOfAnUploadCountsFromItsEnd) {
  const Transaction transaction = open_market(client_).begin_transaction();
  ASSERT_OK(transaction.put("usd", "1"));
  ASSERT_OK(transaction.upload_values());
  const std::vector<ListEntry> entries = require_result(client_.list(kDatasetPrefix)).entries;
  EXPECT_THAT(std::ranges::max(entries, {}, &ListEntry::version).key, HasSubstr("/lease/"));
}

TEST_F(DatasetStepTest, RefusedTimerElectsNoCollector) {
  commit_entry("usd");
  const DatasetSnapshot snapshot = require_result(open_market(client_).get_snapshot());
  commit_entry("usd");
  expire_timer();
  cluster_.run_change([&] { cluster_.other_node.refused_keys = {kTimerKey}; });
  for (int count = 0; count < 3; ++count) commit_entry("eur");
  EXPECT_STATUS(snapshot.get("usd"), Status::kOk);
  EXPECT_EQ(require_result(open_market(client_).collect_garbage()), 3);
}

TEST_F(DatasetStepTest, CommitFinishesBetweenForcedCollections) {
  commit_entry("usd");
  run_paused(
      1, commit_empty_transaction, [&] { ASSERT_OK(open_market(client_).collect_garbage()); }, /*repeats=*/true);
}

TEST_F(DatasetStepTest, ListedPinHasItsOwnTimeToLive) {
  run_at_each_step([&](size_t step) {
    const Dataset dataset = open_market(client_);
    commit_entry("usd");
    ASSERT_OK(dataset.pin_snapshot("run", 1h));
    std::vector<PinInfo> pins;
    run_paused(
        step, [&](const Dataset& paused) { pins = require_result(paused.list_pins()); },
        [&] {
          commit_entry("usd");
          ASSERT_OK(dataset.delete_pin("run"));
          ASSERT_OK(dataset.pin_snapshot("run", 2h));
        });
    ASSERT_EQ(pins.size(), 1);
    EXPECT_EQ(pins[0].ttl, pins[0].generation * 1h);
  });
}

TEST_F(DatasetStepTest, GenerationThatAnotherNodeShowsIsNotDenied) {
  commit_entry("usd");
  cluster_.run_change([&] { cluster_.paused_node.stale_copies[kHeadKey] = cluster_.store.read_blob(kHeadKey); });
  const uint64_t generation = commit_entry("usd");
  const Dataset dataset = open_market(paused_client_);
  ASSERT_EQ(require_result(dataset.get_snapshot()).generation(), generation - 1);
  EXPECT_STATUS(dataset.get_snapshot({.generation = generation}), Status::kOk);
}

TEST_F(DatasetStepTest, DeletionThatListsOnlyThePartsOfACommitDeletesItsHead) {
  commit_entry("usd");
  cluster_.run_change([&] { cluster_.paused_node.unlisted_keys = {kHeadKey}; });
  ASSERT_OK(paused_client_.remove_prefix(kDatasetPrefix));
  EXPECT_EQ(check_generations(), Contents());
}

}  // namespace
}  // namespace coblob::test
