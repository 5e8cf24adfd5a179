#include "daemon/thread_priority.h"

#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <cstring>

namespace coblob::daemon {

// On Linux, process ID 0 in these system calls selects the calling thread alone.
ThreadPriority::ThreadPriority(const SchedulingConfig& config) {
  if (config.policy == SchedulingPolicy::kInherit) return;
  set_fifo_policy(false);
  const int nice_value = getpriority(PRIO_PROCESS, 0) + config.nice_increment;
  if (setpriority(PRIO_PROCESS, 0, nice_value) != 0) {
    spdlog::info("cannot set the control thread's nice value to {}: {}; see RLIMIT_NICE", nice_value,
                 std::strerror(errno));
  }
  if (config.policy != SchedulingPolicy::kFifo) return;
  is_fifo_permitted_ = set_fifo_policy(true);
  if (!is_fifo_permitted_) {
    spdlog::info("cannot run the control thread under SCHED_FIFO: {}; see RLIMIT_RTPRIO", std::strerror(errno));
  }
}

ThreadPriority::~ThreadPriority() {
  if (is_fifo_enabled_) set_fifo_policy(false);
}

void ThreadPriority::report_run_time(Duration run_time, Time now) {
  if (!is_fifo_permitted_) return;
  if (run_time > kMaxFifoRunTime) promotion_time_ = now + kDemotionTime;
  const bool should_use_fifo = now >= promotion_time_;
  if (should_use_fifo != is_fifo_enabled_) is_fifo_permitted_ = set_fifo_policy(should_use_fifo);
}

bool ThreadPriority::set_fifo_policy(bool is_enabled) {
  const sched_param parameters{.sched_priority = is_enabled ? 1 : 0};
  if (sched_setscheduler(0, (is_enabled ? SCHED_FIFO : SCHED_OTHER) | SCHED_RESET_ON_FORK, &parameters) != 0)
    return false;
  is_fifo_enabled_ = is_enabled;
  return true;
}

}  // namespace coblob::daemon
