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
    interval = pacer.record_batch(now, elapsed / event_interval) - now;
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

}  // namespace
}  // namespace coblob::congestion
