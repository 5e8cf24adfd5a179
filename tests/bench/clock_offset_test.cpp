#include "bench/clock_offset.h"

#include <gtest/gtest.h>

#include "bench/random.h"

namespace coblob::bench {
namespace {

TEST(ClockOffset, BoundsHoldUnderDriftAsymmetricDelayAndMissingSamples) {
  for (const Nanoseconds drift_ppm : {-400, 0, 400}) {
    const auto to_coordinator_time = [&](Nanoseconds time) {
      return time + 77 * kSecond + time * drift_ppm / 1'000'000;
    };
    Random random(1);
    const auto draw_delay = [&](Nanoseconds limit) { return static_cast<Nanoseconds>(random() % limit); };
    ClockOffset offset;
    for (Nanoseconds send_time = 0; send_time < 100 * kSecond; send_time += kSecond / 2) {
      const Nanoseconds arrival_time = send_time + draw_delay(3 * kMillisecond);
      const Nanoseconds now = arrival_time + draw_delay(20 * kMillisecond);
      const bool is_partitioned = send_time > 40 * kSecond && send_time < 70 * kSecond;
      if (!is_partitioned) offset.add_sample(send_time, to_coordinator_time(arrival_time), now);
      ASSERT_GE(offset.get_latest_coordinator_time(now), to_coordinator_time(now));
      ASSERT_GE(offset.get_latest_local_time(to_coordinator_time(now)), now);
    }
    EXPECT_LT(offset.get_error(100 * kSecond), 5 * kMillisecond);
  }
}

}  // namespace
}  // namespace coblob::bench
