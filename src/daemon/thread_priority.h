#pragma once

#include "base/types.h"

namespace coblob::daemon {

// kFifo also preempts workers in other cgroups, where a nice value has no effect. It is not the default because
// daemons that outnumber the cores can then starve etcd; use it with one daemon per machine.
// See journal/control-thread.md.
enum class SchedulingPolicy : uint8_t { kInherit, kNice, kFifo };

struct SchedulingConfig {
  SchedulingPolicy policy = SchedulingPolicy::kNice;
  int nice_increment = -10;
  // How long the control thread polls for an event before it sleeps. That saves a wake-up in each hop of a miss or a
  // write, but spends the time of every idle period. Use it if the node has a spare core. See journal/misses.md.
  int busy_poll_microseconds = 0;
  // The least time between the starts of two batches while events are frequent. 1,000 saves a third of the CPU time,
  // but delays each hop by half of that. Use it if round trips take over 10 ms and CPU time is scarce. See
  // journal/polling-and-pacing.md.
  int batch_interval_microseconds = 0;
};

// Raises the priority of the calling thread as far as permitted. The threads that it starts have normal priority.
class ThreadPriority {
 public:
  explicit ThreadPriority(const SchedulingConfig& config);
  ThreadPriority(const ThreadPriority&) = delete;
  ThreadPriority& operator=(const ThreadPriority&) = delete;
  // Leaves SCHED_FIFO and restores the nice value.
  ~ThreadPriority();

  // Call it regularly while the thread does not block. SCHED_FIFO has no time slices, so the thread would otherwise
  // starve other daemons on its core until their leases expire.
  void yield_to_other_daemons() const;

 private:
  int inherited_nice_value_;
  bool is_fifo_enabled_ = false;
};

}  // namespace coblob::daemon
