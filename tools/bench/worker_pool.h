#pragma once

#include <mutex>

#include "bench/machine.h"

namespace coblob::bench {

// Owns the worker processes of a machine. They end with this object, or with the thread that constructed it.
// Thread-safe.
class WorkerPool {
 public:
  // Also forks a replacement for each kill_worker fault, because the process must have a single thread to fork.
  explicit WorkerPool(Machine& machine);
  ~WorkerPool();

  void signal_workers(uint32_t node, int signal_number);
  // These two act on the last worker of the node.
  void kill_worker(uint32_t node);
  void replace_worker(uint32_t node);
  // Throws std::runtime_error if a worker has exited without kill_worker.
  void check_workers();

 private:
  struct Worker {
    std::vector<pid_t> pids;  // By generation; 0 once the process is reaped.
  };

  uint32_t get_last_worker(uint32_t node) const { return (node + 1) * machine_.get_workload().workers_per_node - 1; }
  pid_t& get_current_pid(uint32_t worker);
  void fork_worker(uint32_t worker);

  Machine& machine_;
  std::mutex mutex_;
  std::vector<Worker> workers_;
};

}  // namespace coblob::bench
