// The parts of the report that come from samples of the daemons.
#pragma once

#include <map>

#include "bench/report.h"

namespace coblob::bench {

using SamplesByNode = std::map<uint32_t, std::vector<DaemonSample>>;

// Returns the members "daemons" and "nodes".
Json describe_daemons(const SamplesByNode& samples, Nanoseconds duration);
// Returns the members "replication" and "faults". faults is in order of start.
Json describe_replication(const SamplesByNode& samples, const std::vector<FaultOutcome>& faults);
// Returns one element for each second of the measurement.
Json describe_daemon_timeline(const SamplesByNode& samples, size_t second_count);

}  // namespace coblob::bench
