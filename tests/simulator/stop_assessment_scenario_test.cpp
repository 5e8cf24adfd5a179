// What the status says about a stop of its node.
#include <gmock/gmock.h>

#include "scenario.h"

namespace coblob::simulator {
namespace {

TEST_F(Scenario, StopIsUnsafeIfAShardFitsOnNoOtherNode) {
  // Each of the nine nodes has one shard, which takes 40% and then 60% of its memory.
  config_.node.cluster.shard_count = 3;
  config_.node.replica_bytes = 100'000;
  config_.keys = {"a", "b", "c", "d", "e", "f", "g", "h"};
  start_cluster();
  run_for(10s);
  std::map<ShardId, KeyIndex> keys;
  for (KeyIndex key = 0; key < config_.keys.size(); ++key) keys[cluster_->context.get_shard(key)] = key;
  ASSERT_EQ(keys.size(), 3U);
  for (const uint32_t value_size : {40'000, 60'000}) {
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

}  // namespace
}  // namespace coblob::simulator
