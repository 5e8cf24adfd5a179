// Races between fetches, invalidations, leases and write replies. mutations.toml names the rule that each one tests.
#include "scenario.h"
#include "simulator/isolation_monitor.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class CoherenceScenario : public Scenario {
 protected:
  // Delays a fill until request has been acknowledged and a second read has started.
  void race_fill_with_write(const ClientWrite& request) {
    MessageHold& fills = hold_messages<FetchReply>(owner_, reader_);
    start_read(reader_);
    const Version version = write_key(writer_, request);
    const auto second_read = start_read(reader_);
    fills.release_messages();
    EXPECT_EQ(second_read.wait_for_outcome().version, version);
    get_daemon(reader_).get_cache().evict_entry(0);
  }

  void expect_reader_sees(const Future<WriteOutcome>& write) {
    const Version version = finish_write(write);
    EXPECT_EQ(read_version(reader_), version);
  }

  bool has_reader_lease() { return get_daemon(reader_).get_cache().has_lease(kShard); }

  // Prevents a failover. The shards that is_affected selects must lose their leases, and the others never.
  void expect_only_affected_leases_expire(const std::function<bool(const ShardRecord&)>& is_affected) {
    set_etcd_reachable(false);
    std::vector<ShardId> healthy_shards;
    for (ShardId shard{}; shard < config_.node.cluster.shard_count; ++shard) {
      if (!is_affected(cluster_->get_assignment(shard).update.record)) healthy_shards.push_back(shard);
    }
    ASSERT_FALSE(healthy_shards.empty());
    const auto has_lease = [this](ShardId shard) { return get_daemon(reader_).get_cache().has_lease(shard); };
    EXPECT_FALSE(
        cluster_->context.run_until([&] { return !std::ranges::all_of(healthy_shards, has_lease); },
                                    3 * (config_.node.cluster.ownership_lease + config_.node.cluster.cache_lease)));
    EXPECT_FALSE(has_reader_lease());
    EXPECT_EQ(get_daemon(reader_).get_status().leased_shard_count, healthy_shards.size());
  }
};

TEST_F(CoherenceScenario, ReconnectedSharerIsInvalidated) {
  start_with_cached_value();
  partition_nodes({reader_}, 100ms);
  expect_reader_sees(start_write(writer_));
  expect_reader_sees(start_write(writer_));
}

TEST_F(CoherenceScenario, FillThatRacesAnInvalidationIsNotCached) {
  start_cluster();
  for (const ClientWrite& request : {ClientWrite(), ClientWrite(), kDelete}) race_fill_with_write(request);
}

TEST_F(CoherenceScenario, LateWriteReplyDoesNotHideANewerWrite) {
  start_cluster();
  MessageHold& replies = hold_messages<WriteReply>(owner_, reader_);
  const auto first_write = start_write(reader_);
  const Version second_version = write_key(writer_);
  replies.release_messages();
  finish_write(first_write);
  EXPECT_EQ(read_version(reader_), second_version);
  expect_reader_sees(start_write(writer_));
}

TEST_F(CoherenceScenario, LostInvalidationIsResentWithinTheLease) {
  start_with_cached_value();
  MessageHold& invalidations = hold_messages<Invalidation>(owner_, reader_);
  const auto write = start_write(writer_);
  invalidations.stop_holding();
  EXPECT_FALSE(write.is_ready());
  expect_reader_sees(write);
  EXPECT_TRUE(has_reader_lease());
}

// The rounds start at different times, so their backoffs end at different times.
TEST_F(CoherenceScenario, DetourResendsAllLostInvalidationsAtOnce) {
  constexpr KeyIndex kKeyCount = 32;
  config_.keys.clear();
  for (KeyIndex key = 0; key < kKeyCount; ++key) config_.keys.push_back(std::to_string(key));
  start_cluster();
  for (KeyIndex key = 0; key < kKeyCount; ++key) {
    write_key(writer_, {.key = key});
    read_version(reader_, {.key = key});
  }
  cluster_->network.cut_data_connection(get_daemon(owner_).get_host(), get_daemon(reader_).get_host(), 1h, 0);
  std::vector<Future<WriteOutcome>> writes;
  for (KeyIndex key = 0; key < kKeyCount; ++key) writes.push_back(start_write(writer_, {.key = key}));
  const auto count_finished_writes = [&] { return std::ranges::count_if(writes, &Future<WriteOutcome>::is_ready); };
  ASSERT_EQ(count_finished_writes(), 0);
  const TrueTime deadline = get_time() + 1s;
  while (count_finished_writes() == 0 && get_time() < deadline) run_for(1ms);
  run_for(2 * kStepDuration);
  EXPECT_EQ(count_finished_writes(), kKeyCount);
  for (const auto& write : writes) finish_write(write);
}

TEST_F(CoherenceScenario, WritesOutwaitTheLeaseOfASharerThatNeverAnswers) {
  start_with_cached_value();
  hold_messages<Invalidation>(owner_, reader_);
  const TrueTime start_time = get_time();
  start_write(writer_);
  expect_reader_sees(start_write(writer_));
  EXPECT_LT(get_time() - start_time, config_.node.cluster.ownership_lease + config_.node.node_lease);
  run_for(start_time + config_.node.cluster.ownership_lease + config_.node.cluster.cache_lease - get_time());
  EXPECT_TRUE(has_reader_lease());
}

TEST_F(CoherenceScenario, DirectoryEvictionInvalidates) {
  config_.node.max_directory_entries = 1;
  config_.keys = {"a", "b", "c", "d"};
  start_cluster();
  for (KeyIndex key = 0; key < config_.keys.size(); ++key) read_version(reader_, {.key = key});
  for (KeyIndex key = 0; key < config_.keys.size(); ++key) {
    const Version version = write_key(writer_, {.key = key});
    EXPECT_EQ(read_version(reader_, {.key = key}), version);
  }
}

TEST_F(CoherenceScenario, WriteDoesNotWaitForLongEndedSharers) {
  start_with_cached_value();
  for (int count = 0; count < 20; ++count) {
    restart_node(cluster_->find_running_daemon(get_daemon(reader_).get_host())->get_id());
    run_for(1s);
    read_version(reader_);
  }
  const auto write = start_write(writer_);
  run_for(50ms);
  EXPECT_TRUE(write.is_ready());
}

// The answer of reader_ takes over a second, but so do those of all other peers of owner_.
TEST_F(CoherenceScenario, LateOwnerDropsNoCopy) {
  config_.node.refill = true;
  start_with_cached_value();
  cluster_->network.delay_host(get_daemon(owner_).get_host(), 600ms, 1h);
  MessageHold& refills = hold_messages<Invalidation>(kAnyNode, kAnyNode);
  const auto write = start_write(owner_);
  refills.wait_for_message();
  run_for(1900ms);
  refills.release_messages();
  finish_write(write);
  EXPECT_NE(get_daemon(reader_).get_cache().find_readable_entry(0), nullptr);
}

TEST_F(CoherenceScenario, PausedSharerDoesNotRevalidateItsOldCopy) {
  start_with_cached_value();
  hold_messages<Invalidation>(owner_, reader_);
  get_daemon(reader_).get_loop().pause_now(10s);
  const TrueTime start_time = get_time();
  const Version version = write_key(writer_);
  EXPECT_LT(get_time() - start_time, config_.node.node_lease + 200ms);
  run_for(11s);
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(CoherenceScenario, ReadWithoutALeaseReplacesTheOldCopy) {
  // The lease must end before reader_ starts a lease tree of its own.
  config_.node.cluster.cache_lease = 500ms;
  const Version old_version = start_with_cached_value();
  MessageHold& grants = hold_messages<LeaseAnnouncement>(kAnyNode, reader_);
  hold_messages<Invalidation>(owner_, reader_);
  ASSERT_TRUE(
      cluster_->context.run_until([this] { return !has_reader_lease(); }, 2 * config_.node.cluster.cache_lease));
  start_write(writer_);
  EXPECT_GT(read_version(reader_), old_version);
  grants.release_messages();
  EXPECT_TRUE(has_reader_lease());
  EXPECT_GT(read_version(reader_), old_version);
}

TEST_F(CoherenceScenario, RestartDoesNotAnswerForTheOldIncarnation) {
  config_.node.cluster.cache_lease = 2s;
  start_with_cached_value();
  restart_node(reader_);
  expect_reader_sees(start_write(writer_));
}

TEST_F(CoherenceScenario, LateAnswerDoesNotSettleANewerRound) {
  config_.node.refill = true;
  start_with_cached_value();
  MessageHold& answers = hold_messages<InvalidationAnswer>(reader_, owner_);
  start_write(writer_);
  hold_messages<Invalidation>(owner_, reader_);
  const auto write = start_write(writer_);
  answers.release_messages();
  expect_reader_sees(write);
}

TEST_F(CoherenceScenario, ResentInvalidationIsAnsweredWithKept) {
  config_.node.refill = true;
  start_with_cached_value();
  MessageHold& answers = hold_messages<InvalidationAnswer>(reader_, owner_);
  const auto write = start_write(writer_);
  answers.wait_for_message();
  answers.stop_holding();
  finish_write(write);
  expect_reader_sees(start_write(writer_));
}

TEST_F(CoherenceScenario, BackupFetchesOnlyAValueThatItsReplicaLacks) {
  config_.keys = {"k", "other"};
  start_cluster();
  const Version old_version = write_key(writer_);
  write_key(writer_, {.key = 1});  // Its Append tells the backups of the first commit.
  std::vector<bool> has_payload;
  MessageHold& hold = hold_matching_messages([&](const RoutedMessage& routed) {
    if (const auto* reply = std::get_if<protocol::FetchReply>(&routed.message))
      has_payload.push_back(reply->payload.is_present());
    return false;
  });
  EXPECT_EQ(read_version(first_backup_), old_version);
  hold_messages<Heartbeat>(owner_, second_backup_);  // It would report the next commit.
  const Version new_version = write_key(writer_);
  EXPECT_EQ(read_version(second_backup_), new_version);
  EXPECT_EQ(has_payload, std::vector({false, true}));
  hold.stop_holding();
}

TEST_F(CoherenceScenario, ReplyToAnEarlierFetchAttemptIsDiscarded) {
  start_cluster();
  MessageHold& fills = hold_messages<FetchReply>(owner_, reader_);
  start_read(reader_);
  fills.deliver_first_message();
  const Version version = write_key(writer_);
  const auto read = start_read(reader_);
  fills.release_messages();
  EXPECT_EQ(read.wait_for_outcome().version, version);
}

TEST_F(CoherenceScenario, OlderReplyToARepeatedFetchIsNotCached) {
  start_with_cached_value();
  hold_messages<BackupReadRequest>(writer_, kAnyNode);  // Otherwise a backup answers before the fetch is repeated.
  MessageHold& first_fill = hold_messages<FetchReply>(owner_, writer_);
  start_read(writer_, {.is_linearizable = true});
  first_fill.stop_holding();
  hold_messages<Invalidation>(kAnyNode, kAnyNode);
  start_write(spares_[0]);
  const Version version = read_version(writer_);
  get_daemon(writer_).get_cache().evict_entry(0);
  first_fill.release_messages();
  EXPECT_EQ(read_version(writer_), version);
}

TEST_F(CoherenceScenario, RepeatedFetchKeepsItsVersionFloor) {
  start_cluster();
  hold_messages<BackupReadRequest>(reader_, kAnyNode);
  MessageHold& fills = hold_messages<FetchReply>(owner_, reader_);
  start_read(reader_);
  const Version version = write_key(writer_);
  MessageHold& retries = hold_messages<FetchRequest>(reader_, owner_);
  retries.wait_for_message();
  fills.release_messages();
  retries.release_messages();
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(CoherenceScenario, LinearizableReadWaitsUntilTheNewestVersionSettles) {
  start_with_cached_value();
  hold_messages<Invalidation>(owner_, reader_);
  const auto write = start_write(writer_);
  const Version published_version = read_version(writer_);
  const auto read = start_read(writer_, {.is_linearizable = true});
  EXPECT_FALSE(read.is_ready());
  EXPECT_EQ(read.wait_for_outcome().version, published_version);
  EXPECT_EQ(finish_write(write), published_version);
}

TEST_F(CoherenceScenario, OnlyTheLeasesOfASilentOwnerExpire) {
  config_.node.cluster.shard_count = 9;
  start_cluster();
  get_daemon(owner_).get_loop().pause_now(1h);
  expect_only_affected_leases_expire([this](const ShardRecord& record) { return record.has_member(owner_); });
}

TEST_F(CoherenceScenario, OnlyTheLeaseOfAWithheldShardExpires) {
  config_.node.cluster.shard_count = 9;
  start_cluster();
  hold_messages<Heartbeat>(second_backup_, owner_);
  expect_only_affected_leases_expire([this](const ShardRecord& record) { return record.get_owner() == owner_; });
}

TEST_F(CoherenceScenario, IsolationMonitorReportsALeaseWithoutAGrant) {
  start_with_cached_value();
  start_isolation_monitor(*cluster_);
  partition_nodes({reader_});
  run_for(2 * config_.node.cluster.cache_lease);
  EXPECT_FALSE(cluster_->context.get_violation());
  get_daemon(reader_).get_cache().mark_shard_entries(kShard);  // As at the start of every lease.
  get_daemon(reader_).get_cache().extend_all_leases(Time::max());
  run_for(100ms);
  expected_violation_kind_ = "lease_without_owner";
}

TEST_F(CoherenceScenario, IsolationMonitorExemptsAnInheritedLeaseForOneLeaseOnly) {
  config_.node.quorum_lease = 1min;  // Otherwise the lack of a majority is the first violation.
  start_with_cached_value();
  start_isolation_monitor(*cluster_);
  get_daemon(reader_).get_cache().extend_all_leases(get_daemon(reader_).read_clock() + 1h);
  change_members({first_backup_, owner_, second_backup_});
  run_for(1s);
  partition_nodes({reader_, writer_});
  run_for(2 * (config_.node.cluster.ownership_lease + config_.node.cluster.cache_lease));
  expected_violation_kind_ = "lease_without_owner";
}

TEST_F(CoherenceScenario, IsolationMonitorReportsALeaseWithoutAGrantor) {
  config_.profile = Profile::kNodeFaults;
  start_with_cached_value();
  start_isolation_monitor(*cluster_);
  get_daemon(reader_).get_cache().extend_all_leases(get_daemon(reader_).read_clock() + 1s);
  partition_nodes({reader_});
  run_for(1s);
  expected_violation_kind_ = "lease_without_grantor";
}

TEST_F(CoherenceScenario, RetryAfterALostReplyIsNotAppliedAgain) {
  start_cluster();
  MessageHold& replies = hold_messages<WriteReply>(owner_, writer_);
  const auto first_write = start_write(writer_);
  replies.wait_for_message();
  replies.stop_holding();
  const Version second_version = write_key(reader_);
  EXPECT_LT(finish_write(first_write), second_version);
  EXPECT_EQ(read_version(reader_), second_version);
}

TEST_F(CoherenceScenario, PagesThatWaitForARoundStayWithinTheirBudget) {
  constexpr KeyIndex kKeyCount = 100;
  constexpr size_t kKeySize = 1000;
  constexpr size_t kRequestCount = 100;
  config_.node.staging_bytes = 1 << 20;
  for (KeyIndex key = 0; key < kKeyCount; ++key) config_.keys.push_back(fmt::format("{:0{}}", key, kKeySize));
  start_with_cached_value();
  for (KeyIndex key = 1; key < config_.keys.size(); ++key) write_key(writer_, {.key = key});
  MessageHold& invalidations = hold_messages<protocol::Invalidation>(kAnyNode, reader_);
  const Future<WriteOutcome> write = start_write(writer_);
  invalidations.wait_for_message();
  uint64_t key_bytes = 0;
  hold_matching_messages([&](const RoutedMessage& routed) {
    if (const auto* reply = std::get_if<protocol::ListReply>(&routed.message)) {
      for (const ListedKey& listed : reply->outcome.keys) key_bytes += listed.key.size();
    }
    return false;
  });
  for (uint64_t id = 1; id <= kRequestCount; ++id) {
    const protocol::ListRequest request{.shard = kShard, .term = get_record().term, .id = id, .limit = kMaxListLimit};
    deliver_message(*cluster_, {.origin = writer_, .destination = owner_, .message = request});
  }
  run_for(kStepDuration);
  // Its first request is dropped too.
  const Future<ListOutcome> list(cluster_->context);
  Client client(*cluster_, get_daemon(writer_).get_host());
  client.list_keys({.limit = kMaxListLimit, .timeout = kDefaultTimeout}, list.get_callback());
  run_for(kStepDuration);
  ASSERT_EQ(key_bytes, 0U);
  invalidations.release_messages();
  finish_write(write);
  run_for(kStepDuration);
  EXPECT_GT(key_bytes, 0U);
  EXPECT_LE(key_bytes, config_.node.staging_bytes);
  EXPECT_EQ(list.wait_for_outcome().keys.size(), config_.keys.size());
}

}  // namespace
}  // namespace coblob::simulator
