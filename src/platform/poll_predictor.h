#pragma once

#include <sched.h>

#include <algorithm>
#include <utility>

#include "platform/clock.h"

namespace coblob {

// Decides whether a thread polls for an event before it sleeps. That saves a wake-up of 10 to 50 microseconds, but
// spends the whole wait. So it polls only while over four in five of the recent waits were short. See
// journal/polling-and-pacing.md.
class PollPredictor {
 public:
  static constexpr Duration kMaxPollTime = std::chrono::microseconds(400);

  PollPredictor() = default;
  explicit PollPredictor(Duration max_poll_time) : max_poll_time_(max_poll_time) {}

  Duration get_poll_time() const { return score_ > kMaxScore / 2 ? max_poll_time_ : Duration::zero(); }
  void record_wait(Duration wait) {
    score_ = wait < max_poll_time_ ? std::min(score_ + 1, kMaxScore)
                                   : std::max(score_ - kLongWaitPenalty, std::min(score_, 0));
  }
  // A long yield has cost the time slice of a busy thread, which the next one would too.
  void record_yield(Duration duration) {
    if (duration > 2 * kMaxPollTime) score_ = kScoreAfterLongYield;
  }

  // Returns false if is_ready() has not become true by end. It yields between the calls, because the scheduler often
  // puts the thread that this one has just woken on the same core.
  bool poll_until(Time end, const auto& is_ready) {
    for (Time now = read_clock(); now < end;) {
      if (is_ready()) return true;
      sched_yield();
      const Time previous_time = std::exchange(now, read_clock());
      record_yield(now - previous_time);
    }
    return false;
  }

 private:
  static constexpr int kMaxScore = 32;
  static constexpr int kLongWaitPenalty = 4;
  static constexpr int kScoreAfterLongYield = -256;

  Duration max_poll_time_ = kMaxPollTime;
  int score_ = 0;
};

}  // namespace coblob
