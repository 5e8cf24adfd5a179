// Stops of nodes that have several replicas of one shard.
#include "scenario.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {
namespace {

class SavedReplicaScenario : public Scenario {
 protected:
  static constexpr KeyIndex kKeyCount = 8;

  // Each value is large, and each page has one blob and takes half a second.
  void SetUp() override {
    config_.keys = {"a", "b", "c", "d", "e", "f", "g", "h"};
    config_.node.max_inline_value_size = 4;
    config_.node.max_backfill_page_bytes = 100;
    config_.node.backfill_bytes_per_second = 200;
    start_cluster();
    for (KeyIndex key = 0; key < kKeyCount; ++key)
      versions_.push_back(write_key(writer_, {.key = key, .value_size = 32}));
  }

  void stop_all_nodes() {
    for (Daemon* daemon : cluster_->get_running_daemons()) cluster_->drain_daemon(*daemon);
    ASSERT_TRUE(cluster_->context.run_until([this] { return cluster_->get_running_daemons().empty(); }, 3s));
  }
  void start_all_nodes() {
    for (HostIndex host = 0; host < config_.initial_host_count; ++host) cluster_->start_daemon(host);
  }
  Daemon& get_successor(NodeId node) { return *cluster_->find_latest_daemon(get_daemon(node).get_host()); }

  void stop_during_backfill() {
    start_all_nodes();
    const auto has_merged_page = [this] {
      return get_successor(owner_).get_node().get_context().counters.backfill_bytes > 0;
    };
    ASSERT_TRUE(cluster_->context.run_until(has_merged_page, 10s));
    stop_all_nodes();
  }
  size_t count_saved_replicas(NodeId node) {
    return cluster_->get_saved_file(get_daemon(node).get_host()).replicas.size();
  }

  std::vector<Version> versions_;
};

TEST_F(SavedReplicaScenario, LargeValuesSurviveTwoCrashesAfterAStopDuringABackfill) {
  stop_all_nodes();
  stop_during_backfill();
  ASSERT_EQ(count_saved_replicas(owner_), 2U);
  start_all_nodes();
  RecoveryChecks(*cluster_).wait_for_full_replication();
  run_for(5s);

  ASSERT_TRUE(get_record().has_member(get_successor(owner_).get_id()));
  for (const NodeId member : get_record().get_nodes()) {
    if (member != get_successor(owner_).get_id()) crash_node(member);
  }
  RecoveryChecks(*cluster_).wait_for_full_replication();
  for (KeyIndex key = 0; key < kKeyCount; ++key) EXPECT_EQ(read_version(reader_, {.key = key}), versions_[key]);
}

TEST_F(SavedReplicaScenario, RepeatedStopsDuringABackfillAddNoReplicas) {
  stop_all_nodes();
  for (int stop_count = 0; stop_count < 3; ++stop_count) {
    stop_during_backfill();
    EXPECT_EQ(count_saved_replicas(owner_), 2U);
  }
  start_all_nodes();
  RecoveryChecks(*cluster_).wait_for_full_replication();
  for (KeyIndex key = 0; key < kKeyCount; ++key) EXPECT_EQ(read_version(reader_, {.key = key}), versions_[key]);
}

}  // namespace
}  // namespace coblob::simulator
