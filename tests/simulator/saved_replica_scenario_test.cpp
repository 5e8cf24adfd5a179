// Starts from saved files that have several replicas of one shard, or outdated ones.
#include "protocol/runtime/context.h"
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

  // Returns what node would save after its memory was rolled back to the present.
  protocol::SavedState take_snapshot(NodeId node) {
    run_for(1s);
    protocol::SavedState state = get_daemon(node).get_node().export_state(get_daemon(node).read_clock());
    state.rolled_back_incarnations = {node};
    return state;
  }
  void replace_members(const std::vector<NodeId>& members) {
    change_members(members);
    ASSERT_TRUE(cluster_->context.run_until([this] { return get_record().is_fully_replicated(); }, 60s));
  }
  // Crashes all members, and starts them again. Only the nodes of states have saved files.
  void restart_members(const std::vector<protocol::SavedState>& states) {
    const std::vector<NodeId> members = get_record().get_nodes();
    for (const NodeId member : members) crash_node(member);
    for (const protocol::SavedState& state : states)
      cluster_->set_saved_file(get_daemon(state.node_id).get_host(), state);
    for (const NodeId member : members) cluster_->start_daemon(get_daemon(member).get_host());
    run_for(20s);
    EXPECT_EQ(get_daemon(reader_).get_status().lost_shard_count, 1U);
  }
  void expect_complete_salvage() {
    RecoveryChecks(*cluster_).accept_data_loss({});
    for (const NodeId member : get_record().get_nodes())
      EXPECT_EQ(get_daemon(member).get_status().replica_blob_count, kKeyCount);
    for (KeyIndex key = 0; key < kKeyCount; ++key)
      EXPECT_NE(start_read(reader_, {.key = key}).wait_for_outcome().value, nullptr);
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

TEST_F(SavedReplicaScenario, RolledBackFileRestoresAShardWhoseMembersHaveChanged) {
  const protocol::SavedState snapshot = take_snapshot(first_backup_);
  replace_members({owner_, first_backup_, spares_[0]});
  restart_members({snapshot});
  expect_complete_salvage();
}

TEST_F(SavedReplicaScenario, RolledBackFilesYieldTheNewestSnapshot) {
  write_key(writer_, kDelete);
  const protocol::SavedState old_snapshot = take_snapshot(owner_);
  write_key(writer_);
  restart_members({old_snapshot, take_snapshot(first_backup_), take_snapshot(second_backup_)});
  stop_all_nodes();
  start_all_nodes();
  run_for(20s);
  EXPECT_EQ(get_successor(reader_).get_status().lost_shard_count, 1U);
  expect_complete_salvage();
}

TEST_F(SavedReplicaScenario, RolledBackFileDoesNotEmptyAShardThatItLacks) {
  const protocol::SavedState snapshot = take_snapshot(spares_[0]);
  replace_members({owner_, first_backup_, spares_[0]});
  restart_members({snapshot});
}

TEST_F(SavedReplicaScenario, NewBlobsDoNotConsumeTheReservationOfABackfill) {
  for (KeyIndex key = 0; key < kKeyCount / 2; ++key) write_key(writer_, {.key = key, .value_size = std::nullopt});
  hold_messages<protocol::BackfillPage>(kAnyNode, kAnyNode);
  crash_node(second_backup_);
  run_for(2s);
  for (KeyIndex key = 0; key < kKeyCount / 2; ++key) write_key(writer_, {.key = key, .value_size = 32});
  run_for(5s);
  EXPECT_EQ(get_daemon(get_record().get_nodes().back()).get_status().replica_bytes,
            get_daemon(owner_).get_status().replica_bytes);
}

}  // namespace
}  // namespace coblob::simulator
