#include "congestion/batch_pacer.h"

#include <gtest/gtest.h>

namespace coblob::congestion {
namespace {

using namespace std::chrono_literals;

// Runs a thread for 200 ms with evenly spaced events, and returns the last interval that pacer has demanded.
Duration find_batch_interval(BatchPacer& pacer, Time& now, Duration event_interval) {
  Duration interval{};
  for (const Time end = now + 200ms; now < end;) {
    const Duration elapsed = std::max(interval, event_interval);
    now += elapsed;
    interval = pacer.record_batch(now, now, elapsed / event_interval);
  }
  return interval;
}

TEST(BatchPacerTest, PacesOnlyFrequentEvents) {
  const std::pair<Duration, Duration> cases[] = {{100us, 1ms}, {600us, 0us}, {10us, 1ms}, {60ms, 0us}};
  BatchPacer pacer(1ms);
  BatchPacer disabled_pacer(0us);
  Time now;
  for (const auto& [event_interval, expected_interval] : cases) {
    EXPECT_EQ(find_batch_interval(pacer, now, event_interval), expected_interval) << event_interval.count() << " ns";
    EXPECT_EQ(find_batch_interval(disabled_pacer, now, event_interval), 0us);
  }
}

TEST(BatchPacerTest, DelayIsTheRestOfTheIntervalAndIgnoresABackwardClockStep) {
  const std::pair<Duration, Duration> cases[] = {{300us, 700us}, {2ms, 0us}, {-60s, 1ms}};
  BatchPacer pacer(1ms);
  BatchPacer disabled_pacer(0us);
  Time now;
  ASSERT_EQ(find_batch_interval(pacer, now, 100us), 1ms);
  for (const auto& [batch_duration, expected_delay] : cases) {
    EXPECT_EQ(pacer.record_batch(now, now + batch_duration, 10), expected_delay) << batch_duration.count() << " ns";
    EXPECT_EQ(disabled_pacer.record_batch(now, now + batch_duration, 10), 0us);
  }
}

TEST(BatchPacerTest, PacesByItselfOnlyWithCpuLossAndALongRoundTrip) {
  const std::tuple<double, Duration, Duration> cases[] = {
      {0.5, 10ms, 1500us}, {0.1, 100ms, 0us}, {0.2, 3ms, 1500us}, {0.9, 1ms, 0us}};
  BatchPacer pacer(0us);
  BatchPacer configured_pacer(1ms);
  Time now;
  for (const auto& [cpu_loss, round_trip, expected_interval] : cases) {
    pacer.set_interval(get_batch_interval(cpu_loss, round_trip));
    configured_pacer.set_interval(get_batch_interval(cpu_loss, round_trip));
    EXPECT_EQ(find_batch_interval(pacer, now, 100us), expected_interval) << cpu_loss;
    EXPECT_EQ(find_batch_interval(configured_pacer, now, 100us), std::max<Duration>(expected_interval, 1ms))
        << cpu_loss;
  }
}

}  // namespace
}  // namespace coblob::congestion
