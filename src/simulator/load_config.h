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
  // With creates_keys and one reader: it subscribes to the keys of one writer, which are named "GROUP/WRITER/INDEX".
  bool is_subscribed = false;
  std::optional<uint32_t> real_mean_size;  // In the workload file, if the simulated values are smaller.
};

// New keys at their real rate. Each is an evicted copy of a key in a common pool, so it costs a fetch but no write.
// Where a group is_subscribed, a host gets its new keys without a miss if it got the last write of that group by a
// push.
struct NewKeyLoad {
  double keys_per_second_per_node = 119;
  double reads_per_second_per_node = 5000;
  uint32_t recent_key_count = 1000;  // Workers read only these.
  uint32_t pool_size = 3200;         // Exceeds recent_key_count.
};

// Selects a MachineModel.
struct MachineOptions {
  std::string steal_trace;  // A file with one row for each row of the delay trace. If empty, no CPU time is stolen.
  // The simulated writes are this fraction of the real ones. The models get the others as background load.
  double write_scale = 1;
  bool has_delay_feedback = false;  // See DelayFeedback.
};

// Returns the groups of workloads/reference.toml with their read rates, fewer keys, small weights and tables, and the
// write rates of all groups but weights multiplied by write_scale.
std::vector<LoadGroup> make_reference_groups(uint32_t node_count, double write_scale);

inline constexpr double kDefaultWriteScale = 0.02;
// Of the values of workloads/reference.toml, except for the curves and the large ones.
inline constexpr uint32_t kReferenceMeanValueSize = 13'400;

struct LoadConfig {
  uint32_t node_count = 400;
  uint64_t seed = 0;
  delay_trace::TraceOptions trace;  // Without a source, a message takes at most 0.5 ms.
  double delay_scale = 1;           // Multiplies the delays of trace, in steps of 19%.
  std::vector<LoadGroup> groups = make_reference_groups(node_count, kDefaultWriteScale);
  uint32_t workers_per_node = 32;
  protocol::NodeConfig node;
  uint32_t failure_domain_count = node_count + 1;  // The hosts take turns in them.
  std::optional<NewKeyLoad> new_keys;
  std::optional<MachineOptions> machines;
  uint32_t cache_node_count = 0;  // The hosts for a CacheNodeLoad.
  uint32_t shard_megabytes = 0;   // Unless it is 0, a BackfillModel applies, and each shard counts as large.
};

// Replaces the load of config by one that fails as real machines do: each node reads keys of all owners and gets new
// keys at the real rate, and a MachineModel applies. Values are small, because the model's costs are per message.
void set_machine_load(LoadConfig& config, MachineOptions machines, bool is_subscribed);

// Returns the row of each node, with delay_scale applied, or no rows if the trace has no source.
delay_trace::Trace load_delay_rows(const LoadConfig& config);

// Returns the prefix of the keys that writer writes in a group that is_subscribed.
std::string get_writer_prefix(const LoadGroup& group, HostIndex writer);

// Returns a configuration with the keys of all groups in order, then the pool of new keys, and one spare host.
SimulationConfig make_simulation_config(const LoadConfig& load);

}  // namespace coblob::simulator
