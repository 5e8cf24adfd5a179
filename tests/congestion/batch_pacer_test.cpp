#include "congestion/batch_pacer.h"

#include <gtest/gtest.h>

namespace coblob::congestion {
namespace {

using namespace std::chrono_literals;

// Runs a thread for 200 ms with evenly spaced events, and returns the last interval that pacer has demanded.
Duration find_batch_interval(BatchPacer& pacer, Time& now, Duration event_interval, Duration round_trip) {
  Duration interval{};
  for (const Time end = now + 200ms; now < end;) {
    const Duration elapsed = std::max(interval, event_interval);
    now += elapsed;
    interval = pacer.record_batch(now, elapsed / event_interval, round_trip) - now;
  }
  return interval;
}

TEST(BatchPacerTest, PacesOnlyFrequentEventsOnALongRoundTrip) {
  const struct {
    Duration event_interval, round_trip, expected_interval;
  } cases[] = {
      {100us, 100us, 0us},  // Loopback or a fast network.
      {10us, 3900us, 0us}, {100us, 8ms, 500us}, {100us, 16ms, 1ms},
      {100us, 1s, 1ms},    {4ms, 8ms, 0us},  // A lone caller has a request and a reply in each round trip.
      {400us, 8ms, 0us},   {60ms, 1s, 0us},
  };
  BatchPacer pacer;
  Time now;
  for (const auto& [event_interval, round_trip, expected_interval] : cases) {
    EXPECT_EQ(find_batch_interval(pacer, now, event_interval, round_trip), expected_interval)
        << "an event every " << event_interval.count() << " ns, round trip " << round_trip.count() << " ns";
  }
}

}  // namespace
}  // namespace coblob::congestion
