// What a run produces, before it is formatted.
#pragma once

#include "bench/checker.h"
#include "bench/daemon_sample.h"
#include "bench/read_wait_sampler.h"
#include "bench/record_changes.h"
#include "bench/workload.h"

namespace coblob::bench {

// Operations in some interval of the measurement.
struct IntervalStatistics {
  ReadCounts reads;                 // Completed or skipped in the interval.
  WriteCounts writes;               // Completed in the interval; the last one also has those that completed after it.
  uint64_t offered_read_count = 0;  // Due in the interval.
  uint64_t offered_write_count = 0;
  uint64_t acknowledged_write_count = 0;  // In the interval, whenever they were due.
};

// One second of one group.
struct SecondStatistics {
  IntervalStatistics on_healthy_nodes;
  IntervalStatistics on_faulted_nodes;
};

// The figures that are summed over machines.
struct RunStatistics {
  std::vector<GroupStatistics> groups;
  std::vector<std::vector<SecondStatistics>> seconds;  // By second, then by group.
  Violations violations;
};

struct OperationCounts {
  ReadCounts reads;
  WriteCounts writes;
};

// The operations that ended on one node in one second.
struct NodeSecond {
  std::vector<OperationCounts> groups;
  CauseWaits read_waits;
};

struct NodeStatistics {
  std::vector<NodeSecond> seconds;
};

struct OwnerWait {
  std::string name;
  Nanoseconds wait = 0;
};

struct MachineResult {
  RunStatistics statistics;
  std::vector<NodeStatistics> nodes;
  std::vector<OwnerWait> owner_waits;
  std::vector<std::vector<DaemonSample>> samples_by_node;
  std::vector<EpochSample> epoch_samples;
  uint32_t first_node = 0;
  Nanoseconds max_clock_error = 0;
  uint32_t incomplete_peer_count = 0;  // Machines that were not lost, but whose last write records did not arrive.
};

struct PhaseTime {
  double start_unix_seconds = 0;  // The same for all machines.
  Nanoseconds duration = 0;       // Until the coordinator learned that the machine had completed the phase.
};

struct MachineOutcome {
  std::optional<MachineResult> result;  // nullopt if the machine was lost.
  std::string loss_reason;
  bool has_failed = false;  // The benchmark itself failed there.
  Nanoseconds longest_heartbeat_gap = 0;
  std::map<std::string, PhaseTime> phase_times;
};

struct FaultOutcome {
  Fault fault;  // With the measured start and end.
  bool is_skipped = false;
};

}  // namespace coblob::bench
