#pragma once

#include "simulator/context.h"

namespace coblob::simulator {

struct SimulationResult {
  uint64_t seed = 0;
  std::optional<Violation> violation;
  uint64_t digest = 0;
  Coverage coverage;
};

// Starts a cluster, runs the workload under faults, ends the faults, and checks recovery and the whole history.
// The result depends only on config.
SimulationResult run_simulation(const SimulationConfig& config, const TraceSink& trace_sink = {});

}  // namespace coblob::simulator
