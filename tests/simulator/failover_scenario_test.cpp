// Races around changes of a shard's members. mutations.toml names the rule that each one tests.
#include <gmock/gmock.h>

#include "scenario.h"
#include "simulator/record_forger.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class FailoverScenario : public Scenario {
 protected:
  Version start_without_etcd() {
    const Version version = start_with_cached_value();
    set_etcd_reachable(false);
    return version;
  }

  void expect_version_after_two_crashes(Version version) {
    crash_node(owner_);
    crash_node(first_backup_);
    set_etcd_reachable(true);
    const ReadOutcome outcome = start_read(writer_).wait_for_outcome();
    EXPECT_STREQ(get_status_name(outcome.status), "ok");
    EXPECT_EQ(outcome.version, version);
  }
};

TEST_F(FailoverScenario, NewOwnerOutwaitsTheLeasesOfTheOldOne) {
  start_with_cached_value();
  partition_nodes({reader_}, 2s);
  crash_node(owner_);
  write_key(writer_, kDelete);
  EXPECT_EQ(start_read(reader_).wait_for_outcome().status, Status::kNotFound);
}

TEST_F(FailoverScenario, NewOwnerOutwaitsASharerThatKeepsItsReadLease) {
  start_with_cached_value();
  cluster_->metadata.set_outage(get_daemon(reader_).get_host(), 1h);
  MessageHold& records = hold_records(reader_);
  crash_node(owner_);
  write_key(writer_, kDelete);
  records.stop_holding();
  EXPECT_EQ(start_read(reader_).wait_for_outcome().status, Status::kNotFound);
}

// reader_ misses the new term, and keeps getting the lease reports of the former owner.
TEST_F(FailoverScenario, FormerOwnerGrantsNoLeaseOfItsTerm) {
  start_with_cached_value();
  set_etcd_reachable(false);
  hold_records(reader_);
  hide_revocations();
  change_members({first_backup_, owner_, second_backup_});
  write_key(first_backup_);
  EXPECT_EQ(get_daemon(reader_).get_cache().find_readable_entry(0), nullptr);
}

// The backups do not know that the write has committed, and the new owner cannot commit it.
TEST_F(FailoverScenario, NewOwnerServesNoStateBeforeAnInheritedEntry) {
  start_with_cached_value();
  set_etcd_reachable(false);
  hold_messages<protocol::Heartbeat>(owner_, kAnyNode);
  const Version version = write_key(owner_);
  MessageHold& replies = hold_messages<protocol::AppendReply>(spares_[0], first_backup_);
  crash_node(owner_);
  change_members({first_backup_, second_backup_, spares_[0]});
  run_for(200ms);
  const auto read = start_read(first_backup_);
  run_for(200ms);
  replies.release_messages();
  EXPECT_EQ(read.wait_for_outcome().version, version);
}

TEST_F(FailoverScenario, RestartedDaemonIgnoresStaleRecords) {
  config_.node.cluster.ownership_lease = 2s;
  const Version old_version = start_without_etcd();
  const HostIndex host = get_daemon(reader_).get_host();
  hold_records(owner_);
  change_members({first_backup_, second_backup_, reader_});
  start_write(first_backup_);
  EXPECT_GT(read_version(reader_), old_version);

  cluster_->metadata.set_outage(host, {});
  // The miss makes the worker attach to the new daemon.
  get_daemon(reader_).get_cache().evict_entry(0);
  restart_node(reader_);
  const ReadOutcome outcome = start_read(reader_, {.timeout = 1s}).wait_for_outcome();
  EXPECT_NE(outcome.version, old_version);
}

TEST_F(FailoverScenario, AbsenceIsOlderThanAWritePreparedInThePreviousEpoch) {
  start_cluster();
  MessageHold& replies = hold_messages<AppendReply>(kAnyNode, owner_);
  const auto write = start_write(writer_);
  change_members(get_record().get_nodes());
  const Version absence_version = read_version(reader_);
  replies.release_messages();
  EXPECT_GT(finish_write(write), absence_version);
}

TEST_F(FailoverScenario, LateOwnershipGrantDoesNotReviveADeposedOwner) {
  start_with_cached_value();
  MessageHold& grants = hold_messages<Heartbeat>(kAnyNode, owner_);
  run_for(100ms);
  partition_nodes({owner_});
  cluster_->metadata.set_outage(get_daemon(owner_).get_host(), 1h);
  get_daemon(owner_).get_loop().pause_now(10s);
  grants.release_messages();
  write_key(writer_);
  EXPECT_EQ(start_read(owner_, {.timeout = 1s}).wait_for_outcome().status, Status::kUnavailable);
}

TEST_F(FailoverScenario, OrderedAttemptIsNeverReportedAsRefused) {
  const Version old_version = start_without_etcd();
  MessageHold& requests = hold_messages<WriteRequest>(writer_, kAnyNode);
  hold_messages<WriteReply>(kAnyNode, writer_);
  const auto write = start_write(writer_, {.timeout = 200ms});
  requests.deliver_first_message();
  run_for(170ms);
  change_members({first_backup_, owner_, second_backup_});
  requests.deliver_first_message();
  EXPECT_EQ(write.wait_for_outcome().status, Status::kOutcomeUnknown);
  EXPECT_GT(read_version(reader_), old_version);
}

TEST_F(FailoverScenario, RebuildingOwnerOutwaitsLeasesThatItNeverGranted) {
  start_without_etcd();
  partition_nodes({owner_, reader_});
  change_members({spares_[0], first_backup_, spares_[1]});
  write_key(spares_[0]);
  EXPECT_EQ(start_read(reader_, {.timeout = 1s}).wait_for_outcome().status, Status::kUnavailable);
}

TEST_F(FailoverScenario, JoinerAcknowledgesOnlyWithTheBytes) {
  config_.node.max_inline_value_size = 4;
  start_without_etcd();
  hold_messages<Append>(owner_, second_backup_);
  const auto write = start_write(writer_);
  run_for(50ms);
  EXPECT_FALSE(write.is_ready());
  change_members({owner_, first_backup_, spares_[0]});
  expect_version_after_two_crashes(finish_write(write));
}

TEST_F(FailoverScenario, BackupDropsEntriesThatTheNewOwnerLacks) {
  start_without_etcd();
  hold_messages<Append>(owner_, first_backup_);
  start_write(owner_);
  crash_node(owner_);
  change_members({first_backup_, second_backup_, spares_[0]});
  const Version version = write_key(first_backup_);
  change_members({second_backup_, first_backup_, spares_[0]});
  EXPECT_EQ(read_version(second_backup_), version);
}

TEST_F(FailoverScenario, RebuildSourceStopsAcceptingOlderEpochs) {
  const Version old_version = start_without_etcd();
  change_members({spares_[0], spares_[1], spares_[2]});
  EXPECT_EQ(read_version(spares_[0]), old_version);
  const Version version = write_key(owner_);
  EXPECT_EQ(read_version(spares_[0]), version);
}

TEST_F(FailoverScenario, RebuildPrefersTheNewestEpochToTheLongestLog) {
  config_.keys = {"k", "abandoned"};
  start_without_etcd();
  hold_messages<Append>(owner_, kAnyNode);
  for (int count = 0; count < 3; ++count) start_write(owner_, {.key = 1, .timeout = 1ms});
  change_members({first_backup_, second_backup_, spares_[0]});
  const Version version = write_key(first_backup_);

  MessageHold& longest_log = hold_messages<LogReply>(owner_, kAnyNode);
  MessageHold& other_logs = hold_messages<LogReply>(kAnyNode, kAnyNode);
  change_members({spares_[1], spares_[2], spares_[3]});
  run_for(100ms);
  longest_log.release_messages();
  other_logs.release_messages();
  EXPECT_EQ(read_version(spares_[1]), version);
  EXPECT_EQ(start_read(spares_[1], {.key = 1}).wait_for_outcome().status, Status::kNotFound);
}

TEST_F(FailoverScenario, BrieflyUnreachableReplicasAreNotReportedAsLost) {
  const Version version = start_with_cached_value();
  for (const NodeId member : get_record().get_nodes()) get_daemon(member).get_loop().pause_now(4s);
  change_members({spares_[0], spares_[1], spares_[2]});
  EXPECT_EQ(read_version(spares_[0]), version);
}

TEST_F(FailoverScenario, RemovedReplicaRecoversAfterOneCrashAndOneLostDisk) {
  const Version version = start_with_cached_value();
  set_etcd_reachable(false);

  Daemon& stopped_daemon = get_daemon(first_backup_);
  const HostIndex host = stopped_daemon.get_host();
  stopped_daemon.get_loop().post_handler([&stopped_daemon](Time now) { stopped_daemon.get_node().stop(now); });
  run_for(2s);
  ASSERT_TRUE(cluster_->has_saved_file(host));
  change_members({owner_, second_backup_});
  cluster_->metadata.set_outage(host, 0h);
  const NodeId successor = cluster_->start_daemon(host).get_id();
  run_for(1s);
  ShardRecord record = get_record().make_successor({owner_, successor});
  record.successions = {{first_backup_, successor}};
  store_record(record);
  run_for(1s);

  crash_node(successor);
  cluster_->delete_saved_file(host);
  cluster_->start_daemon(host);
  restart_node(owner_);
  set_etcd_reachable(true);
  run_for(20s);
  EXPECT_EQ(read_version(writer_), version);
}

TEST_F(FailoverScenario, SavedStateOfAnotherClusterChangesNoRecord) {
  start_cluster();
  const HostIndex host = get_daemon(spares_[0]).get_host();
  const protocol::RecordPosition position = read_etcd_log(cluster_->metadata)->get_newest_position();
  crash_node(spares_[0]);
  cluster_->set_saved_file(host, {get_daemon(owner_).get_status().cluster_id + 1, {owner_}});
  cluster_->start_daemon(host);
  run_for(1s);
  EXPECT_EQ(read_etcd_log(cluster_->metadata)->get_newest_position(), position);
  EXPECT_TRUE(cluster_->has_saved_file(host));
  EXPECT_THAT(cluster_->find_running_daemon(host)->get_status().wait_reason,
              testing::HasSubstr("but etcd holds cluster"));
}

TEST_F(FailoverScenario, NewOwnerDeletesExpiredBlobsBeforeItsFirstRead) {
  start_without_etcd();
  write_key(writer_, {.time_to_live = 300ms});
  run_for(200ms);
  crash_node(owner_);
  run_for(1s);
  MessageHold& replies = hold_messages<AppendReply>(kAnyNode, first_backup_);
  change_members({first_backup_, second_backup_, spares_[0]});
  run_for(100ms);
  const auto read = start_read(first_backup_);
  replies.release_messages();
  EXPECT_EQ(read.wait_for_outcome().status, Status::kNotFound);
}

TEST_F(FailoverScenario, LateRecordDoesNotEraseARejoinedReplica) {
  start_without_etcd();
  change_members({owner_, first_backup_, spares_[0]});
  run_for(200ms);
  ShardRecord replicated = get_record().make_successor(get_record().get_nodes());
  replicated.history.clear();
  const ShardUpdate removal = store_record(replicated);
  change_members({owner_, first_backup_, second_backup_});
  run_for(200ms);
  const Version version = write_key(owner_);
  deliver_message(*cluster_, {owner_, second_backup_, removal});
  expect_version_after_two_crashes(version);
}

class BackfillDelayScenario : public Scenario {
 protected:
  void SetUp() override {
    config_.node.backfill_delay_min_bytes = 1;
    start_with_cached_value();
  }

  void expect_replacement_without_backfill(NodeId paused_member) {
    hold_matching_messages([this](const RoutedMessage& routed) {
      if (std::holds_alternative<BackfillRequest>(routed.message)) ++backfill_request_count_;
      return false;
    });
    get_daemon(paused_member).get_loop().pause_now(10s);
    run_for(2s);
    EXPECT_FALSE(get_record().has_member(paused_member));
    EXPECT_EQ(backfill_request_count_, 0);
  }

 private:
  int backfill_request_count_ = 0;
};

TEST_F(BackfillDelayScenario, JoinerWaitsForAPausedBackup) { expect_replacement_without_backfill(second_backup_); }
TEST_F(BackfillDelayScenario, JoinerWaitsForAPausedOwner) { expect_replacement_without_backfill(owner_); }

TEST_F(FailoverScenario, AppendIsRepeatedAsSoonAsItsBackupAnswersAgain) {
  start_cluster();
  set_etcd_reachable(false);
  partition_nodes({first_backup_}, 1s);
  const auto write = start_write(writer_);
  run_for(1200ms);
  EXPECT_TRUE(write.is_ready());
  finish_write(write);
}

}  // namespace
}  // namespace coblob::simulator
