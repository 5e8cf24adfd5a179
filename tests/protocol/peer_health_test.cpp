#include "test_context.h"

namespace coblob::protocol {
namespace {

// Node 1 with the peers 2 to 5, whose base round trip is 1 ms.
class PeerHealthHarness {
 public:
  // One for each peer. A peer with nullopt is silent.
  using RoundTrips = std::array<std::optional<Duration>, 4>;

  PeerHealthHarness() {
    health.set_peers(to_set({2, 3, 4, 5}));
    run_heartbeats({1ms, 1ms, 1ms, 1ms}, 1s);
  }

  void run_heartbeats(const RoundTrips& round_trips, Duration duration) {
    for (const Time end_time = now + duration; now < end_time; now += 25ms) {
      for (uint32_t index = 0; index < round_trips.size(); ++index) {
        if (round_trips[index]) health.record_round_trip(NodeId{index + 2}, *round_trips[index]);
      }
      health.run_timers();
    }
  }

  const NodeConfig config{.id = NodeId{1}};
  Time now{1h};
  PeerHealth health{config, now};
};

TEST(PeerHealthTest, AttributesACommonDelayToItself) {
  const struct {
    const char* name;
    PeerHealthHarness::RoundTrips round_trips;
    std::map<uint32_t, Duration> expected_delays;
  } cases[] = {
      {"all on time", {1ms, 1ms, 1ms, 1ms}, {}},
      {"one slightly late", {40ms, 1ms, 1ms, 1ms}, {}},
      {"one late", {101ms, 1ms, 1ms, 1ms}, {{2, 100ms}}},
      {"all late", {200ms, 200ms, 200ms, 200ms}, {{1, 200ms}}},
      {"half are late", {201ms, 201ms, 1ms, 1ms}, {{2, 200ms}, {3, 200ms}}},
      {"one somewhat later than the others", {500ms, 200ms, 200ms, 200ms}, {{1, 200ms}}},
      {"one far later than the others", {900ms, 200ms, 200ms, 200ms}, {{1, 200ms}, {2, 700ms}}},
      {"one silent", {std::nullopt, 1ms, 1ms, 1ms}, {{2, 900ms}}},
  };
  for (const auto& row : cases) {
    PeerHealthHarness harness;
    harness.run_heartbeats(row.round_trips, 1s);
    std::map<uint32_t, Duration> delays;
    for (const NodeDelays& entry : harness.health.make_report(0, {}).delays)
      delays[entry.node] = std::max(entry.round_trips.first, entry.own_round_trip);
    EXPECT_EQ(delays, row.expected_delays) << row.name;
  }
}

TEST(PeerHealthTest, AppendAgeOmitsARecentCommonDelay) {
  const struct {
    PeerHealthHarness::RoundTrips round_trips;
    Duration expected_age;
  } cases[] = {{{200ms, 1ms, 1ms, 1ms}, 5s}, {{200ms, 200ms, 200ms, 200ms}, 0s}};
  for (const auto& row : cases) {
    PeerHealthHarness harness;
    harness.run_heartbeats(row.round_trips, 4s);
    harness.run_heartbeats({1ms, 1ms, 1ms, 1ms}, 1s);
    harness.health.record_unanswered_append(NodeId{2}, 5s);
    harness.health.run_timers();
    EXPECT_EQ(harness.health.get_append_age(NodeId{2}), row.expected_age);
  }
}

// An age of 1 s makes the backup suspected.
TEST(PeerHealthTest, AppendAgeCountsFromTheEndOfACommonDelay) {
  const auto measure_append_age = [](Duration time_since_delay) {
    PeerHealthHarness harness;
    harness.run_heartbeats({200ms, 200ms, 200ms, 200ms}, 4s);
    harness.run_heartbeats({1ms, 1ms, 1ms, 1ms}, time_since_delay);
    harness.health.record_unanswered_append(NodeId{2}, time_since_delay);
    harness.health.run_timers();
    return harness.health.get_append_age(NodeId{2});
  };
  EXPECT_GE(measure_append_age(1s), 1s);
  EXPECT_GE(measure_append_age(7s), 1s);
}

TEST(PeerHealthTest, FullQueueNeedsALongRoundTripAndAnOvertakenAppend) {
  const struct {
    const char* name;
    std::optional<Duration> round_trip;
    Duration append_age;
    uint32_t expected_count;
  } cases[] = {{"saturated link", 70ms, 300ms, 1},
               {"late node", 300ms, 300ms, 0},
               {"one retransmission", 8ms, 300ms, 0},
               {"silent node", std::nullopt, 300ms, 0}};
  for (const auto& row : cases) {
    PeerHealthHarness harness;
    harness.run_heartbeats({row.round_trip, 8ms, 8ms, 8ms}, 1s);
    harness.health.record_unanswered_append(NodeId{2}, row.append_age);
    harness.health.record_write_wait(NodeId{2}, row.append_age);
    harness.health.run_timers();
    EXPECT_EQ(harness.health.make_report(0, {}).delays.at(0).full_queue_count, row.expected_count) << row.name;
  }
}

TEST(PeerHealthTest, ReportsOnlyACpuLossAboveTheMean) {
  const struct {
    uint32_t mean_percent;
    double cpu_loss;
    int expected_percent;
  } cases[] = {{0, 0.1, 0}, {0, 0.5, 50}, {50, 0.5, 0}, {50, 0.75, 50}, {90, 0.2, 0}, {100, 1, 0}};
  for (const auto& row : cases) {
    PeerHealthHarness harness;
    harness.health.record_cluster_health(
        NodeId{2}, {.capacity = {.limit_bytes = 1, .reporter_count = 5, .cpu_loss_percent_sum = 5 * row.mean_percent}});
    const HealthReport report = harness.health.make_report(row.cpu_loss, {});
    EXPECT_EQ(report.delays.empty() ? 0 : report.delays[0].excess_cpu_loss_percent, row.expected_percent)
        << row.cpu_loss << " against " << row.mean_percent << "%";
  }
}

TEST(PeerHealthTest, LevelNeedsTwoRoots) {
  const ClusterHealth two_is_slow{make_levels({2})};
  const ClusterHealth three_is_slow{make_levels({3})};
  const struct {
    const char* name;
    std::vector<std::pair<uint32_t, ClusterHealth>> announcements;  // With their roots.
    Duration age;
    Numbers expected_slow_nodes;
  } cases[] = {
      {"two roots agree", {{3, {}}, {4, three_is_slow}, {5, three_is_slow}}, 1s, {3}},
      {"two roots disagree", {{4, {make_levels({2})}}, {5, three_is_slow}}, 1s, {}},
      {"the only root", {{5, three_is_slow}}, 1s, {3}},
      {"a root replaces its levels", {{4, two_is_slow}, {4, three_is_slow}}, 1s, {3}},
      {"a root withdraws its levels", {{4, two_is_slow}, {4, {}}}, 1s, {}},
      {"the other root hears too few nodes", {{4, two_is_slow}, {5, {.are_levels_current = false}}}, 1s, {2}},
      {"expiry", {{4, two_is_slow}}, 2100ms, {}},
  };
  for (const auto& row : cases) {
    SCOPED_TRACE(row.name);
    PeerHealthHarness harness;
    for (const auto& [root, health] : row.announcements) harness.health.record_cluster_health(NodeId{root}, health);
    harness.run_heartbeats({1ms, 1ms, 1ms, 1ms}, row.age);
    EXPECT_EQ(to_numbers(harness.health.get_slow_nodes()), row.expected_slow_nodes);
  }
}

}  // namespace
}  // namespace coblob::protocol
