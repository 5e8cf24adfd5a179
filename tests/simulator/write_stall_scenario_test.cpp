// How long a write waits after the crash of its owner (P7). Times are simulated.
#include "protocol/runtime/context.h"
#include "scenario.h"

namespace coblob::simulator {
namespace {

class WriteStallScenario : public Scenario {
 protected:
  int64_t measure_stall_milliseconds() {
    const TrueTime start_time = get_time();
    crash_node(owner_);
    write_key(writer_, {.timeout = 10s});
    return (get_time() - start_time) / 1ms;
  }

  // Caches key_count absences on reader_ and the spares, whose round trips then take round_trip.
  void start_with_copies(KeyIndex key_count, Duration round_trip = 10ms, size_t key_size = 5) {
    config_.node.refill = true;
    config_.node.revalidation_batch_size = 1;
    for (KeyIndex key = 1; key < key_count; ++key) config_.keys.push_back(fmt::format("k{:0{}}", key, key_size - 1));
    start_cluster();
    for (const NodeId node : {reader_, spares_[0], spares_[1], spares_[2]}) {
      Client client(*cluster_, get_daemon(node).get_host());
      for (KeyIndex key = 0; key < key_count; ++key) {
        Future<ReadOutcome> read(cluster_->context);
        client.read_key({.key = key}, read.get_callback());
        ASSERT_EQ(read.wait_for_outcome().status, Status::kNotFound);
      }
      cluster_->network.delay_host(get_daemon(node).get_host(), round_trip, 1h);
    }
  }

  // Crashes owner_ and writes the last key, which reader_ must be able to read from its cache at all times.
  void expect_hits_and_short_stall() {
    const KeyIndex key = config_.keys.size() - 1;
    const auto is_miss = [&] { return get_daemon(reader_).get_cache().find_readable_entry(key) == nullptr; };
    crash_node(owner_);
    const auto write = start_write(writer_, {.key = key, .timeout = 10s});
    EXPECT_FALSE(cluster_->context.run_until(is_miss, 1s));
    EXPECT_TRUE(write.is_ready());
    EXPECT_FALSE(cluster_->context.run_until(is_miss, config_.node.cluster.cache_lease));
    EXPECT_EQ(read_version(reader_, {.key = key}), finish_write(write));
  }

  // Crashes owner_, and returns the largest number of copies in a RevalidationRequest.
  size_t measure_max_batch_size() {
    size_t max_batch_size = 0;
    MessageHold& observer = hold_matching_messages([&](const RoutedMessage& routed) {
      if (const auto* request = std::get_if<protocol::RevalidationRequest>(&routed.message))
        max_batch_size = std::max(max_batch_size, request->copies.size());
      return false;
    });
    crash_node(owner_);
    run_for(3s);
    observer.stop_holding();
    return max_batch_size;
  }
};

// The grantors of reader_ attest for only 4 N after its pause.
TEST_F(WriteStallScenario, ResumedRootDoesNotListAFailedNodeAgain) {
  start_with_cached_value();
  const NodeId root = spares_.back();
  const std::vector<NodeId>& roster = get_daemon(root).get_node().get_context().map.get_root_candidates();
  ASSERT_LT(std::ranges::find(roster, root) - roster.begin(), 3);
  // No owner lists a node that has been expelled.
  set_etcd_reachable(false);
  get_daemon(reader_).get_loop().pause_now(1h);
  get_daemon(root).get_loop().pause_now(3400ms);
  run_for(3600ms);
  set_etcd_reachable(true);
  EXPECT_LT(measure_stall_milliseconds(), 1000);
}

TEST_F(WriteStallScenario, ResumedRootDoesNotNameAFailedNodeAgain) {
  start_with_cached_value();
  const protocol::Context& state = get_daemon(writer_).get_node().get_context();
  get_daemon(state.map.get_root_candidates().front()).get_loop().pause_now(2s);
  run_for(100ms);
  get_daemon(reader_).get_loop().pause_now(1h);
  run_for(1s);
  EXPECT_FALSE(cluster_->context.run_until([&] { return state.detector.is_responsive(reader_); }, 3s));
}

// The same node replaces the root during both of its pauses.
TEST_F(WriteStallScenario, FormerRootDoesNotNameAFailedNodeAgain) {
  start_with_cached_value();
  const protocol::Context& state = get_daemon(writer_).get_node().get_context();
  Daemon& root = get_daemon(state.map.get_root_candidates().front());
  root.get_loop().pause_now(2s);
  run_for(4s);
  get_daemon(reader_).get_loop().pause_now(1h);
  run_for(4s);
  root.get_loop().pause_now(2s);
  EXPECT_FALSE(cluster_->context.run_until([&] { return state.detector.is_responsive(reader_); }, 4s));
}

TEST_F(WriteStallScenario, FormerRootAnnouncesNoReportsOfItsEarlierCycles) {
  start_with_cached_value();
  const std::vector<NodeId> roots = get_daemon(writer_).get_node().get_context().map.get_root_candidates();
  get_daemon(roots.front()).get_loop().pause_now(2s);
  run_for(8s);
  std::optional<protocol::LeaseAnnouncement> first_announcement;
  hold_matching_messages([&](const RoutedMessage& routed) {
    const auto* announcement = std::get_if<protocol::LeaseAnnouncement>(&routed.message);
    if (announcement != nullptr && announcement->root == roots[3] && !first_announcement)
      first_announcement = *announcement;
    return false;
  });
  get_daemon(roots.front()).get_loop().pause_now(2s);
  run_for(2s);
  ASSERT_TRUE(first_announcement);
  EXPECT_GT(first_announcement->cycle, 1U);
  EXPECT_TRUE(first_announcement->summaries.empty());
}

// reader_ returns before its lapse is proved. Its next periodic notice is due after 1.9 s.
TEST_F(WriteStallScenario, SharerThatReturnsGetsItsTermNoticeAtOnce) {
  start_with_cached_value();
  hide_read_lapses(first_backup_);
  partition_nodes({reader_}, 950ms);
  const TrueTime start_time = get_time();
  change_members({first_backup_, owner_, second_backup_});
  write_key(writer_);
  EXPECT_LT((get_time() - start_time) / 1ms, 1400);
}

TEST_F(WriteStallScenario, LapseOfTheOwnerPostponesNoTermNotice) {
  config_.node.relay_min_sharers = 1;
  start_with_cached_value();
  MessageHold& notices = hold_messages<protocol::TermNotice>(kAnyNode, reader_);
  MessageHold& attestations = hold_messages<protocol::LapseAnswer>(kAnyNode, kAnyNode);
  const TrueTime start_time = get_time();
  crash_node(owner_);
  const auto write = start_write(writer_);
  run_for(900ms);
  notices.stop_holding();
  attestations.release_messages();
  finish_write(write);
  EXPECT_LT((get_time() - start_time) / 1ms, 1300);
}

TEST_F(WriteStallScenario, RevalidationBatchesGrow) {
  start_with_copies(400);
  EXPECT_LT(measure_stall_milliseconds(), 1000);
  EXPECT_NE(get_daemon(reader_).get_cache().find_readable_entry(399), nullptr);
}

TEST_F(WriteStallScenario, LongKeysLimitRevalidationBatches) {
  start_with_copies(100, /*round_trip=*/10ms, /*key_size=*/100);
  EXPECT_EQ(measure_max_batch_size(), 2);
}

TEST_F(WriteStallScenario, LateRepliesLimitRevalidationBatches) {
  start_with_copies(100, /*round_trip=*/0ms);
  cluster_->network.add_filter(
      {get_type_mask<protocol::RevalidationReply>(), std::nullopt, false, 60ms, get_time() + 1h});
  EXPECT_EQ(measure_max_batch_size(), 1);
}

TEST_F(WriteStallScenario, RevalidationBatchesGrowOnALongPath) {
  start_with_copies(100, /*round_trip=*/60ms);
  EXPECT_EQ(measure_max_batch_size(), 16);
}

TEST_F(WriteStallScenario, WriteDoesNotAwaitALongRevalidation) {
  start_with_copies(4000);
  expect_hits_and_short_stall();
}

TEST_F(WriteStallScenario, LongKeysOnASlowLinkStayHitsThroughAFailover) {
  constexpr uint64_t kBytesPerSecond = 2'000'000;
  start_with_copies(1000, /*round_trip=*/1ms, /*key_size=*/1000);
  for (const NodeId node : {first_backup_, second_backup_})
    cluster_->network.limit_bandwidth(get_daemon(node).get_host(), {kBytesPerSecond, 200ms, get_time() + 1h});
  expect_hits_and_short_stall();
}

// The joiners become the neighbors of reader_ in the cycle of grantors before any grantor has attested.
TEST_F(WriteStallScenario, EarlyJoinersDoNotHideTheGrantorsOfACrashedSharer) {
  config_.max_host_count = 60;
  start_with_cached_value();
  MessageHold& lapses = hide_read_lapses(owner_);
  cluster_->crash_daemon(get_daemon(reader_), CrashKind::kHost);
  const auto write = start_write(writer_, {.timeout = 10s});
  for (HostIndex host = config_.initial_host_count; host < config_.max_host_count; ++host) cluster_->start_daemon(host);
  run_for(700ms);
  lapses.stop_holding();
  run_for(1s);
  EXPECT_TRUE(write.is_ready());
  finish_write(write);
}

TEST_F(WriteStallScenario, JoinersDoNotHideTheGrantorsOfACrashedSharer) {
  config_.max_host_count = 60;
  start_with_cached_value();
  MessageHold& lapses = hide_read_lapses(owner_);
  cluster_->crash_daemon(get_daemon(reader_), CrashKind::kHost);
  const auto write = start_write(writer_);
  run_for(650ms);
  for (HostIndex host = config_.initial_host_count; host < config_.max_host_count; ++host) cluster_->start_daemon(host);
  run_for(1s);
  ASSERT_FALSE(write.is_ready());
  lapses.stop_holding();
  run_for(300ms);
  EXPECT_TRUE(write.is_ready());
  finish_write(write);
}

// The joiners become the neighbors of owner_ in the cycle of grantors, but cannot attest.
TEST_F(WriteStallScenario, JoinersDoNotHideTheGrantorsOfACrashedOwner) {
  config_.max_host_count = 60;
  start_with_cached_value();
  cluster_->crash_daemon(get_daemon(owner_), CrashKind::kHost);
  const auto write = start_write(writer_);
  run_for(650ms);
  MessageHold& queries = hold_messages<protocol::LapseQuery>(kAnyNode, kAnyNode);
  for (HostIndex host = config_.initial_host_count; host < config_.max_host_count; ++host) cluster_->start_daemon(host);
  run_for(1s);
  ASSERT_FALSE(write.is_ready());
  queries.stop_holding();
  // The time counts from the next repetition of a query, whose phase is random.
  MessageHold& next_queries = hold_messages<protocol::LapseQuery>(kAnyNode, kAnyNode);
  const TrueTime release_time = get_time();
  next_queries.wait_for_message();
  EXPECT_LE(get_time() - release_time, 250ms);
  next_queries.release_messages();
  run_for(215ms);
  EXPECT_TRUE(write.is_ready());
  finish_write(write);
}

// The joiners become the neighbors of owner_ in the cycle of grantors before any grantor has answered a query.
TEST_F(WriteStallScenario, EarlyJoinersDoNotHideTheGrantorsOfACrashedOwner) {
  config_.max_host_count = 60;
  start_with_cached_value();
  MessageHold& queries = hold_messages<protocol::LapseQuery>(kAnyNode, kAnyNode);
  cluster_->crash_daemon(get_daemon(owner_), CrashKind::kHost);
  const auto write = start_write(writer_, {.timeout = 10s});
  for (HostIndex host = config_.initial_host_count; host < config_.max_host_count; ++host) cluster_->start_daemon(host);
  run_for(700ms);
  queries.stop_holding();
  run_for(1s);
  EXPECT_TRUE(write.is_ready());
  finish_write(write);
}

}  // namespace
}  // namespace coblob::simulator
