#pragma once

#include "base/types.h"

namespace coblob::daemon {

enum class SchedulingPolicy : uint8_t { kInherit, kNice, kFifo };

struct SchedulingConfig {
  SchedulingPolicy policy = SchedulingPolicy::kNice;
  int nice_increment = -10;
};

// Raises the priority of the calling thread as far as permitted. The threads that it starts have normal priority.
//
// A SCHED_FIFO thread is not preempted by other daemons, etcd or workers, so under overload it would starve them and
// leases would expire. The thread therefore leaves SCHED_FIFO for a while when it runs too long without blocking.
class ThreadPriority {
 public:
  static constexpr Duration kMaxFifoRunTime = std::chrono::milliseconds(2);
  static constexpr Duration kDemotionTime = std::chrono::milliseconds(50);

  explicit ThreadPriority(const SchedulingConfig& config);
  ThreadPriority(const ThreadPriority&) = delete;
  ThreadPriority& operator=(const ThreadPriority&) = delete;
  // Leaves SCHED_FIFO.
  ~ThreadPriority();

  // Reports that the thread has been running for run_time since it last waited for an event.
  void report_run_time(Duration run_time, Time now);

 private:
  bool set_fifo_policy(bool is_enabled);

  bool is_fifo_permitted_ = false;
  bool is_fifo_enabled_ = false;
  Time promotion_time_{};
};

}  // namespace coblob::daemon
