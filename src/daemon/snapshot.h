// The state of a daemon at one instant, from which the status document and the metrics are formatted.
#pragma once

#include <string_view>

#include "daemon/config.h"
#include "daemon/latency_histogram.h"
#include "mirror/statistics.h"
#include "protocol/runtime/node_status.h"
#include "worker_server/worker_server.h"

namespace coblob::daemon {

struct WriteStatistics {
  LatencyHistogram latencies;
  std::array<uint64_t, static_cast<size_t>(get_last_enumerator(Status{})) + 1> counts_by_status{};
};

// What the protocol does not know of.
struct DaemonProblems {
  std::optional<std::string> socket_failure;  // Why no new worker can connect.
  bool has_etcd_space_alarm = false;
  std::string etcd_failure;         // Why the last request to etcd failed, if it did.
  std::string last_record_failure;  // Why the last write of last-record.bin failed, if it did.
};

struct Snapshot {
  const DaemonConfig& config;
  protocol::NodeStatus node;
  mirror::MirrorStatistics mirror;
  transport::TransportStatistics transport;
  worker_server::ServerCounters worker_server;
  WriteStatistics writes;
  LatencyHistogram invalidation_latencies;
  LatencyHistogram batch_durations;
  Duration max_batch_duration{};
  uint64_t etcd_failure_count = 0;
  Duration uptime{};
  std::optional<std::chrono::sys_seconds> certificate_expiry_time;
  DaemonProblems problems;
};

// An integer that is both a field of the status document and a metric.
struct Measurement {
  const char* json_pointer;
  std::string_view metric_name;  // Without the prefix. It is a counter if it ends in "_total", otherwise a gauge.
  uint64_t value;
  const char* description;
};

struct MemoryBudget {
  const char* name;
  uint64_t used_bytes;
  uint64_t limit_bytes;
};

std::vector<Measurement> list_measurements(const Snapshot& snapshot);
// Omits what the node cannot know, because its zeros would hide the alerts about the cluster.
std::vector<Measurement> list_known_measurements(const Snapshot& snapshot);
std::vector<MemoryBudget> list_memory_budgets(const Snapshot& snapshot);

const char* get_role_name(NodeRole role);
const char* get_phase_name(protocol::NodePhase phase);
// Returns nullopt if the node is ready.
std::optional<std::string> find_readiness_failure(const protocol::NodeStatus& status,
                                                  const protocol::NodeConfig& config, const DaemonProblems& problems);
// Returns the body of /ready for status 200. It names the nodes whose settings differ, as in a rolling restart.
std::string describe_readiness(const protocol::NodeStatus& status);
// Returns an empty string if stopping the node affects nobody.
std::string describe_stop_consequence(const DaemonProblems& problems, bool is_safe_to_stop,
                                      const std::string& consequence);

}  // namespace coblob::daemon
