// A shard without a spare whose new owner inherits uncommitted entries.
#include "loss_scenario.h"
#include "simulator/cluster_operator.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class TwoMemberScenario : public LossScenario {
 protected:
  static constexpr KeyIndex kWrittenKey = 0;
  static constexpr KeyIndex kStableKey = 1;
  static constexpr KeyIndex kAbsentKey = 2;

  // Leaves only the three members, and voters that accept no replica.
  void SetUp() override {
    config_.keys = {"written", "stable", "absent"};
    start_cluster();
    old_version_ = write_key(writer_, {.key = kWrittenKey});
    stable_version_ = write_key(writer_, {.key = kStableKey});
    drain_nodes({writer_, reader_});
    refuse_spare_requests(spares_);
  }

  // The entry reaches only owner_ and first_backup_.
  Future<WriteOutcome> start_uncommitted_write() {
    partition_nodes({second_backup_}, kPartitionDuration);
    return start_write(first_backup_, {.key = kWrittenKey, .timeout = 2 * kPartitionDuration});
  }

  void expect_versions(NodeId node, Version written_version) {
    run_for(15s);
    EXPECT_EQ(get_record().members.size(), 2);
    expect_readable_version(node, stable_version_, kStableKey);
    expect_readable_version(node, written_version, kWrittenKey);
  }

  void declare_both_members() {
    run_for(10s);
    Node& node = get_daemon(reader_).get_node();
    ASSERT_TRUE(node.declare_destroyed({node.get_node_name(owner_), node.get_node_name(first_backup_)},
                                       /*is_forced=*/false, get_daemon(reader_).read_clock()));
    run_for(10s);
  }

  static constexpr Duration kPartitionDuration = 100s;
  Version old_version_ = 0;
  Version stable_version_ = 0;
};

TEST_F(TwoMemberScenario, WriteIsAcknowledgedOnlyWhenThreeNodesHoldIt) {
  set_etcd_reachable(false);
  const auto write = start_uncommitted_write();
  restart_node(owner_);
  set_etcd_reachable(true);
  run_for(30s);
  const Version published_version = read_version(first_backup_);
  EXPECT_GT(published_version, old_version_);
  EXPECT_FALSE(write.is_ready());
  run_for(kPartitionDuration);
  EXPECT_EQ(finish_write(write), published_version);
}

// Two members commit an inherited entry, and no backfill ends.
class RetainedEntryScenario : public Scenario {
 protected:
  Future<WriteOutcome> commit_with_two_members(const ClientWrite& request) {
    config_.node.max_inline_value_size = 1000;
    start_with_cached_value();
    hold_messages<protocol::BackfillPage>(kAnyNode, kAnyNode);
    MessageHold& appends = hold_messages<protocol::Append>(owner_, second_backup_);
    Future<WriteOutcome> write = start_write(writer_, request);
    appends.wait_for_message();
    run_for(kStepDuration);
    hold_messages<protocol::SpareRequest>(kAnyNode, kAnyNode);
    crash_node(owner_);
    change_members({first_backup_, second_backup_});
    run_for(500ms);
    EXPECT_FALSE(write.is_ready());
    return write;
  }

  void expect_acknowledgement_with_joiner(const ClientWrite& request) {
    const Future<WriteOutcome> write = commit_with_two_members(request);
    MessageHold& appends = hold_messages<protocol::Append>(first_backup_, spares_[0]);
    change_members({first_backup_, second_backup_, spares_[0]});
    run_for(600ms);
    EXPECT_FALSE(write.is_ready());
    appends.stop_holding();
    const Version version = finish_write(write);
    run_for(100ms);
    std::vector<Version> joiner_versions;
    for (const protocol::ReplicaSource& source : get_daemon(spares_[0]).get_node().make_replica_sources())
      source.visit_blobs([&](const protocol::SavedBlob& blob, bool) { joiner_versions.push_back(blob.version); });
    EXPECT_EQ(joiner_versions, std::vector{version});
  }
};

TEST_F(RetainedEntryScenario, WriteInFlightEndsOnceTheJoinerHoldsIt) { expect_acknowledgement_with_joiner({}); }

TEST_F(RetainedEntryScenario, CommitOfAnEarlierOwnerAwaitsTheBackfill) {
  const Future<WriteOutcome> write = commit_with_two_members({});
  change_members({second_backup_, first_backup_});
  run_for(500ms);
  change_members({second_backup_, first_backup_, spares_[0]});
  write_key(reader_);
  run_for(3s);
  EXPECT_FALSE(write.is_ready());
}

TEST_F(RetainedEntryScenario, LargeWriteInFlightEndsOnceTheJoinerHoldsIt) {
  expect_acknowledgement_with_joiner({.value_size = 5000});
}

TEST_F(TwoMemberScenario, RestartWithOneOfThreeVotersCutOffWaitsForThatVoter) {
  drain_nodes(spares_);
  start_uncommitted_write();
  run_for(5s);
  restart_node(owner_);
  run_for(15s);
  EXPECT_EQ(start_read(first_backup_, {.key = kStableKey}).wait_for_outcome().status, Status::kUnavailable);
  run_for(kPartitionDuration);
  expect_readable_version(first_backup_, stable_version_, kStableKey);
  write_key(first_backup_, {.key = kWrittenKey});
}

TEST_F(TwoMemberScenario, CrashOfTheOwnerPublishesNoEntryOfTwoNodes) {
  const auto write = start_uncommitted_write();
  run_for(5s);
  restart_node(owner_);
  expect_versions(first_backup_, old_version_);
  EXPECT_FALSE(write.is_ready());
}

// Only the first owner knows that the entry is unpublished, and it is now a backup.
TEST_F(TwoMemberScenario, HandoverToAFailedMemberLeavesAllKeysReadable) {
  start_uncommitted_write();
  change_members({second_backup_, first_backup_, owner_});
  change_members({first_backup_, owner_});
  expect_versions(owner_, old_version_);
}

TEST_F(TwoMemberScenario, HandoverToAFailedMemberHidesNoAcknowledgedEntry) {
  MessageHold& heartbeats = hold_messages<Heartbeat>(owner_, kAnyNode);
  const Version version = write_key(owner_, {.key = kWrittenKey});
  partition_nodes({second_backup_});
  change_members({second_backup_, first_backup_, owner_});
  change_members({first_backup_, owner_});
  heartbeats.stop_holding();
  expect_versions(owner_, version);
  EXPECT_EQ(read_version(first_backup_, {.is_linearizable = true}), version);
}

TEST_F(TwoMemberScenario, AllKeysStayReadableThroughRestartsOfBothMembers) {
  start_uncommitted_write();
  run_for(5s);
  drain_nodes({owner_});
  const NodeId successor = start_successor(owner_);
  expect_versions(successor, old_version_);
  drain_nodes({first_backup_});
  expect_versions(start_successor(first_backup_), old_version_);
}

TEST_F(TwoMemberScenario, SavedReplicaOfTheOwnerShowsThatAnEntryIsUnpublished) {
  start_uncommitted_write();
  stop_node(owner_);
  expect_versions(restart_from_saved_file(owner_), old_version_);
}

TEST_F(TwoMemberScenario, RolledBackReplicaOfTheOwnerDoesNotHideAnAcknowledgedEntry) {
  MessageHold& replies = hold_messages<AppendReply>(kAnyNode, owner_);
  const auto write = start_write(first_backup_, {.key = kWrittenKey});
  SavedState snapshot = get_daemon(owner_).get_node().export_state(get_daemon(owner_).read_clock());
  snapshot.rolled_back_incarnations = {owner_};
  run_for(1s);
  hold_messages<Heartbeat>(owner_, kAnyNode);
  replies.release_messages();
  finish_write(write);
  partition_nodes({second_backup_});
  crash_node(owner_);
  cluster_->set_saved_file(get_daemon(owner_).get_host(), snapshot);
  start_successor(owner_);
  run_for(15s);
  expect_readable_version(first_backup_, stable_version_, kStableKey);
  EXPECT_NE(start_read(first_backup_, {.key = kWrittenKey}).wait_for_outcome().version, old_version_);
}

TEST_F(TwoMemberScenario, OwnerAndBackupRecoverWithAnUnpublishedEntry) {
  start_uncommitted_write();
  for (const NodeId node : {owner_, first_backup_}) stop_node(node);
  restart_from_saved_file(first_backup_);
  expect_versions(restart_from_saved_file(owner_), old_version_);
}

TEST_F(TwoMemberScenario, BothBackupsRecoverWithAnAcknowledgedEntry) {
  hold_messages<Heartbeat>(owner_, kAnyNode);
  const Version version = write_key(owner_, {.key = kWrittenKey});
  for (const NodeId node : get_record().get_nodes()) stop_node(node);
  restart_from_saved_file(first_backup_);
  expect_versions(restart_from_saved_file(second_backup_), version);
}

// first_backup_ takes over and stops before it has committed the entry, so no saved file names a third holder.
TEST_F(TwoMemberScenario, UndecidedEntryBlocksOnlyItsKey) {
  hold_messages<Heartbeat>(owner_, kAnyNode);
  const Version version = write_key(owner_, {.key = kWrittenKey});
  hold_messages<Append>(first_backup_, kAnyNode);
  stop_node(owner_);
  change_members({first_backup_, second_backup_});
  for (const NodeId node : get_record().get_nodes()) stop_node(node);
  restart_from_saved_file(first_backup_);
  const NodeId node = restart_from_saved_file(second_backup_);
  run_for(15s);
  expect_readable_version(node, stable_version_, kStableKey);
  EXPECT_EQ(start_read(node, {.key = kWrittenKey}).wait_for_outcome().status, Status::kUnavailable);
  const auto list_prefix = [&](const std::string& prefix) {
    Future<ListOutcome> listing(cluster_->context);
    get_daemon(node).submit_list({.prefix = prefix, .limit = 10, .timeout = 1s}, listing.get_callback());
    return listing.wait_for_outcome().status;
  };
  EXPECT_EQ(list_prefix("stable"), Status::kOk);
  EXPECT_EQ(list_prefix(""), Status::kUnavailable);

  start_successor(owner_);
  run_for(5s);
  expect_readable_version(node, version, kWrittenKey);
}

// As above, but owner_ has reported an absence at the version of the entry.
TEST_F(TwoMemberScenario, UndecidedEntryDoesNotLowerTheVersionOfAnAbsence) {
  hold_messages<Heartbeat>(owner_, kAnyNode);
  write_key(owner_, {.key = kWrittenKey});
  const Version version = start_read(second_backup_, {.key = kAbsentKey}).wait_for_outcome().version;
  ASSERT_GT(version, stable_version_);
  hold_messages<Append>(first_backup_, kAnyNode);
  stop_node(owner_);
  change_members({first_backup_, second_backup_});
  for (const NodeId node : get_record().get_nodes()) stop_node(node);
  restart_from_saved_file(first_backup_);
  const NodeId node = restart_from_saved_file(second_backup_);
  run_for(15s);
  ASSERT_EQ(start_read(node, {.key = kWrittenKey}).wait_for_outcome().status, Status::kUnavailable);
  EXPECT_GE(start_read(node, {.key = kAbsentKey}).wait_for_outcome().version, version);
  EXPECT_STREQ(get_status_name(start_read(node, {.key = kAbsentKey, .min_version = version}).wait_for_outcome().status),
               "not_found");
}

// The two members are a majority of the voters, and keep serving reads in their partition.
TEST_F(TwoMemberScenario, DeclarationOfBothMembersNeedsAnAcceptedLoss) {
  drain_nodes(spares_);
  partition_nodes({owner_, first_backup_});
  wait_until([this] { return get_record().members.size() == 2; });
  run_for(1s);
  for (const NodeId member : {owner_, first_backup_}) cluster_->metadata.set_outage(get_daemon(member).get_host(), 1h);
  writer_ = start_successor(writer_);
  reader_ = start_successor(reader_);
  partition_nodes({owner_, first_backup_});
  run_for(10s);
  ClusterOperator cluster_operator(*cluster_);
  const HostIndex host = get_daemon(reader_).get_host();
  const std::vector<HostIndex> member_hosts{get_daemon(owner_).get_host(), get_daemon(first_backup_).get_host()};
  EXPECT_EQ(cluster_operator.declare_destroyed(host, member_hosts, /*is_forced=*/false), Status::kPermissionDenied);
  EXPECT_EQ(start_write(writer_).wait_for_outcome().status, Status::kUnavailable);
  expect_readable_version(owner_, old_version_);

  crash_node(owner_);
  crash_node(first_backup_);
  ASSERT_EQ(cluster_operator.declare_destroyed(host, member_hosts, /*is_forced=*/true), Status::kOk);
  run_for(10s);
  EXPECT_EQ(start_write(writer_).wait_for_outcome().status, Status::kDataLost);
  lose_nodes_and_salvage({});
  expect_salvaged_write(old_version_);
}

// second_backup_ is removed before it learns of the commit.
TEST_F(TwoMemberScenario, AcknowledgedDeleteSurvivesTheDestructionOfBothMembers) {
  MessageHold& replies = hold_messages<AppendReply>(first_backup_, owner_);
  const auto write = start_write(owner_, kDelete);
  partition_nodes({second_backup_}, 5s);
  replies.release_messages();
  finish_write(write);
  ASSERT_EQ(get_record().members.size(), 2);
  for (const NodeId member : {owner_, first_backup_}) cluster_->crash_daemon(get_daemon(member), CrashKind::kHost);
  writer_ = start_successor(writer_);
  reader_ = start_successor(reader_);
  declare_both_members();
  lose_nodes_and_salvage({});
  EXPECT_EQ(read_status(), "not_found");
}

// The two members are new incarnations, so their membership shares no node with that of the entry's source.
TEST_F(TwoMemberScenario, RecoveryKeepsWhatTwoRestartedMembersHaveCommitted) {
  hold_messages<AppendReply>(first_backup_, owner_);
  start_write(owner_, {.key = kStableKey});
  hold_messages<Append>(owner_, first_backup_);
  change_members(get_record().get_nodes());
  run_for(20ms);
  start_write(owner_);
  run_for(400ms);
  for (const NodeId node : {first_backup_, second_backup_, owner_}) stop_node(node);
  const NodeId first = restart_from_saved_file(first_backup_);
  const NodeId second = restart_from_saved_file(second_backup_);
  run_for(15s);
  const Version version = read_version(second, {.is_linearizable = true});
  ASSERT_GT(version, old_version_);

  MessageHold& replies = hold_messages<LogReply>(second, kAnyNode);
  hold_messages<SpareRequest>(second, kAnyNode);
  crash_node(first);
  const NodeId successor = restart_from_saved_file(first);
  const NodeId spare = start_successor(writer_);
  run_for(50ms);
  change_members({successor, second, spare});
  run_for(100ms);
  replies.release_messages();
  EXPECT_EQ(read_version(successor), version);
}

}  // namespace
}  // namespace coblob::simulator
