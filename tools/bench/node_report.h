// The parts of the report that come from NodeStatistics.
#pragma once

#include "bench/daemon_report.h"

namespace coblob::bench {

// Returns the value of "read_waits".
Json describe_read_waits(const Workload& workload, const std::vector<MachineOutcome>& machines);
// Returns the value of "reads_by_role".
Json describe_reads_by_role(const Workload& workload, const std::vector<MachineOutcome>& machines);
// Returns the value of "node_timelines".
Json describe_node_timelines(const Workload& workload, const std::vector<MachineOutcome>& machines);

}  // namespace coblob::bench
