// When a shard reports data_lost, and what an accepted loss salvages.
#include "loss_scenario.h"
#include <gmock/gmock.h>

#include "protocol/format/record_format.h"
#include "simulator/cluster_operator.h"
#include "simulator/record_forger.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

TEST_F(LossScenario, HolderThatAnswersLateIsAwaited) {
  const Version version = start_with_cached_value();
  MessageHold& late_pages = hold_messages<BackfillPage>(second_backup_, kAnyNode);
  replace_second_backup().stop_holding();
  hold_messages<SpareRequest>(kAnyNode, second_backup_);
  restart_node(owner_);
  restart_node(first_backup_);
  run_for(20s);
  EXPECT_EQ(read_status(), "unavailable");
  accept_data_loss();
  run_for(1s);
  late_pages.stop_holding();
  run_for(10s);
  expect_readable_version(reader_, version);
}

TEST_F(LossScenario, MembersThatStopWithoutEtcdAreAwaited) {
  const Version version = start_with_cached_value();
  set_etcd_reachable(false);
  drain_nodes(get_record().get_nodes());
  run_for(5s);
  set_etcd_reachable(true);
  run_for(20s);
  EXPECT_EQ(read_status(), "unavailable");
  EXPECT_EQ(accept_data_loss(), Status::kPermissionDenied);
  run_for(1s);
  start_successor(second_backup_);
  run_for(20s);
  expect_readable_version(reader_, version);
}

TEST_F(LossScenario, SavedFileIsAwaitedAfterAnotherHostTakesItsName) {
  ++config_.max_host_count;
  const Version version = start_with_cached_value();
  set_etcd_reachable(false);
  restart_node(owner_);
  restart_node(first_backup_);
  drain_nodes({second_backup_});
  run_for(5s);
  set_etcd_reachable(true);
  const NodeId duplicate =
      cluster_->start_daemon(config_.initial_host_count, get_daemon(second_backup_).get_host()).get_id();
  run_for(10s);
  EXPECT_EQ(read_status(), "unavailable");
  EXPECT_EQ(accept_data_loss(), Status::kPermissionDenied);
  drain_nodes({duplicate});
  start_successor(second_backup_);
  run_for(20s);
  expect_readable_version(reader_, version);
}

// A cluster of three nodes: one pauses, the other two crash, and one of those restarts.
TEST_F(LossScenario, RemovedReplicaRecoversWhileOneCrashedMemberStaysDown) {
  config_.initial_host_count = config_.node.expected_node_count = 5;
  const Version version = start_with_cached_value();
  drain_nodes({writer_, reader_});
  get_daemon(second_backup_).get_loop().pause_now(3s);
  wait_until([this] { return get_record().members.size() == 2; });
  crash_node(first_backup_);
  restart_node(owner_);
  run_for(60s);
  // One voter and one successor of three are no quorum.
  EXPECT_EQ(start_read(second_backup_).wait_for_outcome().status, Status::kUnavailable);
  ClusterOperator cluster_operator(*cluster_);
  const std::vector<HostIndex> missing_hosts = cluster_operator.find_missing_voters();
  ASSERT_EQ(missing_hosts, std::vector{get_daemon(first_backup_).get_host()});
  ASSERT_EQ(
      cluster_operator.declare_destroyed(get_daemon(second_backup_).get_host(), missing_hosts, /*is_forced=*/true),
      Status::kOk);
  run_for(10s);
  expect_readable_version(second_backup_, version);
}

// The other voters are a majority, so nothing says that the crashed member has ended.
TEST_F(LossScenario, RestartOfOneOfTwoMembersEndsTheirMembership) {
  config_.initial_host_count = config_.node.expected_node_count = 5;
  const Version version = start_with_cached_value();
  refuse_spare_requests({writer_, reader_});
  get_daemon(second_backup_).get_loop().pause_now(1500ms);
  wait_until([this] { return get_record().members.size() == 2; });
  cluster_->crash_daemon(get_daemon(first_backup_), CrashKind::kHost);
  restart_node(owner_);
  run_for(60s);
  expect_readable_version(second_backup_, version);
}

// The second host fails while the swap that replaces the first is undecided.
TEST_F(LossScenario, LastCompleteReplicaIsCopiedWithoutDelay) {
  config_.node.backfill_delay_min_bytes = 1;
  start_with_cached_value();
  set_etcd_reachable(false);
  cluster_->crash_daemon(get_daemon(first_backup_), CrashKind::kHost);
  run_for(200ms);
  cluster_->crash_daemon(get_daemon(second_backup_), CrashKind::kHost);
  run_for(1500ms);
  set_etcd_reachable(true);
  wait_until([this] { return !get_record().is_fully_replicated(); });
  EXPECT_TRUE(cluster_->context.run_until([this] { return get_record().is_fully_replicated(); }, 3s));
}

// The second joiner copies the tombstone of the first, and then the old value of the removed member.
TEST_F(LossScenario, KeyThatIsDeletedBeforeAndAfterTheBaseOfAJoinerStaysAbsent) {
  start_with_cached_value();
  run_for(100ms);
  MessageHold& pages = replace_second_backup();
  write_key(writer_, kDelete);
  run_for(100ms);
  change_members({owner_, spares_[0], spares_[1]});
  restart_node(first_backup_);
  write_key(writer_);
  write_key(writer_, kDelete);
  run_for(100ms);
  hold_matching_messages([this](const RoutedMessage& routed) {
    return std::holds_alternative<BackfillPage>(routed.message) && routed.destination != spares_[1];
  });
  restart_node(owner_);
  change_members({spares_[1], spares_[0], spares_[2]});
  pages.stop_holding();
  run_for(10s);
  EXPECT_EQ(read_status(), "not_found");
}

TEST_F(LossScenario, SalvageContinuesFromTheNewestRemovedReplica) {
  config_.keys = {"overwritten", "created"};
  start_with_cached_value();
  MessageHold& pages = replace_second_backup();
  const Version salvaged_version = write_key(writer_);
  change_members({owner_, spares_[0], spares_[1]});
  write_key(writer_, {.key = 1});
  const Version lost_version = write_key(writer_);
  EXPECT_EQ(read_version(reader_), lost_version);
  pages.stop_holding();
  cluster_->checker.allow_loss(0);
  cluster_->checker.allow_loss(1);
  lose_nodes_and_salvage(get_record().get_nodes());

  EXPECT_THAT(get_record().salvage_sources, testing::ElementsAre(first_backup_));
  expect_salvaged_write(salvaged_version);
  EXPECT_EQ(read_status(1), "not_found");
  EXPECT_GT(write_key(writer_), lost_version);
}

TEST_F(LossScenario, SalvageKeepsTheWritesOnBothSidesOfAGap) {
  config_.keys = {"old", "lost", "overwritten", "deleted"};
  start_cluster();
  const Version old_version = write_key(writer_);
  for (const KeyIndex key : {2, 3}) write_key(writer_, {.key = key});
  MessageHold& pages = replace_second_backup();
  write_key(writer_, {.key = 1});
  change_members({owner_, first_backup_, spares_[1]});
  const Version new_version = write_key(writer_, {.key = 2});
  write_key(writer_, {.key = 3, .value_size = std::nullopt});
  pages.stop_holding();
  cluster_->checker.allow_loss(1);
  lose_nodes_and_salvage({owner_, first_backup_, spares_[0]});
  EXPECT_THAT(get_record().salvage_sources, testing::ElementsAre(spares_[1], second_backup_));

  // The backups have the salvaged blobs too.
  crash_node(get_record().get_owner());
  expect_salvaged_write(old_version);
  EXPECT_EQ(read_status(1), "not_found");
  expect_salvaged_write(new_version, 2);
  EXPECT_EQ(read_status(3), "not_found");
}

class ReportedLossScenario : public LossScenario {
 protected:
  void expect_lasting_loss() {
    EXPECT_FALSE(cluster_->context.run_until([this] { return !get_record().is_lost; }, 10s));
    EXPECT_EQ(read_status(), "data_lost");
  }

  // Only a joiner survives, which has copied at most one page. Returns the saved file that the first backup could have
  // written.
  protocol::SavedState lose_complete_members(bool delivers_first_page = false) {
    config_.node.rebalance_delay = 1h;
    if (delivers_first_page) {
      config_.keys = {"first", "second"};
      config_.node.max_backfill_page_bytes = 1;
    }
    version_ = start_with_cached_value();
    if (delivers_first_page) write_key(writer_, {.key = 1});
    run_for(1s);
    MessageHold& pages = hold_messages<BackfillPage>(kAnyNode, kAnyNode);
    change_members({owner_, first_backup_, spares_[0]});
    if (delivers_first_page) {
      pages.wait_for_message();
      pages.deliver_first_message();
    }
    run_for(kStepDuration);
    SavedState state = get_daemon(first_backup_).get_node().export_state(get_daemon(first_backup_).read_clock());
    restart_node(owner_);
    restart_node(second_backup_);
    crash_node(first_backup_);
    pages.stop_holding();
    run_for(5s);
    RecoveryChecks(*cluster_).declare_destroyed({get_daemon(first_backup_).get_host()});
    run_for(10s);
    EXPECT_EQ(read_status(), "data_lost");
    return state;
  }

  // The new owner has asked no holder yet.
  void replace_owner() {
    std::vector<NodeId> members = get_record().get_nodes();
    members.front() = (NodeSet(spares_) - NodeSet(members)).to_vector().front();
    change_members(members);
  }

  Version version_ = 0;
};

TEST_F(ReportedLossScenario, NewBackupDoesNotWithdrawTheLoss) {
  lose_complete_members();
  const Epoch epoch = get_record().epoch;
  restart_node(get_record().members.back().node);
  expect_lasting_loss();
  EXPECT_GT(get_record().epoch, epoch);
}

TEST_F(ReportedLossScenario, NewBackupDoesNotWithdrawTheLossAfterAPartialBackfill) {
  lose_complete_members(/*delivers_first_page=*/true);
  ASSERT_EQ(get_record().get_owner(), spares_[0]);
  ASSERT_EQ(get_daemon(spares_[0]).get_status().replica_blob_count, 1U);
  const Epoch epoch = get_record().epoch;
  restart_node(get_record().members.back().node);
  expect_lasting_loss();
  EXPECT_GT(get_record().epoch, epoch);
}

TEST_F(ReportedLossScenario, ReturningReplicaEndsTheLossAfterAPartialBackfill) {
  SavedState state = lose_complete_members(/*delivers_first_page=*/true);
  cluster_->set_saved_file(get_daemon(first_backup_).get_host(), std::move(state));
  start_successor(first_backup_);
  run_for(10s);
  expect_readable_version(reader_, version_);
}

TEST_F(ReportedLossScenario, NewOwnerDoesNotWithdrawTheLoss) {
  lose_complete_members();
  MessageHold& pages = hold_messages<BackfillPage>(kAnyNode, kAnyNode);
  replace_owner();
  expect_lasting_loss();
  pages.stop_holding();
  expect_lasting_loss();
}

TEST_F(ReportedLossScenario, NewOwnerAwaitsASilentHolder) {
  lose_complete_members();
  get_daemon(get_record().get_owner()).get_loop().pause_now(1h);
  replace_owner();
  run_for(10s);
  EXPECT_EQ(read_status(), "unavailable");
}

TEST_F(ReportedLossScenario, ReturningReplicaEndsTheLoss) {
  SavedState state = lose_complete_members();
  cluster_->set_saved_file(get_daemon(first_backup_).get_host(), std::move(state));
  start_successor(first_backup_);
  run_for(10s);
  expect_readable_version(reader_, version_);
}

TEST_F(LossScenario, SalvageWaitsForASavedFile) {
  const Version version = start_with_cached_value();
  run_for(1s);
  MessageHold& pages = replace_second_backup();
  drain_nodes({second_backup_});
  pages.stop_holding();
  for (const NodeId node : get_record().get_nodes()) restart_node(node);
  run_for(10s);
  EXPECT_EQ(accept_data_loss(), Status::kPermissionDenied);
  const NodeId successor = start_successor(second_backup_);
  lose_nodes_and_salvage({});
  EXPECT_THAT(get_record().salvage_sources, testing::ElementsAre(successor));
  expect_salvaged_write(version);
}

TEST_F(LossScenario, SalvageOmitsAWriteWhoseRetryFailed) {
  const Version version = start_with_cached_value();
  run_for(100ms);  // The backups learn of the commit, so that the joiner needs a backfill.
  MessageHold& appends = hold_messages<Append>(owner_, kAnyNode);
  const auto write = start_write(writer_, {.condition = WriteCondition::kIfVersion, .expected_version = version});
  MessageHold& retries = hold_messages<WriteRequest>(writer_, kAnyNode);
  MessageHold& pages = hold_messages<BackfillPage>(kAnyNode, kAnyNode);
  change_members({first_backup_, second_backup_, spares_[0]});
  write_key(first_backup_);
  retries.stop_holding();
  EXPECT_EQ(write.wait_for_outcome().status, Status::kVersionMismatch);

  appends.stop_holding();
  pages.stop_holding();
  cluster_->checker.allow_loss(0);
  lose_nodes_and_salvage(get_record().get_nodes());
  EXPECT_THAT(get_record().salvage_sources, testing::ElementsAre(owner_));
  expect_salvaged_write(version);
}

class RefusedPutScenario : public LossScenario {
 protected:
  void SetUp() override {
    version_ = start_with_cached_value();
    run_for(100ms);
    set_quota(1 << 20);
  }

  void set_quota(uint64_t quota_bytes) {
    const Future<WriteOutcome> future(cluster_->context);
    Client client(*cluster_, get_daemon(reader_).get_host());
    client.update_policy(config_.keys[0], Policy{.quota_bytes = quota_bytes}, kDefaultTimeout, future.get_callback());
    ASSERT_EQ(future.wait_for_outcome().status, Status::kOk);
  }

  // The put does not reach new_members, which refuse its retry.
  void refuse_put(const std::vector<NodeId>& new_members) {
    std::vector<MessageHold*> holds;
    holds.reserve(new_members.size() + 1);
    for (const NodeId node : new_members) holds.push_back(&hold_messages<Append>(owner_, node));
    const auto put = start_write(writer_, {.value_size = 1500});
    MessageHold& retries = hold_messages<WriteRequest>(writer_, kAnyNode);
    holds.push_back(&hold_messages<BackfillPage>(kAnyNode, kAnyNode));
    change_members(new_members);
    set_quota(1024);
    retries.stop_holding();
    ASSERT_EQ(put.wait_for_outcome().status, Status::kOutcomeUnknown);
    for (MessageHold* hold : holds) hold->stop_holding();
    cluster_->checker.allow_loss(0);
  }

  Version version_ = 0;
};

TEST_F(RefusedPutScenario, SalvageOmitsARefusedPutOfAFormerOwner) {
  refuse_put({first_backup_, second_backup_, spares_[0]});
  lose_nodes_and_salvage(get_record().get_nodes());
  expect_salvaged_write(version_);
}

// The log of that backup is the same after an acknowledged put, which the salvage must keep.
TEST_F(RefusedPutScenario, RefusedPutThatAFormerBackupHasEndsWithAnUnknownOutcome) {
  refuse_put({second_backup_, spares_[0], spares_[1]});
  std::vector<NodeId> lost_nodes = get_record().get_nodes();
  lost_nodes.push_back(owner_);
  lose_nodes_and_salvage(lost_nodes);
  const ReadOutcome outcome = start_read(reader_).wait_for_outcome();
  ASSERT_NE(outcome.value, nullptr);
  EXPECT_EQ(outcome.value->size(), 1500);
}

// A spare consents to replace the first backup and crashes, while the shard counts as fully replicated. The other two
// members crash when etcd applies the owner's swap.
class CrashedSpareScenario : public LossScenario {
 protected:
  void expect_recovery_after(const std::function<void()>& start_replacement) {
    const Version version = start_with_cached_value();
    std::optional<RoutedMessage> consent;
    MessageHold& consents = hold_matching_messages([&](const RoutedMessage& routed) {
      if (std::holds_alternative<SpareReply>(routed.message)) consent = routed;
      return std::holds_alternative<SpareReply>(routed.message);
    });
    start_replacement();
    wait_until([&] { return consent.has_value(); });
    consents.stop_holding();
    ASSERT_TRUE(get_record().is_fully_replicated());
    const NodeId spare = consent.value().origin;
    cluster_->crash_daemon(get_daemon(spare), CrashKind::kHost);
    deliver_message(*cluster_, consent.value());
    wait_until([this] { return !get_record().is_fully_replicated(); });
    run_for(kStepDuration);
    restart_node(owner_);
    restart_node(second_backup_);
    start_successor(spare);
    run_for(30s);
    if (!get_daemon(first_backup_).is_running()) start_successor(first_backup_);
    run_for(10s);
    expect_readable_version(reader_, version);
  }
};

TEST_F(CrashedSpareScenario, MoveSurvivesTheCrashOfItsSpare) {
  expect_recovery_after([this] { cluster_->drain_daemon(get_daemon(first_backup_)); });
}

TEST_F(CrashedSpareScenario, ReplacementOfAPausedMemberSurvivesTheCrashOfItsSpare) {
  expect_recovery_after([this] { get_daemon(first_backup_).get_loop().pause_now(5s); });
}

// A firewall rejects one connection to a running member.
TEST_F(CrashedSpareScenario, ReplacementAfterARefusedConnectionSurvivesTheCrashOfItsSpare) {
  expect_recovery_after([this] {
    // Any frame from the member would end the suspicion, and one can arrive just before the consent.
    const TrueTime end_time = get_time() + 100ms;
    hold_matching_messages([=, this](const RoutedMessage& routed) {
      return routed.origin == first_backup_ && routed.destination == owner_ && get_time() < end_time;
    });
    get_daemon(owner_).deliver_refusal(first_backup_);
  });
}

// etcd applies a swap that names a spare which has stopped since its consent.
class LateSwapScenario : public LossScenario {
 protected:
  void SetUp() override {
    version_ = start_with_cached_value();
    const ShardUpdate current = cluster_->get_assignment(kShard).update;
    late_swap_ = encode_record(
        ShardUpdate{kShard, current.revision, current.record.make_successor({owner_, second_backup_, spares_[0]})});
  }

  void drain_spare_twice() {
    drain_nodes({spares_[0]});
    const NodeId successor = start_successor(spares_[0]);
    run_for(200ms);
    drain_nodes({successor});
  }

  void crash_members_and_apply_swap() {
    crash_node(owner_);
    crash_node(second_backup_);
    ASSERT_TRUE(append_record(*cluster_, late_swap_));
    run_for(30s);
  }

  Version version_ = 0;
  MetadataItem late_swap_;
};

TEST_F(LateSwapScenario, SpareStopsCleanlyTwice) {
  drain_spare_twice();
  crash_members_and_apply_swap();
  expect_readable_version(reader_, version_);
}

TEST_F(LateSwapScenario, SpareRestartsCleanlyTwice) {
  drain_spare_twice();
  start_successor(spares_[0]);
  run_for(200ms);
  crash_members_and_apply_swap();
  expect_readable_version(reader_, version_);
}

TEST_F(LateSwapScenario, NamedSpareRestartsCleanlyTwelveTimes) {
  drain_nodes({spares_[0]});
  const HostIndex holder_host = get_daemon(first_backup_).get_host();
  cluster_->network.isolate_host(holder_host, 200s);
  cluster_->metadata.set_outage(holder_host, 200s);
  crash_members_and_apply_swap();
  for (int count = 0; count < 12; ++count) {
    const NodeId successor = start_successor(spares_[0]);
    run_for(200ms);
    drain_nodes({successor});
  }
  ASSERT_EQ(read_status(), "unavailable");
  start_successor(spares_[0]);
  run_for(200s);
  expect_readable_version(reader_, version_);
}

TEST_F(LateSwapScenario, SpareDrainsWhileItCannotReachEtcd) {
  cluster_->metadata.set_outage(get_daemon(spares_[0]).get_host(), 1h);
  drain_nodes({spares_[0]});
  crash_members_and_apply_swap();
  EXPECT_EQ(read_status(), "unavailable");
  EXPECT_EQ(accept_data_loss(), Status::kPermissionDenied);
  run_for(5s);
  set_etcd_reachable(true);
  start_successor(spares_[0]);
  run_for(30s);
  expect_readable_version(reader_, version_);
}

TEST_F(LateSwapScenario, OneCrashAndTwoDrainsWithoutEtcd) {
  set_etcd_reachable(false);
  crash_node(spares_[0]);
  drain_nodes({owner_, second_backup_});
  run_for(1s);
  ASSERT_TRUE(append_record(*cluster_, late_swap_));
  set_etcd_reachable(true);
  run_for(30s);
  EXPECT_EQ(read_status(), "unavailable");
  start_successor(owner_);
  run_for(30s);
  expect_readable_version(reader_, version_);
}

// The last two members are owner_ and the successor of first_backup_, whose saved replica is therefore no third copy.
TEST_F(LossScenario, RecoveryDoesNotAwaitThePredecessorOfALostMember) {
  const Version version = start_with_cached_value();
  MessageHold& spare_requests = hold_messages<protocol::SpareRequest>(kAnyNode, kAnyNode);
  stop_node(first_backup_);
  const NodeId successor = restart_from_saved_file(first_backup_);
  run_for(1s);
  protocol::ShardRecord record = get_record().make_successor({owner_, successor});
  record.successions = {{first_backup_, successor}};
  store_record(record);
  run_for(1s);
  ASSERT_EQ(get_record().get_nodes(), record.get_nodes());

  crash_node(successor);
  cluster_->delete_saved_file(get_daemon(successor).get_host());
  start_successor(successor);
  restart_node(owner_);
  spare_requests.stop_holding();
  run_for(20s);
  expect_readable_version(writer_, version);
}

}  // namespace
}  // namespace coblob::simulator
