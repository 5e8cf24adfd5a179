// Tests the write interval of simulated daemons, and what the load command counts.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/load_simulation.h"

namespace coblob::simulator {
namespace {

using testing::ElementsAre;

class FrameOutputTest : public testing::Test {
 protected:
  static constexpr NodeId kPeer{2};
  static constexpr Duration kRoundTrip = 10ms;
  static constexpr Duration kInterval = kRoundTrip / 2;

  // The first frame of a connection is never held.
  FrameOutputTest() { send_deferrable_frame("first"); }

  void send_frame(OutgoingFrame frame) {
    output_.queue_frame(std::move(frame));
    output_.flush_due_frames(kRoundTrip);
  }
  void send_deferrable_frame(std::string bytes) {
    send_frame({.receiver = kPeer, .bytes = std::move(bytes), .is_deferrable = true});
  }

  Context context_{{.write_interval_scale = 1}, {}};
  HostClock clock_;
  EventLoop loop_{context_, clock_, [](Time /*now*/) { return kDistantFuture; }, [] {}};
  std::vector<std::string> packets_;
  FrameOutput output_{context_, loop_, [this](const OutgoingFrame& frame) {
                        (frame.starts_packet ? packets_.emplace_back() : packets_.back()) += frame.bytes;
                      }};
};

TEST_F(FrameOutputTest, DeferrableFramesShareAPacketBehindAnUrgentOne) {
  send_deferrable_frame("a");
  send_frame({.receiver = kPeer, .bytes = "urgent", .is_urgent = true});
  send_deferrable_frame("b");
  context_.run_for(kInterval - 1us);
  EXPECT_THAT(packets_, ElementsAre("first", "urgent"));
  context_.run_for(1us);
  EXPECT_THAT(packets_, ElementsAre("first", "urgent", "ab"));
}

TEST_F(FrameOutputTest, PlainFrameFlushesOnlyItsConnection) {
  send_deferrable_frame("a");
  send_frame({NodeId{3}, "other"});
  send_frame({kPeer, "b"});
  EXPECT_THAT(packets_, ElementsAre("first", "other", "ab"));
}

TEST_F(FrameOutputTest, PauseDelaysHeldFramesAndACrashLosesThem) {
  send_deferrable_frame("a");
  loop_.pause_now(1s);
  context_.run_for(1s - 1us);
  EXPECT_THAT(packets_, ElementsAre("first"));
  context_.run_for(1us);
  send_deferrable_frame("b");
  loop_.stop_thread();
  context_.run_for(1s);
  EXPECT_THAT(packets_, ElementsAre("first", "a"));
}

TEST_F(FrameOutputTest, LastIterationFlushesAllFrames) {
  send_deferrable_frame("a");
  output_.flush_all_frames();
  EXPECT_THAT(packets_, ElementsAre("first", "a"));
}

LoadConfig make_machine_config(const MachineOptions& machines) {
  LoadConfig config{.node_count = 8, .trace = {"generated"}};
  set_machine_load(config, machines, /*is_subscribed=*/false);
  return config;
}

TEST(TrafficMeterTest, CountsAllWritesOfTheReferenceLoad) {
  LoadSimulation simulation(make_machine_config({}));
  const LoadReport report = simulation.run_for(1s);
  const TrafficReport traffic = simulation.find_traffic_meter()->take_report();
  ASSERT_EQ(simulation.get_cluster().context.get_violation().value_or(Violation()).description, "");
  EXPECT_EQ(traffic.weak_time + traffic.other_time, 8s);
  for (const auto& [group, expected_count] : {std::pair("curves", 1500), {"positions", 2000}, {"deletes", 952}})
    EXPECT_NEAR(report.writes.at(group).latencies.size(), expected_count, 0.2 * expected_count) << group;

  // Seven eighths of the writes have another node as their owner.
  const TrafficCounts requests = traffic.rows.at("WriteRequest").sent;
  EXPECT_NEAR(requests.message_count, (1500 + 8 * 490) * 7 / 8.0, 400);
  const double expected_size = (1500 * 4580 + 8 * 371 * 13'400) / (1500 + 8 * 490.0);
  EXPECT_NEAR(requests.byte_count / requests.message_count, expected_size, 0.05 * expected_size);
  const TrafficCounts appends = traffic.rows.at("Append").sent;
  EXPECT_LT(appends.packet_count, 0.7 * appends.message_count) << "they wait for the write interval";
  const TrafficRow total = traffic.compute_total();
  EXPECT_EQ(total.weak_packet_count + total.other_packet_count, 2 * total.sent.packet_count);
  EXPECT_TRUE(traffic.rows.contains("hot Invalidation"));
  EXPECT_TRUE(simulation.find_traffic_meter()->take_report().rows.empty());
}

TEST(DelayFeedbackTest, HostsWithLittleTrafficHaveShorterDelays) {
  const auto sum_delays = [](bool has_delay_feedback) {
    LoadSimulation simulation(make_machine_config({.write_scale = 0, .has_delay_feedback = has_delay_feedback}));
    simulation.run_for(2s);
    Cluster& cluster = simulation.get_cluster();
    Duration sum{};
    for (HostIndex host = 0; host < 8; ++host) sum += cluster.network.get_host_delay(host, cluster.context.get_time());
    return sum;
  };
  EXPECT_LT(sum_delays(true), sum_delays(false) / 2);
}

TEST(DelayScaleTest, MultipliesEachDelay) {
  LoadConfig config{.node_count = 3, .trace = {"generated"}};
  const Duration delay = delay_trace::get_median_delay(load_delay_rows(config).back());
  config.delay_scale = 0.5;
  EXPECT_NEAR(to_seconds(delay_trace::get_median_delay(load_delay_rows(config).back())), to_seconds(delay) / 2, 1e-6);
}

}  // namespace
}  // namespace coblob::simulator
