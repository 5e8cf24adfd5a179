// What a failure costs the other nodes and etcd, under the reference load. COBLOB_NODE_COUNT selects another size.
#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>
#include <gtest/gtest.h>

#include "protocol/runtime/context.h"
#include "simulator/host_control.h"
#include "simulator/load_simulation.h"
#include "simulator/protocol_inspection.h"

namespace coblob::simulator {
namespace {

uint32_t get_failure_test_node_count() {
  uint32_t node_count = 0;
  const char* text = std::getenv("COBLOB_NODE_COUNT");
  return text != nullptr && absl::SimpleAtoi(text, &node_count) ? node_count : 100;
}

// Counts the packets that each node sends and receives. The frames that it sends to a peer at one instant share one.
class PacketCounter {
 public:
  explicit PacketCounter(Cluster& cluster) : cluster_(cluster) {
    cluster.set_frame_interceptor([this, &cluster](NodeId sender, NodeId receiver, const std::string& frame) {
      const TrueTime now = cluster.context.get_time();
      if (std::exchange(send_times_[{sender, receiver}], now) == now) return false;
      const auto [name, is_new] = type_names_.try_emplace(get_message_index(frame));
      if (is_new) name->second = format_frame(frame).substr(0, format_frame(frame).find('{'));
      for (const NodeId node : {sender, receiver}) {
        if (!cluster.get_daemon(node).is_running()) continue;
        ++counts_[node].total_count;
        ++counts_[node].type_counts[name->first];
      }
      return false;
    });
  }

  PacketCounter(const PacketCounter&) = delete;
  PacketCounter& operator=(const PacketCounter&) = delete;
  ~PacketCounter() { cluster_.set_frame_interceptor(nullptr); }

  // Prints and returns the count of the busiest node since the last call.
  uint64_t take_max_count() {
    const auto counts = std::exchange(counts_, {});
    const auto& [node, busiest] =
        *std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second.total_count; });
    fmt::print("{} packets at n{}:", busiest.total_count, node);
    for (const auto& [type, count] : busiest.type_counts) {
      if (count * 25 > busiest.total_count) fmt::print(" {} {}", count, type_names_[type]);
    }
    fmt::print("\n");
    return busiest.total_count;
  }

 private:
  struct Counts {
    uint64_t total_count = 0;
    std::map<uint8_t, uint64_t> type_counts;  // By the first frame of each packet.
  };

  Cluster& cluster_;
  absl::flat_hash_map<std::pair<NodeId, NodeId>, TrueTime> send_times_;
  std::map<NodeId, Counts> counts_;
  std::map<uint8_t, std::string> type_names_;
};

void expect_no_failure(LoadSimulation& simulation, const LoadReport& report) {
  fmt::print("longest write stall {} ms, {} ms without a lease, {} record changes\n",
             report.get_longest_write_stall() / 1ms, report.get_total_reads().unleased_time / 1ms,
             report.record_change_count);
  EXPECT_LE(report.get_longest_write_stall() / 1ms, 2000);
  EXPECT_EQ(report.get_failed_write_count(), 0);
  EXPECT_EQ(report.get_total_reads().unleased_time / 1us, 0);
  simulation.get_cluster().checker.check_histories();
  EXPECT_EQ(simulation.get_cluster().context.get_violation().value_or(Violation()).description, "");
}

TEST(FailureCostTest, FailureOfTheOwnerOfAHotKey) {
  constexpr uint64_t kMaxPacketCount = 3000;  // In one second.
  LoadConfig config{.node_count = get_failure_test_node_count()};
  // A large value takes two packets for each sharer at its owner, also without a failure.
  std::ranges::find(config.groups, "weights", &LoadGroup::name)->writes_per_second = 0;
  LoadSimulation simulation(config);
  simulation.run_for(1s);
  simulation.get_cluster().network.limit_packet_rate({9000, 500ms});
  PacketCounter counter(simulation.get_cluster());
  const HostIndex host = simulation.get_member_host("curves/0");
  simulation.exclude_host(host);
  simulation.get_daemon(host).get_loop().pause_now(60s);
  LoadReport report;
  // The second interval starts just before the takeovers.
  for (const Duration duration : {700ms, 1000ms, 1000ms, 1000ms, 300ms}) {
    report.add_report(simulation.run_for(duration));
    EXPECT_LE(counter.take_max_count(), kMaxPacketCount);
  }
  expect_no_failure(simulation, report);
}

TEST(FailureCostTest, CrashOfAThird) {
  constexpr uint32_t kDomainCount = 3;
  const uint32_t node_count = get_failure_test_node_count();
  LoadSimulation simulation({.node_count = node_count, .failure_domain_count = kDomainCount});
  Cluster& cluster = simulation.get_cluster();
  PacketCounter counter(cluster);
  simulation.run_for(1s);
  counter.take_max_count();
  cluster.network.limit_packet_rate({9000, 500ms});
  std::vector<HostIndex> hosts;
  for (HostIndex host = 1; host < node_count; host += kDomainCount) hosts.push_back(host);
  for (const HostIndex host : hosts) simulation.exclude_host(host);
  crash_hosts(cluster, hosts, CrashKind::kHost);
  const uint64_t first_count = cluster.metadata.get_usage().transaction_count;
  const uint64_t first_index = cluster.log_monitor.get_log().get_effective_position().index;
  const auto is_repaired = [&] {
    const protocol::ClusterMap& map = simulation.get_daemon(0).get_node().get_context().map;
    return !map.has_degraded_records() && std::ranges::all_of(map.get_members().to_vector(), [&](NodeId node) {
      return cluster.get_daemon(node).is_running();
    });
  };
  LoadReport report;
  for (int second = 0; second < 4 || (second < 20 && !is_repaired()); ++second) {
    report.add_report(simulation.run_for(1s));
    counter.take_max_count();
  }
  const uint64_t transaction_count = cluster.metadata.get_usage().transaction_count - first_count;
  fmt::print("{} etcd transactions, {} entries\n", transaction_count,
             cluster.log_monitor.get_log().get_effective_position().index - first_index);
  EXPECT_TRUE(is_repaired());
  EXPECT_LE(transaction_count, 3 * node_count);
  expect_no_failure(simulation, report);
}

}  // namespace
}  // namespace coblob::simulator
