// A stop and a start of all nodes of a large cluster, whose nodes confirm entries without the lease trees.
#include <gtest/gtest.h>

#include "protocol/runtime/context.h"
#include "simulator/cluster_operator.h"
#include "simulator/host_control.h"

namespace coblob::simulator {
namespace {

class RestartScale : public testing::TestWithParam<HostIndex> {
 protected:
  RestartScale() : cluster_(make_config(GetParam()), TraceSink()) {}

  static SimulationConfig make_config(HostIndex host_count) {
    SimulationConfig config;
    config.initial_host_count = config.max_host_count = config.node.expected_node_count = host_count;
    config.failure_domain_count = 10;
    config.node.cluster.shard_count = host_count;
    config.keys = {"k"};
    return config;
  }

  // Starts the daemons one after the other during start_duration, and checks the cost of joining.
  void start_all_hosts(const char* label, Duration start_duration) {
    for (HostIndex host = 0; host < GetParam(); ++host) {
      cluster_.start_daemon(host);
      cluster_.context.run_for(start_duration / GetParam());
    }
    expect_all_to_join(label);
  }

  void expect_all_to_join(const char* label) {
    const TrueTime start_time = cluster_.context.get_time();
    const auto have_all_joined = [this] {
      return std::ranges::all_of(cluster_.get_running_daemons(),
                                 [](Daemon* daemon) { return daemon->get_node().get_context().has_joined; });
    };
    ASSERT_TRUE(cluster_.context.poll_until(have_all_joined, 120s)) << label;
    const Duration delay = cluster_.context.get_time() - start_time;
    uint64_t byte_count = 0;
    uint64_t max_byte_count = 0;
    for (Daemon* daemon : cluster_.get_running_daemons()) {
      const uint64_t sent_bytes = daemon->get_node().get_context().counters.message_bytes_sent;
      byte_count += sent_bytes;
      max_byte_count = std::max(max_byte_count, sent_bytes);
    }
    fmt::print("{} nodes, {}: all joined after {} ms; {} KiB sent in total, at most {} KiB by one node\n", GetParam(),
               label, delay / 1ms, byte_count >> 10, max_byte_count >> 10);
    std::fflush(stdout);
    EXPECT_LT(delay, 10s) << label;
    EXPECT_LT(max_byte_count, GetParam() * (uint64_t{128} << 10)) << label;
    EXPECT_FALSE(cluster_.context.get_violation());
  }

  Cluster cluster_;
};

TEST_P(RestartScale, AllNodesJoinAfterEachKindOfStart) {
  start_all_hosts("creation", 2s);
  cluster_.context.run_for(1s);
  stop_hosts(cluster_, get_running_hosts(cluster_));
  start_all_hosts("restart", 2s);
  cluster_.context.run_for(1s);
  stop_hosts(cluster_, get_running_hosts(cluster_));
  cluster_.has_wrong_metadata = true;
  cluster_.metadata.replace_data({});
  start_stopped_hosts(cluster_);
  ClusterOperator cluster_operator(cluster_);
  const TrueTime start_time = cluster_.context.get_time();
  if (cluster_operator.repair_etcd(0, {}, 120s) != Status::kOk) {
    const std::string output = cluster_operator.get_last_output();
    ASSERT_NE(output.find("has a longer record log"), std::string::npos) << output;
    ASSERT_EQ(cluster_operator.repair_etcd(parse_host_name(output.substr(output.find('\'') + 1)), {}, 120s),
              Status::kOk)
        << cluster_operator.get_last_output();
  }
  fmt::print("The repair took {} ms\n", (cluster_.context.get_time() - start_time) / 1ms);
  expect_all_to_join("repair");
}

INSTANTIATE_TEST_SUITE_P(HostCounts, RestartScale, testing::Values(100));
// These take minutes; see journal/starts-and-repairs.md.
INSTANTIATE_TEST_SUITE_P(DISABLED_LargeHostCounts, RestartScale, testing::Values(400, 1000));

}  // namespace
}  // namespace coblob::simulator
