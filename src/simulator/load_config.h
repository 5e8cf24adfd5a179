#pragma once

#include "delay_trace/delay_trace.h"
#include "simulator/simulation_config.h"

namespace coblob::simulator {

// One class of keys, like a [[group]] of a workload file. Reads follow a Zipf distribution with exponent 0.99.
struct LoadGroup {
  std::string name;
  uint32_t key_count = 0;  // In the cluster.
  uint32_t min_size = 0;   // Sizes are log-uniform.
  uint32_t max_size = 0;
  std::optional<uint32_t> reader_count;  // Nodes that read each key. If not set, all nodes read and write it.
  double reads_per_second_per_node = 0;
  double writes_per_second = 0;  // In the cluster.
  double write_zipf_exponent = 0;
  // A write stands for deleting a key and creating another: its readers evict the key, and miss after the write ends.
  bool creates_keys = false;
  bool is_absent = false;  // The keys are not loaded, so their readers cache absences.
};

// Returns the groups of workloads/reference.toml with their read rates, fewer keys, small weights and tables, and the
// write rates of all groups but weights multiplied by write_scale.
std::vector<LoadGroup> make_reference_groups(uint32_t node_count, double write_scale);

inline constexpr double kDefaultWriteScale = 0.02;

struct LoadConfig {
  uint32_t node_count = 400;
  uint64_t seed = 0;
  delay_trace::TraceOptions trace;  // Without a source, a message takes at most 0.5 ms.
  std::vector<LoadGroup> groups = make_reference_groups(node_count, kDefaultWriteScale);
  uint32_t workers_per_node = 32;
  protocol::NodeConfig node;
  uint32_t failure_domain_count = node_count + 1;  // The hosts take turns in them.
};

// Returns a configuration with the keys of all groups in order and one spare host.
SimulationConfig make_simulation_config(const LoadConfig& load);

}  // namespace coblob::simulator
