// Tests the models of TCP and of the CPU, and the load that uses them.
#include <gtest/gtest.h>

#include "simulator/load_simulation.h"
#include "simulator/read_floor.h"

namespace coblob::simulator {
namespace {

delay_trace::StealTrace make_steal_trace(uint8_t percentage) {
  delay_trace::StealTrace trace(1);
  trace.front().fill(percentage);
  return trace;
}

TEST(CpuModelTest, BacklogGrowsOnlyAboveTheAvailableCpuTimeAndOnHeavyConnections) {
  const auto measure_delay = [](uint8_t stolen_percentage, bool is_heavy) {
    Context context({}, {});
    CpuModel cpu(context, make_steal_trace(stolen_percentage));
    cpu.set_background_rates(0, {.light = 5000, .heavy = 5000});
    context.run_for(5s);
    return to_seconds(cpu.get_queue_delay(0, is_heavy));
  };
  // The load needs 0.42 cores.
  EXPECT_EQ(measure_delay(50, true), 0);
  EXPECT_NEAR(measure_delay(70, true), 0.3, 0.01);
  EXPECT_LT(measure_delay(70, false), 0.01);
}

class TcpModelTest : public testing::Test {
 protected:
  TcpModelTest() { tcp_.start_delays(cpu_); }

  // Host 0 causes the whole round trip.
  TcpModel::Transmission transmit_frame(TcpModel::Route route) { return tcp_.transmit_frame(route, round_trip_ / 2); }

  Duration round_trip_ = 100ms;
  Context context_{{}, {}};
  CpuModel cpu_{context_, {}};
  TcpModel tcp_{context_, [this](HostIndex host, TrueTime) { return host == 0 ? round_trip_ : 0s; }};
};

TEST_F(TcpModelTest, FirstUrgentFrameWaitsForAHandshakeOfThreeRoundTrips) {
  EXPECT_NEAR(to_seconds(transmit_frame({0, 1, true}).arrival_time), 0.359, 0.001);
  context_.run_for(1s);
  EXPECT_EQ(transmit_frame({1, 0, true}).arrival_time, 1050ms);
}

TEST_F(TcpModelTest, OnlyALateHostLosesPacketsAndItsFramesStayInOrder) {
  TrueTime last_arrival_time{};
  const auto count_losses = [&] {
    int loss_count = 0;
    for (int index = 0; index < 1000; ++index) {
      const auto [arrival_time, has_lost_packet] = transmit_frame({0, 1});
      EXPECT_GE(arrival_time, std::exchange(last_arrival_time, arrival_time));
      EXPECT_TRUE(!has_lost_packet || arrival_time > context_.get_time() + round_trip_);
      loss_count += has_lost_packet ? 1 : 0;
      context_.run_for(50ms);
    }
    return loss_count;
  };
  EXPECT_EQ(count_losses(), 0);
  round_trip_ = 400ms;
  EXPECT_NEAR(count_losses(), 80, 30);
}

TEST_F(TcpModelTest, LossesLimitTheRateOfAConnection) {
  EXPECT_GT(tcp_.get_max_connection_rate(0), 10e6);
  round_trip_ = 1s;
  EXPECT_LT(tcp_.get_max_connection_rate(0), 0.3e6);
}

TEST(WriteBacklogTest, RefusesTheWritesThatAMemberHasNoCpuTimeFor) {
  Cluster cluster(make_simulation_config({.node_count = 3}), {});
  MachineModel machines(cluster);
  for (HostIndex host = 0; host < 3; ++host) cluster.start_daemon(host);
  cluster.context.run_for(2s);
  machines.start_replay(make_steal_trace(0));
  // Twice the capacity of one core.
  machines.get_cpu().set_background_rates(0, {.heavy = 2 / 42e-6});
  WriteBacklog backlog(cluster, machines);
  cluster.context.run_for(20s);
  std::vector<std::optional<Duration>> waits;
  for (int index = 0; index < 200; ++index)
    backlog.queue_write(ShardId{0}, [&](std::optional<Duration> wait) { waits.push_back(wait); });
  cluster.context.run_for(7s);
  EXPECT_TRUE(waits.empty());
  cluster.context.run_for(1s);
  EXPECT_EQ(waits.size(), 200);
  EXPECT_NEAR(std::ranges::count(waits, false, &std::optional<Duration>::has_value), 100, 25);
}

TEST(ReadFloorTest, FallsWithTheRoundTrip) {
  const auto compute_floor = [](uint8_t delay_code) {
    delay_trace::Trace trace(4);
    for (delay_trace::Row& row : trace) row.fill(delay_code);
    return compute_read_floor({.new_keys = NewKeyLoad()}, trace, 1s, 2s);
  };
  EXPECT_GT(compute_floor(0), 0.999);
  EXPECT_LT(compute_floor(36), 0.3);  // A round trip of 256 ms.
}

HostReads measure_new_key_reads(bool is_subscribed) {
  LoadConfig config{.node_count = 8, .trace = {"generated"}};
  set_machine_load(config, {.write_scale = kDefaultWriteScale}, is_subscribed);
  LoadSimulation simulation(config);
  const LoadReport report = simulation.run_for(2s);
  EXPECT_EQ(simulation.get_cluster().context.get_violation().value_or(Violation()).description, "");
  return report.get_total_reads();
}

TEST(MachineLoadTest, WorkersWaitForNewKeysUnlessTheyAreSubscribed) {
  const HostReads reads = measure_new_key_reads(false);
  EXPECT_GT(reads.new_key_wait, reads.get_worker_time() / 20);
  EXPECT_EQ(measure_new_key_reads(true).new_key_wait, 0s);
}

}  // namespace
}  // namespace coblob::simulator
