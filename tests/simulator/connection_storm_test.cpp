// The connections that a starting cluster needs while its handshakes are late.
#include <gtest/gtest.h>

#include <ctime>
#include <set>

#include "protocol/detector/node_lease_grantor.h"
#include "protocol/format/messages.h"
#include "protocol/runtime/context.h"
#include "simulator/cluster.h"

namespace coblob::simulator {
namespace {

constexpr HostIndex kStartingHostCount = 100;

template <typename MessageType>
bool has_type(const std::string& frame) {
  return static_cast<uint8_t>(frame.front()) == MessageType::kTypeId;
}

// The first frame on each link arrives after handshake_duration. Returns the links that carried lease announcements.
size_t count_tree_links(Duration handshake_duration) {
  SimulationConfig config{.initial_host_count = kStartingHostCount,
                          .max_host_count = kStartingHostCount,
                          .failure_domain_count = kStartingHostCount,
                          .keys = {"k"}};
  config.node.expected_node_count = kStartingHostCount;
  config.node.cluster.shard_count = kStartingHostCount;
  Cluster cluster(config, {});
  std::set<std::pair<NodeId, NodeId>> tree_links;
  cluster.set_frame_interceptor([&](NodeId sender, NodeId receiver, const std::string& frame) {
    const std::pair<NodeId, NodeId> link = std::minmax(sender, receiver);
    if (has_type<protocol::LeaseAnnouncement>(frame)) tree_links.insert(link);
    return false;
  });
  cluster.network.get_connections().set_handshake_duration(handshake_duration);
  for (HostIndex host = 0; host < kStartingHostCount; ++host) cluster.start_daemon(host);
  const auto have_all_leases = [&] {
    return std::ranges::all_of(cluster.get_running_daemons(),
                               [](Daemon* daemon) { return daemon->get_cache().has_lease(ShardId{0}); });
  };
  EXPECT_TRUE(cluster.context.poll_until(have_all_leases, 30s));
  EXPECT_EQ(cluster.context.get_violation().value_or(Violation()).description, "");
  const size_t optional_count = cluster.network.get_connections().get_optional_handshake_count();
  EXPECT_LE(optional_count, 5 * kStartingHostCount) << "connections for link probes and lapse queries";
  fmt::print("{} tree links and {} optional connections after {:.1f} s\n", tree_links.size(), optional_count,
             to_seconds(cluster.context.get_time()));
  return tree_links.size();
}

// At most six nodes become roots, and each tree has one link for each node.
TEST(ConnectionStormTest, LateHandshakesCauseNoFurtherRootsOrLeaders) {
  EXPECT_LE(count_tree_links(3s), 6 * kStartingHostCount);
}

// An idle cluster with one shard.
class SilentNodeTest : public testing::Test {
 protected:
  static constexpr HostIndex kHostCount = 12;

  SilentNodeTest() {
    for (HostIndex host = 0; host < kHostCount; ++host) cluster_.start_daemon(host);
    run_for(5s);
  }

  static SimulationConfig make_config() {
    SimulationConfig config{.initial_host_count = kHostCount,
                            .max_host_count = kHostCount,
                            .failure_domain_count = kHostCount,
                            .keys = {"k"}};
    config.node.expected_node_count = kHostCount;
    config.node.cluster.shard_count = 1;
    return config;
  }

  void run_for(Duration duration) {
    cluster_.context.poll_until([] { return false; }, duration);
  }

  void set_late_handshakes(bool are_late) {
    cluster_.network.get_connections().set_handshake_duration(are_late ? 300ms : 0ms);
  }

  // Drops the frames of a backup for 2 s, and records which others investigate it.
  void silence_node() {
    const NodeId silent_node = cluster_.get_assignment(ShardId{0}).members.back();
    cluster_.set_frame_interceptor([=, this](NodeId sender, NodeId, const std::string& frame) {
      if (sender == silent_node) return true;
      if (has_type<protocol::LinkProbe>(frame)) probing_nodes_.insert(sender);
      if (has_type<protocol::LapseQuery>(frame)) querying_nodes_.insert(sender);
      return false;
    });
    run_for(2s);
  }

  void expect_probes_and_queries_by_members() {
    EXPECT_GT(probing_nodes_.size(), 0);
    EXPECT_GT(querying_nodes_.size(), 0);
    EXPECT_LE(querying_nodes_.size(), 2);
  }

  Cluster cluster_{make_config(), {}};
  std::set<NodeId> probing_nodes_;
  std::set<NodeId> querying_nodes_;
};

TEST_F(SilentNodeTest, OtherHalfOfAPausedClusterCountsAsResponsive) {
  const std::vector<Daemon*> daemons = cluster_.get_running_daemons();
  const auto pause_node = [&](size_t index) { daemons[index]->get_loop().pause_now(10s); };
  for (size_t index = 0; index < kHostCount / 2; ++index) pause_node(index);
  run_for(2s);
  EXPECT_TRUE(daemons.back()->get_node().get_context().detector.is_half_responsive());
  pause_node(kHostCount / 2);
  run_for(2s);
  EXPECT_FALSE(daemons.back()->get_node().get_context().detector.is_half_responsive());
}

// As at the start of a cluster. The other nodes are responsive again when this one falls silent.
TEST_F(SilentNodeTest, IsInvestigatedWhileHandshakesAreLateAfterManyWereSilent) {
  set_late_handshakes(true);
  cluster_.set_frame_interceptor([](NodeId, NodeId, const std::string&) { return true; });
  run_for(1s);
  cluster_.set_frame_interceptor({});
  run_for(8s);
  silence_node();
  expect_probes_and_queries_by_members();
}

TEST_F(SilentNodeTest, IsInvestigatedWhileHandshakesAreLateAfterManyWereSilentInTurn) {
  set_late_handshakes(true);
  // Each pause makes its node silent, but ends before its node lease.
  for (HostIndex host = 0; host <= protocol::kGrantorCount + 1; ++host) {
    cluster_.find_latest_daemon(host)->get_loop().pause_now(650ms);
    run_for(1s);
  }
  silence_node();
  expect_probes_and_queries_by_members();
}

TEST_F(SilentNodeTest, IsInvestigatedLongAfterLateHandshakes) {
  set_late_handshakes(true);
  run_for(8s);
  set_late_handshakes(false);
  run_for(8s);
  silence_node();
  expect_probes_and_queries_by_members();
}

// Returns the CPU time in which one node of a new cluster makes and checks the greetings of many handshakes.
std::clock_t measure_greeting_cpu_time(uint32_t shard_count) {
  constexpr int kHandshakeCount = 2000;
  SimulationConfig config;
  config.initial_host_count = config.max_host_count = config.node.expected_node_count = 3;
  config.node.cluster.shard_count = shard_count;
  config.keys = {"k"};
  Cluster cluster(config, {});
  for (HostIndex host = 0; host < config.initial_host_count; ++host) cluster.start_daemon(host);
  cluster.context.run_for(2s);
  Daemon& sender = *cluster.find_running_daemon(0);
  Daemon& receiver = *cluster.find_running_daemon(1);
  EXPECT_EQ(sender.get_status().nodes.size(), config.initial_host_count);
  const std::clock_t start_time = std::clock();
  for (int count = 0; count < kHandshakeCount; ++count) {
    const std::string greeting = sender.get_node().get_greeting();
    EXPECT_EQ(receiver.get_node().find_peer_fault(sender.get_id(), as_byte_span(greeting)), "");
  }
  return std::clock() - start_time;
}

// The newest record of a new cluster is the cluster record, which lists the members of all shards.
TEST(ConnectionStormTest, CpuTimeOfAGreetingDoesNotGrowWithTheShardCount) {
  constexpr int kMaxCpuTimeRatio = 16;
  const std::clock_t few_shards_time = measure_greeting_cpu_time(3);
  const std::clock_t many_shards_time = measure_greeting_cpu_time(4000);
  fmt::print("CPU time in clock ticks: {} and {}\n", few_shards_time, many_shards_time);
  EXPECT_LT(many_shards_time, kMaxCpuTimeRatio * few_shards_time);
}

}  // namespace
}  // namespace coblob::simulator
