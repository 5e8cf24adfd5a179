// Which nodes take the shards of a well-filled cluster when others stop and start.
#include <ctime>

#include "protocol/runtime/context.h"
#include "scenario.h"
#include "simulator/cluster_operator.h"
#include "simulator/host_control.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {
namespace {

class SpareScenario : public testing::Test {
 protected:
  static constexpr KeyIndex kKeyCount = 2000;
  static constexpr uint32_t kValueSize = 676;
  static constexpr uint64_t kBlobBytes = 1000;  // With its key and overhead.

  void start_cluster(uint32_t node_count, uint32_t domain_count, uint32_t fill_percent, uint32_t shards_per_node = 8,
                     KeyIndex absent_key_count = 0) {
    config_.initial_host_count = config_.node.expected_node_count = node_count;
    config_.max_host_count = node_count + extra_host_count_;
    config_.failure_domain_count = domain_count;
    config_.node.cluster.shard_count = shards_per_node * node_count;
    config_.node.replica_bytes = protocol::kReplicaCount * kKeyCount * kBlobBytes * 100 / fill_percent / node_count;
    for (KeyIndex key = 0; key < kKeyCount + absent_key_count; ++key) config_.keys.push_back(fmt::format("{:04}", key));
    cluster_ = std::make_unique<Cluster>(
        config_, std::getenv("COBLOB_SIMULATOR_TRACE") != nullptr ? print_trace_line : TraceSink());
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

  // Returns the highest use of the replica memory by one node, with reservations, until the daemons have exited.
  uint64_t drain_hosts(const std::vector<HostIndex>& hosts) {
    for (const HostIndex host : hosts) cluster_->drain_daemon(*cluster_->find_running_daemon(host));
    uint64_t max_bytes = 0;
    const auto have_exited = [&] {
      for (Daemon* daemon : cluster_->get_running_daemons())
        max_bytes = std::max(max_bytes, daemon->get_node().get_context().replica_bytes);
      return std::ranges::none_of(hosts, [this](HostIndex host) { return cluster_->find_running_daemon(host); });
    };
    EXPECT_TRUE(cluster_->context.run_until(have_exited, 60s));
    for (const HostIndex host : hosts) EXPECT_FALSE(cluster_->has_saved_file(host));
    return max_bytes;
  }

  // Returns how many shards have their members in three failure domains.
  uint32_t count_separated_shards() {
    uint32_t count = 0;
    for (ShardId shard{}; shard < config_.node.cluster.shard_count; ++shard) {
      std::set<uint32_t> domains;
      for (const NodeId member : cluster_->get_assignment(shard).members)
        domains.insert(cluster_->get_daemon(member).get_host() % config_.failure_domain_count);
      if (domains.size() == protocol::kReplicaCount) ++count;
    }
    return count;
  }

  uint32_t extra_host_count_ = 0;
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

// Without the declaration, the first nodes are no quorum and take no shard.
TEST_F(SpareScenario, NodesThatStartWithoutTheOthersStayWithinTheirLimit) {
  start_cluster(10, 10, 75);
  stop_hosts(*cluster_, get_running_hosts(*cluster_));
  start_hosts(0, 5);
  cluster_->context.run_for(2s);
  ASSERT_EQ(ClusterOperator(*cluster_).declare_destroyed(0, {5, 6, 7, 8, 9}, /*is_forced=*/true), Status::kOk);
  for (int step = 0; step < 60; ++step) {
    cluster_->context.run_for(250ms);
    for (Daemon* daemon : cluster_->get_running_daemons())
      ASSERT_LE(count_stored_bytes(*daemon), config_.node.replica_bytes * 9 / 8);
  }
}

TEST_F(SpareScenario, RollingRestartLeavesMemoryForWrites) {
  start_cluster(6, 3, 65);
  for (HostIndex host = 0; host < config_.initial_host_count; ++host) {
    EXPECT_LT(drain_hosts({host}), config_.node.replica_bytes * 95 / 100) << "host " << host;
    cluster_->start_daemon(host);
    cluster_->context.run_for(2s);
  }
}

TEST_F(SpareScenario, DrainUsesTheMemoryForWritesIfItMust) {
  start_cluster(6, 6, 80);
  EXPECT_LE(drain_hosts({0}), config_.node.replica_bytes);
}

TEST_F(SpareScenario, SafeStopUsesTheMemoryForWritesIfItMust) {
  start_cluster(4, 4, 71);
  ASSERT_EQ(cluster_->find_running_daemon(0)->get_status().stop_consequence, "");
  const TrueTime start_time = cluster_->context.get_time();
  EXPECT_LE(drain_hosts({0}), config_.node.replica_bytes);
  // After this time, a drain would use the memory for repairs.
  EXPECT_LT(cluster_->context.get_time() - start_time, config_.node.drain_timeout / 2);
}

TEST_F(SpareScenario, StopIsSafeIfItsShardsNeedManyNodes) {
  start_cluster(20, 20, 80);
  for (Daemon* daemon : cluster_->get_running_daemons()) EXPECT_EQ(daemon->get_status().stop_consequence, "");
  drain_hosts({0});
}

TEST_F(SpareScenario, ShardsWithoutASourceDoNotBlockTheRepairOfOthers) {
  config_.node.backfill_delay_min_bytes = 1;
  start_cluster(7, 7, 20, 20);
  const std::vector<NodeId> paused_nodes = cluster_->get_assignment(kShard).members;
  std::vector<ShardId> available_shards;
  for (ShardId shard{}; shard < config_.node.cluster.shard_count; ++shard) {
    if (!std::ranges::is_permutation(cluster_->get_assignment(shard).members, paused_nodes))
      available_shards.push_back(shard);
  }
  // The joiners that replace the first node take over before they have copied anything.
  for (const NodeId node : paused_nodes) {
    cluster_->get_daemon(node).get_loop().pause_now(1h);
    if (node == paused_nodes.front()) cluster_->context.run_for(3s);
  }
  cluster_->context.run_for(60s);
  EXPECT_EQ(std::ranges::count_if(
                available_shards,
                [this](ShardId shard) { return !cluster_->get_assignment(shard).update.record.is_fully_replicated(); }),
            0);
}

TEST_F(SpareScenario, ReplicasReturnToARestartedFailureDomain) {
  start_cluster(6, 3, 40);
  drain_hosts({0, 3});
  ASSERT_EQ(count_separated_shards(), 0U);
  for (const HostIndex host : {0, 3}) cluster_->start_daemon(host);
  cluster_->context.run_for(30s);
  EXPECT_EQ(count_separated_shards(), config_.node.cluster.shard_count);
  RecoveryChecks(*cluster_).check_stability();
}

// Equal replica counts alone would leave a seventh of the shards without a replica in that domain.
TEST_F(SpareScenario, ReplicasReturnToASmallerFailureDomain) {
  start_cluster(7, 3, 30);
  drain_hosts({1, 4});
  for (const HostIndex host : {1, 4}) cluster_->start_daemon(host);
  cluster_->context.run_for(30s);
  EXPECT_EQ(count_separated_shards(), config_.node.cluster.shard_count);
}

TEST_F(SpareScenario, NewNodeSoonGetsItsShareOfManyShards) {
  extra_host_count_ = 1;
  start_cluster(5, 6, 40, /*shards_per_node=*/120);
  Daemon& daemon = cluster_->start_daemon(5);
  cluster_->context.run_for(20s);
  const protocol::NodeLoad load = daemon.get_node().get_context().map.get_load(daemon.get_id());
  EXPECT_EQ(load.replica_count, 300);
  EXPECT_EQ(load.owned_shard_count, 100);
}

TEST_F(SpareScenario, LastNodeOfAFailureDomainTakesAllShardsIfTheyFit) {
  start_cluster(6, 3, 45);
  drain_hosts({0});
  cluster_->context.run_for(60s);
  EXPECT_EQ(count_separated_shards(), config_.node.cluster.shard_count);
  RecoveryChecks(*cluster_).check_stability();
}

class FullDrainScenario : public SpareScenario, public testing::WithParamInterface<uint64_t> {};

// The shards fit into the 96% only if they are packed well.
TEST_P(FullDrainScenario, DrainFinishesIfARepairWould) {
  config_.seed = GetParam();
  extra_host_count_ = 1;
  start_cluster(6, 6, 80);
  EXPECT_LE(drain_hosts({static_cast<HostIndex>(GetParam() % 6)}), config_.node.replica_bytes * 9 / 8);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullDrainScenario, testing::Range<uint64_t>(0, 12));

TEST_F(SpareScenario, CrashOfADrainingNodeRestoresTheWriteMargin) {
  extra_host_count_ = 1;
  start_cluster(6, 6, 40);
  Daemon& daemon = *cluster_->find_running_daemon(0);
  cluster_->drain_daemon(daemon);
  const protocol::ClusterMap& map = cluster_->find_running_daemon(1)->get_node().get_context().map;
  ASSERT_TRUE(cluster_->context.run_until([&] { return !map.get_draining_nodes().empty(); }, 1s));
  cluster_->crash_daemon(daemon, CrashKind::kProcess);
  cluster_->context.run_for(10s);
  ASSERT_FALSE(map.get_draining_nodes().empty());

  std::set<protocol::MemoryFit> max_fits;
  cluster_->set_frame_interceptor([&](NodeId sender, NodeId receiver, const std::string& frame) {
    const RoutedMessage routed = decode_frame(sender, receiver, frame);
    if (const auto* request = std::get_if<protocol::SpareRequest>(&routed.message)) max_fits.insert(request->max_fit);
    return false;
  });
  cluster_->start_daemon(6);
  cluster_->context.run_for(30s);
  cluster_->set_frame_interceptor(nullptr);
  EXPECT_EQ(max_fits, std::set{protocol::MemoryFit::kAmple});
}

// All nodes have the same free bytes, but the only node of the third failure domain has twice the replicas.
TEST_F(SpareScenario, ReportedCapacityOfAnEmptyClusterCountsTheReplicasOfEachNode) {
  config_.initial_host_count = config_.max_host_count = config_.node.expected_node_count = 5;
  config_.failure_domain_count = 3;
  config_.node.cluster.shard_count = 40;
  config_.node.replica_bytes = 400 * kBlobBytes;
  cluster_ = std::make_unique<Cluster>(config_, TraceSink());
  start_hosts(0, 5);
  RecoveryChecks(*cluster_).wait_for_full_replication();
  cluster_->context.run_for(60s);
  ASSERT_EQ(count_separated_shards(), config_.node.cluster.shard_count);
  for (Daemon* daemon : cluster_->get_running_daemons())
    EXPECT_EQ(daemon->get_status().writable_bytes, config_.node.replica_bytes);
}

TEST_F(SpareScenario, ReportedCapacityFitsOnTheLastNodeOfAFailureDomain) {
  start_cluster(6, 3, 45, 8, kKeyCount / 4);
  drain_hosts({0});
  cluster_->context.run_for(60s);
  const uint64_t writable_bytes = cluster_->find_running_daemon(1)->get_status().writable_bytes;
  Client client(*cluster_, 1);
  uint64_t written_bytes = 0;
  for (KeyIndex key = kKeyCount; key < config_.keys.size(); ++key, written_bytes += kBlobBytes) {
    const Future<WriteOutcome> write(cluster_->context);
    client.write_key({.key = key, .value_size = kValueSize}, write.get_callback());
    if (write.wait_for_outcome().status != Status::kOk) break;
  }
  EXPECT_GT(written_bytes, 0U);
  EXPECT_NEAR(writable_bytes, written_bytes, kBlobBytes);
}

TEST_F(SpareScenario, LastNodeOfAFailureDomainDoesNotLimitTheCapacity) {
  start_cluster(6, 3, 48, 8, kKeyCount / 4);
  drain_hosts({0});
  cluster_->context.run_for(60s);
  Client client(*cluster_, 1);
  int failure_count = 0;
  for (KeyIndex key = kKeyCount; key < config_.keys.size(); ++key) {
    const Future<WriteOutcome> write(cluster_->context);
    client.write_key({.key = key, .value_size = kValueSize}, write.get_callback());
    if (write.wait_for_outcome().status != Status::kOk) ++failure_count;
    cluster_->context.run_for(50ms);
  }
  EXPECT_EQ(failure_count, 0);
  EXPECT_GE(count_separated_shards(), config_.node.cluster.shard_count * 2 / 3);
  cluster_->context.run_for(30s);
  RecoveryChecks(*cluster_).check_stability();
}

// With three failure domains, a replica can move only within its own, which lacks the emptiest node of the cluster.
TEST_F(SpareScenario, ReplicasEvenOutWithinTheFailureDomainOfACrashedNode) {
  constexpr HostIndex kHostCount = 35;
  constexpr uint32_t kDomainCount = 3;
  constexpr HostIndex kCrashedHost = 17;
  start_cluster(kHostCount, kDomainCount, 50);
  cluster_->crash_daemon(*cluster_->find_running_daemon(kCrashedHost), CrashKind::kProcess);
  cluster_->context.run_for(20s);
  std::set<int> replica_counts;
  for (Daemon* daemon : cluster_->get_running_daemons()) {
    if (daemon->get_host() % kDomainCount == kCrashedHost % kDomainCount)
      replica_counts.insert(daemon->get_node().get_context().map.get_load(daemon->get_id()).replica_count);
  }
  fmt::print("{} to {} replicas\n", *replica_counts.begin(), *replica_counts.rbegin());
  EXPECT_LE(*replica_counts.rbegin() - *replica_counts.begin(), 1);
  EXPECT_EQ(count_separated_shards(), config_.node.cluster.shard_count);
  RecoveryChecks(*cluster_).check_stability();
}

// The remaining nodes of the smallest failure domain are full, and refuse each move that would separate replicas.
TEST_F(SpareScenario, RefusedMovesCauseNoOtherMoves) {
  start_cluster(12, 3, 66);
  drain_hosts({2});
  cluster_->context.run_for(10s);
  cluster_->crash_daemon(*cluster_->find_running_daemon(5), CrashKind::kProcess);
  cluster_->context.run_for(30s);
  const Revision revision = cluster_->metadata.get_revision();
  cluster_->context.run_for(10s);
  EXPECT_EQ(cluster_->metadata.get_revision(), revision);
  EXPECT_LT(count_separated_shards(), config_.node.cluster.shard_count);
}

TEST_F(SpareScenario, ShardsReturnToARestartedNodeOfANearlyFullFailureDomain) {
  start_cluster(8, 3, 70);
  cluster_->context.run_for(10s);
  ASSERT_EQ(count_separated_shards(), config_.node.cluster.shard_count);
  cluster_->crash_daemon(*cluster_->find_running_daemon(5), CrashKind::kProcess);
  cluster_->context.run_for(10s);
  start_hosts(5, 6);
  cluster_->context.run_for(60s);
  EXPECT_EQ(count_separated_shards(), config_.node.cluster.shard_count);
  RecoveryChecks(*cluster_).check_stability();
}

// The parameters are the node count, the domain count and the used memory in percent.
class SettlingScenario : public SpareScenario,
                         public testing::WithParamInterface<std::tuple<uint32_t, uint32_t, uint32_t>> {};

// Moves for memory, for failure domains and for even counts must not undo each other.
TEST_P(SettlingScenario, MovesEndAfterACrashAndARestart) {
  const auto [node_count, domain_count, fill_percent] = GetParam();
  start_cluster(node_count, domain_count, fill_percent);
  const auto check_settled = [this] {
    cluster_->context.run_for(5s);
    RecoveryChecks(*cluster_).wait_for_full_replication();
    RecoveryChecks(*cluster_).check_stability();
    for (Daemon* daemon : cluster_->get_running_daemons())
      EXPECT_LT(daemon->get_status().replica_bytes, config_.node.replica_bytes);
  };
  cluster_->crash_daemon(*cluster_->find_running_daemon(node_count - 1), CrashKind::kProcess);
  check_settled();
  start_hosts(node_count - 1, node_count);
  cluster_->context.run_for(10s);
  check_settled();
}

INSTANTIATE_TEST_SUITE_P(Racks, SettlingScenario,
                         testing::Combine(testing::Values(6, 11), testing::Values(2, 3, 4), testing::Values(68)));

TEST_F(SpareScenario, ReplacedNodesDoNotSeparateNeighbors) {
  constexpr HostIndex kHostCount = 16;
  start_cluster(kHostCount, 1, 20, 4);
  for (HostIndex host = 1; host < kHostCount; host += 2) {
    cluster_->crash_daemon(*cluster_->find_running_daemon(host), CrashKind::kProcess);
    cluster_->context.run_for(3s);
  }
  cluster_->context.run_for(60s);
  int neighbor_count = 0;
  for (ShardId shard{}; shard < config_.node.cluster.shard_count; ++shard) {
    std::set<HostIndex> hosts;
    for (const NodeId member : cluster_->get_assignment(shard).members)
      hosts.insert(cluster_->get_daemon(member).get_host());
    for (const HostIndex host : hosts) neighbor_count += hosts.contains((host + 2) % kHostCount) ? 1 : 0;
  }
  EXPECT_EQ(neighbor_count, 0);
}

// The shard has two members in the first of two failure domains.
class TwoDomainScenario : public Scenario {
 protected:
  void SetUp() override {
    config_.failure_domain_count = 2;
    config_.node.rebalance_delay = 1h;
    start_cluster();
    for (Daemon* daemon : cluster_->get_running_daemons()) domains_[daemon->get_host() % 2].push_back(daemon->get_id());
    // The balancer is idle, so these members stay.
    change_members({domains_[0][0], domains_[0][1], domains_[1][0]});
    RecoveryChecks(*cluster_).wait_for_full_replication();
  }

  size_t count_members_in_first_domain() {
    return (protocol::NodeSet(get_record().get_nodes()) & protocol::NodeSet(domains_[0])).size();
  }
  MessageHold& hold_requests_to_second_domain() {
    return hold_matching_messages([this](const RoutedMessage& routed) {
      return std::holds_alternative<protocol::SpareRequest>(routed.message) &&
             std::ranges::count(domains_[1], routed.destination) > 0;
    });
  }

  std::array<std::vector<NodeId>, 2> domains_;
};

// A node refuses while it loads its replicas, which can end before the intent is stored.
TEST_F(TwoDomainScenario, SpareThatRefusedBeforeTheIntentIsAskedAgain) {
  MessageHold& requests = hold_requests_to_second_domain();
  crash_node(domains_[1][0]);
  run_for(200ms);
  for (const NodeId node : std::span(domains_[1]).subspan(1)) {
    deliver_message(*cluster_,
                    {node, domains_[0][0],
                     protocol::SpareReply{kShard, get_record().epoch, false, protocol::SparePurpose::kThirdCopy}});
  }
  requests.stop_holding();
  write_key(domains_[0][0]);
  EXPECT_EQ(count_members_in_first_domain(), 2U);
}

TEST_F(TwoDomainScenario, FailoverAwaitsALateSpareOfTheSecondDomain) {
  MessageHold& requests = hold_requests_to_second_domain();
  crash_node(domains_[1][0]);
  run_for(2s);
  requests.release_messages();
  write_key(domains_[0][0]);
  EXPECT_EQ(count_members_in_first_domain(), 2U);
}

TEST_F(TwoDomainScenario, FailoverUsesOneDomainIfTheSecondAnswersNoRequest) {
  hold_requests_to_second_domain();
  crash_node(domains_[1][0]);
  run_for(protocol::get_fallback_timeout(config_.node) + 1s);
  EXPECT_EQ(count_members_in_first_domain(), 3U);
  write_key(domains_[0][0]);
}

TEST_F(TwoDomainScenario, LastNodeOfTheSecondDomainKeepsItsReplicaWhileItIsSlow) {
  for (const NodeId node : std::span(domains_[1]).subspan(1)) crash_node(node);
  run_for(5s);
  deliver_message(*cluster_, {.origin = domains_[0][2],
                              .destination = domains_[0][0],
                              .message = protocol::MoveProposal{kShard, get_record().epoch, domains_[1][0]}});
  run_for(5s);
  EXPECT_EQ(count_members_in_first_domain(), 2U);
}

using SpareRequestScenario = Scenario;

// A failover sends a request for each shard of the failed node, so a scan of all shards for each takes quadratic time.
TEST_F(SpareRequestScenario, RequestsOfOneTickShareOneScanOfTheShards) {
  constexpr int kRequestCount = 10'000;
  constexpr int kMaxCpuTimeRatio = 8;
  config_.node.cluster.shard_count = 4000;
  start_cluster();
  set_etcd_reachable(false);
  int reply_count = 0;
  hold_matching_messages([&](const RoutedMessage& routed) {
    const auto* reply = std::get_if<protocol::SpareReply>(&routed.message);
    if (reply != nullptr && routed.origin == writer_ && reply->shard == kShard) ++reply_count;
    return false;
  });
  const auto measure_cpu_time = [&] {
    const protocol::SpareRequest request{kShard, get_record().epoch, 1000, protocol::SparePurpose::kThirdCopy};
    reply_count = 0;
    const std::clock_t start_time = std::clock();
    for (int count = 0; count < kRequestCount; ++count)
      deliver_message(*cluster_, {.origin = owner_, .destination = writer_, .message = request});
    EXPECT_TRUE(cluster_->context.run_until([&] { return reply_count >= kRequestCount; }, 1s));
    return std::clock() - start_time;
  };
  const std::clock_t healthy_cpu_time = measure_cpu_time();
  get_daemon(spares_[0]).get_loop().pause_now(1h);
  const auto& detector = get_daemon(writer_).get_node().get_context().detector;
  ASSERT_TRUE(cluster_->context.run_until([&] { return !detector.get_responsive_nodes().contains(spares_[0]); }, 5s));
  const std::clock_t failover_cpu_time = std::min({measure_cpu_time(), measure_cpu_time(), measure_cpu_time()});
  fmt::print("CPU time in clock ticks: {} and {}\n", healthy_cpu_time, failover_cpu_time);
  EXPECT_LT(failover_cpu_time, kMaxCpuTimeRatio * healthy_cpu_time);
}

}  // namespace
}  // namespace coblob::simulator
