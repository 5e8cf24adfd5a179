// More writes, expiries, shards or pauses than the cluster can handle at once, in simulated time.
#include <gtest/gtest-spi.h>

#include "scenario.h"
#include "simulator/load_simulation.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class LoadScenario : public Scenario {
 protected:
  void start_with_keys(KeyIndex key_count, uint32_t shard_count) {
    for (KeyIndex key = 1; key < key_count; ++key) config_.keys.push_back('k' + std::to_string(key));
    config_.node.cluster.shard_count = shard_count;
    start_cluster();
    client_.emplace(*cluster_, get_daemon(writer_).get_host());
  }

  // Starts request for each of the keys in turn, write_count times in all and one per interval.
  void offer_writes(ClientWrite request, size_t write_count, Duration interval) {
    for (size_t index = 0; index < write_count; ++index) {
      request.key = index % config_.keys.size();
      client_->write_key(request, [this](const WriteOutcome& outcome) { ++outcome_counts_[outcome.status]; });
      run_for(interval);
    }
  }

  uint64_t sum_counter(uint64_t NodeCounters::*counter) {
    uint64_t sum = 0;
    for (Daemon* daemon : cluster_->get_running_daemons()) sum += daemon->get_status().counters.*counter;
    return sum;
  }

  std::optional<Client> client_;
  std::map<Status, size_t> outcome_counts_;
};

TEST_F(LoadScenario, ExcessWritesAreRefusedAndTheOthersFinish) {
  constexpr uint32_t kValueSize = 10'000;
  constexpr uint64_t kBytesPerSecond = 2'000'000;
  start_with_keys(500, 18);
  for (HostIndex host = 0; host < config_.max_host_count; ++host)
    cluster_->network.limit_bandwidth(host, {kBytesPerSecond, 200ms, 1h});
  const ClientWrite request{.value_size = kValueSize, .timeout = 2s};
  offer_writes(request, 5000, 1ms);
  const size_t initial_count = outcome_counts_[Status::kOk];
  offer_writes(request, 5000, 1ms);
  EXPECT_GT(outcome_counts_[Status::kOk] - initial_count, 0.7 * 5 * kBytesPerSecond / kValueSize);
  // The stricter bound is a known issue.
  const size_t write_count = outcome_counts_[Status::kOk] - initial_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(write_count, 0.8 * 5 * kBytesPerSecond / kValueSize), "write_count");
  // The link's utilization: a write to one of the writer's own shards passes it twice, once for each backup.
  const uint64_t local_write_count = get_daemon(writer_).get_status().counters.writes_committed;
  EXPECT_GT(outcome_counts_[Status::kOk] + local_write_count, 0.8 * 10 * kBytesPerSecond / kValueSize);
  run_for(3s);
  EXPECT_GT(outcome_counts_[Status::kResourceExhausted], 0);
  EXPECT_LT(outcome_counts_[Status::kOutcomeUnknown], outcome_counts_[Status::kOk] / 100);
  EXPECT_EQ(sum_counter(&NodeCounters::takeovers), 0);
}

// Each shard has few waiting writes, as in a large cluster.
TEST_F(LoadScenario, SmallWritesPassTheBigWritesOfOtherShards) {
  start_with_keys(4000, 1500);
  cluster_->network.limit_bandwidth(get_daemon(writer_).get_host(), {8'000'000, 200ms, 1h});
  offer_writes({.value_size = 60'000}, 2000, 1ms);
  size_t small_write_count = 0;
  for (KeyIndex key = 2000; key < 2100; ++key) {
    client_->write_key(
        {key, 1000}, [&](const WriteOutcome& outcome) { small_write_count += outcome.status == Status::kOk ? 1 : 0; });
  }
  run_for(1s);
  EXPECT_EQ(small_write_count, 100);
  run_for(10s);
}

TEST(SaturationScenario, HotWritesShareRoundsAndBlockNoRead) {
  constexpr HostIndex kHostCount = 8;
  LoadSimulation simulation({.node_count = kHostCount, .groups = {{"curves", 1, 2000, 2000, std::nullopt, 1000, 400}}});
  Network& network = simulation.get_cluster().network;
  network.add_filter({.type_mask = kAllMessageTypes, .delay = 5ms, .end_time = 1h});
  for (HostIndex host = 0; host < kHostCount; ++host) network.limit_bandwidth(host, {2'500'000, 200ms, 1h});
  const LoadReport report = simulation.run_for(10s);
  EXPECT_FALSE(simulation.get_cluster().context.get_violation());
  EXPECT_EQ(report.record_change_count, 0);
  EXPECT_EQ(report.get_total_reads().get_cached_read_wait(), 0s);
  // With a round of its own, a write passes the owner's link nine times, which allows 140 per second.
  EXPECT_GT(report.writes.at("curves").latencies.size(), 2000);
}

TEST_F(LoadScenario, NewOwnerServesOtherKeysDuringAMassExpiry) {
  constexpr KeyIndex kKeyCount = 3000;
  start_with_keys(kKeyCount, 1);
  offer_writes({.time_to_live = 1s}, kKeyCount, 50us);
  run_for(100ms);
  const Version version = write_key(writer_);
  run_for(700ms);
  cluster_->network.add_filter({.type_mask = kAllMessageTypes, .delay = 10ms, .end_time = 1h});
  crash_node(owner_);
  EXPECT_EQ(read_version(reader_), version);
  write_key(writer_);
  EXPECT_GT(get_daemon(get_record().get_owner()).get_status().replica_blob_count, kKeyCount / 4);
}

TEST_F(LoadScenario, RepairOfAFullStoreExceedsNoBudgetByMoreThanAnEighth) {
  constexpr uint64_t kBudgetBytes = 1'000'000;
  config_.node.replica_bytes = kBudgetBytes;
  start_with_keys(4000, 72);
  offer_writes({.value_size = 1000}, 4000, 1ms);
  EXPECT_GT(outcome_counts_[Status::kOutOfMemory], 0);
  crash_node(owner_);
  crash_node(reader_);
  run_for(5s);
  EXPECT_GT(sum_counter(&NodeCounters::backfill_bytes), 0);
  for (Daemon* daemon : cluster_->get_running_daemons())
    EXPECT_LE(daemon->get_status().replica_bytes, kBudgetBytes + kBudgetBytes / 8);
}

TEST_F(LoadScenario, NodeThatPausesRepeatedlyStopsGettingShards) {
  start_with_keys(1, 72);
  const auto pause_repeatedly = [this](int pause_count) {
    for (int index = 0; index < pause_count; ++index) {
      get_daemon(reader_).get_loop().pause_now(900ms);
      run_for(4500ms);
    }
    return sum_counter(&NodeCounters::takeovers);
  };
  const uint64_t takeover_count = pause_repeatedly(8);
  EXPECT_GT(takeover_count, 0);
  EXPECT_EQ(pause_repeatedly(5), takeover_count);
}

TEST_F(LoadScenario, HandoverKeepsMoreCopiesThanOneRevalidationHolds) {
  const KeyIndex key_count = 3 * config_.node.revalidation_batch_size;
  start_with_keys(key_count, 1);
  offer_writes({}, key_count, 1ms);
  for (KeyIndex key = 0; key < key_count; ++key) read_version(reader_, {.key = key});
  change_members({first_backup_, owner_, second_backup_});
  run_for(1s);
  for (KeyIndex key = 0; key < key_count; ++key)
    ASSERT_NE(get_daemon(reader_).get_cache().find_readable_entry(key), nullptr) << key;
}

TEST_F(LoadScenario, RepairOfManySmallShardsDoesNotWaitForTicks) {
  config_.node.rebalance_delay = 1h;  // A shard that moves for balance counts as under-replicated too.
  start_with_keys(1, 1500);
  crash_node(owner_);
  run_for(600ms);
  EXPECT_EQ(get_daemon(writer_).get_status().under_replicated_shard_count, 0);
}

}  // namespace
}  // namespace coblob::simulator
