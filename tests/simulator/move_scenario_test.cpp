// Nodes crash during a voluntary move, before its joiners have copied anything.
#include "loss_scenario.h"

namespace coblob::simulator {
namespace {

class MoveScenario : public LossScenario {
 protected:
  static constexpr KeyIndex kKeyCount = 3;

  void SetUp() override {
    config_.keys = {"a", "b", "c"};
    start_cluster();
    for (KeyIndex key = 0; key < kKeyCount; ++key) overwrite_key(key);
    backfill_pages_ = &hold_messages<protocol::BackfillPage>(kAnyNode, kAnyNode);
  }

  void overwrite_key(KeyIndex key) { versions_.at(key) = write_key(writer_, {.key = key}); }

  void expect_all_writes() {
    for (KeyIndex key = 0; key < kKeyCount; ++key) expect_readable_version(reader_, versions_.at(key), key);
  }

  // Delays slow_nodes, and writes until the cluster has removed all that it can remove without a backfill.
  void delay_members(const std::vector<NodeId>& slow_nodes) {
    for (const NodeId node : slow_nodes) cluster_->network.delay_host(get_daemon(node).get_host(), 300ms, 1h);
    for (const TrueTime end_time = get_time() + 15s; get_time() < end_time && !HasFailure(); run_for(50ms))
      overwrite_key(1);
    ASSERT_FALSE(protocol::NodeSet(get_record().get_nodes()).contains_all(protocol::NodeSet(slow_nodes)));
    overwrite_key(2);
  }

  void expect_service_after_owner_crash() {
    crash_node(get_record().get_owner());
    overwrite_key(2);
    expect_all_writes();
  }

  void expect_repair_after_crashes(NodeId first_node, NodeId second_node) {
    crash_node(first_node);
    crash_node(second_node);
    run_for(3s);
    backfill_pages_->stop_holding();
    wait_until([this] { return get_record().is_fully_replicated(); });
    expect_all_writes();
  }

  std::array<Version, kKeyCount> versions_{};
  MessageHold* backfill_pages_ = nullptr;
};

TEST_F(MoveScenario, ShardWithTwoSlowBackupsServesAfterItsOwnerCrashes) {
  delay_members({first_backup_, second_backup_});
  expect_service_after_owner_crash();
}

TEST_F(MoveScenario, ShardWithASlowOwnerAndBackupServesAfterTheSuccessorCrashes) {
  delay_members({owner_, first_backup_});
  expect_service_after_owner_crash();
}

TEST_F(MoveScenario, WritesSurviveTheCrashOfBothCompleteMembers) {
  delay_members({second_backup_});
  expect_repair_after_crashes(owner_, first_backup_);
}

// Each key then has its newest version on a different set of nodes.
TEST_F(MoveScenario, WritesSurviveTwoCrashesAfterAJoinerIsReplaced) {
  change_members({owner_, first_backup_, spares_[0]});
  overwrite_key(1);
  change_members({owner_, first_backup_, spares_[1]});
  overwrite_key(2);
  expect_repair_after_crashes(owner_, first_backup_);
}

}  // namespace
}  // namespace coblob::simulator
