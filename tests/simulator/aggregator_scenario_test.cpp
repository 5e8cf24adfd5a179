// Faults of the nodes that forward the writes and invalidations of a weak node, among 40 nodes. Times are simulated.
#include <gtest/gtest.h>

#include "protocol/runtime/context.h"
#include "simulator/load_simulation.h"
#include "simulator/protocol_inspection.h"

namespace coblob::simulator {
namespace {

class AggregatorScenario : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 40;
  static constexpr HostIndex kWeakHost = 5;

  // The write requests, direct rounds and their replies from and to the weak node.
  struct Traffic {
    size_t direct_count = 0;
    std::map<NodeId, size_t> aggregated_counts;  // By aggregator.

    double get_direct_fraction() const {
      size_t count = direct_count;
      for (const auto& [aggregator, aggregated_count] : aggregated_counts) count += aggregated_count;
      return static_cast<double>(direct_count) / static_cast<double>(count);
    }
  };

  AggregatorScenario() {
    for (HostIndex host = 0; host < kNodeCount; ++host) cluster_.network.delay_host(host, 3ms, 1h);
    simulation_.get_daemon(kWeakHost).cpu_loss = 0.6;
    cluster_.set_frame_interceptor([this](NodeId sender, NodeId receiver, const std::string& frame) {
      record_frame(sender, receiver, frame);
      return false;
    });
    simulation_.run_for(4s);
    run_without_failures(1s);
  }

  void TearDown() override {
    cluster_.checker.check_histories();
    EXPECT_EQ(cluster_.context.get_violation().value_or(Violation()).description, "");
  }

  void record_frame(NodeId sender, NodeId receiver, const std::string& frame) {
    using namespace protocol;
    if (sender != weak_node_ && receiver != weak_node_) return;
    const RoutedMessage routed = decode_frame(sender, receiver, frame);
    static const TypeMask type_mask = get_type_mask<WriteRequest, WriteReply, Invalidation, InvalidationAnswer>();
    if (!type_mask[routed.message.index()]) return;
    if (is_aggregated_frame(frame)) {
      ++traffic_.aggregated_counts[sender == weak_node_ ? receiver : sender];
    } else {
      ++traffic_.direct_count;
    }
  }

  LoadReport run_without_failures(Duration duration) {
    traffic_ = {};
    LoadReport report = simulation_.run_for(duration);
    fmt::print("{:.1f}% direct; {}", 100 * traffic_.get_direct_fraction(), format_load_report(report));
    EXPECT_EQ(report.get_failed_write_count(), 0);
    EXPECT_EQ(report.get_total_reads().failed_count, 0);
    return report;
  }

  // Returns an aggregator of the weak node, and omits its host from the reports.
  Daemon& exclude_aggregator() {
    Daemon& aggregator = cluster_.get_daemon(traffic_.aggregated_counts.begin()->first);
    simulation_.exclude_host(aggregator.get_host());
    return aggregator;
  }

  void expect_two_aggregators() {
    EXPECT_LT(run_without_failures(1s).get_longest_write_stall() / 1ms, 250);
    EXPECT_EQ(traffic_.aggregated_counts.size(), 2);
    EXPECT_LT(traffic_.get_direct_fraction(), 0.15);
  }

  void expect_replacement(const Daemon& aggregator, Duration max_stall) {
    EXPECT_LT(run_without_failures(4s).get_longest_write_stall() / 1ms, max_stall / 1ms);
    expect_two_aggregators();
    EXPECT_FALSE(traffic_.aggregated_counts.contains(aggregator.get_id()));
  }

  // Cuts the links between the aggregator and hosts.
  void cut_links(const Daemon& aggregator, const std::vector<HostIndex>& hosts, bool is_to_aggregator) {
    for (const HostIndex host : hosts) {
      const HostIndex other_host = aggregator.get_host();
      cluster_.network.cut_link(is_to_aggregator ? host : other_host, is_to_aggregator ? other_host : host, 1h);
    }
  }

  LoadSimulation simulation_{{.node_count = kNodeCount,
                              .groups = {{"positions", 20 * kNodeCount, 64, 4096, 3, 1000, 50 * kNodeCount}},
                              .workers_per_node = 1}};
  Cluster& cluster_ = simulation_.get_cluster();
  const NodeId weak_node_ = simulation_.get_daemon(kWeakHost).get_id();
  Traffic traffic_;
};

TEST_F(AggregatorScenario, AggregationEndsWithTheWeakness) {
  expect_two_aggregators();
  simulation_.get_daemon(kWeakHost).cpu_loss = 0;
  const protocol::PeerHealth& health = simulation_.get_daemon(kWeakHost).get_node().get_context().health;
  for (int second = 0; second < 60 && health.is_weak(weak_node_); ++second) simulation_.run_for(1s);
  simulation_.run_for(1s);
  run_without_failures(1s);
  EXPECT_TRUE(traffic_.aggregated_counts.empty());
}

TEST_F(AggregatorScenario, AggregatorCrashes) {
  Daemon& aggregator = exclude_aggregator();
  cluster_.crash_daemon(aggregator, CrashKind::kProcess);
  expect_replacement(aggregator, 1300ms);
}

TEST_F(AggregatorScenario, AggregatorIsCutOff) {
  const Daemon& aggregator = exclude_aggregator();
  cluster_.network.isolate_host(aggregator.get_host(), 1h);
  expect_replacement(aggregator, 1300ms);
}

// It then forwards the requests that their senders have repeated long before.
TEST_F(AggregatorScenario, AggregatorPauses) {
  Daemon& aggregator = exclude_aggregator();
  aggregator.get_loop().pause_now(6s);
  expect_replacement(aggregator, 1300ms);
  EXPECT_LT(run_without_failures(3s).get_longest_write_stall() / 1ms, 1300);
}

TEST_F(AggregatorScenario, AggregatorBecomesWeak) {
  Daemon& aggregator = exclude_aggregator();
  aggregator.cpu_loss = 0.6;
  EXPECT_LT(run_without_failures(4s).get_longest_write_stall() / 1ms, 250);
  run_without_failures(1s);
  EXPECT_FALSE(traffic_.aggregated_counts.contains(aggregator.get_id()));
}

// The aggregator stays responsive, so only the missing replies reveal these faults.
TEST_F(AggregatorScenario, LinkFromTheWeakNodeIsCut) {
  cut_links(exclude_aggregator(), {kWeakHost}, /*is_to_aggregator=*/true);
  EXPECT_LT(run_without_failures(10s).get_longest_write_stall() / 1ms, 1000);
}

TEST_F(AggregatorScenario, LinkToTheWeakNodeIsCut) {
  cut_links(exclude_aggregator(), {kWeakHost}, /*is_to_aggregator=*/false);
  EXPECT_LT(run_without_failures(10s).get_longest_write_stall() / 1ms, 1000);
}

TEST_F(AggregatorScenario, LinksToOwnersAreCut) {
  cut_links(exclude_aggregator(), {10, 11, 12, 13}, /*is_to_aggregator=*/false);
  EXPECT_LT(run_without_failures(10s).get_longest_write_stall() / 1ms, 1000);
}

// Small messages pass, and so keep the route in use.
TEST_F(AggregatorScenario, LinkFromTheWeakNodeDropsLargePackets) {
  cluster_.network.cut_data_connection(kWeakHost, exclude_aggregator().get_host(), 1h, 1500);
  EXPECT_LT(run_without_failures(10s).get_longest_write_stall() / 1ms, 1000);
}

// Retries overtake the aggregated messages. The Checker would find a write that takes effect twice.
TEST_F(AggregatorScenario, LinkFromTheWeakNodeStalls) {
  const HostIndex host = exclude_aggregator().get_host();
  for (int stall_count = 0; stall_count < 4; ++stall_count) {
    cluster_.network.stall_link(kWeakHost, host, 600ms);
    EXPECT_LT(run_without_failures(1s).get_longest_write_stall() / 1ms, 1000);
  }
  expect_two_aggregators();
}

}  // namespace
}  // namespace coblob::simulator
