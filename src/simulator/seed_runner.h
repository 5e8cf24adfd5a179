#pragma once

#include "simulator/simulation.h"

namespace coblob::simulator {

struct SeedRange {
  uint64_t first = 0;
  uint64_t count = 1;
};

// Calls simulate for each seed in job_count child processes, and handle_result in this process, in any order.
// A seed that crashes or hangs its process gives a result with the violation "process_crash".
// No further seeds start once handle_result returns false. The calling process must have only one thread.
void run_seeds(SeedRange seeds, uint32_t job_count, const std::function<SimulationResult(uint64_t seed)>& simulate,
               const std::function<bool(const SimulationResult&)>& handle_result);

}  // namespace coblob::simulator
