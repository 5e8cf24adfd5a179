// Which nodes take the shards of a well-filled cluster when others stop and start.
#include "scenario.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {
namespace {

class SpareScenario : public testing::Test {
 protected:
  static constexpr KeyIndex kKeyCount = 2000;
  static constexpr uint32_t kValueSize = 676;
  static constexpr uint64_t kBlobBytes = 1000;  // With its key and overhead.

  void start_cluster(uint32_t node_count, uint32_t domain_count, uint32_t fill_percent) {
    config_.initial_host_count = config_.max_host_count = config_.node.expected_node_count = node_count;
    config_.failure_domain_count = domain_count;
    config_.node.cluster.shard_count = 8 * node_count;
    config_.node.replica_bytes = protocol::kReplicaCount * kKeyCount * kBlobBytes * 100 / fill_percent / node_count;
    for (KeyIndex key = 0; key < kKeyCount; ++key) config_.keys.push_back(fmt::format("{:04}", key));
    cluster_ = std::make_unique<Cluster>(config_, TraceSink());
    start_hosts(0, node_count);
    RecoveryChecks(*cluster_).wait_for_full_replication();
    Client client(*cluster_, 0);
    for (KeyIndex key = 0; key < kKeyCount; ++key) {
      const Future<WriteOutcome> write(cluster_->context);
      client.write_key({.key = key, .value_size = kValueSize}, write.get_callback());
      ASSERT_STREQ(get_status_name(write.wait_for_outcome().status), "ok");
    }
    cluster_->context.run_for(1s);
  }

  void TearDown() override {
    cluster_->checker.check_histories();
    EXPECT_EQ(cluster_->context.get_violation().value_or(Violation()).description, "");
  }

  void start_hosts(HostIndex first_host, HostIndex end_host) {
    for (HostIndex host = first_host; host < end_host; ++host) cluster_->start_daemon(host);
  }

  // Returns the bytes of the active and the retired replicas, in which each blob counts once.
  static uint64_t count_stored_bytes(Daemon& daemon) {
    std::set<std::string> keys;
    for (const protocol::ReplicaSource& source : daemon.get_node().make_replica_sources())
      source.visit_blobs([&](const protocol::SavedBlob& blob, bool /*is_duplicate*/) { keys.insert(blob.key); });
    return keys.size() * kBlobBytes;
  }

  SimulationConfig config_;
  std::unique_ptr<Cluster> cluster_;
};

TEST_F(SpareScenario, FirstNodesOfAStaggeredStartStayWithinTheirLimit) {
  start_cluster(10, 10, 75);
  for (Daemon* daemon : cluster_->get_running_daemons()) cluster_->drain_daemon(*daemon);
  ASSERT_TRUE(cluster_->context.run_until([this] { return cluster_->get_running_daemons().empty(); }, 5s));
  for (const auto& [first_host, end_host] : {std::pair(0, 3), std::pair(3, 6), std::pair(6, 10)}) {
    start_hosts(first_host, end_host);
    for (int step = 0; step < 60; ++step) {
      cluster_->context.run_for(250ms);
      for (Daemon* daemon : cluster_->get_running_daemons())
        ASSERT_LE(count_stored_bytes(*daemon), config_.node.replica_bytes * 9 / 8);
    }
  }
  RecoveryChecks(*cluster_).wait_for_full_replication();
  cluster_->context.run_for(60s);
  for (Daemon* daemon : cluster_->get_running_daemons())
    EXPECT_LT(count_stored_bytes(*daemon), config_.node.replica_bytes);
}

}  // namespace
}  // namespace coblob::simulator
