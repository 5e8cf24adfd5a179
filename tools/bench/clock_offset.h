#pragma once

#include <algorithm>
#include <cstdlib>

#include "bench/timing.h"

namespace coblob::bench {

// Bounds on the coordinator's clock minus the local clock, from round trips. Without a sample, both are 0.
class ClockOffset {
 public:
  static constexpr Nanoseconds kDriftDivisor = 2000;  // The clock rates differ by at most 500 ppm.

  // The coordinator read coordinator_time between the local times send_time and receive_time.
  void add_sample(Nanoseconds send_time, Nanoseconds coordinator_time, Nanoseconds receive_time) {
    const Nanoseconds sample_low = coordinator_time - receive_time;
    const Nanoseconds sample_high = coordinator_time - send_time + (receive_time - send_time) / kDriftDivisor;
    low_ = std::max(sample_low, low_ - get_drift(receive_time));
    high_ = std::min(sample_high, high_ + get_drift(receive_time));
    if (sample_count_++ == 0 || low_ > high_) {
      low_ = sample_low;
      high_ = sample_high;
    }
    sample_time_ = receive_time;
  }

  uint64_t get_sample_count() const { return sample_count_; }
  Nanoseconds get_error(Nanoseconds local_time) const { return (high_ - low_) / 2 + get_drift(local_time); }
  Nanoseconds estimate_local_time(Nanoseconds coordinator_time) const { return coordinator_time - (low_ + high_) / 2; }

  // These two return the latest time that the other clock can have shown.
  Nanoseconds get_latest_coordinator_time(Nanoseconds local_time) const {
    return local_time + high_ + get_drift(local_time);
  }
  Nanoseconds get_latest_local_time(Nanoseconds coordinator_time) const {
    return coordinator_time - low_ + get_drift(coordinator_time - low_);
  }

 private:
  Nanoseconds get_drift(Nanoseconds local_time) const {
    return sample_count_ == 0 ? 0 : std::abs(local_time - sample_time_) / kDriftDivisor;
  }

  uint64_t sample_count_ = 0;
  Nanoseconds sample_time_ = 0;
  Nanoseconds low_ = 0;
  Nanoseconds high_ = 0;
};

}  // namespace coblob::bench
