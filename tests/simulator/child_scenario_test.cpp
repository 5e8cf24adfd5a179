// A cache-only node, whose parent is reader_. The Checker reads its cache at every instant.
#include "scenario.h"
#include "simulator/subscriber.h"

namespace coblob::simulator {
namespace {

class ChildScenario : public Scenario {
 protected:
  static constexpr ClientWrite kLargeWrite{.value_size = 1000};

  ChildScenario() {
    config_.child_count = config_.max_host_count;
    config_.node.refill = true;
    config_.node.max_inline_value_size = kLargeWrite.value_size.value() - 1;
  }

  // The child shares the cut links of the host of parent.
  void start_child(NodeId parent) {
    child_ = &cluster_->start_child(config_.max_host_count + get_daemon(parent).get_host());
    client_.emplace(*cluster_, child_->get_host());
    child_->forced_parent_host = get_daemon(parent).get_host();
    ASSERT_TRUE(cluster_->context.run_until([this] { return child_->get_cache().has_lease(kShard); }, 1s));
  }

  Version start_with_child_copy(const ClientWrite& write = {}) {
    start_cluster();
    const Version version = write_key(writer_, write);
    start_child(reader_);
    EXPECT_EQ(read_child_version(), version);
    EXPECT_EQ(get_readable_version(), version);
    return version;
  }

  Future<ReadOutcome> start_child_read(const ClientRead& request = {}) {
    Future<ReadOutcome> future(cluster_->context);
    client_->read_key(request, future.get_callback());
    return future;
  }
  Version read_child_version() { return start_child_read().wait_for_outcome().version; }
  Future<WriteOutcome> start_child_write(const ClientWrite& request = {}) {
    Future<WriteOutcome> future(cluster_->context);
    client_->write_key(request, future.get_callback());
    return future;
  }

  // Returns 0 for a miss.
  Version get_readable_version() {
    const CacheEntry* entry = child_->get_cache().find_readable_entry(0);
    return entry != nullptr ? entry->version : 0;
  }

  Duration measure_write() {
    const TrueTime start_time = get_time();
    write_key(writer_);
    return get_time() - start_time;
  }

  void isolate_child() { child_->isolation_end = get_time() + 1h; }

  void move_child(NodeId parent) {
    child_->forced_parent_host = get_daemon(parent).get_host();
    child_->reset_streams();
    ASSERT_TRUE(cluster_->context.run_until([&] { return child_->find_parent() == &get_daemon(parent); }, 2s));
  }

  // Writes a large value, and returns false if the child could not read at any instant meanwhile.
  bool keeps_hit_during_large_write() {
    cluster_->context.rates.max_pull_delay = 200ms;
    bool has_missed = false;
    for (int count = 0; count < 8; ++count) {
      const Future<WriteOutcome> write = start_write(writer_, kLargeWrite);
      cluster_->context.run_until(
          [&] { return (has_missed = has_missed || get_readable_version() == 0) || write.is_ready(); }, 10s);
    }
    return !has_missed;
  }

  ChildDaemon* child_ = nullptr;
  std::optional<Client> client_;
};

TEST_F(ChildScenario, WriteReplacesACopyThatOnlyTheChildHas) {
  start_with_child_copy();
  for (int count = 0; count < 2; ++count) {
    get_daemon(reader_).get_cache().evict_entry(0);
    const Version version = write_key(writer_);
    EXPECT_EQ(get_readable_version(), version);
  }
}

TEST_F(ChildScenario, ParentCachesAKeyThatOnlyItsChildHad) {
  const Version version = start_with_child_copy();
  get_daemon(reader_).get_cache().evict_entry(0);
  const ReadOutcome outcome = start_read(reader_).wait_for_outcome();
  EXPECT_EQ(outcome.status, Status::kOk);
  EXPECT_EQ(outcome.version, version);
  EXPECT_TRUE(get_daemon(reader_).get_cache().has_entry(0));
}

TEST_F(ChildScenario, WriteAwaitsTheLeaseOfAnIsolatedChild) {
  start_with_child_copy();
  const Epoch epoch = get_record().epoch;
  isolate_child();
  EXPECT_LT(measure_write(), config_.node.node_lease + kStepDuration);
  run_for(config_.node.node_lease);
  EXPECT_LT(measure_write(), 2 * kStepDuration);
  run_for(10s);
  EXPECT_EQ(get_record().epoch, epoch);
}

TEST_F(ChildScenario, RelayedRoundAwaitsAnIsolatedChild) {
  config_.node.relay_min_sharers = 1;
  config_.node.direct_round_bytes_per_second = 0;
  start_with_child_copy();
  for (const NodeId node : spares_) read_version(node);
  isolate_child();
  EXPECT_LT(measure_write(), config_.node.node_lease + kStepDuration);
}

TEST_F(ChildScenario, WriteAwaitsTheWorkersOfAKilledChild) {
  start_with_child_copy();
  child_->end_process(/*is_silent=*/false);
  run_for(kStepDuration);
  EXPECT_LT(measure_write(), config_.node.node_lease);
}

TEST_F(ChildScenario, WriteAwaitsADropThatTheChildHasNotApplied) {
  config_.node.refill = false;
  start_with_child_copy();
  isolate_child();
  const Future<WriteOutcome> first_write = start_write(writer_);
  write_key(writer_);
  finish_write(first_write);
}

TEST_F(ChildScenario, StoppedChildDelaysNoWrite) {
  start_with_child_copy();
  child_->stop_node();
  EXPECT_LT(measure_write(), 2 * kStepDuration);
  EXPECT_FALSE(child_->is_running());
}

TEST_F(ChildScenario, ChildStopsReadingWithItsIsolatedParent) {
  start_with_child_copy();
  partition_nodes({reader_});
  write_key(writer_);
}

TEST_F(ChildScenario, SuspendedChildUsesNoEarlierGrant) {
  start_with_child_copy();
  child_->suspend_host(2s);
  run_for(100ms);
  const Version version = write_key(writer_);
  run_for(3s);
  EXPECT_EQ(read_child_version(), version);
}

TEST_F(ChildScenario, NewOwnerAwaitsTheChild) {
  start_with_child_copy();
  isolate_child();
  change_members({first_backup_, second_backup_, owner_});
  write_key(first_backup_, kDelete);
}

TEST_F(ChildScenario, NewOwnerAwaitsTheDropOfAnUntrackedCopy) {
  config_.node.refill = false;
  start_with_child_copy();
  isolate_child();
  hold_messages<protocol::Invalidation>(kAnyNode, reader_);
  const Future<WriteOutcome> write = start_write(writer_);
  change_members({first_backup_, second_backup_, owner_});
  finish_write(write);
}

TEST_F(ChildScenario, NewOwnerTracksACopyThatOnlyTheChildHas) {
  start_with_child_copy();
  get_daemon(reader_).get_cache().evict_entry(0);
  change_members({first_backup_, second_backup_, owner_});
  run_for(1s);
  const Version version = write_key(writer_);
  EXPECT_EQ(get_readable_version(), version);
}

TEST_F(ChildScenario, NewOwnerTracksARefillOfACopyThatOnlyTheChildHad) {
  start_with_child_copy();
  get_daemon(reader_).get_cache().evict_entry(0);
  MessageHold& invalidations = hold_messages<protocol::Invalidation>(owner_, reader_);
  MessageHold& notices = hold_messages<protocol::TermNotice>(kAnyNode, reader_);
  start_write(writer_);
  deliver_message(
      *cluster_, {owner_, reader_, store_record(get_record().make_successor({first_backup_, second_backup_, owner_}))});
  invalidations.release_messages();
  run_for(kStepDuration);
  ASSERT_TRUE(get_daemon(reader_).get_cache().has_entry(0));
  child_->end_process(/*is_silent=*/false);
  run_for(600ms);
  notices.release_messages();
  run_for(1s);
  write_key(writer_, kDelete);
}

TEST_F(ChildScenario, CopyThatOnlyTheChildHasExpires) {
  start_with_child_copy({.time_to_live = 1s});
  get_daemon(reader_).get_cache().evict_entry(0);
  hold_messages<protocol::Append>(owner_, kAnyNode);
  run_for(1400ms);
  EXPECT_EQ(get_readable_version(), 0U);
}

TEST_F(ChildScenario, CopyFromAnEarlierParentIsNotRead) {
  start_with_child_copy();
  move_child(spares_[0]);
  run_for(1s);
  const Version version = write_key(writer_);
  EXPECT_EQ(read_child_version(), version);
}

TEST_F(ChildScenario, NextParentServesNoOlderVersion) {
  start_with_child_copy();
  read_version(spares_[0]);
  MessageHold& hold = hold_messages<protocol::Invalidation>(kAnyNode, spares_[0]);
  const Future<WriteOutcome> write = start_write(writer_);
  const Version version = get_readable_version();
  move_child(spares_[0]);
  EXPECT_EQ(read_child_version(), version);
  hold.release_messages();
  EXPECT_EQ(finish_write(write), version);
}

TEST_F(ChildScenario, HitsResumeAfterACrashOfTheParent) {
  const Version version = start_with_child_copy(kLargeWrite);
  const Value value = child_->get_cache().find_entry("k")->value;
  child_->forced_parent_host.reset();
  const TrueTime crash_time = get_time();
  cluster_->crash_daemon(get_daemon(reader_), CrashKind::kHost);
  cluster_->context.run_until([this] { return get_readable_version() == 0; }, 10s);
  EXPECT_EQ(read_child_version(), version);
  EXPECT_EQ(get_readable_version(), version);
  EXPECT_LT(get_time() - crash_time, 2500ms);
  EXPECT_EQ(child_->get_cache().find_entry("k")->value, value) << "the value was transferred again";
}

TEST_F(ChildScenario, ChildLeavesAWeakParent) {
  const Version version = start_with_child_copy();
  child_->forced_parent_host.reset();
  get_daemon(reader_).cpu_loss = 0.6;
  EXPECT_TRUE(cluster_->context.run_until([this] { return child_->find_parent() != &get_daemon(reader_); }, 3s));
  EXPECT_EQ(read_child_version(), version);
}

TEST_F(ChildScenario, WeakParentServesAChildThatNoOtherAdmits) {
  start_cluster();
  const Version version = write_key(writer_);
  get_daemon(reader_).cpu_loss = 0.6;
  run_for(3s);
  start_child(reader_);
  EXPECT_EQ(read_child_version(), version);
  EXPECT_FALSE(cluster_->context.run_until([&] { return get_readable_version() != version; }, 10s));
  write_key(writer_);
  finish_write(start_child_write());
}

TEST_F(ChildScenario, SlowAndWeakNodesGetChildrenLast) {
  constexpr uint32_t kMaxChildCount = 4;
  config_.node.max_child_count = kMaxChildCount;
  config_.failure_domain_count = 1;
  config_.child_count = config_.max_host_count * kMaxChildCount;
  start_cluster();
  get_daemon(writer_).cpu_loss = 0.6;
  cluster_->network.delay_host(get_daemon(reader_).get_host(), 10ms, 1h);
  run_for(5s);
  HostIndex next_host = config_.max_host_count;
  const auto add_children = [&](uint32_t count) {
    for (uint32_t index = 0; index < count; ++index) {
      ChildDaemon& child = cluster_->start_child(next_host++);
      EXPECT_TRUE(cluster_->context.run_until([&] { return child.get_cache().has_lease(kShard); }, 2s));
    }
  };
  const auto count_children = [this](NodeId node) { return get_daemon(node).get_status().children.size(); };
  add_children(config_.child_count / 2);
  EXPECT_EQ(count_children(reader_) + count_children(writer_), 0);
  add_children(config_.child_count / 2 - kMaxChildCount);
  EXPECT_EQ(count_children(writer_), 0);
  add_children(kMaxChildCount);
}

TEST_F(ChildScenario, DrainOfTheParentFailsNoWrite) {
  start_with_child_copy();
  child_->forced_parent_host.reset();
  cluster_->drain_daemon(get_daemon(reader_));
  for (const TrueTime end_time = get_time() + 2s; get_time() < end_time;) finish_write(start_child_write(kLargeWrite));
  EXPECT_FALSE(get_daemon(reader_).is_running());
}

TEST_F(ChildScenario, StoppedParentIsAwaitedUntilTheLeaseOfItsChildEnds) {
  start_with_child_copy();
  isolate_child();
  Daemon& parent = get_daemon(reader_);
  parent.get_loop().post_handler([&parent](Time now) { parent.get_node().stop(now); });
  write_key(writer_);
}

TEST_F(ChildScenario, WriteThroughACrashedParentHasAnUnknownOutcome) {
  start_with_child_copy();
  hold_messages<protocol::WriteReply>(kAnyNode, reader_);
  const Future<WriteOutcome> write = start_child_write();
  run_for(4 * kStepDuration);
  child_->forced_parent_host.reset();
  crash_node(reader_);
  EXPECT_EQ(write.wait_for_outcome().status, Status::kOutcomeUnknown);
  finish_write(start_child_write());
}

TEST_F(ChildScenario, LargeWriteCausesNoMissOnTheChild) {
  start_with_child_copy(kLargeWrite);
  EXPECT_TRUE(keeps_hit_during_large_write());
}

TEST_F(ChildScenario, LargeWriteCausesNoMissOnTheChildOfAMember) {
  start_cluster();
  write_key(writer_, kLargeWrite);
  start_child(first_backup_);
  read_child_version();
  EXPECT_TRUE(keeps_hit_during_large_write());
}

// Each child's own limits admit these reads, but a parent serves up to 64 children.
TEST_F(ChildScenario, WaitingReadsOfChildrenStayWithinTheBudgetOfTheirParent) {
  config_.child_count = 12;
  config_.node.staging_bytes = 8 << 20;
  config_.keys = {std::string(kMaxKeySize, 'k'), "uncached"};
  start_cluster();
  const Version version = write_key(writer_);
  const Version uncached_version = write_key(writer_, {.key = 1});
  for (const HostIndex host : cluster_->get_child_hosts())
    cluster_->start_child(host).forced_parent_host = get_daemon(reader_).get_host();
  run_for(3s);
  std::deque<Client> clients;
  for (const HostIndex host : cluster_->get_child_hosts()) {
    Client& client = clients.emplace_back(*cluster_, host);
    for (int count = 0; count < 400; ++count)
      client.read_key({.min_version = version + 100, .timeout = 5s}, [](const ReadOutcome&) {});
  }
  run_for(3s);
  EXPECT_LE(get_daemon(reader_).get_status().pending_operation_count * 4 * kMaxKeySize, config_.node.staging_bytes);
  const Future<ReadOutcome> read(cluster_->context);
  clients.front().read_key({.key = 1}, read.get_callback());
  EXPECT_EQ(read.wait_for_outcome().version, uncached_version);
}

TEST_F(ChildScenario, ChildrenThatAwaitTheirReadsKeepTheirParent) {
  constexpr KeyIndex kKeyCount = 64;
  config_.child_count = 12;
  config_.node.total_bytes = 256 << 20;
  config_.node.max_inline_value_size = 32 << 10;
  config_.keys.clear();
  for (KeyIndex key = 0; key < kKeyCount; ++key) config_.keys.push_back(fmt::format("k{}", key));
  start_cluster();
  for (KeyIndex key = 0; key < kKeyCount; ++key) write_key(writer_, {.key = key, .value_size = 32'000});
  for (const HostIndex host : cluster_->get_child_hosts())
    cluster_->start_child(host).forced_parent_host = get_daemon(reader_).get_host();
  run_for(3s);
  ASSERT_EQ(get_daemon(reader_).get_status().children.size(), 12U);

  MessageHold& replies = hold_messages<protocol::FetchReply>(kAnyNode, reader_);
  std::deque<Client> clients;
  for (const HostIndex host : cluster_->get_child_hosts()) {
    Client& client = clients.emplace_back(*cluster_, host);
    for (KeyIndex key = 0; key < kKeyCount; ++key) client.read_key({.key = key}, [](const ReadOutcome&) {});
  }
  run_for(20ms);
  // A busy link delays the replies, 24 MB in all, in the same way.
  for (const HostIndex host : cluster_->get_child_hosts())
    cluster_->find_latest_child(host)->isolation_end = get_time() + 200ms;
  replies.release_messages();
  run_for(3s);
  for (const HostIndex host : cluster_->get_child_hosts()) {
    ChildDaemon& child = *cluster_->find_latest_child(host);
    EXPECT_EQ(child.get_node().get_status(child.read_clock()).counters.parent_changes, 1U);
  }
}

TEST_F(ChildScenario, ResumedSubscriptionGetsNoEventOfTheNextParentsBacklog) {
  start_cluster();
  start_child(reader_);
  const auto subscriber = Subscriber::subscribe(*cluster_, *child_, "k");
  const auto parent_subscriber = Subscriber::subscribe(*cluster_, get_daemon(spares_[0]), "k");
  run_for(100ms);
  MessageHold& hold = hold_messages<protocol::EventBatch>(kAnyNode, spares_[0]);
  for (int count = 0; count < 3; ++count) write_key(writer_);
  subscriber->check_completeness();

  child_->end_process(/*is_silent=*/false);
  start_child(spares_[0]);
  const auto resumed_subscriber = subscriber->resume_subscription(*child_);
  run_for(100ms);
  hold.release_messages();
  parent_subscriber->check_completeness();
  const Version version = write_key(writer_);
  resumed_subscriber->check_completeness();
  EXPECT_EQ(resumed_subscriber->get_events().back().version, version);
}

TEST_F(ChildScenario, SubscribedKeyIsPushedBeforeItsAcknowledgement) {
  start_cluster();
  start_child(reader_);
  const auto subscriber = Subscriber::subscribe(*cluster_, *child_, "k");
  run_for(100ms);
  ASSERT_EQ(subscriber->get_status(), Status::kOk);
  const Version version = write_key(writer_);
  EXPECT_EQ(get_readable_version(), version);
  subscriber->check_completeness();

  move_child(spares_[0]);
  write_key(writer_);
  subscriber->check_completeness();
}

TEST_F(ChildScenario, StatusOfAChildCountsTheReadOnlyShards) {
  start_with_child_copy();
  const auto count_read_only_shards = [this] {
    return child_->get_node().get_status(child_->read_clock()).read_only_shard_count;
  };
  MessageHold& requests = hold_messages<protocol::SpareRequest>(kAnyNode, kAnyNode);
  change_members({owner_, first_backup_});
  run_for(1s);
  EXPECT_EQ(count_read_only_shards(), 1U);
  requests.stop_holding();
  run_for(5s);
  EXPECT_EQ(count_read_only_shards(), 0U);
}

}  // namespace
}  // namespace coblob::simulator
