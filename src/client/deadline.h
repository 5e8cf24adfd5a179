#pragma once

#include <poll.h>

#include "client/failures.h"
#include "coblob/client.h"
#include "platform/clock.h"

namespace coblob::client {

inline constexpr const char* kInterruptedMessage = "the call was interrupted";

// The end of one blocking call of the API: its timeout, or an earlier interruption. Not thread-safe.
class Deadline {
 public:
  Deadline(const ClientOptions& options, Timeout timeout)
      : should_interrupt_(options.should_interrupt), timeout_(timeout.value_or(options.timeout)) {
    const Time now = read_clock();
    time_ = now + std::clamp<Duration>(timeout_, Duration::zero(), std::chrono::years(100));
    next_check_time_ = now + kInterruptInterval;
  }

  Outcome validate_timeout() const {
    if (timeout_ >= Duration::zero()) return {};
    return make_described_outcome(Status::kInvalidArgument, [this] {
      return "the timeout is negative: " + std::to_string(timeout_.count()) + " ns";
    });
  }

  Time get_time() const { return time_; }
  bool is_interrupted() const { return is_interrupted_; }
  bool has_expired() const { return read_clock() >= time_; }
  // Returns how long the caller may block before it calls check_interruption.
  Duration get_wait_limit() const { return std::max(std::min(time_, next_check_time_) - read_clock(), Duration()); }
  // The same for a wait that needs no periodic wake-up of its own.
  Duration get_sleep_limit() const {
    return should_interrupt_ ? get_wait_limit() : std::max(time_ - read_clock(), Duration());
  }
  const char* describe_expiry() const { return is_interrupted_ ? kInterruptedMessage : "the timeout expired"; }

  void report_signal() { next_check_time_ = {}; }
  bool is_check_due() const { return read_clock() >= next_check_time_; }
  // Runs the hook if it is due. The caller holds no lock.
  void check_interruption() {
    if (!is_check_due()) return;
    if (!is_interrupted_ && should_interrupt_ && should_interrupt_()) {
      is_interrupted_ = true;
      time_ = {};
    }
    next_check_time_ = read_clock() + kInterruptInterval;
  }

 private:
  static constexpr Duration kInterruptInterval = std::chrono::milliseconds(50);

  const std::function<bool()>& should_interrupt_;
  Duration timeout_;
  Time time_;
  Time next_check_time_;
  bool is_interrupted_ = false;
};

// Returns the result of ppoll.
inline int poll_descriptors(std::span<pollfd> descriptors, Duration timeout) {
  const int64_t nanoseconds = std::max<int64_t>(timeout.count(), 0);
  const timespec limit{nanoseconds / std::nano::den, nanoseconds % std::nano::den};
  return ppoll(descriptors.data(), descriptors.size(), &limit, nullptr);
}

inline bool has_hung_up(int socket) {
  pollfd descriptor{.fd = socket};
  return poll(&descriptor, 1, 0) > 0;
}

// Waits for one of the events of descriptor, for at most the wait limit of deadline.
inline void wait_for_socket(pollfd descriptor, Deadline& deadline) {
  if (poll_descriptors({&descriptor, 1}, deadline.get_wait_limit()) < 0) deadline.report_signal();
}

}  // namespace coblob::client
