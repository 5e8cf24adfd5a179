#pragma once

#include <chrono>
#include <deque>
#include <memory>

#include "base/types.h"
#include "transport/tcp_state.h"

namespace coblob::transport {

// Keeps TCP's delayed acknowledgements enabled, so that a reply carries the acknowledgement of its request. Linux
// disables them whenever one times out, and then acknowledges each frame of a mostly idle connection at once.
// See journal/delayed-acknowledgements.md.
class AcknowledgementDelayer {
 public:
  // Its owner must destroy it before it closes descriptor.
  struct Socket {
    int descriptor = -1;
    Time input_time = kDistantPast;  // Of its newest entry in inputs_.
  };

  // Reports input on socket, and enables the delay on the sockets whose acknowledgements have timed out since their
  // input. It needs no timer, because a node without input has no acknowledgements to save.
  void record_input(const std::shared_ptr<Socket>& socket, Time now) {
    for (; !inputs_.empty() && now >= inputs_.front().time + kMaxDelay; inputs_.pop_front()) {
      if (const std::shared_ptr<Socket> due = inputs_.front().socket.lock()) delay_acknowledgements(due->descriptor);
    }
    if (now < socket->input_time + kTimerGranularity) return;
    socket->input_time = now;
    inputs_.push_back({socket, now});
  }

 private:
  static constexpr Duration kTimerGranularity = std::chrono::milliseconds(4);
  // Linux waits for 40 to 50 ms.
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(52) + kTimerGranularity;

  struct Input {
    std::weak_ptr<Socket> socket;
    Time time;
  };

  std::deque<Input> inputs_;
};

}  // namespace coblob::transport
