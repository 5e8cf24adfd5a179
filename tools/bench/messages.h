// Messages between the processes of a multi-machine run. They carry only benchmark data: each machine takes the
// workload, and every path, from its own command line.
#pragma once

#include <variant>

#include "bench/results.h"
#include "bench/shared_state.h"

namespace coblob::bench {

// From an agent to the coordinator.

struct Join {
  uint32_t machine_index = 0;
  uint32_t machine_count = 0;
  uint32_t node_count = 0;
  uint16_t peer_port = 0;
  std::string workload_text;  // Only compared with the coordinator's.
};

struct Progress {
  uint64_t processed_blob_count = 0;
  uint64_t violation_count = 0;
  IntervalStatistics totals;
};

struct Heartbeat {
  Nanoseconds send_time = 0;
  Phase completed_phase = Phase::kJoin;
  Progress progress;
};

struct Failure {
  std::string message;
};

// From the coordinator to an agent.

struct MachineAddress {
  std::string host;
  uint16_t peer_port = 0;
  uint32_t node_count = 0;
};

struct HeartbeatReply {
  Nanoseconds send_time = 0;
  Nanoseconds coordinator_time = 0;
};

struct PhaseStart {
  Phase phase = Phase::kJoin;
  std::vector<MachineAddress> machines;  // For kConnect.
  Nanoseconds warmup_start = 0;          // For kRun, on the coordinator's clock.
  std::vector<uint32_t> lost_machines;
};

// Sent during kConnect, which would otherwise wait for the lost machine. PhaseStart announces all other losses.
struct MachineLoss {
  uint32_t machine_index = 0;
};

struct RunEnd {
  std::string error;  // Empty if the run passed.
};

// Between agents.

struct ForwardedWrite {
  WriteRecord record;                     // end is an upper bound on the coordinator's clock.
  std::optional<uint32_t> notified_node;  // A worker of this node is to read the blob at once.
};

struct WriteBatch {
  uint32_t machine_index = 0;
  std::vector<ForwardedWrite> writes;
  bool is_last = false;
};

using Message =
    std::variant<Join, Heartbeat, Failure, MachineResult, HeartbeatReply, PhaseStart, RunEnd, WriteBatch, MachineLoss>;

}  // namespace coblob::bench
