// Hosts that fail silently and are replaced under new names stay in the roster.
#include "scenario.h"

namespace coblob::simulator {
namespace {

class ReplacedNodeScenario : public Scenario {
 protected:
  // Afterwards, host_count hosts run, and none of the first replacement_count.
  void start_and_replace_hosts(HostIndex host_count, HostIndex replacement_count) {
    config_.node.expected_node_count = config_.initial_host_count = host_count;
    config_.max_host_count = config_.failure_domain_count = host_count + replacement_count;
    config_.node.cluster.shard_count = 8 * host_count;
    for (KeyIndex key = 1; key < 40; ++key) config_.keys.push_back('k' + std::to_string(key));
    cluster_ = std::make_unique<Cluster>(config_, TraceSink());
    for (HostIndex host = 0; host < host_count; ++host) cluster_->start_daemon(host);
    run_for(20s);
    for (HostIndex host = 0; host < replacement_count; ++host) {
      crash_host(host);
      run_for(2s);
      Daemon& daemon = cluster_->start_daemon(host_count + host);
      run_for(40s);
      EXPECT_TRUE(cluster_->reports_full_replication(daemon));
    }
  }

  void crash_host(HostIndex host) { cluster_->crash_daemon(*cluster_->find_running_daemon(host), CrashKind::kHost); }
};

TEST_F(ReplacedNodeScenario, TwoRemainingNodesServeReads) {
  start_and_replace_hosts(3, 2);
  crash_host(2);
  run_for(20s);
  Client client(*cluster_, 4);
  for (KeyIndex key = 0; key < config_.keys.size(); ++key) {
    Future<ReadOutcome> read(cluster_->context);
    client.read_key({.key = key}, read.get_callback());
    EXPECT_EQ(read.wait_for_outcome().status, Status::kNotFound) << key;
  }
}

TEST_F(ReplacedNodeScenario, FailoverTakesOneNodeLease) {
  start_and_replace_hosts(5, 6);
  crash_host(6);
  const TrueTime crash_time = get_time();
  Client client(*cluster_, 10);
  for (KeyIndex key = 0; key < config_.keys.size(); ++key) {
    Future<WriteOutcome> write(cluster_->context);
    client.write_key({.key = key}, write.get_callback());
    finish_write(write);
  }
  EXPECT_LT((get_time() - crash_time) / 1ms, 1300);
}

}  // namespace
}  // namespace coblob::simulator
