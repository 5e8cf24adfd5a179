// Faults during a salvage, and the writes and versions that it keeps.
#include "loss_scenario.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

// second_backup_ is removed and has the first version of the key. All nodes with the second one have crashed.
class SalvageScenario : public LossScenario {
 protected:
  void SetUp() override {
    VersionFloor retained;
    retained.include_state(old_version_ = start_with_cached_value(), true);
    run_for(100ms);
    MessageHold& pages = replace_second_backup();
    lost_version_ = write_key(writer_);
    cluster_->checker.allow_loss(0, retained);
    change_members({owner_, first_backup_, spares_[1]});
    run_for(100ms);
    hold_messages<SpareRequest>(kAnyNode, second_backup_);
    for (const NodeId node : {owner_, first_backup_, spares_[0]}) restart_node(node);
    pages.stop_holding();
    run_for(10s);
    ASSERT_EQ(read_status(), "data_lost");
    ASSERT_EQ(get_record().get_owner(), spares_[1]);
    ASSERT_EQ(accept_data_loss(), Status::kOk);
  }

  void wait_for_reset() {
    wait_until([this] { return get_record().reset_epoch > kFirstEpoch; });
  }

  void expect_salvaged_value() {
    run_for(30s);
    expect_salvaged_write(old_version_);
    EXPECT_TRUE(get_record().is_fully_replicated());
  }

  Version old_version_ = 0;
  Version lost_version_ = 0;
};

TEST_F(SalvageScenario, PauseOfTheOwnerAtTheResetKeepsTheBlobs) {
  wait_for_reset();
  get_daemon(get_record().get_owner()).get_loop().pause_now(8s);
  expect_salvaged_value();
}

TEST_F(SalvageScenario, CrashOfTheOwnerAfterTheResetKeepsTheBlobs) {
  wait_for_reset();
  hold_messages<BackfillPage>(get_record().get_owner(), kAnyNode);
  run_for(1s);
  restart_node(get_record().get_owner());
  expect_salvaged_value();
}

TEST_F(SalvageScenario, SalvagedShardSurvivesTwoCrashesAsSoonAsItServes) {
  wait_until([this] { return !get_record().is_lost; });
  const std::vector<NodeId> members = get_record().get_nodes();
  restart_node(members[0]);
  restart_node(members[1]);
  expect_salvaged_value();
}

TEST_F(SalvageScenario, SalvagedVersionExceedsTheLostOnes) {
  expect_salvaged_value();
  const Version version = read_version(reader_, {.min_version = lost_version_ + 1});
  ClientWrite request{.condition = WriteCondition::kIfVersion, .expected_version = old_version_};
  EXPECT_EQ(start_write(writer_, request).wait_for_outcome().status, Status::kVersionMismatch);
  request.expected_version = version;
  EXPECT_GT(write_key(writer_, request), version);
}

// The owner crashes at the acknowledgement of a write, and only second_backup_ keeps its replica.
class AcknowledgedTailScenario : public LossScenario {
 protected:
  void SetUp() override {
    version_ = start_with_cached_value();
    run_for(100ms);
    hold_messages<Heartbeat>(owner_, kAnyNode);
  }

  void write_and_remove_backup(const ClientWrite& request) {
    write_key(writer_, request);
    crash_node(owner_);
    cluster_->checker.allow_loss(0, cluster_->checker.get_operation_start(kNoDaemon, 0).settled);
    for (const NodeId joiner : {spares_[0], spares_[1]}) hold_messages<BackfillRequest>(joiner, kAnyNode);
    change_members({first_backup_, spares_[0], spares_[1]});
    start_successor(owner_);
  }

  Version version_ = 0;
};

TEST_F(AcknowledgedTailScenario, SalvageKeepsAnAcknowledgedDelete) {
  write_and_remove_backup(kDelete);
  lose_nodes_and_salvage(get_record().get_nodes());
  EXPECT_EQ(read_status(), "not_found");
}

TEST_F(AcknowledgedTailScenario, SalvageKeepsAnAcknowledgedConditionalPut) {
  write_and_remove_backup({.value_size = 20, .condition = WriteCondition::kIfVersion, .expected_version = version_});
  lose_nodes_and_salvage(get_record().get_nodes());
  const ReadOutcome outcome = start_read(reader_).wait_for_outcome();
  ASSERT_NE(outcome.value, nullptr);
  EXPECT_EQ(outcome.value->size(), 20);
}

TEST_F(AcknowledgedTailScenario, SalvageKeepsAnAcknowledgedPutOfASavedFile) {
  write_and_remove_backup({.value_size = 20});
  drain_nodes({second_backup_});
  start_successor(second_backup_);
  lose_nodes_and_salvage(get_record().get_nodes());
  const ReadOutcome outcome = start_read(reader_).wait_for_outcome();
  ASSERT_NE(outcome.value, nullptr);
  EXPECT_EQ(outcome.value->size(), 20);
}

// first_backup_ takes over with an acknowledged put in its tail, and is replaced before it commits that entry.
class InheritedPutScenario : public AcknowledgedTailScenario {
 protected:
  void check_salvage(bool is_source_owner) {
    write_key(writer_, {.value_size = 20});
    crash_node(owner_);
    cluster_->checker.allow_loss(0);
    for (const NodeId joiner : {spares_[0], spares_[1]}) hold_messages<BackfillRequest>(joiner, kAnyNode);
    MessageHold& replies = hold_messages<AppendReply>(kAnyNode, first_backup_);
    if (is_source_owner) {
      change_members({first_backup_, second_backup_, spares_[0]});
      run_for(20ms);
    }
    change_members({second_backup_, spares_[0], spares_[1]});
    run_for(20ms);
    replies.stop_holding();
    start_successor(owner_);
    lose_nodes_and_salvage(get_record().get_nodes());
    EXPECT_EQ(get_record().salvage_sources, std::vector<NodeId>{first_backup_});
    const ReadOutcome outcome = start_read(reader_).wait_for_outcome();
    ASSERT_NE(outcome.value, nullptr);
    EXPECT_EQ(outcome.value->size(), 20);
  }
};

TEST_F(InheritedPutScenario, SalvageKeepsAnAcknowledgedPutThatItsSourceInherited) { check_salvage(true); }
TEST_F(InheritedPutScenario, SalvageKeepsAnAcknowledgedPutOfABackup) { check_salvage(false); }

using UnknownOutcomeSalvageScenario = LossScenario;

// No client reads the bytes before the salvage, so the Checker never learns which write had the original version.
TEST_F(UnknownOutcomeSalvageScenario, SalvageKeepsAPutThatOnlyAFailedConditionObserved) {
  start_cluster();
  MessageHold& replies = hold_messages<WriteReply>(kAnyNode, writer_);
  const Future<WriteOutcome> put = start_write(writer_, {.value_size = 20});
  replies.wait_for_message();
  restart_node(writer_);
  ASSERT_EQ(put.wait_for_outcome().status, Status::kOutcomeUnknown);
  const WriteOutcome rejection = start_write(reader_, {.condition = WriteCondition::kIfAbsent}).wait_for_outcome();
  ASSERT_EQ(rejection.status, Status::kVersionMismatch);

  cluster_->checker.allow_loss(0, cluster_->checker.get_operation_start(kNoDaemon, 0).settled);
  for (const NodeId joiner : {spares_[0], spares_[1]}) hold_messages<BackfillRequest>(joiner, kAnyNode);
  restart_node(owner_);
  change_members({first_backup_, spares_[0], spares_[1]});
  lose_nodes_and_salvage(get_record().get_nodes());

  const ReadOutcome outcome = start_read(reader_).wait_for_outcome();
  ASSERT_NE(outcome.value, nullptr);
  EXPECT_EQ(outcome.value->size(), 20);
  EXPECT_EQ(outcome.version, make_version(get_record().reset_epoch, 0));
  EXPECT_EQ(cluster_->checker.find_write(kShard, rejection.version), nullptr);
}

}  // namespace
}  // namespace coblob::simulator
