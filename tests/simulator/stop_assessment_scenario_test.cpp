// What the status says about a stop of its node.
#include <gmock/gmock.h>

#include "scenario.h"
#include "simulator/host_control.h"

namespace coblob::simulator {
namespace {

TEST_F(Scenario, StopIsUnsafeIfAShardFitsOnNoOtherNode) {
  // Each of the nine nodes has one shard, which takes 40%, 53% and 60% of its memory. At 53%, another one still
  // fits in the memory for repairs.
  config_.node.cluster.shard_count = 3;
  config_.node.replica_bytes = 100'000;
  config_.keys = {"a", "b", "c", "d", "e", "f", "g", "h"};
  start_cluster();
  run_for(10s);
  std::map<ShardId, KeyIndex> keys;
  for (KeyIndex key = 0; key < config_.keys.size(); ++key) keys[cluster_->context.get_shard(key)] = key;
  ASSERT_EQ(keys.size(), 3U);
  for (const uint32_t value_size : {40'000, 53'000, 60'000}) {
    for (const auto& [shard, key] : keys) {
      write_key(writer_, {.key = key, .value_size = 8});
      run_for(1s);
      write_key(writer_, {.key = key, .value_size = value_size});
    }
    run_for(1s);
    const protocol::NodeStatus status = get_daemon(owner_).get_status();
    EXPECT_EQ(status.is_safe_to_stop, 2 * value_size < config_.node.replica_bytes) << status.stop_consequence;
  }
}

TEST_F(Scenario, StatusNamesTheConsequenceOfAStopWithoutEtcd) {
  start_cluster();
  EXPECT_EQ(get_daemon(owner_).get_status().stop_consequence, "");
  set_etcd_reachable(false);
  run_for(5s);
  EXPECT_THAT(get_daemon(owner_).get_status().stop_consequence, testing::HasSubstr("etcd"));
  set_etcd_reachable(true);
  run_for(10s);
  EXPECT_EQ(get_daemon(owner_).get_status().stop_consequence, "");
}

TEST_F(Scenario, StopIsUnsafeWhileANodeWithASavedFileWaitsToJoin) {
  start_cluster();
  write_key(writer_);
  stop_hosts(*cluster_, get_running_hosts(*cluster_));
  HostIndex host = 0;
  while (!cluster_->has_saved_file(host)) ++host;
  Daemon& daemon = cluster_->start_daemon(host);
  run_for(5s);
  const protocol::NodeStatus status = daemon.get_status();
  ASSERT_EQ(status.phase, protocol::NodePhase::kStarting);
  EXPECT_FALSE(status.is_cluster_state_known);
  EXPECT_FALSE(status.is_safe_to_stop);
  std::string log;
  daemon.log_observer = [&](std::string_view text) { log += text; };
  stop_hosts(*cluster_, {host});
  EXPECT_THAT(log, testing::HasSubstr("keep the saved file"));
}

class UnevenShardScenario : public Scenario, public testing::WithParamInterface<uint64_t> {};

TEST_P(UnevenShardScenario, SafeStopLeavesNoSavedFile) {
  config_.seed = GetParam();
  config_.initial_host_count = config_.node.expected_node_count = 6;
  config_.node.cluster.shard_count = 6 + GetParam() % 7;
  config_.node.replica_bytes = 100'000;
  config_.keys.clear();
  for (int key = 0; key < 100; ++key) config_.keys.push_back(fmt::format("{}", key));
  start_cluster();
  run_for(10s);
  std::map<ShardId, KeyIndex> keys;
  for (KeyIndex key = 0; key < config_.keys.size(); ++key) keys[cluster_->context.get_shard(key)] = key;
  std::mt19937_64 random(GetParam());
  for (const auto& [shard, key] : keys) {
    const uint32_t value_size = random() % 4 == 0 ? 30'000 + random() % 30'000 : 1'000 + random() % 20'000;
    start_write(writer_, {.key = key, .value_size = value_size}).wait_for_outcome();
  }
  run_for(3s);
  Daemon& daemon = get_daemon(owner_);
  const bool is_safe = daemon.get_status().is_safe_to_stop;
  cluster_->drain_daemon(daemon);
  ASSERT_TRUE(cluster_->context.run_until([&] { return !daemon.is_running(); }, 60s));
  EXPECT_FALSE(is_safe && cluster_->has_saved_file(daemon.get_host()));
}

// With these sizes, the shards fit in some orders but not in all.
INSTANTIATE_TEST_SUITE_P(Seeds, UnevenShardScenario, testing::Values(44, 59, 73, 96, 106, 131, 184, 191));

}  // namespace
}  // namespace coblob::simulator
