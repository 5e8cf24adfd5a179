// Expected failures for the known issues of README.md under overload. Each test fails once its issue is fixed.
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

}  // namespace
}  // namespace coblob::simulator
