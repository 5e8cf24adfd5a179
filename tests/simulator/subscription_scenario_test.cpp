// Pushes and events. mutations.toml names the rule that each race tests.
#include "protocol/runtime/context.h"
#include "scenario.h"
#include "simulator/subscriber.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class SubscriptionScenario : public Scenario {
 protected:
  static constexpr KeyIndex kUnsubscribedKey = 1;

  SubscriptionScenario() {
    config_.node.refill = true;
    config_.keys = {"in/0", "excluded/0"};  // The second is the first that eviction in key order would take.
  }

  void subscribe_reader() {
    subscriber_ = Subscriber::subscribe(*cluster_, get_daemon(reader_), "in/");
    run_for(kStepDuration);
    EXPECT_EQ(subscriber_->get_status(), Status::kOk);
  }

  void start_with_subscription() {
    start_cluster();
    subscribe_reader();
  }

  // Returns 0 if a read would miss.
  Version get_cached_version(KeyIndex key = 0) {
    const CacheEntry* entry = get_daemon(reader_).get_cache().find_readable_entry(key);
    return entry != nullptr ? entry->version : 0;
  }

  void expect_push(const ClientWrite& request = {}) {
    Version cached_version = 0;
    const Future<WriteOutcome> write(cluster_->context);
    Client client(*cluster_, get_daemon(writer_).get_host());
    client.write_key(request, [&](const WriteOutcome& outcome) {
      cached_version = get_cached_version(request.key);
      write.get_callback()(outcome);
    });
    const Version version = finish_write(write);
    EXPECT_EQ(cached_version, version);
    run_for(kStepDuration);
    ASSERT_FALSE(subscriber_->get_events().empty());
    EXPECT_EQ(subscriber_->get_events().back().version, version);
  }

  // Starts a write, and returns the hold with its push. Later messages pass.
  MessageHold& delay_push() {
    MessageHold& push = hold_messages<Invalidation>(owner_, reader_);
    start_write(writer_);
    push.wait_for_message();
    push.stop_holding();
    return push;
  }

  void expect_refusal(MessageHold& push) {
    get_daemon(reader_).get_cache().evict_entry(0);
    push.deliver_first_message();
    run_for(kStepDuration);
    EXPECT_TRUE(get_daemon(reader_).get_cache().has_lease(kShard));
    EXPECT_EQ(get_cached_version(), 0);
  }

  int64_t count_gaps() const { return std::ranges::count_if(subscriber_->get_events(), &ChangeEvent::is_gap); }

  std::shared_ptr<Subscriber> subscriber_;
};

// spares_[0] never learns of its term, and so keeps renewing the lease of a node that knows only that term.
TEST_F(SubscriptionScenario, PushDoesNotAdmitASubscriberThatMissedTheTerm) {
  start_with_subscription();
  set_etcd_reachable(false);
  MessageHold& records = hold_records(reader_);
  deliver_message(*cluster_, {writer_, reader_, store_members_silently({spares_[0], owner_, first_backup_})});
  change_members({owner_, first_backup_, second_backup_});
  run_for(100ms);
  start_write(writer_);
  hold_lease_cycles(kAnyNode, owner_);
  run_for(2 * config_.node.cluster.cache_lease);
  records.stop_holding();
  read_version(reader_);
  hold_messages<Invalidation>(kAnyNode, reader_);
  write_key(writer_);
}

// owner_ can still acknowledge writes, and does not know of the subscription.
TEST_F(SubscriptionScenario, SubscriptionWaitsUntilTheNewOwnerKnowsItsTerm) {
  start_cluster();
  set_etcd_reachable(false);
  MessageHold& records = hold_matching_messages([this](const RoutedMessage& routed) {
    return routed.origin == reader_ && !std::holds_alternative<PrefixRegistration>(routed.message);
  });
  const ShardUpdate update = store_members_silently({first_backup_, owner_, second_backup_});
  deliver_message(*cluster_, {writer_, reader_, update});
  subscriber_ = Subscriber::subscribe(*cluster_, get_daemon(reader_), "in/");
  run_for(kStepDuration);
  EXPECT_NE(subscriber_->get_status(), Status::kOk);

  records.stop_holding();
  deliver_message(*cluster_, {writer_, first_backup_, update});
  run_for(1s);
  EXPECT_EQ(subscriber_->get_status(), Status::kOk);
}

TEST_F(SubscriptionScenario, GapPrecedesTheFirstEventOfANewTerm) {
  start_with_subscription();
  hold_messages<EventBatch>(owner_, reader_);
  hold_messages<PrefixRegistrationReply>(kAnyNode, reader_);
  write_key(writer_);
  change_members({first_backup_, owner_, second_backup_});
  const Version version = write_key(writer_);
  run_for(kStepDuration);
  const std::vector<ChangeEvent>& events = subscriber_->get_events();
  ASSERT_EQ(events.size(), 2);
  EXPECT_TRUE(events[0].is_gap());
  EXPECT_EQ(events[1].version, version);
}

// The former owner can acknowledge writes until its successor knows the term, which an earlier reply does not show.
TEST_F(SubscriptionScenario, ReplyToARegistrationOfAnEarlierTermDoesNotEndTheGap) {
  start_with_subscription();
  change_members({first_backup_, owner_, second_backup_});
  run_for(kStepDuration);
  MessageHold& early_replies = hold_messages<PrefixRegistrationReply>(owner_, reader_);
  change_members({owner_, first_backup_, second_backup_});
  early_replies.wait_for_message();
  early_replies.stop_holding();
  hold_messages<PrefixRegistration>(reader_, owner_);
  change_members({first_backup_, owner_, second_backup_});
  run_for(kStepDuration);
  change_members({owner_, first_backup_, second_backup_});
  run_for(kStepDuration);
  early_replies.release_messages();
  run_for(kStepDuration);
  const size_t event_count = subscriber_->get_events().size();
  write_key(writer_);
  run_for(kStepDuration);
  ASSERT_EQ(subscriber_->get_events().size(), event_count + 2);
  EXPECT_TRUE(subscriber_->get_events()[event_count].is_gap());
}

TEST_F(SubscriptionScenario, GapFollowsTheCommitsOfMembersThatMissedTheirReplacement) {
  start_cluster();
  for (const NodeId member : {owner_, first_backup_, second_backup_}) {
    cluster_->metadata.set_outage(get_daemon(member).get_host(), 1h);
    hold_records(member);
  }
  MessageHold& log_requests = hold_messages<LogRequest>(spares_[0], kAnyNode);
  // A backup does not know of the last commit, so the new owner would repeat it, with a gap of its own.
  for (const NodeId backup : {first_backup_, second_backup_}) hold_messages<LogReply>(backup, spares_[0]);
  change_members({spares_[0], spares_[1], spares_[2]});
  const Epoch term = get_record().term;
  reader_ = spares_[0];
  const ClusterMap& map = get_daemon(reader_).get_node().get_context().map;
  ASSERT_TRUE(cluster_->context.run_until([&] { return map.get_record(kShard).term == term; }, 5s));
  subscribe_reader();
  const auto unreported_write = start_write(owner_);
  run_for(kStepDuration);
  log_requests.wait_for_message();
  log_requests.release_messages();
  const Version version = write_key(spares_[0]);
  run_for(kStepDuration);
  ASSERT_LT(unreported_write.wait_for_outcome().version, make_version(term, 0));
  ASSERT_EQ(get_record().term, term);
  const std::vector<ChangeEvent>& events = subscriber_->get_events();
  ASSERT_EQ(events.size(), 2);
  EXPECT_TRUE(events[0].is_gap());
  EXPECT_EQ(events[1].version, version);
}

TEST_F(SubscriptionScenario, EventOfAReturningOwnerRevealsTheMissedTerm) {
  start_with_subscription();
  set_etcd_reachable(false);
  hold_records(reader_);
  for (const auto& [owner, backup] : {std::pair(first_backup_, owner_), std::pair(owner_, first_backup_)}) {
    change_members({owner, backup, second_backup_});
    write_key(owner);
  }
  run_for(kStepDuration);
  ASSERT_FALSE(subscriber_->get_events().empty());
  EXPECT_TRUE(subscriber_->get_events().front().is_gap());
}

// owner_ returns with the registration of "in/" alone, so it omits the first write of "input".
TEST_F(SubscriptionScenario, GapPrecedesEachEventOfAnOwnerWithAnOldRegistration) {
  config_.keys = {"in/0", "input"};
  start_with_subscription();
  change_members({first_backup_, owner_, second_backup_});
  const auto subscriber = Subscriber::subscribe(*cluster_, get_daemon(reader_), "in");
  run_for(kStepDuration);
  ASSERT_EQ(subscriber->get_status(), Status::kOk);
  MessageHold& registrations = hold_messages<PrefixRegistration>(reader_, owner_);
  hold_messages<PrefixRegistrationReply>(owner_, reader_);
  change_members({owner_, first_backup_, second_backup_});
  write_key(writer_);
  run_for(kStepDuration);
  write_key(writer_, {.key = 1});
  registrations.release_messages();
  run_for(kStepDuration);
  const Version version = write_key(writer_, {.key = 1});
  run_for(kStepDuration);
  const std::vector<ChangeEvent>& events = subscriber->get_events();
  ASSERT_EQ(events.size(), 4);
  EXPECT_TRUE(events[2].is_gap());
  EXPECT_EQ(events[3].version, version);
}

TEST_F(SubscriptionScenario, SmallAndLargeValuesArriveBeforeTheAcknowledgement) {
  start_with_subscription();
  for (const uint32_t size : {16, 1 << 20}) {
    get_daemon(reader_).get_cache().evict_entry(0);
    expect_push({.value_size = size});
  }
  write_key(writer_, {.key = kUnsubscribedKey});
  EXPECT_EQ(get_cached_version(kUnsubscribedKey), 0);
  write_key(writer_, kDelete);
  run_for(kStepDuration);
  ASSERT_EQ(subscriber_->get_events().size(), 3);
  EXPECT_TRUE(subscriber_->get_events().back().is_deleted);
  EXPECT_EQ(get_daemon(reader_).get_status().counters.fetches, 0);
}

TEST_F(SubscriptionScenario, MembersOfTheShardGetLargeValues) {
  start_cluster();
  for (const NodeId member : {owner_, second_backup_}) {
    reader_ = member;
    subscribe_reader();
    expect_push({.value_size = 1 << 20});
  }
}

TEST_F(SubscriptionScenario, LostPushIsRequestedAgain) {
  start_with_subscription();
  delay_push();
  run_for(500ms);
  EXPECT_NE(get_cached_version(), 0);
}

TEST_F(SubscriptionScenario, PushAfterALaterRoundCreatesNoCopy) {
  start_with_subscription();
  MessageHold& push = delay_push();
  write_key(writer_);
  expect_refusal(push);
}

TEST_F(SubscriptionScenario, RepeatedPushAfterADirectoryEvictionCreatesNoCopy) {
  config_.node.max_directory_entries = 1;
  start_with_subscription();
  MessageHold& push = delay_push();
  push.deliver_first_message();
  run_for(kStepDuration);
  start_read(writer_, {.key = kUnsubscribedKey});
  EXPECT_EQ(get_cached_version(), 0);
  expect_refusal(push);
}

// An eviction has no version, so its answer does not make the subscriber refuse the push that it has missed.
TEST_F(SubscriptionScenario, PushThatALapsedSubscriberHasMissedCreatesNoUntrackedCopy) {
  config_.node.max_directory_entries = 1;
  start_with_subscription();
  MessageHold& push = hold_messages<Invalidation>(owner_, reader_);
  get_daemon(reader_).get_loop().pause_now(450ms);
  write_key(writer_);
  push.stop_holding();

  // The other sharer keeps an eviction open until the subscriber has resumed.
  read_version(spares_[0]);
  MessageHold& answers = hold_messages<InvalidationAnswer>(spares_[0], owner_);
  read_version(writer_, {.key = kUnsubscribedKey});
  run_for(300ms);
  answers.stop_holding();
  run_for(1s);

  push.deliver_first_message();
  run_for(kStepDuration);
  ASSERT_TRUE(get_daemon(reader_).get_cache().has_lease(kShard));
  const Version version = write_key(writer_, kDelete);
  EXPECT_GE(read_version(reader_), version);
}

TEST_F(SubscriptionScenario, PushOlderThanAnUncachedReadCreatesNoCopy) {
  start_with_subscription();
  MessageHold& pushes = hold_messages<Invalidation>(owner_, reader_);
  start_write(writer_);
  const auto second_write = start_write(writer_);
  const Version version = read_version(reader_, {.bypasses_cache = true});
  expect_refusal(pushes);
  pushes.stop_holding();
  EXPECT_EQ(finish_write(second_write), version);
}

TEST_F(SubscriptionScenario, PushFromBeforeALeaseGapCreatesNoCopy) {
  start_with_subscription();
  MessageHold& push = delay_push();
  MessageHold& resends = hold_messages<Invalidation>(owner_, reader_);
  partition_nodes({reader_}, 3s);
  write_key(writer_);
  run_for(6s);
  expect_refusal(push);
  resends.stop_holding();
  expect_push();
  EXPECT_EQ(subscriber_->get_events().size(), 3);
  EXPECT_EQ(count_gaps(), 0);
}

TEST_F(SubscriptionScenario, FailoverYieldsAGapAndPushesContinue) {
  start_with_subscription();
  MessageHold& push = delay_push();
  run_for(100ms);  // The backups learn of the commit, so the new owner has no event for it.
  partition_nodes({owner_});
  write_key(writer_);
  run_for(1s);
  const int64_t gap_count = count_gaps();
  EXPECT_GT(gap_count, 0);
  expect_refusal(push);
  expect_push();
  EXPECT_EQ(count_gaps(), gap_count);
}

TEST_F(SubscriptionScenario, UnsubscribingEndsPushesAndEvents) {
  start_with_subscription();
  MessageHold& push = delay_push();
  subscriber_->unsubscribe();
  run_for(kStepDuration);
  expect_refusal(push);
  write_key(writer_);
  EXPECT_EQ(get_cached_version(), 0);
  EXPECT_TRUE(subscriber_->get_events().empty());
  EXPECT_EQ(get_daemon(owner_).get_status().registered_prefix_count, 0);
  EXPECT_EQ(get_daemon(owner_).get_status().directory_entry_count, 0);
}

TEST_F(SubscriptionScenario, SilentSubscriberDelaysWritesOnlyUntilItsLeaseLapses) {
  start_with_subscription();
  Subscriber::subscribe(*cluster_, get_daemon(spares_[0]), "in/");
  run_for(kStepDuration);
  get_daemon(spares_[0]).get_loop().pause_now(1h);
  for (const Duration max_latency : {Duration(1500ms), 2 * kStepDuration}) {
    const TrueTime start_time = get_time();
    expect_push();
    EXPECT_LT(get_time() - start_time, max_latency);
  }
}

TEST_F(SubscriptionScenario, OverlappingWritesToOneKeyYieldAllEvents) {
  start_with_subscription();
  MessageHold& batches = hold_messages<EventBatch>(owner_, reader_);
  delay_push();
  delay_push();
  write_key(writer_);
  batches.wait_for_message();
  batches.stop_holding();
  run_for(1s);
  batches.deliver_first_message();
  run_for(kStepDuration);
  EXPECT_EQ(subscriber_->get_events().size(), 3);
  EXPECT_EQ(count_gaps(), 0);
}

TEST_F(SubscriptionScenario, OwnerReplacesALongBacklogOfEventsWithAGap) {
  config_.keys[0].resize(kMaxKeySize, 'x');
  start_with_subscription();
  MessageHold& batches = hold_messages<EventBatch>(owner_, reader_);
  for (int count = 0; count < 600; ++count) write_key(writer_);
  batches.stop_holding();
  subscriber_->check_completeness();
  EXPECT_EQ(count_gaps(), 1);
  EXPECT_LT(subscriber_->get_events().size(), 200);
}

TEST_F(SubscriptionScenario, UnreadPushesEvictNothingFromADirectoryOfFetchedCopies) {
  constexpr KeyIndex kFetchedCount = 32;
  config_.node.max_directory_entries = kFetchedCount;
  for (int index = 1; index <= 100; ++index) config_.keys.push_back(fmt::format("in/{}", index));
  start_with_subscription();
  for (KeyIndex key = 0; key < kFetchedCount; ++key) start_read(reader_, {.key = key});
  for (KeyIndex key = kFetchedCount; key < config_.keys.size(); ++key) expect_push({.key = key});
  for (KeyIndex key = 0; key < kFetchedCount; ++key)
    EXPECT_NE(get_daemon(reader_).get_cache().find_readable_entry(key), nullptr) << key;
}

TEST_F(SubscriptionScenario, UntrackedAbsenceChangesItsVersionOnlyWithItsKey) {
  start_cluster();
  const auto read_absence = [this] { return start_read(reader_, {.bypasses_cache = true}).wait_for_outcome().version; };
  write_key(writer_);
  const Version version = write_key(writer_, kDelete);
  EXPECT_EQ(read_absence(), version);
  write_key(writer_, {.key = kUnsubscribedKey});
  EXPECT_EQ(read_absence(), version);
  write_key(writer_);
  const Version next_version = write_key(writer_, kDelete);
  EXPECT_EQ(read_absence(), next_version);
}

TEST_F(SubscriptionScenario, UnreadPushesLeaveFetchedCopiesInTheDirectory) {
  config_.node.max_directory_entries = 16;
  for (int index = 1; index <= 100; ++index) config_.keys.push_back(fmt::format("in/{}", index));
  start_with_subscription();
  const Version version = write_key(writer_, {.key = kUnsubscribedKey});
  read_version(reader_, {.key = kUnsubscribedKey});
  for (KeyIndex key = 2; key < config_.keys.size(); ++key) expect_push({.key = key});
  EXPECT_EQ(get_cached_version(kUnsubscribedKey), version);
  EXPECT_EQ(get_daemon(owner_).get_status().directory_entry_count, 16);
}

}  // namespace
}  // namespace coblob::simulator
