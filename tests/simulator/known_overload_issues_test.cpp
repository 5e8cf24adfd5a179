// Expected failures for the known issues of docs/known-issues.md under overload. Each fails once it is fixed.
#include <gtest/gtest-spi.h>

#include "simulator/load_simulation.h"

namespace coblob::simulator {
namespace {

// The bound of LoadedFaultTest for a pause or a crash.
constexpr int64_t kMaxStallMilliseconds = 1300;

void expect_excessive_stall(LoadSimulation& simulation, Duration duration) {
  const int64_t stall_milliseconds = simulation.run_for(duration).get_longest_write_stall() / 1ms;
  fmt::print("longest write stall {} ms\n", stall_milliseconds);
  EXPECT_EQ(simulation.get_cluster().context.get_violation().value_or(Violation()).description, "");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(stall_milliseconds, kMaxStallMilliseconds), "stall_milliseconds");
}

TEST(KnownOverloadIssue, TakeoverUnderAPacketLimitStallsWrites) {
  LoadSimulation simulation({.node_count = 100});
  simulation.run_for(1s);
  simulation.get_cluster().network.limit_packet_rate({2000, 500ms});
  const HostIndex host = simulation.get_member_host("curves/0");
  simulation.exclude_host(host);
  simulation.get_daemon(host).get_loop().pause_now(60s);
  expect_excessive_stall(simulation, 4s);
}

TEST(KnownOverloadIssue, LateNodeStallsWritesLongerThanADeadOne) {
  LoadSimulation simulation({.node_count = 16});
  const HostIndex host = simulation.get_member_host("curves/0");
  simulation.exclude_host(host);
  simulation.get_cluster().network.delay_host(host, 700ms, 1h);
  expect_excessive_stall(simulation, 8s);
}

TEST(KnownOverloadIssue, SaturatedLinksDelayCachedReads) {
  constexpr uint32_t kNodeCount = 20;
  constexpr uint64_t kBytesPerSecond = 2'000'000;
  LoadSimulation simulation({.node_count = kNodeCount, .groups = make_reference_groups(kNodeCount, 1)});
  Cluster& cluster = simulation.get_cluster();
  for (HostIndex host = 0; host < kNodeCount; host += 2)
    cluster.network.limit_bandwidth(host, {kBytesPerSecond, 600ms, 1h});
  const HostReads reads = simulation.run_for(6s).get_total_reads();
  const double wait_seconds = to_seconds(reads.get_cached_read_wait());
  fmt::print("cached reads waited {} s, {} s of them for dropped copies\n", wait_seconds,
             to_seconds(reads.dropped_copy_wait));
  EXPECT_EQ(cluster.context.get_violation().value_or(Violation()).description, "");
  EXPECT_EQ(to_seconds(reads.dropped_copy_wait), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(wait_seconds, 0), "wait_seconds");
}

// The load needs about 1,500 packets per second on the busiest host.
TEST(KnownOverloadIssue, ExcessPacketsStopCachedReads) {
  LoadSimulation simulation(
      {.node_count = 32, .groups = {{"curves", 60, 512, 16 << 10, std::nullopt, 12'000, 60}}, .workers_per_node = 1});
  simulation.get_cluster().network.limit_packet_rate({600, 500ms});
  simulation.run_for(6s);
  const double served_fraction = simulation.run_for(2s).get_served_fraction();
  fmt::print("served fraction {}\n", served_fraction);
  EXPECT_EQ(simulation.get_cluster().context.get_violation().value_or(Violation()).description, "");
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(served_fraction, 0.99), "served_fraction");
}

TEST(SevereCongestionTest, GivesFewUnknownOutcomes) {
  constexpr uint32_t kNodeCount = 8;
  constexpr KeyIndex kKeyCount = 400;
  constexpr uint64_t kBytesPerSecond = 1'000'000;
  LoadSimulation simulation({.node_count = kNodeCount,
                             .groups = {{"private", kKeyCount, 512, 64 << 10, 3, 100, 800}},
                             .workers_per_node = 1});
  Cluster& cluster = simulation.get_cluster();
  simulation.run_for(1s);
  for (HostIndex host = 0; host < kNodeCount; ++host)
    cluster.network.limit_bandwidth(host, {kBytesPerSecond, 200ms, 1h});
  std::map<Status, int> status_counts;
  Client client(cluster, 0);
  for (KeyIndex key = 0; key < kKeyCount; ++key) {
    client.write_key({.key = key, .value_size = 16 << 10},
                     [&](const WriteOutcome& outcome) { ++status_counts[outcome.status]; });
    simulation.run_for(25ms);
  }
  simulation.run_for(kDefaultTimeout + 1s);
  const int refused_count = status_counts[Status::kResourceExhausted];
  const int unknown_count = status_counts[Status::kOutcomeUnknown];
  fmt::print("{} writes were refused, and {} have an unknown outcome\n", refused_count, unknown_count);
  EXPECT_EQ(cluster.context.get_violation().value_or(Violation()).description, "");
  EXPECT_GT(refused_count, 0);
  EXPECT_LE(unknown_count, refused_count / 100);
}

// Returns how long cached reads wait from 2.5 to 8.5 s after the end of a partition.
Duration measure_read_wait_after_partition(uint64_t seed) {
  constexpr uint32_t kNodeCount = 20;
  constexpr uint32_t kCutOffNodeCount = 5;
  constexpr Duration kPartitionDuration = 7s;
  LoadSimulation simulation({.node_count = kNodeCount, .seed = seed});
  Cluster& cluster = simulation.get_cluster();
  simulation.run_for(1s);
  for (HostIndex inside = 0; inside < kCutOffNodeCount; ++inside) {
    cluster.metadata.set_outage(inside, kPartitionDuration);
    for (HostIndex outside = kCutOffNodeCount; outside < kNodeCount; ++outside) {
      cluster.network.cut_link(inside, outside, kPartitionDuration);
      cluster.network.cut_link(outside, inside, kPartitionDuration);
    }
  }
  simulation.run_for(kPartitionDuration + 2500ms);
  const Duration wait = simulation.run_for(6s).get_total_reads().get_cached_read_wait();
  EXPECT_EQ(cluster.context.get_violation().value_or(Violation()).description, "");
  fmt::print("seed {}: cached reads waited {} us\n", seed, wait / 1us);
  return wait;
}

TEST(PartitionTest, HandoversAfterItDelayNoCachedRead) {
  for (uint64_t seed = 0; seed < 6; ++seed) EXPECT_EQ(measure_read_wait_after_partition(seed) / 1us, 0);
}

}  // namespace
}  // namespace coblob::simulator
