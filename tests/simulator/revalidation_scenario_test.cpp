// The copies of reader_ stay readable while a new owner checks them, whatever was written meanwhile.
#include "scenario.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class RevalidationScenario : public Scenario {
 protected:
  RevalidationScenario() { config_.node.refill = true; }

  // Returns the requests of reader_, which miss a write to each key.
  MessageHold& write_during_takeover(ClientWrite request) {
    MessageHold& requests = hold_messages<RevalidationRequest>(reader_, kAnyNode);
    change_members({first_backup_, owner_, second_backup_});
    requests.wait_for_message();
    for (; request.key < config_.keys.size(); ++request.key) writes_.push_back(start_write(first_backup_, request));
    return requests;
  }

  void expect_replaced_copies(const ClientWrite& request) {
    MessageHold& requests = write_during_takeover(request);
    run_for(300ms);  // All writes commit.
    requests.release_messages();
    for (KeyIndex key = 0; key < writes_.size(); ++key) {
      const Version version = finish_write(writes_[key]);
      ASSERT_TRUE(has_copy(key)) << key;
      EXPECT_EQ(read_version(reader_, {.key = key}), version);
    }
  }

  bool has_copy(KeyIndex key = 0) { return get_daemon(reader_).get_cache().find_readable_entry(key) != nullptr; }

  std::vector<Future<WriteOutcome>> writes_;
};

TEST_F(RevalidationScenario, CachedAbsenceStaysAndIsTracked) {
  start_cluster();
  EXPECT_EQ(start_read(reader_).wait_for_outcome().status, Status::kNotFound);
  crash_node(owner_);
  EXPECT_FALSE(cluster_->context.run_until([this] { return !has_copy(); }, 2 * config_.node.cluster.cache_lease));
  const Version version = write_key(writer_);
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(RevalidationScenario, ValueReplacesAnAbsence) {
  start_cluster();
  EXPECT_EQ(start_read(reader_).wait_for_outcome().status, Status::kNotFound);
  expect_replaced_copies({});
}

TEST_F(RevalidationScenario, AbsenceReplacesADeletedValue) {
  start_with_cached_value();
  expect_replaced_copies(kDelete);
}

TEST_F(RevalidationScenario, ValueWithATimeToLiveReplacesTheCopy) {
  start_with_cached_value();
  expect_replaced_copies({.time_to_live = 1h});
}

TEST_F(RevalidationScenario, DroppedCopyIsNotTracked) {
  config_.node.refill = false;
  start_with_cached_value();
  write_during_takeover({}).release_messages();
  finish_write(writes_.front());
  ASSERT_FALSE(has_copy());
  const auto count_rounds = [this] { return get_daemon(first_backup_).get_status().counters.invalidation_rounds; };
  const uint64_t round_count = count_rounds();
  write_key(writer_);
  EXPECT_EQ(count_rounds(), round_count);
}

TEST_F(RevalidationScenario, LateReplyDoesNotProlongATimeToLive) {
  start_with_cached_value();
  hold_messages<Invalidation>(kAnyNode, reader_);
  MessageHold& requests = write_during_takeover({.time_to_live = 1s});
  MessageHold& replies = hold_messages<RevalidationReply>(kAnyNode, reader_);
  requests.deliver_first_message();
  run_for(600ms);
  replies.deliver_first_message();
  run_for(kStepDuration);
  EXPECT_TRUE(has_copy());
  run_for(800ms);
  EXPECT_FALSE(has_copy());
}

TEST_F(RevalidationScenario, ValuesThatExceedOneReplyReplaceAllCopies) {
  for (int index = 0; index < 24; ++index) config_.keys.push_back(fmt::format("k{:02}", index));
  start_cluster();
  for (KeyIndex key = 0; key < config_.keys.size(); ++key) {
    write_key(writer_, {.key = key});
    read_version(reader_, {.key = key});
  }
  expect_replaced_copies({.value_size = config_.node.max_inline_value_size});
}

TEST_F(RevalidationScenario, LargeValueReplacesAnUncheckedCopy) {
  start_with_cached_value();
  MessageHold& requests = hold_messages<RevalidationRequest>(reader_, kAnyNode);
  change_members({first_backup_, owner_, second_backup_});
  requests.wait_for_message();
  const auto count_commits = [this] { return get_daemon(first_backup_).get_status().counters.writes_committed; };
  const uint64_t commit_count = count_commits();
  // The write awaits the revalidation for less than half of its timeout, so the old lease of reader_ outlasts it.
  const auto write = start_write(
      writer_, {.value_size = static_cast<uint32_t>(config_.node.max_inline_value_size + 1), .timeout = 2s});
  ASSERT_TRUE(cluster_->context.run_until([&] { return count_commits() > commit_count; }, 2s));
  ASSERT_TRUE(has_copy());
  requests.release_messages();
  EXPECT_FALSE(cluster_->context.run_until([this] { return !has_copy(); }, 2s));
  finish_write(write);
}

TEST_F(RevalidationScenario, AbsenceStaysCachedWithoutRefills) {
  config_.node.refill = false;
  config_.keys = {"absent", "other"};
  start_cluster();
  EXPECT_EQ(start_read(reader_).wait_for_outcome().status, Status::kNotFound);
  write_key(writer_, {.key = 1});
  run_for(1s);
  ASSERT_TRUE(has_copy());
  crash_node(owner_);
  EXPECT_FALSE(cluster_->context.run_until([this] { return !has_copy(); }, 2s));
}

// reader_ revalidates one copy in each round trip of 40 ms. It reaches kLastKey after about 2.5 s.
class ProlongedRevalidationScenario : public RevalidationScenario {
 protected:
  static constexpr KeyIndex kLastKey = 63;
  static constexpr KeyIndex kUncachedKey = kLastKey + 1;

  void start_with_copies() {
    config_.node.revalidation_batch_size = 1;
    for (KeyIndex key = 1; key <= kUncachedKey; ++key) config_.keys.push_back(fmt::format("k{:02}", key));
    start_cluster();
    for (KeyIndex key = 0; key <= kUncachedKey; ++key) write_key(writer_, {.key = key});
    for (KeyIndex key = 0; key <= kLastKey; ++key) read_version(reader_, {.key = key});
    // Half in each direction. Heartbeats are not delayed, so the batches take this for a queue and do not grow.
    cluster_->network.add_filter(
        {~get_type_mask<Heartbeat>(), get_daemon(reader_).get_host(), false, 20ms, get_time() + 1h});
  }

  void hand_over_shard() {
    change_members({first_backup_, owner_, second_backup_});
    run_for(400ms);
  }

  // Returns a write of kLastKey that owner_ has published, but of which reader_ does not learn.
  Future<WriteOutcome> start_unsettled_write(ClientWrite request = {}) {
    hold_messages<Invalidation>(owner_, reader_);
    request.key = kLastKey;
    return start_write(writer_, request);
  }

  template <typename Outcome>
  void expect_prompt_replacement(const Future<Outcome>& operation) {
    run_for(300ms);
    ASSERT_TRUE(operation.is_ready());
    ASSERT_TRUE(has_copy(kLastKey));
    EXPECT_GE(start_read(reader_, {.key = kLastKey}).wait_for_outcome().version, operation.wait_for_outcome().version);
  }
};

TEST_F(ProlongedRevalidationScenario, WriteReplacesAnUncheckedCopy) {
  start_with_copies();
  hand_over_shard();
  for (const ClientWrite& request : {ClientWrite{.key = kLastKey}, ClientWrite{.key = kLastKey, .value_size = {}}})
    expect_prompt_replacement(start_write(writer_, request));
}

TEST_F(ProlongedRevalidationScenario, RetryOfAnEarlierTermReplacesAnUncheckedCopy) {
  start_with_copies();
  const auto write = start_unsettled_write();
  hand_over_shard();
  expect_prompt_replacement(write);
}

TEST_F(ProlongedRevalidationScenario, LinearizableReadReplacesAnUncheckedCopy) {
  start_with_copies();
  start_unsettled_write(kDelete);
  hold_messages<WriteRequest>(writer_, kAnyNode);
  hand_over_shard();
  expect_prompt_replacement(start_read(spares_[0], {.key = kLastKey, .is_linearizable = true}));
}

TEST_F(ProlongedRevalidationScenario, WriteAwaitsTheAnswerToItsCheck) {
  start_with_copies();
  hand_over_shard();
  MessageHold& checks = hold_messages<Invalidation>(kAnyNode, reader_);
  const auto first_write = start_write(writer_, {.key = kLastKey});
  const auto second_write = start_write(spares_[0], {.key = kLastKey});
  run_for(300ms);
  EXPECT_FALSE(first_write.is_ready() || second_write.is_ready());
  checks.release_messages();
  expect_prompt_replacement(second_write);
}

TEST_F(ProlongedRevalidationScenario, WriteAwaitsASharerThatMissedTheTerm) {
  start_with_copies();
  read_version(spares_[0], {.key = kLastKey});
  set_etcd_reachable(false);
  MessageHold& records = hold_records(spares_[0]);
  hand_over_shard();
  const auto write = start_write(first_backup_, {.key = kLastKey});
  run_for(300ms);
  EXPECT_FALSE(write.is_ready());
  records.release_messages();
  finish_write(write);
}

TEST_F(ProlongedRevalidationScenario, ListingAwaitsTheLastBatch) {
  start_with_copies();
  start_unsettled_write(kDelete);
  hold_messages<WriteRequest>(writer_, kAnyNode);
  hand_over_shard();
  hold_messages<TermNotice>(kAnyNode, reader_);
  Future<ListOutcome> listing(cluster_->context);
  Client client(*cluster_, get_daemon(first_backup_).get_host());
  client.list_keys({.limit = 100, .timeout = kDefaultTimeout}, listing.get_callback());
  run_for(1s);
  EXPECT_FALSE(listing.is_ready());
  EXPECT_EQ(listing.wait_for_outcome().status, Status::kOk);
}

TEST_F(ProlongedRevalidationScenario, ListingAwaitsDistantSharersForFewRoundTrips) {
  config_.initial_host_count = config_.node.expected_node_count = 8;
  start_with_copies();
  cluster_->network.restore_links();
  for (const Daemon* daemon : cluster_->get_running_daemons()) {
    if (get_record().has_member(daemon->get_id())) continue;
    for (KeyIndex key = 0; key <= kLastKey; ++key) read_version(daemon->get_id(), {.key = key});
    cluster_->network.delay_host(daemon->get_host(), 40ms, 1h);
  }
  hand_over_shard();
  Future<ListOutcome> listing(cluster_->context);
  Client client(*cluster_, get_daemon(first_backup_).get_host());
  client.list_keys({.limit = 100, .timeout = kDefaultTimeout}, listing.get_callback());
  run_for(1s);
  EXPECT_TRUE(listing.is_ready());
  EXPECT_EQ(listing.wait_for_outcome().status, Status::kOk);
}

TEST_F(ProlongedRevalidationScenario, ListingEndsTheOldLeaseOfTheSharer) {
  start_with_copies();
  start_unsettled_write(kDelete);
  hold_messages<WriteRequest>(writer_, kAnyNode);
  hand_over_shard();
  run_for(600ms);
  ASSERT_TRUE(get_daemon(reader_).get_cache().has_lease(kShard));
  Future<ListOutcome> listing(cluster_->context);
  Client client(*cluster_, get_daemon(first_backup_).get_host());
  client.list_keys({.limit = 100, .timeout = kDefaultTimeout}, listing.get_callback());
  run_for(200ms);
  EXPECT_TRUE(listing.is_ready());
  EXPECT_FALSE(get_daemon(reader_).get_cache().has_lease(kShard));
  EXPECT_EQ(listing.wait_for_outcome().status, Status::kOk);
}

TEST_F(ProlongedRevalidationScenario, FetchThatRacesACheckStaysTracked) {
  start_with_copies();
  hand_over_shard();
  MessageHold& replies = hold_messages<FetchReply>(kAnyNode, reader_);
  hold_messages<BackupReadReply>(kAnyNode, reader_);
  start_read(reader_, {.key = kUncachedKey});
  replies.wait_for_message();
  read_version(spares_[0], {.key = kUncachedKey, .is_linearizable = true});
  replies.release_messages();
  run_for(100ms);
  ASSERT_TRUE(has_copy(kUncachedKey));
  const Version version = write_key(writer_, {.key = kUncachedKey});
  EXPECT_EQ(read_version(reader_, {.key = kUncachedKey}), version);
}

TEST_F(ProlongedRevalidationScenario, SuccessorAwaitsTheSharerAgain) {
  start_with_copies();
  hand_over_shard();
  write_key(writer_, {.key = kLastKey});
  change_members({second_backup_, first_backup_, owner_});
  run_for(400ms);
  expect_prompt_replacement(start_write(writer_, {.key = kLastKey}));
}

}  // namespace
}  // namespace coblob::simulator
