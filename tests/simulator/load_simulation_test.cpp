// Tests that LoadSimulation measures what happens to a cluster.
#include "simulator/load_simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace coblob::simulator {
namespace {

TEST(LoadSimulationTest, HealthyClusterServesEverything) {
  LoadSimulation simulation({.node_count = 8});
  const LoadReport report = simulation.run_for(4s);
  EXPECT_FALSE(simulation.get_cluster().context.get_violation());
  EXPECT_EQ(report.get_served_fraction(), 1);
  EXPECT_EQ(report.get_total_reads().get_cached_read_wait(), 0s);
  EXPECT_GT(report.get_total_reads().new_key_wait, 0s);
  EXPECT_EQ(report.get_failed_write_count(), 0);
  EXPECT_NEAR(report.writes.at("curves").latencies.size(), 4 * 1500 * kDefaultWriteScale, 40);
}

TEST(LoadSimulationTest, TraceDelaysWritesByTheirRoundTrips) {
  const auto get_median_latency = [](const std::string& source) {
    LoadSimulation simulation({.node_count = 8, .trace = {source}});
    return simulation.run_for(1s).writes.at("curves").get_latency_quantile(0.5);
  };
  EXPECT_LT(get_median_latency(""), 5ms);
  EXPECT_GT(get_median_latency(COBLOB_RECORDED_TRACE), 25ms);
}

TEST(LoadSimulationTest, HotWriteWaitsOnlyOnceForSeveralLateSharers) {
  constexpr Duration kLateness = 40ms;
  LoadConfig config{.node_count = 64};
  config.groups = {{"curves", 8, 512, 512, std::nullopt, 60'000, 100}};
  config.node.direct_round_bytes_per_second = 0;
  LoadSimulation simulation(config);
  // In the order of IDs, the first three nodes would be relays or share a chain.
  std::map<NodeId, HostIndex> hosts;
  for (HostIndex host = 0; host < config.node_count; ++host) hosts[simulation.get_daemon(host).get_id()] = host;
  for (const int rank : {0, 1, 2})
    simulation.get_cluster().network.delay_host(std::next(hosts.begin(), rank)->second, kLateness, 1h);
  simulation.run_for(1s);
  const Duration latency = simulation.run_for(1s).writes.at("curves").get_latency_quantile(0.5);
  EXPECT_FALSE(simulation.get_cluster().context.get_violation());
  EXPECT_NEAR(to_seconds(latency), to_seconds(kLateness), 0.01);
}

// Returns the median number of serial hops of the writes to one key that 64 nodes cache.
int64_t measure_hop_count(double writes_per_second, const protocol::NodeConfig& node) {
  constexpr Duration kHopDelay = 4ms;
  LoadConfig config{.node_count = 64, .node = node};
  config.groups = {{"curves", 1, 512, 512, std::nullopt, 60'000, writes_per_second}};
  LoadSimulation simulation(config);
  for (HostIndex host = 0; host < config.node_count; ++host)
    simulation.get_cluster().network.delay_host(host, kHopDelay, 1h);
  simulation.run_for(2s);
  const Duration latency = simulation.run_for(500ms).writes.at("curves").get_latency_quantile(0.5);
  EXPECT_FALSE(simulation.get_cluster().context.get_violation());
  return latency / kHopDelay;
}

TEST(LoadSimulationTest, HotWriteTakesSixHopsWithinTheDirectRoundBudget) { EXPECT_EQ(measure_hop_count(40, {}), 6); }

// The budget covers 3.5 rounds per second.
TEST(LoadSimulationTest, HotWriteTakesNineHopsAboveTheDirectRoundBudget) {
  EXPECT_EQ(measure_hop_count(40, {.direct_round_bytes_per_second = 1 << 20}), 9);
}

// The budget covers a round every 12 ms. A relayed write waits for the next one, which then takes two hops.
TEST(LoadSimulationTest, DirectRoundSettlesEarlierRelayedRoundsOfItsKey) { EXPECT_EQ(measure_hop_count(400, {}), 7); }

TEST(LoadSimulationTest, WritesOfAHotKeyShareRounds) {
  LoadConfig config{.node_count = 64};
  config.groups = {{"curves", 1, 512, 512, std::nullopt, 60'000, 1000}};
  LoadSimulation simulation(config);
  for (HostIndex host = 0; host < config.node_count; ++host)
    simulation.get_cluster().network.delay_host(host, 20ms, 1h);
  const auto count_rounds = [&] {
    uint64_t count = 0;
    for (Daemon* daemon : simulation.get_cluster().get_running_daemons())
      count += daemon->get_status().counters.invalidation_rounds;
    return count;
  };
  simulation.run_for(500ms);
  const uint64_t initial_count = count_rounds();
  simulation.run_for(500ms);
  EXPECT_THAT(count_rounds() - initial_count, testing::AllOf(testing::Ge(40), testing::Le(125)));
  EXPECT_FALSE(simulation.get_cluster().context.get_violation());
}

TEST(LoadSimulationTest, IsolatedHostIsReportedUntilItIsExcluded) {
  LoadSimulation simulation({.node_count = 8});
  simulation.get_cluster().network.isolate_host(3, 1h);
  EXPECT_GT(simulation.run_for(6s).record_change_count, 0);
  const LoadReport report = simulation.run_for(1s);
  EXPECT_NEAR(report.get_served_fraction(), 7.0 / 8, 0.01);
  EXPECT_EQ(report.reads.at(3).unleased_time, 1s);
  EXPECT_NEAR(to_seconds(report.reads.at(3).no_lease_wait + report.reads.at(3).new_key_wait), 32, 1);
  EXPECT_GT(report.get_longest_write_stall(), 5s);

  simulation.exclude_host(3);
  const LoadReport others = simulation.run_for(1s);
  EXPECT_EQ(others.get_served_fraction(), 1);
  EXPECT_LT(others.get_longest_write_stall(), 1s);
}

}  // namespace
}  // namespace coblob::simulator
