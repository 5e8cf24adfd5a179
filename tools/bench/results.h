// What a run produces, before it is formatted.
#pragma once

#include "bench/checker.h"
#include "bench/daemon_sample.h"
#include "bench/workload.h"

namespace coblob::bench {

// Operations that completed in some interval of the measurement.
struct IntervalStatistics {
  ReadCounts reads;
  WriteCounts writes;  // The stall covers healthy nodes only.
};

// The figures that are summed over machines.
struct RunStatistics {
  std::vector<GroupStatistics> groups;
  std::vector<IntervalStatistics> seconds;
  Violations violations;
};

struct MachineResult {
  RunStatistics statistics;
  std::vector<std::vector<DaemonSample>> samples_by_node;
  uint32_t first_node = 0;
  Nanoseconds max_clock_error = 0;
  uint32_t incomplete_peer_count = 0;  // Machines that were not lost, but whose last write records did not arrive.
};

struct MachineOutcome {
  std::optional<MachineResult> result;  // nullopt if the machine was lost.
  std::string loss_reason;
  bool has_failed = false;  // The benchmark itself failed there.
  Nanoseconds longest_heartbeat_gap = 0;
};

struct FaultOutcome {
  Fault fault;  // With the measured start and end.
  bool is_skipped = false;
};

}  // namespace coblob::bench
