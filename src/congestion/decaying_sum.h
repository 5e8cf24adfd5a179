#pragma once

#include <algorithm>
#include <cmath>

#include "base/types.h"

namespace coblob::congestion {

// A sum of byte counts that decays exponentially. At a steady rate it equals the bytes of one decay_time.
class DecayingSum {
 public:
  double get_sum(Time now) const {
    return now <= time_ ? sum_ : sum_ * std::exp(std::chrono::duration<double>(time_ - now) / decay_time_);
  }

  void add_bytes(uint64_t byte_count, Duration decay_time, Time now) {
    sum_ = get_sum(now) + static_cast<double>(byte_count);
    time_ = now;
    decay_time_ = decay_time;
  }

 private:
  double sum_ = 0;  // As of time_.
  Time time_ = kDistantPast;
  Duration decay_time_ = Duration::max();
};

}  // namespace coblob::congestion
