// All members of a shard drain, and its copy takes longer than drain_timeout.
#include <gmock/gmock.h>

#include "scenario.h"

namespace coblob::simulator {
namespace {

class DrainScenario : public Scenario {
 protected:
  DrainScenario() {
    config_.keys = {"a", "b", "c"};
    config_.node.max_backfill_page_bytes = 100;
  }

  void start_with_values(uint32_t value_size) {
    start_cluster();
    for (KeyIndex key = 0; key < config_.keys.size(); ++key)
      versions_.push_back(write_key(writer_, {.key = key, .value_size = value_size}));
  }
  void drain_members() {
    for (const NodeId member : {owner_, first_backup_, second_backup_}) {
      get_daemon(member).log_observer = [this](std::string_view text) {
        if (text.starts_with("the drain")) warnings_.emplace_back(text);
      };
      cluster_->drain_daemon(get_daemon(member));
    }
  }
  // Returns the duration of the wait.
  Duration wait_for_exits() {
    const TrueTime start_time = get_time();
    for (const NodeId member : {owner_, first_backup_, second_backup_})
      EXPECT_TRUE(cluster_->context.run_until([&] { return !get_daemon(member).is_running(); }, 600s));
    return get_time() - start_time;
  }
  void expect_complete_drain() {
    EXPECT_GT(wait_for_exits(), 2 * config_.node.drain_timeout);
    EXPECT_THAT(warnings_, testing::IsEmpty());
    EXPECT_TRUE(cluster_->reports_full_replication(get_daemon(reader_)));
    cluster_->network.restore_links();
    for (KeyIndex key = 0; key < config_.keys.size(); ++key)
      EXPECT_EQ(read_version(reader_, {.key = key}), versions_[key]);
  }

  std::vector<Version> versions_;
  std::vector<std::string> warnings_;
};

TEST_F(DrainScenario, DrainOutlastsARateLimitedBackfill) {
  config_.node.backfill_bytes_per_second = 8;
  start_with_values(100);
  drain_members();
  expect_complete_drain();
}

TEST_F(DrainScenario, DrainOutlastsThePullOfOneValue) {
  config_.keys.resize(1);
  start_with_values(4 << 20);
  for (HostIndex host = 0; host < config_.max_host_count; ++host)
    cluster_->network.limit_bandwidth(host, {250'000, 20ms, get_time() + 1h});
  drain_members();
  expect_complete_drain();
}

TEST_F(DrainScenario, DrainOutlastsAPauseOfTheRemainingNodes) {
  config_.initial_host_count = config_.node.expected_node_count = 6;
  config_.node.backfill_bytes_per_second = 8;
  start_with_values(100);
  drain_members();
  run_for(3s);
  get_daemon(reader_).get_loop().pause_now(2s);
  expect_complete_drain();
}

TEST_F(DrainScenario, DrainOutlastsAPauseOfAllJoiners) {
  config_.initial_host_count = config_.node.expected_node_count = 6;
  config_.node.backfill_bytes_per_second = 8;
  start_with_values(100);
  drain_members();
  run_for(3s);
  for (const NodeId joiner : {writer_, reader_, spares_[0]}) get_daemon(joiner).get_loop().pause_now(2s);
  expect_complete_drain();
}

TEST_F(DrainScenario, DrainOutlastsARestartOfARemainingNode) {
  config_.initial_host_count = config_.node.expected_node_count = 6;
  config_.node.backfill_bytes_per_second = 8;
  start_with_values(100);
  drain_members();
  run_for(3s);
  crash_node(writer_);
  run_for(2s);
  cluster_->start_daemon(get_daemon(writer_).get_host());
  expect_complete_drain();
}

TEST_F(DrainScenario, StalledDrainEndsAndReportsTheOnlyCopy) {
  start_with_values(100);
  hold_messages<protocol::BackfillPage>(kAnyNode, kAnyNode);
  drain_members();
  EXPECT_LT(wait_for_exits(), 3 * config_.node.drain_timeout);
  EXPECT_THAT(warnings_,
              testing::AllOf(testing::SizeIs(3), testing::Each(testing::HasSubstr("only copy of 1 of them"))));
}

TEST_F(DrainScenario, DrainOutlastsAGracefulRestartOfARemainingNode) {
  config_.initial_host_count = config_.node.expected_node_count = 6;
  config_.node.backfill_bytes_per_second = 8;
  start_with_values(100);
  drain_members();
  run_for(3s);
  const NodeId target = get_record().members.back().node;
  ASSERT_THAT(target, testing::Not(testing::AnyOf(owner_, first_backup_, second_backup_)));
  cluster_->drain_daemon(get_daemon(target));
  ASSERT_TRUE(cluster_->context.run_until([&] { return !get_daemon(target).is_running(); }, 600s));
  run_for(2s);
  const NodeId successor = cluster_->start_daemon(get_daemon(target).get_host()).get_id();
  if (reader_ == target) reader_ = successor;
  expect_complete_drain();
}

TEST_F(DrainScenario, SilentNodeDoesNotDelayAStaggeredStop) {
  config_.node.backfill_bytes_per_second = 8;
  start_with_values(100);
  get_daemon(reader_).get_loop().pause_now(1h);
  run_for(2s);
  drain_members();
  run_for(1s);
  for (Daemon* daemon : cluster_->get_running_daemons()) cluster_->drain_daemon(*daemon);
  EXPECT_LT(wait_for_exits(), config_.node.drain_timeout / 2);
}

}  // namespace
}  // namespace coblob::simulator
