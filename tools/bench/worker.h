#pragma once

#include "bench/history_file.h"
#include "bench/machine.h"

namespace coblob::bench {

// What the threads of one worker process share.
struct WorkerContext {
  Machine& machine;
  uint32_t index;
  uint32_t node;
  uint32_t index_in_node;
  WorkerState& state;
  NodeState& node_state;
  Client client;
  std::unique_ptr<HistoryFile> history;  // Null without --history.

  // Calls function. If it throws, passes the message to the agent and exits the process.
  void run_or_exit(const std::function<void()>& function) const;
};

// The main function of a forked worker process. It waits until generation is the worker's current one; a generation
// above 0 continues the run of a killed process.
[[noreturn]] void run_worker_process(Machine& machine, uint32_t worker_index, uint32_t generation);

}  // namespace coblob::bench
