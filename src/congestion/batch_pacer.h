#pragma once

#include <algorithm>

#include "base/types.h"

namespace coblob::congestion {

// Returns the interval that a daemon needs if it loses the fraction cpu_loss of its CPU time, and has round_trip to its
// median peer. Fewer wake-ups shorten the misses of a starved machine, and lengthen those of any other. See
// journal/polling-and-pacing.md.
inline Duration get_batch_interval(double cpu_loss, Duration round_trip) {
  constexpr double kMinCpuLoss = 0.2;
  constexpr Duration kInterval = std::chrono::microseconds(1500);
  return cpu_loss >= kMinCpuLoss && round_trip >= 2 * kInterval ? kInterval : Duration::zero();
}

// Returns the least time between two partial packets to one peer. Busy cores alone cause round trips of a few
// milliseconds, and the wait saves no packets there. See journal/fewer-packets.md.
inline Duration get_write_interval(Duration round_trip) {
  using std::chrono::milliseconds;
  return round_trip < milliseconds(6) ? Duration::zero() : std::min<Duration>(round_trip, milliseconds(20)) / 2;
}

// Spaces the batches of a busy control thread. Its events then share a wake-up, and its frames to one peer a packet.
class BatchPacer {
 public:
  explicit BatchPacer(Duration min_interval) : min_interval_(min_interval) {}

  // An interval below min_interval has no effect.
  void set_interval(Duration interval) { interval_ = std::max(interval, min_interval_); }

  // Returns the delay from end to the next batch. It is at most the interval, even if the clock has stepped backward
  // since start: a sleeping thread would not receive the heartbeats that reveal a rollback.
  Duration record_batch(Time start, Time end, uint64_t event_count) {
    event_count_ += event_count;
    if (start - period_start_ >= kPeriod) {
      event_interval_ = (start - period_start_) / std::max<Duration::rep>(event_count_, 1);
      period_start_ = start;
      event_count_ = 0;
    }
    if (interval_ / kMinEventsPerBatch < event_interval_) return Duration::zero();
    return std::clamp(interval_ - (end - start), Duration::zero(), interval_);
  }

 private:
  static constexpr Duration kPeriod = std::chrono::milliseconds(50);
  // An interval with fewer events saves no more wake-ups than its timer adds.
  static constexpr int kMinEventsPerBatch = 2;

  Duration min_interval_;
  Duration interval_ = min_interval_;
  Time period_start_{};
  uint64_t event_count_ = 0;
  Duration event_interval_ = Duration::max();  // The mean of the last period.
};

}  // namespace coblob::congestion
