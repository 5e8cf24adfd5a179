// What the healthy nodes observe when a whole failure domain pauses, crashes or is cut off.
#include <gtest/gtest.h>

#include "protocol/runtime/context.h"
#include "simulator/load_simulation.h"

namespace coblob::simulator {
namespace {

constexpr uint32_t kDomainCount = 3;
constexpr Duration kDomainFaultDuration = 8s;
const Duration kMaxDomainWriteStall = 2 * protocol::NodeConfig().node_lease;

enum class DomainFault : uint8_t { kPause, kCrash, kIsolation, kGradualPause };

void inject_domain_fault(LoadSimulation& simulation, DomainFault fault, uint32_t domain, uint32_t node_count) {
  Cluster& cluster = simulation.get_cluster();
  for (HostIndex host = domain; host < node_count; host += kDomainCount) {
    simulation.exclude_host(host);
    if (fault == DomainFault::kPause) simulation.get_daemon(host).get_loop().pause_now(kDomainFaultDuration);
    // The later nodes are still responsive when the first ones are replaced as grantors.
    if (fault == DomainFault::kGradualPause) {
      cluster.context.scheduler.schedule_action(
          host / kDomainCount * 50ms,
          [&loop = simulation.get_daemon(host).get_loop()] { loop.pause_now(kDomainFaultDuration); });
    }
    if (fault == DomainFault::kCrash) cluster.crash_daemon(simulation.get_daemon(host), CrashKind::kHost);
    for (HostIndex other = 0; fault == DomainFault::kIsolation && other < node_count; ++other) {
      if (other % kDomainCount == domain) continue;
      cluster.network.cut_link(host, other, kDomainFaultDuration);
      cluster.network.cut_link(other, host, kDomainFaultDuration);
    }
  }
}

size_t count_shards_within_domain(Cluster& cluster, uint32_t domain) {
  size_t count = 0;
  for (Daemon* daemon : cluster.get_running_daemons()) {
    const auto is_inside = [&](const protocol::ShardUpdate& update) {
      return std::ranges::all_of(update.record.get_nodes(), [&](NodeId node) {
        return cluster.get_daemon(node).get_host() % kDomainCount == domain;
      });
    };
    count =
        std::max<size_t>(count, std::ranges::count_if(daemon->get_node().get_context().map.get_shards(), is_inside));
  }
  return count;
}

class DomainFailureTest : public testing::TestWithParam<std::tuple<DomainFault, uint32_t>> {};

// An isolated domain still reaches etcd.
TEST_P(DomainFailureTest, StopsNoHealthyNode) {
  const auto [fault, node_count] = GetParam();
  for (uint32_t domain = 0; domain < kDomainCount; ++domain) {
    SCOPED_TRACE(fmt::format("domain {}", domain));
    LoadSimulation simulation({.node_count = node_count,
                               .seed = domain,
                               .groups = {{"hot", 100, 512, 2 << 10, std::nullopt, 60'000, 50, 0.99},
                                          {"private", 200, 512, 4 << 10, 3, 20'000, 200}},
                               .workers_per_node = 2,
                               .failure_domain_count = kDomainCount});
    Cluster& cluster = simulation.get_cluster();
    simulation.run_for(cluster.context.random.draw_duration(1s, 2s));
    inject_domain_fault(simulation, fault, domain, node_count);
    const LoadReport report = simulation.run_for(kDomainFaultDuration);
    fmt::print("domain {}: longest write stall {} ms, {} ms without a lease\n", domain,
               report.get_longest_write_stall() / 1ms, report.get_total_reads().unleased_time / 1ms);
    EXPECT_EQ(count_shards_within_domain(cluster, domain), 0);
    EXPECT_EQ(report.get_total_reads().unleased_time / 1us, 0);
    EXPECT_EQ(report.get_failed_write_count(), 0);
    EXPECT_LE(report.get_longest_write_stall() / 1ms, kMaxDomainWriteStall / 1ms);
    simulation.run_for(2s);
    cluster.checker.check_histories();
    EXPECT_EQ(cluster.context.get_violation().value_or(Violation()).description, "");
  }
}

// A firewall that rejects connections makes each side suspect the other at once, while the last answers of a majority
// are still recent.
TEST(RejectedDomainTest, TakesNoShard) {
  constexpr uint32_t kNodeCount = 12;
  for (uint32_t seed = 0; seed < 6; ++seed) {
    LoadSimulation simulation({.node_count = kNodeCount,
                               .seed = seed,
                               .groups = {{"private", 200, 512, 4 << 10, 3, 2000, 200}},
                               .workers_per_node = 1,
                               .failure_domain_count = kDomainCount});
    Cluster& cluster = simulation.get_cluster();
    simulation.run_for(cluster.context.random.draw_duration(1s, 2s));
    const uint32_t domain = seed % kDomainCount;
    inject_domain_fault(simulation, DomainFault::kIsolation, domain, kNodeCount);
    for (Daemon* daemon : cluster.get_running_daemons()) {
      for (const Daemon* peer : cluster.get_running_daemons()) {
        if ((daemon->get_host() % kDomainCount == domain) == (peer->get_host() % kDomainCount == domain)) continue;
        cluster.context.scheduler.schedule_action(cluster.context.random.draw_duration({}, seed * 60ms),
                                                  [daemon, peer] { daemon->deliver_refusal(peer->get_id()); });
      }
    }
    simulation.run_for(4s);
    EXPECT_EQ(count_shards_within_domain(cluster, domain), 0) << "seed " << seed;
    EXPECT_EQ(cluster.context.get_violation().value_or(Violation()).description, "");
  }
}

std::string get_domain_test_name(const testing::TestParamInfo<DomainFailureTest::ParamType>& info) {
  constexpr std::array kNames{"Pause", "Crash", "Isolation", "GradualPause"};
  return fmt::format("{}Of{}Nodes", kNames.at(static_cast<size_t>(std::get<0>(info.param))), std::get<1>(info.param));
}

INSTANTIATE_TEST_SUITE_P(Faults, DomainFailureTest,
                         testing::Combine(testing::Values(DomainFault::kPause, DomainFault::kCrash,
                                                          DomainFault::kIsolation),
                                          testing::Values(18, 39)),
                         get_domain_test_name);
INSTANTIATE_TEST_SUITE_P(GradualFaults, DomainFailureTest, testing::Values(std::tuple(DomainFault::kGradualPause, 18U)),
                         get_domain_test_name);

}  // namespace
}  // namespace coblob::simulator
