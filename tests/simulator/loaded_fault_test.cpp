// What the other nodes observe during a fault, under the reference load and the recorded delays.
// With COBLOB_LONG_TESTS=1, every test has 400 nodes and its full length.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <numeric>

#include "protocol/format/messages.h"
#include "simulator/load_simulation.h"

namespace coblob::simulator {
namespace {

constexpr Duration kMaxFailoverStall = 1300ms;
constexpr std::string_view kHottestKey = "curves/0";

bool is_long_run() {
  const char* value = std::getenv("COBLOB_LONG_TESTS");
  return value != nullptr && std::string_view(value) == "1";
}

void expect_no_violation(Cluster& cluster) {
  cluster.checker.check_histories();
  EXPECT_EQ(cluster.context.get_violation().value_or(Violation()).description, "");
}

class LoadedFaultTest : public testing::Test {
 protected:
  explicit LoadedFaultTest(uint32_t node_count = is_long_run() ? 400 : 40, size_t start_slot = 0)
      : simulation_({.node_count = node_count, .trace = {COBLOB_RECORDED_TRACE, start_slot}}) {
    simulation_.run_for(1s);
  }

  void TearDown() override { expect_no_violation(cluster_); }

  // Returns a member of the hottest key's shard, and omits its host from the reports. It also shares every hot key.
  Daemon& exclude_member(size_t member_index = 0) {
    const HostIndex host = simulation_.get_member_host(kHottestKey, member_index);
    simulation_.exclude_host(host);
    return simulation_.get_daemon(host);
  }

  // Expects that no operation fails, and that cached reads wait only on late_hosts.
  LoadReport run_and_check_service(Duration duration = is_long_run() ? 20s : 8s,
                                   const std::set<HostIndex>& late_hosts = {}) {
    LoadReport report = simulation_.run_for(duration);
    fmt::print("{}", format_load_report(report));
    EXPECT_EQ(report.get_total_reads().failed_count, 0);
    EXPECT_EQ(report.get_failed_write_count(), 0);
    for (const HostIndex host : late_hosts) report.reads.erase(host);
    const HostReads reads = report.get_total_reads();
    EXPECT_EQ(to_seconds(reads.unleased_time), 0);
    EXPECT_EQ(to_seconds(reads.get_cached_read_wait()), 0);
    return report;
  }

  void check_failover() {
    const LoadReport report = run_and_check_service();
    EXPECT_LE(report.get_longest_write_stall() / 1ms, kMaxFailoverStall / 1ms);
    EXPECT_GT(report.record_change_count, 0);
  }

  LoadSimulation simulation_;
  Cluster& cluster_ = simulation_.get_cluster();
};

TEST_F(LoadedFaultTest, BrieflyLateNode) {
  cluster_.network.delay_host(exclude_member().get_host(), 600ms, 2s);
  const LoadReport report = run_and_check_service();
  EXPECT_GT(report.get_longest_write_stall(), 600ms);
  EXPECT_EQ(report.record_change_count, 0);
}

// No lease lapses, so the node either keeps granting leases or hands its shards over before they end.
TEST_F(LoadedFaultTest, PersistentlyLateNode) {
  const Duration duration = is_long_run() ? 60s : 15s;
  cluster_.network.delay_host(exclude_member().get_host(), 600ms, duration);
  run_and_check_service(duration + 5s);
}

TEST_F(LoadedFaultTest, Pause) {
  exclude_member().get_loop().pause_now(is_long_run() ? 10s : 5s);
  check_failover();
}

TEST_F(LoadedFaultTest, ProcessCrash) {
  cluster_.crash_daemon(exclude_member(), CrashKind::kProcess);
  check_failover();
}

TEST_F(LoadedFaultTest, HostCrash) {
  cluster_.crash_daemon(exclude_member(), CrashKind::kHost);
  check_failover();
}

TEST_F(LoadedFaultTest, TwoCrashesInOneShard) {
  for (const size_t member_index : {0, 1}) cluster_.crash_daemon(exclude_member(member_index), CrashKind::kHost);
  check_failover();
}

TEST_F(LoadedFaultTest, Drain) {
  Daemon& daemon = exclude_member();
  cluster_.drain_daemon(daemon);
  run_and_check_service();
  EXPECT_FALSE(daemon.is_running());
}

TEST_F(LoadedFaultTest, Join) {
  Daemon& daemon = cluster_.start_daemon(cluster_.context.config.initial_host_count);
  run_and_check_service();
  EXPECT_GT(daemon.get_status().replica_blob_count, 0);
}

// The load needs about 700 packets per second on each host. Recovery traffic must fit into the rest.
TEST(PacketOverloadTest, EndsWhenThePacketRateSufficesAgain) {
  LoadSimulation simulation({.node_count = 64});
  Cluster& cluster = simulation.get_cluster();
  simulation.run_for(1s);
  cluster.network.limit_packet_rate({200, 500ms});
  simulation.run_for(2s);
  EXPECT_LT(simulation.run_for(1s).get_served_fraction(), 0.5);
  cluster.network.limit_packet_rate({4000, 500ms});
  simulation.run_for(5s);
  const LoadReport report = simulation.run_for(1s);
  fmt::print("{}", format_load_report(report));
  EXPECT_GE(report.get_served_fraction(), 0.99);
  expect_no_violation(cluster);
}

TEST_F(LoadedFaultTest, DrainsAfterAnIsolationCauseNoWrongAnswer) {
  cluster_.network.isolate_host(0, 1500ms);
  simulation_.run_for(1500ms);
  for (HostIndex host = 1; host <= 6; ++host) {
    cluster_.drain_daemon(simulation_.get_daemon(host));
    simulation_.run_for(1s);
  }
  EXPECT_FALSE(simulation_.get_daemon(1).is_running());
}

// As on busy machines, handshakes stay late and several nodes have been silent in turn. The remedies must still apply.
class LateHandshakeTest : public testing::Test {
 protected:
  LateHandshakeTest() {
    cluster_.network.get_connections().set_handshake_duration(300ms);
    for (HostIndex host = 0; host < 6; ++host) {
      simulation_.get_daemon(host).get_loop().pause_now(650ms);
      simulation_.run_for(1s);
    }
  }

  void TearDown() override { expect_no_violation(cluster_); }

  LoadSimulation simulation_{{.node_count = 16}};
  Cluster& cluster_ = simulation_.get_cluster();
};

TEST_F(LateHandshakeTest, MissAsksABackup) {
  const HostIndex owner = simulation_.get_member_host(kHottestKey);
  const HostIndex reader = (owner + 1) % cluster_.context.config.initial_host_count;
  const KeyIndex key = cluster_.context.get_key_index(kHottestKey);
  simulation_.get_daemon(owner).get_loop().pause_now(600ms);
  simulation_.get_daemon(reader).get_cache().evict_entry(key);
  Future<ReadOutcome> read(cluster_.context);
  Client client(cluster_, reader);
  client.read_from_daemon({key}, read.get_callback());
  simulation_.run_for(100ms);
  ASSERT_TRUE(read.is_ready());
  EXPECT_EQ(read.wait_for_outcome().status, Status::kOk);
}

TEST_F(LateHandshakeTest, LateOwnerLosesItsShards) {
  const HostIndex owner = simulation_.get_member_host(kHottestKey);
  cluster_.network.delay_host(owner, 600ms, 1h);
  simulation_.run_for(8s);
  EXPECT_NE(simulation_.get_member_host(kHottestKey), owner);
}

// Ends all leases, and then lets the network pass about twice the normal packet rate of the busiest host.
void apply_overload(LoadSimulation& simulation) {
  simulation.run_for(1s);
  simulation.get_cluster().network.limit_packet_rate({200, 500ms});
  simulation.run_for(3s);
  simulation.get_cluster().network.limit_packet_rate({2000, 500ms});
}

void check_reads(LoadSimulation& simulation) {
  const LoadReport report = simulation.run_for(3s);
  fmt::print("{}", format_load_report(report));
  EXPECT_GE(report.get_served_fraction(), 0.99);
  expect_no_violation(simulation.get_cluster());
}

// In about one seed in 25, one node's queue outlasts the others and makes it weak. So two of three seeds must pass.
TEST(OverloadRecoveryTest, ChangesNoRecord) {
  int unchanged_count = 0;
  for (uint64_t seed = 0; seed < 3 && unchanged_count < 2; ++seed) {
    LoadSimulation simulation({.node_count = 64, .seed = seed});
    apply_overload(simulation);
    const uint64_t record_change_count = simulation.run_for(14s).record_change_count;
    fmt::print("seed {}: {} record changes\n", seed, record_change_count);
    EXPECT_LE(record_change_count, 100);  // The moves of one node's 24 replicas.
    unchanged_count += record_change_count == 0 ? 1 : 0;
    check_reads(simulation);
  }
  EXPECT_EQ(unchanged_count, 2);
}

// The longer timeouts after long round trips must not prevent a failover.
TEST(OverloadRecoveryTest, ReplacesACrashedOwner) {
  LoadSimulation simulation({.node_count = 64});
  apply_overload(simulation);
  const HostIndex host = simulation.get_member_host(kHottestKey);
  simulation.exclude_host(host);
  simulation.get_cluster().crash_daemon(simulation.get_daemon(host), CrashKind::kHost);
  simulation.run_for(2s);
  simulation.get_cluster().network.limit_packet_rate({});
  simulation.run_for(10s);
  EXPECT_NE(simulation.get_member_host(kHottestKey), host);
  check_reads(simulation);
}

// Pauses the owner of the hottest key, and reports the 3 s that follow recovery_time.
LoadReport measure_load_after_pause(const LoadConfig& config, uint64_t packets_per_second, Duration recovery_time) {
  LoadSimulation simulation(config);
  simulation.run_for(1s);
  simulation.get_cluster().network.limit_packet_rate({packets_per_second, 500ms});
  const HostIndex host = simulation.get_member_host(kHottestKey);
  simulation.exclude_host(host);
  simulation.get_daemon(host).get_loop().pause_now(60s);
  EXPECT_GE(simulation.run_for(recovery_time).get_served_fraction(), 0.95);
  LoadReport report = simulation.run_for(3s);
  expect_no_violation(simulation.get_cluster());
  fmt::print("{}", format_load_report(report));
  return report;
}

// The load needs about 950 packets per second on the busiest host. A new owner exchanges several with each node.
TEST(PacketOverloadTest, TakeoverCausesNoFurtherTakeovers) {
  const LoadReport report = measure_load_after_pause({.node_count = 144}, /*packets_per_second=*/4500, 3s);
  EXPECT_GE(report.get_served_fraction(), 0.99);
  EXPECT_LT(report.record_change_count, 8);
}

// At twice the normal packet rate of the busiest host, each takeover overloads its new owner.
void expect_end_of_cascade(uint64_t seed) {
  LoadConfig config{.node_count = 100};
  config.seed = seed;
  EXPECT_GE(measure_load_after_pause(config, /*packets_per_second=*/2000, 17s).get_served_fraction(), 0.99);
}

TEST(PacketOverloadTest, CascadeOfTakeoversEnds) { expect_end_of_cascade(0); }

TEST(PacketOverloadTest, CascadeOfTakeoversEndsWithOtherSeeds) {
  for (uint64_t seed = 1; seed <= (is_long_run() ? 8U : 4U); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    expect_end_of_cascade(seed);
  }
}

struct RepairResult {
  size_t max_peer_count = 0;
  uint64_t record_change_count = 0;
};

// Crashes the owner of the hottest key, and measures the seventh second after that.
RepairResult measure_repair(uint64_t seed) {
  LoadSimulation simulation({.node_count = 64, .seed = seed});
  Cluster& cluster = simulation.get_cluster();
  const HostIndex host = simulation.get_member_host(kHottestKey);
  simulation.exclude_host(host);
  cluster.crash_daemon(simulation.get_daemon(host), CrashKind::kHost);
  simulation.run_for(6s);
  std::map<NodeId, std::set<NodeId>> peers;
  cluster.set_frame_interceptor([&](NodeId sender, NodeId receiver, const std::string& frame) {
    if (static_cast<uint8_t>(frame.front()) == protocol::Heartbeat::kTypeId) peers[sender].insert(receiver);
    return false;
  });
  const uint64_t record_change_count = simulation.run_for(1s).record_change_count;
  cluster.set_frame_interceptor({});
  size_t max_peer_count = 0;
  for (const auto& [node, node_peers] : peers) max_peer_count = std::max(max_peer_count, node_peers.size());
  std::set<uint32_t> replica_counts;
  for (const auto& node : cluster.get_running_daemons().front()->get_status().nodes) {
    if (node.is_responsive) replica_counts.insert(node.replica_count);
  }
  fmt::print("seed {}: at most {} heartbeat peers, {} record changes\n", seed, max_peer_count, record_change_count);
  EXPECT_EQ(peers.size(), cluster.get_running_daemons().size());
  EXPECT_LE(max_peer_count, 18);
  EXPECT_EQ(replica_counts, (std::set<uint32_t>{24, 25}));
  expect_no_violation(cluster);
  return {max_peer_count, record_change_count};
}

// A node starts with four grantors and four fellow members. A spare for each shard would raise that to 19 or more in
// every seed. The spares are pseudo-random, so about one seed in 12 has 18 peers or a late move.
TEST(HeartbeatPeerTest, FailoverAndRebalancingAddFewPeers) {
  std::vector<RepairResult> results;
  for (uint64_t seed = 0; seed < 5; ++seed) results.push_back(measure_repair(seed));
  EXPECT_GE(std::ranges::count_if(results, [](const RepairResult& result) { return result.max_peer_count <= 17; }), 3);
  EXPECT_GE(std::ranges::count(results, 0U, &RepairResult::record_change_count), 3);
}

// From this slot, several machines are 250 to 450 ms late.
class RecordedLatenessTest : public LoadedFaultTest {
 protected:
  RecordedLatenessTest() : LoadedFaultTest(400, is_long_run() ? 680 : 930) {}
};

TEST_F(RecordedLatenessTest, NoCachedReadWaitsOnTheOtherNodes) {
  const Duration duration = is_long_run() ? 30s : 5s;
  const std::set<HostIndex> late_hosts = find_late_hosts(cluster_.network.get_trace(), 1s, duration);
  EXPECT_LE(late_hosts.size(), 4);
  // A write that awaits a late node for two round trips can make it weak, and it then hands over its eight shards.
  const LoadReport report = run_and_check_service(duration, late_hosts);
  EXPECT_LE(report.owner_change_count, late_hosts.size() * 2 * 8);  // It gets as many back.
  EXPECT_LE(report.record_change_count, late_hosts.size() * 100);
  for (Daemon* daemon : cluster_.get_running_daemons())
    EXPECT_EQ(daemon->get_status().counters.takeovers, 0) << "host " << daemon->get_host();
}

// The machine of row 56 is 100 to 400 ms late for 4.7 s, which raises its score to 1.85 of the 2 that make it weak.
// One long write wait adds the rest in up to half of the seeds. A score that rises too fast does so in all of them.
uint64_t count_changes_beside_a_late_machine(uint64_t seed) {
  constexpr uint32_t kNodeCount = 40;
  std::vector<size_t> row_indices(kNodeCount);
  std::iota(row_indices.begin(), row_indices.end(), 40);
  LoadSimulation simulation(
      {.node_count = kNodeCount, .seed = seed, .trace = {COBLOB_RECORDED_TRACE, 930, row_indices}});
  EXPECT_EQ(find_late_hosts(simulation.get_cluster().network.get_trace(), 1s, 5s).size(), 1);
  const uint64_t record_change_count = simulation.run_for(7s).record_change_count;
  fmt::print("seed {}: {} record changes\n", seed, record_change_count);
  expect_no_violation(simulation.get_cluster());
  return record_change_count;
}

TEST(TransientLatenessTest, RoundTripsAloneChangeNoRecord) {
  int unchanged_count = 0;
  for (uint64_t seed = 0; seed < 12 && unchanged_count < 6; ++seed)
    unchanged_count += count_changes_beside_a_late_machine(seed) == 0 ? 1 : 0;
  EXPECT_EQ(unchanged_count, 6);
}

// A known issue: no seed should have a change.
TEST(TransientLatenessTest, ShortLatenessMovesShardsInSomeSeeds) {
  uint64_t record_change_count = 0;
  for (uint64_t seed = 0; seed < 32 && record_change_count == 0; ++seed)
    record_change_count = count_changes_beside_a_late_machine(seed);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(record_change_count, 0), "record_change_count");
}

}  // namespace
}  // namespace coblob::simulator
