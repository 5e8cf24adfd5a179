// Limits on the time for which one slow or silent node delays writes, in simulated time.
#include "scenario.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class LatencyScenario : public Scenario {
 protected:
  static constexpr Duration kSharerDelay = 100ms;

  // The counter also shows an exclusion that has ended.
  void expect_no_slow_sharer() {
    for (Daemon* daemon : cluster_->get_running_daemons()) {
      const NodeStatus status = daemon->get_status();
      EXPECT_EQ(status.degraded_node_count, 0);
      EXPECT_EQ(status.counters.slow_sharer_exclusions, 0);
    }
  }

  void start_with_copies_on_all_nodes() {
    config_.node.refill = true;
    config_.node.cluster.shard_count = 18;
    start_with_cached_value();
    read_on_all_nodes();
  }

  void read_on_all_nodes() {
    for (const Daemon* daemon : cluster_->get_running_daemons()) start_read(daemon->get_id());
  }

  // The messages that match predicate arrive kSharerDelay late.
  void delay_messages(const MessageHold::Predicate& predicate) {
    hold_matching_messages([this, predicate](const RoutedMessage& routed) {
      if (!predicate(routed)) return false;
      cluster_->context.scheduler.schedule_action(kSharerDelay, [this, routed] { deliver_message(*cluster_, routed); });
      return true;
    });
  }

  // Each of nodes receives invalidations and fetch replies late.
  void delay_sharers(const std::vector<NodeId>& nodes) {
    delay_messages([nodes](const RoutedMessage& routed) {
      return std::ranges::count(nodes, routed.destination) != 0 &&
             (std::holds_alternative<Invalidation>(routed.message) ||
              std::holds_alternative<FetchReply>(routed.message));
    });
  }

  // All messages from and to each of nodes take kSharerDelay longer.
  void delay_nodes(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      cluster_->network.add_filter(
          {.type_mask = kAllMessageTypes, .host = get_daemon(node).get_host(), .delay = kSharerDelay, .end_time = 1h});
    }
  }

  // Rewrites the key for duration while all nodes read it. Returns the number of writes that waited for a late sharer.
  int count_delayed_writes(Duration duration) {
    int delayed_count = 0;
    for (const TrueTime end_time = get_time() + duration; get_time() < end_time;) {
      const TrueTime start_time = get_time();
      write_key(writer_);
      delayed_count += get_time() - start_time >= kSharerDelay ? 1 : 0;
      read_on_all_nodes();
    }
    return delayed_count;
  }

  uint64_t get_fetch_count(NodeId node) { return get_daemon(node).get_status().counters.fetches; }
};

TEST_F(LatencyScenario, ResentInvalidationReplacesTheCopy) {
  config_.node.refill = true;
  start_with_cached_value();
  const uint64_t fetch_count = get_fetch_count(reader_);
  MessageHold& invalidations = hold_messages<Invalidation>(owner_, reader_);
  const Future<WriteOutcome> write = start_write(writer_);
  invalidations.wait_for_message();
  invalidations.stop_holding();
  const Version version = finish_write(write);
  EXPECT_EQ(read_version(reader_), version);
  EXPECT_EQ(get_fetch_count(reader_), fetch_count);
}

TEST_F(LatencyScenario, LateSharerReceivesEachValueOnce) {
  config_.node.refill = true;
  start_with_cached_value();
  int message_count = 0;
  int value_count = 0;
  Duration delay = kSharerDelay;
  hold_matching_messages([&](const RoutedMessage& routed) {
    const auto* invalidation = std::get_if<Invalidation>(&routed.message);
    if (invalidation == nullptr || routed.destination != reader_) return false;
    ++message_count;
    value_count += invalidation->successor ? 1 : 0;
    cluster_->context.scheduler.schedule_action(delay, [this, routed] { deliver_message(*cluster_, routed); });
    return true;
  });
  write_key(writer_);
  run_for(1s);
  EXPECT_EQ(message_count, 1);

  delay = 500ms;
  write_key(writer_);
  run_for(1s);
  EXPECT_GT(get_daemon(owner_).get_status().counters.invalidation_resends, 0);
  EXPECT_EQ(value_count, 2);
}

TEST_F(LatencyScenario, RevocationEndsTheWaitForTheBacklogOfASharer) {
  config_.node.refill = true;
  start_with_cached_value();
  hold_messages<Invalidation>(kAnyNode, kAnyNode);
  const TrueTime start_time = get_time();
  write_key(writer_);
  EXPECT_LT(get_time() - start_time, 1300ms);
}

TEST_F(LatencyScenario, OneShortPauseDoesNotMakeASharerSlow) {
  start_with_copies_on_all_nodes();
  get_daemon(reader_).get_loop().pause_now(400ms);
  EXPECT_EQ(count_delayed_writes(2s), 1);
  expect_no_slow_sharer();
}

TEST_F(LatencyScenario, OneConnectionStallDoesNotMakeASharerSlow) {
  start_with_copies_on_all_nodes();
  MessageHold& invalidations = hold_messages<Invalidation>(kAnyNode, reader_);

  start_write(writer_);
  run_for(2s);
  invalidations.release_messages();

  run_for(1s);
  expect_no_slow_sharer();
}

TEST_F(LatencyScenario, NodeThatWasSilentKeepsItsRefills) {
  start_with_copies_on_all_nodes();
  get_daemon(reader_).get_loop().pause_now(700ms);
  run_for(1500ms);
  EXPECT_EQ(get_daemon(writer_).get_status().degraded_node_count, 0);
  read_version(reader_);
  const uint64_t fetch_count = get_fetch_count(reader_);
  count_delayed_writes(500ms);
  EXPECT_EQ(get_fetch_count(reader_), fetch_count);
}

// The parameter is the first of two nodes. Some pairs contain a root, which is then the witness of the other node.
class MinorityScenario : public LatencyScenario, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(, MinorityScenario, testing::Range<size_t>(0, 7));

TEST_P(MinorityScenario, ReturnDegradesNoOtherNode) {
  start_with_copies_on_all_nodes();
  set_etcd_reachable(false);
  const std::vector<Daemon*> daemons = cluster_->get_running_daemons();
  const std::vector<NodeId> minority = {daemons[GetParam()]->get_id(), daemons[GetParam() + 1]->get_id()};
  partition_nodes(minority, 4s);
  run_for(5s);
  for (const PeerStatus& node : daemons[GetParam() + 2]->get_status().nodes) {
    EXPECT_FALSE(node.is_slow) << node.name;
  }
}

TEST_F(LatencyScenario, OneSlowLinkDegradesNeitherEnd) {
  start_with_copies_on_all_nodes();
  const std::vector<NodeId> ends{owner_, first_backup_};
  delay_messages([ends](const RoutedMessage& routed) {
    return std::ranges::is_permutation(ends, std::vector{routed.origin, routed.destination});
  });
  const auto has_verdict = [this] {
    const NodeStatus status = get_daemon(writer_).get_status();
    return status.degraded_node_count > 0 || status.is_cluster_congested;
  };
  EXPECT_FALSE(cluster_->context.poll_until(has_verdict, 5s));
}

TEST_F(LatencyScenario, OneStalledLinkCausesNoFailover) {
  start_with_cached_value();
  run_for(1s);
  const Epoch epoch = get_record().epoch;
  MessageHold& heartbeats = hold_messages<Heartbeat>(owner_, first_backup_);
  run_for(450ms);
  heartbeats.release_messages();
  run_for(1s);
  EXPECT_EQ(get_record().epoch, epoch);
}

TEST_F(LatencyScenario, ManySlowSharersKeepTheirCopies) {
  start_with_copies_on_all_nodes();
  delay_sharers(spares_);
  const uint64_t fetch_count = get_fetch_count(spares_.front());
  EXPECT_GT(count_delayed_writes(5s), 20);
  EXPECT_EQ(get_fetch_count(spares_.front()), fetch_count);
}

TEST_F(LatencyScenario, BackupThatSendsHeartbeatsButLagsIsReplaced) {
  start_with_cached_value();
  hold_messages<Append>(owner_, first_backup_);
  const TrueTime start_time = get_time();
  write_key(writer_);
  EXPECT_LT((get_time() - start_time) / 1ms, 1000);
  EXPECT_FALSE(get_record().has_member(first_backup_));
}

TEST_F(LatencyScenario, EarlierQueueDoesNotDelayTheReplacementOfALaggingBackup) {
  start_with_cached_value();
  cluster_->network.delay_host(get_daemon(owner_).get_host(), 200ms, 1500ms);
  run_for(2s);
  ASSERT_EQ(get_record().get_owner(), owner_);
  hold_messages<Append>(owner_, first_backup_);
  const TrueTime start_time = get_time();
  write_key(writer_, {.timeout = 20s});
  EXPECT_LT((get_time() - start_time) / 1ms, 1000);
  EXPECT_FALSE(get_record().has_member(first_backup_));
}

TEST_F(LatencyScenario, FailoversDoNotAllChooseTheEmptiestNode) {
  config_.node.cluster.shard_count = 72;
  config_.node.rebalance_delay = 1h;
  start_cluster();
  restart_node(reader_);
  run_for(5s);
  crash_node(owner_);
  run_for(5s);
  const NodeId empty_node = cluster_->find_running_daemon(get_daemon(reader_).get_host())->get_id();
  const std::vector<PeerStatus> nodes = get_daemon(writer_).get_status().nodes;
  EXPECT_LT(std::ranges::find(nodes, empty_node, &PeerStatus::id)->replica_count, 8);
}

}  // namespace
}  // namespace coblob::simulator
