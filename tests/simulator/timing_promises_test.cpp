// P6 and P7 of docs/guarantees.md in simulated time: what the healthy nodes observe during a fault and after its end.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "protocol/detector/node_lease_grantor.h"
#include "protocol/format/messages.h"
#include "simulator/load_simulation.h"

namespace coblob::simulator {
namespace {

constexpr uint32_t kTimingNodeCount = 12;
constexpr uint64_t kTimingSeedCount = 4;
constexpr Duration kFaultDuration = 10s;
// Includes the return of shards to the faulty node.
constexpr Duration kHealedDuration = 6s;

// A round trip takes at most 1 ms, so the "few round trips" of P7 are mostly heartbeat intervals and timer ticks.
constexpr Duration kRoundTripAllowance = 250ms;
const Duration kMaxStallWithProof = protocol::NodeConfig().node_lease + kRoundTripAllowance;
const Duration kMaxStallWithoutProof =
    protocol::ClusterSettings().ownership_lease + protocol::ClusterSettings().cache_lease + kRoundTripAllowance;
// A slow node is no worse than one that answers no appends, which is replaced after 4 N.
const Duration kMaxStallBySlowNode = protocol::get_fallback_timeout({}) + kRoundTripAllowance;

// Starts a fault of host that lasts for kFaultDuration.
using FaultFunction = std::function<void(LoadSimulation& simulation, HostIndex host)>;

struct TimingFault {
  const char* name;
  Duration max_write_stall;
  FaultFunction inject;
};

void PrintTo(const TimingFault& fault, std::ostream* stream) { *stream << fault.name; }

HostIndex exclude_later_host(LoadSimulation& simulation, HostIndex host, uint32_t offset) {
  const HostIndex later_host = (host + offset) % kTimingNodeCount;
  simulation.exclude_host(later_host);
  return later_host;
}

void repeat_during_fault(LoadSimulation& simulation, Duration interval, const Scheduler::Action& action) {
  for (Duration delay{}; delay < kFaultDuration; delay += interval)
    simulation.get_cluster().context.scheduler.schedule_action(delay, action);
}

void crash_and_restart(LoadSimulation& simulation, HostIndex host, CrashKind kind) {
  Cluster& cluster = simulation.get_cluster();
  cluster.crash_daemon(simulation.get_daemon(host), kind);
  cluster.context.scheduler.schedule_action(kFaultDuration, [&cluster, host] { cluster.start_daemon(host); });
}

void pause_host(LoadSimulation& simulation, HostIndex host) {
  simulation.get_daemon(host).get_loop().pause_now(kFaultDuration);
}

void crash_process(LoadSimulation& simulation, HostIndex host) {
  crash_and_restart(simulation, host, CrashKind::kProcess);
}

void crash_host(LoadSimulation& simulation, HostIndex host) { crash_and_restart(simulation, host, CrashKind::kHost); }

void crash_two_hosts(LoadSimulation& simulation, HostIndex host) {
  crash_host(simulation, exclude_later_host(simulation, host, 1));
  crash_host(simulation, host);
}

void set_late_handshakes(LoadSimulation& simulation, bool are_late) {
  simulation.get_cluster().network.get_connections().set_handshake_duration(are_late ? 300ms : 0ms);
}

FaultFunction add_late_handshakes(const FaultFunction& inject) {
  return [inject](LoadSimulation& simulation, HostIndex host) {
    set_late_handshakes(simulation, true);
    inject(simulation, host);
  };
}

// The crash follows the recovery from that overload, but not by as long as the overload lasted.
void crash_host_after_late_handshakes(LoadSimulation& simulation, HostIndex host) {
  Scheduler& scheduler = simulation.get_cluster().context.scheduler;
  set_late_handshakes(simulation, true);
  scheduler.schedule_action(7s, [&simulation] { set_late_handshakes(simulation, false); });
  scheduler.schedule_action(10500ms, [&simulation, host] { crash_host(simulation, host); });
}

void drain_host(LoadSimulation& simulation, HostIndex host) {
  simulation.get_cluster().drain_daemon(simulation.get_daemon(host));
}

void isolate_from_peers(LoadSimulation& simulation, HostIndex host) {
  simulation.get_cluster().network.isolate_host(host, kFaultDuration);
}

void isolate_from_peers_and_etcd(LoadSimulation& simulation, HostIndex host) {
  isolate_from_peers(simulation, host);
  simulation.get_cluster().metadata.set_outage(host, kFaultDuration);
}

void partition_two_hosts(LoadSimulation& simulation, HostIndex host) {
  Cluster& cluster = simulation.get_cluster();
  const HostIndex partner = exclude_later_host(simulation, host, 1);
  for (const HostIndex inside : {host, partner}) {
    cluster.metadata.set_outage(inside, kFaultDuration);
    for (HostIndex outside = 0; outside < kTimingNodeCount; ++outside) {
      if (outside == host || outside == partner) continue;
      cluster.network.cut_link(inside, outside, kFaultDuration);
      cluster.network.cut_link(outside, inside, kFaultDuration);
    }
  }
}

// The other end of the link counts as healthy.
void cut_one_link(LoadSimulation& simulation, HostIndex host) {
  Network& network = simulation.get_cluster().network;
  network.cut_link(host, (host + 1) % kTimingNodeCount, kFaultDuration);
  network.cut_link((host + 1) % kTimingNodeCount, host, kFaultDuration);
}

void crash_host_with_partial_etcd_outage(LoadSimulation& simulation, HostIndex host) {
  for (uint32_t offset = 1; offset <= kTimingNodeCount * 3 / 4; ++offset)
    simulation.get_cluster().metadata.set_outage((host + offset) % kTimingNodeCount, kFaultDuration);
  crash_host(simulation, host);
}

void delay_round_trips(LoadSimulation& simulation, HostIndex host) {
  simulation.get_cluster().network.delay_host(host, 300ms, kFaultDuration);
}

// 5 Mbit/s.
void limit_link(LoadSimulation& simulation, HostIndex host) {
  Cluster& cluster = simulation.get_cluster();
  cluster.network.limit_bandwidth(host, {625'000, 200ms, cluster.context.get_time() + kFaultDuration});
}

// TCP turns each lost packet into a stall of its connection for one retransmission timeout.
void lose_packets(LoadSimulation& simulation, HostIndex host) {
  Cluster& cluster = simulation.get_cluster();
  repeat_during_fault(simulation, 20ms, [&cluster, host] {
    const auto draw_peer = [&] { return cluster.context.random.draw_index(kTimingNodeCount); };
    cluster.network.stall_link(host, draw_peer(), 200ms);
    cluster.network.stall_link(draw_peer(), host, 200ms);
  });
}

// As a cgroup does with a quota of 2%.
void limit_cpu(LoadSimulation& simulation, HostIndex host) {
  repeat_during_fault(simulation, 100ms, [&loop = simulation.get_daemon(host).get_loop()] { loop.pause_now(98ms); });
}

LoadReport measure_fault(const FaultFunction& inject, uint64_t seed, const protocol::NodeConfig& node = {}) {
  // No value exceeds 128 KiB, for which P6 and P7 have exceptions.
  LoadSimulation simulation({.node_count = kTimingNodeCount,
                             .seed = seed,
                             .groups = {{"constant", 100, 512, 2 << 10, std::nullopt, 20'000},
                                        {.name = "absent",
                                         .key_count = 100,
                                         .min_size = 1,
                                         .max_size = 1,
                                         .reads_per_second_per_node = 20'000,
                                         .is_absent = true},
                                        {"hot", 100, 512, 2 << 10, std::nullopt, 60'000, 200, 0.99},
                                        {"private", 100, 512, 64 << 10, 3, 20'000, 300}},
                             .workers_per_node = 4,
                             .node = node});
  Cluster& cluster = simulation.get_cluster();
  simulation.run_for(cluster.context.random.draw_duration(1s, 2s));
  const HostIndex host = simulation.get_member_host("hot/0", seed % protocol::kReplicaCount);
  simulation.exclude_host(host);
  inject(simulation, host);
  LoadReport report = simulation.run_for(kFaultDuration + kHealedDuration);
  cluster.checker.check_histories();
  EXPECT_EQ(cluster.context.get_violation().value_or(Violation()).description, "");
  fmt::print("seed {}: longest write stall {} ms, cached reads waited {} us, {} record changes\n", seed,
             report.get_longest_write_stall() / 1ms, report.get_total_reads().get_cached_read_wait() / 1us,
             report.record_change_count);
  return report;
}

void expect_only_hits(const LoadReport& report) {
  const HostReads reads = report.get_total_reads();
  const Duration miss_time = reads.unleased_time + reads.get_cached_read_wait();
  EXPECT_EQ(miss_time / 1ns, 0) << "P6";
}

void expect_bounded_writes(const LoadReport& report, Duration max_stall) {
  EXPECT_EQ(report.get_failed_write_count(), 0);
  EXPECT_LE(report.get_longest_write_stall() / 1ms, max_stall / 1ms) << "P7";
}

class TimingPromisesTest : public testing::TestWithParam<TimingFault> {};

TEST_P(TimingPromisesTest, ReadsStayHitsAndWritesAreBounded) {
  for (uint64_t seed = 0; seed < kTimingSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const LoadReport report = measure_fault(GetParam().inject, seed);
    expect_only_hits(report);
    expect_bounded_writes(report, GetParam().max_write_stall);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Faults, TimingPromisesTest,
    testing::Values(TimingFault{"Pause", kMaxStallWithProof, pause_host},
                    TimingFault{"ProcessCrash", kMaxStallWithProof, crash_process},
                    TimingFault{"HostCrash", kMaxStallWithProof, crash_host},
                    TimingFault{"TwoHostCrashes", 2 * kMaxStallWithProof, crash_two_hosts},
                    TimingFault{"CrashAfterLateHandshakes", kMaxStallWithProof, crash_host_after_late_handshakes},
                    TimingFault{"CrashDuringLateHandshakes", kMaxStallWithProof, add_late_handshakes(crash_host)},
                    TimingFault{"CutLinkDuringLateHandshakes", kMaxStallWithProof, add_late_handshakes(cut_one_link)},
                    TimingFault{"Drain", kMaxStallWithProof, drain_host},
                    TimingFault{"IsolationFromPeers", kMaxStallWithProof, isolate_from_peers},
                    TimingFault{"Isolation", kMaxStallWithProof, isolate_from_peers_and_etcd},
                    TimingFault{"Partition", kMaxStallWithoutProof, partition_two_hosts},
                    TimingFault{"CutLink", kMaxStallWithProof, cut_one_link},
                    TimingFault{"CrashWithPartialEtcdOutage", kMaxStallWithoutProof,
                                crash_host_with_partial_etcd_outage},
                    TimingFault{"LateNode", kMaxStallBySlowNode, delay_round_trips},
                    TimingFault{"SlowLink", kMaxStallBySlowNode, limit_link},
                    TimingFault{"PacketLoss", kMaxStallBySlowNode, lose_packets},
                    TimingFault{"CpuLimit", kMaxStallBySlowNode, limit_cpu}),
    testing::PrintToStringParamName());

// A known issue: each node tries one peer after another until it finds one that reaches etcd.
TEST(KnownTimingIssue, PartialEtcdOutageDelaysAFailover) {
  const LoadReport report = measure_fault(crash_host_with_partial_etcd_outage, 0);
  EXPECT_NONFATAL_FAILURE(expect_bounded_writes(report, kMaxStallWithProof), "P7");
}

TEST(LateHandshakeTimingTest, ManySilentNodesDelayNoLaterFailover) {
  const FaultFunction crash_after_pauses = [](LoadSimulation& simulation, HostIndex host) {
    set_late_handshakes(simulation, true);
    for (uint32_t offset = 1; offset <= protocol::kGrantorCount; ++offset) {
      simulation.get_daemon((host + offset) % kTimingNodeCount).get_loop().pause_now(650ms);
      simulation.run_for(1s);
    }
    crash_host(simulation, host);
  };
  expect_bounded_writes(measure_fault(crash_after_pauses, 0), kMaxStallWithProof);
}

// A known issue. On a real link, lost packets make this stall several times longer.
TEST(KnownTimingIssue, SuddenlyFullLinkStallsWritesLongerThanADeadOne) {
  const LoadReport report = measure_fault(limit_link, 0);
  EXPECT_NONFATAL_FAILURE(expect_bounded_writes(report, kMaxStallWithProof), "P7");
}

struct DataConnectionFault {
  const char* name;
  bool is_towards_host;  // Otherwise from it.
  size_t min_size;
};

void PrintTo(const DataConnectionFault& fault, std::ostream* stream) { *stream << fault.name; }

class StalledDataConnectionTest : public testing::TestWithParam<DataConnectionFault> {};

// Heartbeats and link probes pass. The other end of the connection counts as healthy.
TEST_P(StalledDataConnectionTest, CallsUseAForwarder) {
  const FaultFunction cut_data_connection = [](LoadSimulation& simulation, HostIndex host) {
    HostIndex source = (host + 1) % kTimingNodeCount;
    if (!GetParam().is_towards_host) std::swap(source, host);
    simulation.get_cluster().network.cut_data_connection(source, host, 1h, GetParam().min_size);
  };
  for (uint64_t seed = 0; seed < 2; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const LoadReport report = measure_fault(cut_data_connection, seed);
    expect_only_hits(report);
    expect_bounded_writes(report, kMaxStallWithProof);
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, StalledDataConnectionTest,
                         testing::Values(DataConnectionFault{"Requests", true, 0},
                                         DataConnectionFault{"Replies", false, 0},
                                         DataConnectionFault{"LargeRequests", true, 1400},
                                         DataConnectionFault{"LargeReplies", false, 1400}),
                         testing::PrintToStringParamName());

// Small probes choose the forwarder of a cut link.
TEST(BrokenLinkTest, DataAvoidsAForwarderThatDropsLargePackets) {
  const FaultFunction cut_links = [](LoadSimulation& simulation, HostIndex host) {
    for (const uint32_t offset : {2, 3, 4})
      simulation.get_cluster().network.cut_data_connection((host + offset) % kTimingNodeCount, host, 1h, 1400);
    cut_one_link(simulation, host);
  };
  // The forwarder is random.
  Duration stall{};
  for (uint64_t seed = 0; seed < 16 && stall <= kMaxStallWithoutProof; ++seed)
    stall = measure_fault(cut_links, seed).get_longest_write_stall();
  EXPECT_LE(stall / 1ms, kMaxStallWithoutProof / 1ms);
}

// Returns the number of record changes while one link of three nodes is cut, with or without refused reconnections.
uint64_t count_record_changes_during_cut(bool is_refusing) {
  constexpr Duration kReconnectInterval = 250ms;
  LoadSimulation simulation({.node_count = 3});
  simulation.run_for(1s);
  for (const HostIndex host : {0, 1}) simulation.get_cluster().network.cut_link(host, 1 - host, kFaultDuration);
  uint64_t change_count = 0;
  for (Duration elapsed{}; elapsed < kFaultDuration; elapsed += kReconnectInterval) {
    if (is_refusing) simulation.get_daemon(0).deliver_refusal(simulation.get_daemon(1).get_id());
    change_count += simulation.run_for(kReconnectInterval).record_change_count;
  }
  EXPECT_EQ(simulation.get_cluster().context.get_violation().value_or(Violation()).description, "");
  fmt::print("{} record changes\n", change_count);
  return change_count;
}

// Each refusal could remove the peer, and its next forwarded frame make it a spare again.
TEST(BrokenLinkTest, RefusalsChangeTheMembersAtMostOnce) {
  // One removal, one join and its completion for each of the default number of shards.
  constexpr uint64_t kMaxChangeCount = uint64_t{3} * 24;
  EXPECT_LE(count_record_changes_during_cut(/*is_refusing=*/false), kMaxChangeCount);
  const uint64_t change_count = count_record_changes_during_cut(/*is_refusing=*/true);
  EXPECT_LE(change_count, kMaxChangeCount);
}

// A known issue. The last two hosts replay the latest of the 400 recorded machines.
TEST(KnownTimingIssue, RecordedSlowMachinesStallTheWritesOfOthers) {
  LoadSimulation simulation({.node_count = kTimingNodeCount, .trace = {COBLOB_RECORDED_TRACE, 3900}});
  for (const HostIndex host : {kTimingNodeCount - 2, kTimingNodeCount - 1}) simulation.exclude_host(host);
  const int64_t stall_milliseconds = simulation.run_for(25s).get_longest_write_stall() / 1ms;
  fmt::print("longest write stall {} ms\n", stall_milliseconds);
  EXPECT_EQ(simulation.get_cluster().context.get_violation().value_or(Violation()).description, "");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(stall_milliseconds, kMaxStallWithProof / 1ms), "stall_milliseconds");
}

TEST(TimingChecksTest, DetectDroppedCopies) {
  const LoadReport report = measure_fault(pause_host, 0, {.refill = false});
  EXPECT_NONFATAL_FAILURE(expect_only_hits(report), "P6");
}

TEST(TimingChecksTest, DetectACacheLeaseThatEndsDuringAFailover) {
  const LoadReport report = measure_fault(pause_host, 0, {.cluster = {.cache_lease = 500ms}});
  EXPECT_NONFATAL_FAILURE(expect_only_hits(report), "P6");
}

TEST(TimingChecksTest, DetectASlowFailover) {
  const LoadReport report = measure_fault(pause_host, 0, {.node_lease = 1100ms});
  EXPECT_NONFATAL_FAILURE(expect_bounded_writes(report, kMaxStallWithProof), "P7");
}

}  // namespace
}  // namespace coblob::simulator
