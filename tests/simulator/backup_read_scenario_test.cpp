// A backup answers the misses that its owner leaves waiting.
#include "scenario.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class BackupReadScenario : public Scenario {
 protected:
  // Only first_backup_ hears the requests of reader_.
  void SetUp() override {
    start_cluster();
    set_etcd_reachable(false);
    old_version_ = write_key(writer_);
    wait_for_heartbeats();
    hold_messages<BackupReadRequest>(reader_, second_backup_);
  }

  void wait_for_heartbeats() { run_for(100ms); }
  void hold_fetches() { hold_messages<FetchRequest>(reader_, kAnyNode); }
  Status get_read_status() { return start_read(reader_, {.timeout = 200ms}).wait_for_outcome().status; }

  void hide_records_from(NodeId node) {
    hold_records(node);
    hold_messages<RemovalNotice>(kAnyNode, node);
  }

  void remove_first_backup_unnoticed(NodeId owner, NodeId other_backup) {
    hide_records_from(first_backup_);
    hide_records_from(reader_);
    hold_fetches();
    change_members({owner, other_backup, spares_[0]});
  }

  void add_joiner_without_backfill() {
    hold_messages<BackfillRequest>(kAnyNode, kAnyNode);
    const ShardUpdate update = store_record(get_record().make_successor({owner_, spares_[0], second_backup_}));
    deliver_message(*cluster_, {.origin = owner_, .destination = reader_, .message = update});
  }

  Version old_version_ = 0;
};

TEST_F(BackupReadScenario, MissDoesNotWaitForAPausedOwner) {
  get_daemon(owner_).get_loop().pause_now(600ms);
  EXPECT_EQ(read_version(reader_, {.timeout = 150ms}), old_version_);
  EXPECT_EQ(start_read(reader_, {.is_linearizable = true, .timeout = 100ms}).wait_for_outcome().status,
            Status::kUnavailable);
  run_for(700ms);
  EXPECT_NE(get_daemon(reader_).get_cache().find_readable_entry(0), nullptr);
}

TEST_F(BackupReadScenario, JoinerDoesNotAnswerForAKeyThatItLacks) {
  add_joiner_without_backfill();
  wait_for_heartbeats();
  hold_fetches();
  EXPECT_EQ(get_read_status(), Status::kUnavailable);
}

TEST_F(BackupReadScenario, JoinerAnswersForAKeyThatWasWrittenSinceItJoined) {
  add_joiner_without_backfill();
  const Version version = write_key(writer_);
  wait_for_heartbeats();
  hold_fetches();
  EXPECT_EQ(read_version(reader_, {.timeout = 200ms}), version);
}

using RemovedBackupScenario = Scenario;

// A round of the next term refills the cache of a removed backup, which still answers misses of the previous term.
TEST_F(RemovedBackupScenario, RemovedBackupServesNoOlderValueAfterARefillOfTheNextTerm) {
  config_.node.refill = true;
  transfers_directories_ = true;
  start_cluster();
  const Version old_version = write_key(writer_);
  run_for(100ms);
  read_version(second_backup_);
  set_etcd_reachable(false);
  MessageHold& messages = hold_matching_messages([this](const RoutedMessage& routed) {
    return routed.destination == second_backup_ && !std::holds_alternative<protocol::Invalidation>(routed.message);
  });
  change_members({first_backup_, owner_, spares_[0]});
  start_write(first_backup_);
  run_for(kStepDuration);
  const Version refilled_version = read_version(second_backup_);
  ASSERT_GT(refilled_version, old_version);
  get_daemon(second_backup_).get_cache().evict_entry(0);
  auto read = start_read(second_backup_);
  run_for(kStepDuration);
  messages.release_messages();
  EXPECT_EQ(read.wait_for_outcome().version, refilled_version);
}

TEST_F(BackupReadScenario, SuccessorAnswersBeforeTheFormerOwner) {
  get_daemon(owner_).get_loop().pause_now(600ms);
  change_members({first_backup_, owner_, second_backup_});
  EXPECT_EQ(start_read(reader_, {.is_linearizable = true, .timeout = 50ms}).wait_for_outcome().status,
            Status::kUnavailable);
  EXPECT_EQ(read_version(reader_, {.timeout = 150ms}), old_version_);
}

TEST_F(BackupReadScenario, LeaseOutlastsTheReplacementOfTheOtherBackup) {
  hold_fetches();
  hold_messages<Heartbeat>(owner_, first_backup_);
  change_members({owner_, first_backup_, spares_[0]});
  wait_for_heartbeats();
  EXPECT_EQ(read_version(reader_, {.timeout = 100ms}), old_version_);
}

TEST_F(BackupReadScenario, SuccessorAnswersThroughFurtherRecords) {
  hold_messages<Heartbeat>(owner_, first_backup_);
  change_members({owner_, first_backup_, spares_[0]});
  wait_for_heartbeats();
  get_daemon(owner_).get_loop().pause_now(600ms);
  change_members({first_backup_, owner_, spares_[0]});
  change_members({first_backup_, owner_, spares_[1]});
  EXPECT_EQ(read_version(reader_, {.timeout = 150ms}), old_version_);
}

TEST_F(BackupReadScenario, AnswerToAnEarlierRemovalEndsNoLaterLease) {
  change_members({owner_, second_backup_, spares_[0]});
  run_for(500ms);
  change_members({owner_, second_backup_, first_backup_});
  run_for(500ms);
  change_members({owner_, first_backup_, second_backup_});
  hold_messages<Heartbeat>(owner_, first_backup_);
  const Epoch known_epoch = get_record().epoch;
  remove_first_backup_unnoticed(owner_, second_backup_);
  run_for(kStepDuration);
  deliver_message(*cluster_, {first_backup_, owner_, RemovalAnswer{kShard, known_epoch}});
  EXPECT_EQ(read_version(reader_), old_version_);
  write_key(writer_);
  EXPECT_EQ(get_read_status(), Status::kUnavailable);
}

TEST_F(BackupReadScenario, TimelyOwnerCausesNoRequest) {
  read_version(reader_);
  wait_for_heartbeats();
  EXPECT_EQ(get_daemon(reader_).get_status().counters.backup_read_requests, 0U);
}

TEST_F(BackupReadScenario, KeyWithAnUncommittedEntryIsNotServed) {
  hold_fetches();
  hold_messages<Heartbeat>(owner_, first_backup_);
  write_key(writer_);
  EXPECT_EQ(get_read_status(), Status::kUnavailable);
}

TEST_F(BackupReadScenario, RequestWaitsUntilTheEntryIsKnownToBeCommitted) {
  hold_fetches();
  MessageHold& heartbeats = hold_messages<Heartbeat>(owner_, first_backup_);
  const Version version = write_key(writer_);
  const auto read = start_read(reader_, {.timeout = 400ms});
  run_for(300ms);
  for (int index = 0; index < 3; ++index) heartbeats.deliver_first_message();
  EXPECT_EQ(read.wait_for_outcome().version, version);
}

TEST_F(BackupReadScenario, ExpiredBlobIsNotServed) {
  write_key(writer_, {.time_to_live = 200ms});
  wait_for_heartbeats();
  get_daemon(owner_).get_loop().pause_now(1s);
  run_for(200ms);
  EXPECT_EQ(get_read_status(), Status::kUnavailable);
}

TEST_F(BackupReadScenario, ReplyIsNotCached) {
  hold_fetches();
  EXPECT_EQ(read_version(reader_), old_version_);
  const Version version = write_key(writer_);
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(BackupReadScenario, ReplyAnswersNoLaterRead) {
  hold_fetches();
  MessageHold& replies = hold_messages<BackupReadReply>(first_backup_, reader_);
  const auto first_read = start_read(reader_);
  replies.wait_for_message();
  write_key(writer_);
  const auto later_read = start_read(reader_);
  replies.deliver_first_message();
  EXPECT_EQ(first_read.wait_for_outcome().version, old_version_);
  EXPECT_FALSE(later_read.is_ready());
}

TEST_F(BackupReadScenario, OlderReplyOfTheOwnerIsNotCached) {
  MessageHold& fills = hold_messages<FetchReply>(owner_, reader_);
  MessageHold& requests = hold_messages<BackupReadRequest>(reader_, first_backup_);
  hold_messages<Invalidation>(kAnyNode, reader_);
  const auto read = start_read(reader_);
  start_write(writer_);
  wait_for_heartbeats();
  requests.wait_for_message();
  requests.release_messages();
  EXPECT_GT(read.wait_for_outcome().version, old_version_);
  fills.deliver_first_message();
  run_for(kStepDuration);
  EXPECT_EQ(get_daemon(reader_).get_cache().find_readable_entry(0), nullptr);
}

TEST_F(BackupReadScenario, ReplyDropsAnOlderCopy) {
  read_version(reader_);
  hold_fetches();
  hold_messages<Invalidation>(kAnyNode, reader_);
  start_write(writer_);
  wait_for_heartbeats();
  EXPECT_GT(read_version(reader_, {.min_version = old_version_ + 1}), old_version_);
  EXPECT_EQ(get_daemon(reader_).get_cache().find_readable_entry(0), nullptr);
}

class BackupRefillScenario : public BackupReadScenario {
 protected:
  BackupRefillScenario() { config_.node.refill = true; }

  // Makes reader_ get a write from a backup while it has an older copy. Returns the hold of its invalidation.
  MessageHold& read_newer_value(const ClientWrite& request = {}) {
    read_version(reader_);
    hold_fetches();
    MessageHold& invalidations = hold_messages<Invalidation>(kAnyNode, reader_);
    start_write(writer_, request);
    wait_for_heartbeats();
    new_version_ = read_version(reader_, {.min_version = old_version_ + 1});
    return invalidations;
  }

  Version get_cached_version() {
    const CacheEntry* entry = get_daemon(reader_).get_cache().find_readable_entry(0);
    return entry != nullptr ? entry->version : 0;
  }

  Version new_version_ = 0;
};

TEST_F(BackupRefillScenario, ReplyReplacesAnOlderCopyAndStaysTracked) {
  MessageHold& invalidations = read_newer_value();
  EXPECT_EQ(get_cached_version(), new_version_);
  invalidations.release_messages();
  run_for(kStepDuration);
  const Version version = write_key(writer_);
  EXPECT_EQ(get_cached_version(), version);
}

TEST_F(BackupRefillScenario, ReplyWithATimeToLiveDropsAnOlderCopy) {
  read_newer_value({.time_to_live = 1h});
  EXPECT_EQ(get_cached_version(), 0);
}

TEST_F(BackupRefillScenario, ReplyCreatesNoCopy) {
  hold_fetches();
  EXPECT_EQ(read_version(reader_), old_version_);
  EXPECT_EQ(get_cached_version(), 0);
}

TEST_F(BackupReadScenario, RemovalThatIsAnsweredDelaysNoWrite) {
  change_members({owner_, second_backup_, spares_[0]});
  write_key(writer_, {.timeout = 50ms});
}

TEST_F(BackupReadScenario, CommitsOutwaitTheLeaseOfARemovedBackup) {
  remove_first_backup_unnoticed(owner_, second_backup_);
  EXPECT_EQ(read_version(reader_), old_version_);
  write_key(writer_);
  EXPECT_EQ(get_read_status(), Status::kUnavailable);
}

TEST_F(BackupReadScenario, LapseEndsTheLeaseOfARemovedBackup) {
  partition_nodes({first_backup_}, 1500ms);
  remove_first_backup_unnoticed(owner_, second_backup_);
  write_key(writer_, {.timeout = 1500ms});
  run_for(1500ms);
  EXPECT_EQ(get_read_status(), Status::kUnavailable);
}

TEST_F(BackupReadScenario, LeaseOfAnEarlierTermIsVoid) {
  hold_messages<BackupReadRequest>(reader_, owner_);
  hold_messages<Heartbeat>(second_backup_, first_backup_);
  change_members({second_backup_, first_backup_, owner_});
  wait_for_heartbeats();
  remove_first_backup_unnoticed(second_backup_, owner_);
  run_for(kStepDuration);
  // The new owner forgets its own grant, which never arrived.
  deliver_message(*cluster_, {first_backup_, second_backup_, RemovalAnswer{kShard, kMaxEpoch}});
  write_key(writer_, {.timeout = 1s});
  EXPECT_EQ(get_read_status(), Status::kUnavailable);
}

TEST_F(BackupReadScenario, BackupOfAnotherTermDoesNotAnswer) {
  hide_records_from(reader_);
  hide_records_from(owner_);
  change_members({second_backup_, first_backup_, spares_[0]});
  start_write(second_backup_);
  run_for(500ms);
  MessageHold& fetches = hold_messages<FetchRequest>(reader_, kAnyNode);
  EXPECT_EQ(get_read_status(), Status::kUnavailable);
  fetches.stop_holding();
  EXPECT_EQ(read_version(reader_), old_version_);
}

// The next term commits an entry that the deposed owner has not committed. Its second joiners start after that entry.
// A majority remains beside three uninformed and two crashed nodes.
class LargeBackupReadScenario : public BackupReadScenario {
 protected:
  LargeBackupReadScenario() {
    config_.initial_host_count = config_.max_host_count = config_.failure_domain_count =
        config_.node.expected_node_count = 11;
  }
};

TEST_F(LargeBackupReadScenario, BackfillOfALaterTermPublishesNothingInTheEarlierOne) {
  hold_messages<AppendReply>(kAnyNode, owner_);
  start_write(writer_);
  for (const NodeId node : {reader_, owner_, first_backup_}) hide_records_from(node);
  change_members({second_backup_, spares_[0], spares_[1]});
  run_for(kStepDuration);
  crash_node(spares_[0]);
  crash_node(spares_[1]);
  // A joiner asks the removed members last.
  std::optional<RoutedMessage> request;
  MessageHold& requests = hold_matching_messages([&](const RoutedMessage& routed) {
    if (std::holds_alternative<BackfillRequest>(routed.message)) request = routed;
    return std::holds_alternative<BackfillRequest>(routed.message);
  });
  change_members({second_backup_, spares_[2], spares_[3]});
  requests.wait_for_message();
  requests.stop_holding();
  request->destination = first_backup_;
  deliver_message(*cluster_, *request);
  run_for(kStepDuration);

  MessageHold& fetches = hold_messages<FetchRequest>(reader_, kAnyNode);
  EXPECT_EQ(get_read_status(), Status::kUnavailable);
  fetches.stop_holding();
  hold_messages<BackupReadRequest>(reader_, kAnyNode);
  EXPECT_EQ(read_version(reader_), old_version_);
}

}  // namespace
}  // namespace coblob::simulator
