// One bad machine, or a slow network, under the reference load on 16 nodes. Times are simulated.
#include <gtest/gtest.h>

#include "simulator/load_simulation.h"
#include "simulator/protocol_inspection.h"

namespace coblob::simulator {
namespace {

class SlowNodeScenario : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 16;
  static constexpr HostIndex kSlowHost = 5;
  static constexpr uint64_t kBytesPerMegabit = 125'000;

  void start_load(double write_scale, const delay_trace::TraceOptions& trace = {}, uint64_t seed = 0) {
    LoadConfig config{
        .node_count = kNodeCount, .trace = trace, .groups = make_reference_groups(kNodeCount, write_scale)};
    config.seed = seed;
    simulation_.emplace(std::move(config));
    simulation_->exclude_host(kSlowHost);
    simulation_->run_for(500ms);
  }

  void TearDown() override {
    EXPECT_EQ(simulation_->get_cluster().context.get_violation().value_or(Violation()).description, "");
    for (HostIndex host = 0; host < kNodeCount; ++host) EXPECT_EQ(get_counters(host).takeovers, 0) << "host " << host;
  }

  Network& get_network() { return simulation_->get_cluster().network; }
  protocol::NodeCounters get_counters(HostIndex host) { return simulation_->get_daemon(host).get_status().counters; }

  // Reaches 1 s after 4 s, and keeps it for duration. A sudden delay of over N would end the node lease.
  void delay_slow_host_gradually(Duration duration) {
    for (const Duration delay : {200ms, 400ms, 600ms, 800ms}) {
      get_network().delay_host(kSlowHost, delay, 1h);
      simulation_->run_for(1s);
    }
    get_network().delay_host(kSlowHost, 1s, duration);
  }

  protocol::PeerStatus get_slow_host_status() {
    const std::vector<protocol::PeerStatus> nodes = simulation_->get_daemon(0).get_status().nodes;
    return *std::ranges::find(nodes, simulation_->get_daemon(kSlowHost).get_id(), &protocol::PeerStatus::id);
  }

  static void expect_unaffected_hosts(const LoadReport& report, Duration max_stall = 2s) {
    std::fputs(format_load_report(report).c_str(), stdout);
    EXPECT_GE(report.get_served_fraction(), 0.99);
    EXPECT_EQ(report.get_failed_write_count(), 0);
    for (const char* group : {"curves", "positions", "intermediates"})
      EXPECT_LT(report.writes.at(group).longest_stall / 1ms, max_stall / 1ms) << group;
  }

  std::optional<LoadSimulation> simulation_;
};

class SeededSlowNodeScenario : public SlowNodeScenario, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, SeededSlowNodeScenario, testing::Range(0, 9));

TEST_P(SeededSlowNodeScenario, NodeWithTooLittleBandwidthHandsOverItsShards) {
  start_load(1, {}, GetParam());
  get_network().limit_bandwidth(kSlowHost, {100 * kBytesPerMegabit, 200ms, 1h});
  expect_unaffected_hosts(simulation_->run_for(4s));
  EXPECT_EQ(get_slow_host_status().replica_count, 0);
}

// Full queues in both directions look like a long path. The first verdict would end during the last 10 s.
TEST_F(SlowNodeScenario, LinkAtFiveMegabitsDelaysWritesOnlyOnce) {
  start_load(1);
  get_network().limit_bandwidth(kSlowHost, {5 * kBytesPerMegabit, 200ms, 1h});
  expect_unaffected_hosts(simulation_->run_for(4s), 3s);
  EXPECT_EQ(get_slow_host_status().replica_count, 0);
  expect_unaffected_hosts(simulation_->run_for(10s));
  for (HostIndex host = 0; host < kNodeCount; ++host)
    EXPECT_LE(get_counters(host).slow_sharer_exclusions, 1) << "host " << host;
}

// A real link that drops most packets delays the heartbeats by seconds, and the invalidations with them.
TEST_F(SlowNodeScenario, WritesStopWaitingForAFullLinkThatIsLaterThanANodeLease) {
  start_load(0.1);
  get_network().limit_bandwidth(kSlowHost, {5 * kBytesPerMegabit, 200ms, 30s});
  simulation_->run_for(3s);
  delay_slow_host_gradually(23s);
  simulation_->run_for(10s);
  expect_unaffected_hosts(simulation_->run_for(10s), 100ms);

  simulation_->run_for(7s);
  EXPECT_TRUE(simulation_->get_daemon(kSlowHost).get_cache().has_common_lease());
}

// This node gets no appends that its heartbeats could overtake.
TEST_F(SlowNodeScenario, WritesStopWaitingForAFullLinkOfANodeWithoutShards) {
  start_load(0.1);
  delay_slow_host_gradually(1h);
  simulation_->run_for(8s);
  ASSERT_EQ(get_slow_host_status().replica_count, 0);
  get_network().limit_bandwidth(kSlowHost, {5 * kBytesPerMegabit, 200ms, 1h});
  simulation_->run_for(10s);
  const int64_t stall_milliseconds = simulation_->run_for(5s).writes.at("curves").longest_stall / 1ms;
  EXPECT_LT(stall_milliseconds, 100);
}

TEST_F(SlowNodeScenario, SlowNodeThatIsOnlyLateReadsItsCacheAgainWhenItIsPrompt) {
  start_load(0.1);
  delay_slow_host_gradually(1h);
  simulation_->run_for(12s);
  EXPECT_EQ(get_slow_host_status().replica_count, 0);
  EXPECT_FALSE(simulation_->get_daemon(kSlowHost).get_cache().has_common_lease());
  get_network().delay_host(kSlowHost, 0s, 0s);
  simulation_->run_for(2s);
  EXPECT_TRUE(simulation_->get_daemon(kSlowHost).get_cache().has_common_lease());
}

// The median round trip of the trace raises the backlog limit to its maximum.
TEST_F(SlowNodeScenario, NodeWithASaturatedLinkHandsOverItsShardsDespiteJitter) {
  start_load(1, {COBLOB_RECORDED_TRACE});
  simulation_->run_for(1s);
  get_network().limit_bandwidth(kSlowHost, {100 * kBytesPerMegabit, 65ms, 1h});
  expect_unaffected_hosts(simulation_->run_for(4s));
  EXPECT_EQ(get_slow_host_status().replica_count, 0);
}

// The rate limit keeps the node's round trips short, while the writes of all others wait in its queues.
TEST_F(SlowNodeScenario, OwnerThatLimitsItsRateHandsOverItsShards) {
  start_load(1);
  get_network().limit_bandwidth(kSlowHost, {160 * kBytesPerMegabit, 200ms, 1h});
  expect_unaffected_hosts(simulation_->run_for(4s));
  EXPECT_EQ(get_slow_host_status().replica_count, 0);
}

// The writes wait for the owner's append windows, although its backups are healthy.
TEST_F(SlowNodeScenario, OwnerWithALongQueueLosesItsShardsWithoutReachingEtcd) {
  start_load(1);
  get_network().limit_bandwidth(kSlowHost, {200 * kBytesPerMegabit, 1s, 1h});
  simulation_->get_cluster().metadata.set_outage(kSlowHost, 1h);
  expect_unaffected_hosts(simulation_->run_for(3s));
  EXPECT_EQ(get_slow_host_status().replica_count, 0);
}

TEST_F(SlowNodeScenario, BrieflyLateNodeKeepsItsShards) {
  start_load(1);
  get_network().delay_host(kSlowHost, 600ms, 2s);
  EXPECT_EQ(simulation_->run_for(4s).record_change_count, 0);
}

TEST_F(SlowNodeScenario, SomewhatSlowerNodeKeepsItsShards) {
  start_load(kDefaultWriteScale);
  get_network().delay_host(kSlowHost, 80ms, 1h);
  EXPECT_EQ(simulation_->run_for(12s).record_change_count, 0);
}

TEST_F(SlowNodeScenario, NodeWithoutCpuTimeHandsOverItsShardsAndKeepsItsReplicas) {
  start_load(kDefaultWriteScale);
  simulation_->get_daemon(kSlowHost).cpu_loss = 0.6;
  const LoadReport report = simulation_->run_for(2s);
  expect_unaffected_hosts(report, 100ms);
  EXPECT_EQ(get_slow_host_status().owned_shard_count, 0);
  EXPECT_EQ(get_slow_host_status().replica_count, 24);
  simulation_->run_for(10s);
  EXPECT_EQ(simulation_->run_for(5s).record_change_count, 0);

  simulation_->get_daemon(kSlowHost).cpu_loss = 0;
  simulation_->run_for(12s);
  EXPECT_GE(get_slow_host_status().owned_shard_count, 1);
  EXPECT_LE(get_slow_host_status().owned_shard_count, 2);
}

TEST_F(SlowNodeScenario, ShardsOfThreeWeakMembersGetAnotherOwnerOnce) {
  start_load(kDefaultWriteScale);
  std::set<HostIndex> weak_hosts;
  for (size_t index = 0; index < 3; ++index) weak_hosts.insert(simulation_->get_member_host("curves/0", index));
  for (const HostIndex host : weak_hosts) simulation_->get_daemon(host).cpu_loss = 0.6;
  simulation_->run_for(5s);
  EXPECT_FALSE(weak_hosts.contains(simulation_->get_member_host("curves/0")));
  simulation_->run_for(10s);
  EXPECT_EQ(simulation_->run_for(5s).record_change_count, 0);
}

TEST_F(SlowNodeScenario, UniformCpuLossChangesNoRecord) {
  start_load(kDefaultWriteScale);
  for (HostIndex host = 0; host < kNodeCount; ++host) simulation_->get_daemon(host).cpu_loss = 0.6 + host % 3 * 0.05;
  EXPECT_EQ(simulation_->run_for(5s).record_change_count, 0);
}

// The records take longer to change than the balancer takes to run again.
TEST_F(SlowNodeScenario, RebalancingWithLateRecordsMovesNoSurplusShard) {
  start_load(kDefaultWriteScale);
  Cluster& cluster = simulation_->get_cluster();
  cluster.drain_daemon(simulation_->get_daemon(kSlowHost));
  simulation_->run_for(10s);
  cluster.context.rates.max_metadata_delay = 1s;
  cluster.start_daemon(kSlowHost);
  const uint64_t change_count = simulation_->run_for(30s).record_change_count;
  const protocol::PeerStatus status = get_slow_host_status();
  EXPECT_GE(status.replica_count, 23);
  // A replica takes three records and a handover one. A few more moves separate neighbors.
  EXPECT_LE(change_count, 110);
}

TEST_F(SlowNodeScenario, SaturatedLinksChangeNoRecord) {
  start_load(1);
  for (HostIndex host = 0; host < kNodeCount; ++host)
    get_network().limit_bandwidth(host, {200 * kBytesPerMegabit, 200ms, 1h});
  EXPECT_EQ(simulation_->run_for(3s).record_change_count, 0);
}

TEST_F(SlowNodeScenario, LateNodeKeepsItsRefillsAndRegainsShardsOneAtATime) {
  start_load(kDefaultWriteScale);
  get_network().delay_host(kSlowHost, 150ms, 12s);
  simulation_->run_for(11s);
  EXPECT_TRUE(get_slow_host_status().is_slow);
  EXPECT_EQ(get_slow_host_status().replica_count, 0);
  const uint64_t refill_count = get_counters(kSlowHost).refills;
  simulation_->run_for(1s);
  EXPECT_GT(get_counters(kSlowHost).refills, refill_count);

  uint32_t replica_count = 0;
  for (int step = 0; step < 12; ++step) {
    simulation_->run_for(2500ms);
    const uint32_t previous_count = std::exchange(replica_count, get_slow_host_status().replica_count);
    EXPECT_LE(replica_count, previous_count + 1);
  }
  EXPECT_GE(replica_count, 3);
}

// A joiner copies a shard in 4 s.
class LargeShardScenario : public SlowNodeScenario {
 protected:
  static constexpr uint32_t kShardMegabytes = 100;
  static constexpr double kShardBytes = kShardMegabytes * 1e6;

  void SetUp() override {
    simulation_.emplace(LoadConfig{.node_count = kNodeCount, .shard_megabytes = kShardMegabytes});
    simulation_->exclude_host(kSlowHost);
    simulation_->run_for(500ms);
    get_network().delay_host(kSlowHost, 150ms, 1h);
    simulation_->run_for(11s);
    ASSERT_EQ(get_slow_host_status().replica_count, 0);
  }

  BackfillTotals take_totals() { return simulation_->find_backfill_model()->take_totals(); }
};

TEST_F(LargeShardScenario, SlowNodeThatRecoversRejoinsWithItsReplicas) {
  get_network().delay_host(kSlowHost, 0ms, 0ms);
  expect_unaffected_hosts(simulation_->run_for(16s), 500ms);
  EXPECT_EQ(get_slow_host_status().replica_count, 24);
  const BackfillTotals totals = take_totals();
  EXPECT_LT(totals.copied_bytes, kShardBytes);
  EXPECT_EQ(totals.pending_bytes, 0);
}

TEST_F(LargeShardScenario, ShardsOfANodeThatStaysSlowAreCopiedAfterTheBackfillDelay) {
  simulation_->run_for(20s);
  EXPECT_EQ(take_totals().copied_bytes, 0);
  simulation_->run_for(25s);
  const BackfillTotals totals = take_totals();
  EXPECT_GE(totals.copied_bytes, 23.9 * kShardBytes);
  EXPECT_EQ(get_slow_host_status().replica_count, 0);
}

// The node cannot consent to its rejoins, so the joiners keep their excess replicas while no node is weak.
TEST_F(LargeShardScenario, BalanceMovesNoReplicaUntilTheRecoveredNodeHasRejoined) {
  get_network().add_filter({.type_mask = get_type_mask<protocol::SpareRequest, protocol::Forwarded>(),
                            .host = kSlowHost,
                            .is_lossy = true,
                            .end_time = 1h});
  get_network().delay_host(kSlowHost, 0ms, 0ms);
  EXPECT_EQ(simulation_->run_for(15s).replica_copy_count, 0);
}

TEST_F(LargeShardScenario, SecondSlowMemberEndsTheBackfillDelay) {
  Cluster& cluster = simulation_->get_cluster();
  ShardId shard{};
  while (cluster.get_assignment(shard).update.record.is_fully_replicated()) ++shard;
  const NodeId second_member = cluster.get_assignment(shard).members[1];
  get_network().delay_host(cluster.get_daemon(second_member).get_host(), 150ms, 1h);
  // The delay would last for at least 4 s more.
  simulation_->run_for(15s);
  EXPECT_GT(take_totals().copied_bytes, kShardBytes);
}

// The rounds of 40 nodes are direct, unless their budget is zero.
TEST(WeakSharerTest, GetsEachRoundOnceAndFromFewNodes) {
  constexpr HostIndex kWeakHost = 5;
  for (const uint64_t direct_rate : {protocol::NodeConfig().direct_round_bytes_per_second, uint64_t{0}}) {
    LoadSimulation simulation({.node_count = 40,
                               .groups = {{"curves", 100, 512, 512, std::nullopt, 60'000, 50}},
                               .workers_per_node = 1,
                               .node = {.direct_round_bytes_per_second = direct_rate}});
    simulation.exclude_host(kWeakHost);
    for (HostIndex host = 0; host < 40; ++host)
      simulation.get_cluster().network.delay_host(host, host == kWeakHost ? 200ms : 2ms, 1h);
    simulation.run_for(9s);
    size_t message_count = 0;
    std::set<NodeId> senders;
    std::set<std::pair<NodeId, uint64_t>> rounds;
    simulation.get_cluster().set_frame_interceptor([&](NodeId sender, NodeId receiver, const std::string& frame) {
      if (receiver != simulation.get_daemon(kWeakHost).get_id()) return false;
      const RoutedMessage routed = decode_frame(sender, receiver, frame);
      if (const auto* invalidation = std::get_if<protocol::Invalidation>(&routed.message)) {
        ++message_count;
        senders.insert(sender);
        rounds.emplace(invalidation->owner, invalidation->round);
      }
      return false;
    });
    simulation.run_for(2s);
    fmt::print("{} rounds took {} messages from {} nodes\n", rounds.size(), message_count, senders.size());
    EXPECT_GT(rounds.size(), 50);
    EXPECT_LT(message_count, rounds.size() * 11 / 10);
    EXPECT_LE(senders.size(), 3 * protocol::NodeConfig().relays_per_group);
    EXPECT_EQ(simulation.get_cluster().context.get_violation().value_or(Violation()).description, "");
  }
}

}  // namespace
}  // namespace coblob::simulator
