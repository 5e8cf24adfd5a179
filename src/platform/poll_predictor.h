#pragma once

#include <algorithm>

#include "base/types.h"

namespace coblob {

// Decides whether a thread polls for an event before it sleeps. That saves a wake-up of 10 to 50 microseconds, but
// spends the whole wait. So it polls only while over four in five of the recent waits were short, which also ends the
// polling if it keeps the awaited thread from a core. See journal/polling-and-pacing.md.
class PollPredictor {
 public:
  static constexpr Duration kMaxPollTime = std::chrono::microseconds(400);

  Duration get_poll_time() const { return score_ > kMaxScore / 2 ? kMaxPollTime : Duration::zero(); }
  void record_wait(Duration wait) {
    score_ = std::clamp(score_ + (wait < kMaxPollTime ? 1 : -kLongWaitPenalty), 0, kMaxScore);
  }

 private:
  static constexpr int kMaxScore = 32;
  static constexpr int kLongWaitPenalty = 4;

  int score_ = 0;
};

}  // namespace coblob
