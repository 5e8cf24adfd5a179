// The load on etcd and on the peers when most shards of a large cluster change at once.
// COBLOB_LONG_TESTS=1 selects 400 nodes.
#include <gtest/gtest.h>

#include "protocol/runtime/context.h"
#include "simulator/host_control.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {
namespace {

class RecordLogScale : public testing::TestWithParam<HostIndex> {};

TEST_P(RecordLogScale, LossOfADomainCostsEtcdLittleMoreThanItsEntries) {
  constexpr HostIndex kDomainCount = 4;
  const HostIndex host_count = GetParam();
  SimulationConfig config;
  config.initial_host_count = config.max_host_count = config.node.expected_node_count = host_count;
  config.failure_domain_count = kDomainCount;
  config.node.cluster.shard_count = 8 * host_count;
  config.node.rebalance_delay = 1h;
  config.keys = {"k"};
  Cluster cluster(config, TraceSink());
  start_stopped_hosts(cluster);
  RecoveryChecks(cluster).wait_for_full_replication();
  cluster.context.run_for(5s);

  const protocol::RecordLog& log = cluster.log_monitor.get_log();
  const uint64_t first_index = log.get_effective_position().index;
  const MetadataStore::Usage first_usage = cluster.metadata.get_usage();
  const TrueTime crash_time = cluster.context.get_time();
  std::vector<HostIndex> hosts;
  for (HostIndex host = 0; host < host_count; host += kDomainCount) hosts.push_back(host);
  crash_hosts(cluster, hosts, CrashKind::kHost);
  const auto is_repaired = [&] {
    return std::ranges::all_of(cluster.get_running_daemons(), [&](Daemon* daemon) {
      const protocol::ClusterMap& map = daemon->get_node().get_context().map;
      return !map.has_degraded_records() && std::ranges::all_of(map.get_members().to_vector(), [&](NodeId node) {
        return cluster.get_daemon(node).is_running();
      });
    });
  };
  ASSERT_TRUE(cluster.context.poll_until(is_repaired, 30s));

  const uint64_t entry_count = log.get_effective_position().index - first_index;
  const uint64_t transaction_count = cluster.metadata.get_usage().transaction_count - first_usage.transaction_count;
  const uint64_t returned_bytes = cluster.metadata.get_usage().returned_bytes - first_usage.returned_bytes;
  fmt::print("{} nodes: repaired on all nodes after {} ms; {} entries, {} transactions, {} KiB from etcd\n", host_count,
             (cluster.context.get_time() - crash_time) / 1ms, entry_count, transaction_count, returned_bytes >> 10);
  EXPECT_LE(transaction_count, 3 * entry_count);
  EXPECT_LE(returned_bytes, entry_count * (16 << 10));
  EXPECT_EQ(cluster.context.get_violation().value_or(Violation()).description, "");
}

INSTANTIATE_TEST_SUITE_P(Nodes, RecordLogScale,
                         testing::Values(std::getenv("COBLOB_LONG_TESTS") != nullptr ? 400 : 100),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace coblob::simulator
