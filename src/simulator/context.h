#pragma once

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <optional>
#include <string>

#include "simulator/simulation_config.h"

namespace coblob::simulator {

struct Violation {
  std::string kind;  // Groups the failures of many seeds, for example "stale_read".
  std::string description;
};

// How much a simulation exercised. All fields are uint64_t, so that the totals of many seeds can be added.
struct Coverage {
  uint64_t simulated_milliseconds = 0;
  uint64_t events = 0;
  uint64_t answered_reads = 0;
  uint64_t acknowledged_writes = 0;
  uint64_t unknown_writes = 0;
  uint64_t ttl_changes = 0;
  uint64_t policy_changes = 0;
  uint64_t pushed_copies = 0;
  uint64_t subscription_events = 0;
  uint64_t child_admissions = 0;
  uint64_t crashes = 0;
  uint64_t saved_files = 0;
  uint64_t power_losses = 0;
  uint64_t owner_changes = 0;
  uint64_t new_members = 0;
  uint64_t expulsions = 0;
  uint64_t deleted_nodes = 0;
  uint64_t etcd_repairs = 0;
  uint64_t finalizations = 0;
  uint64_t refused_releases = 0;
  uint64_t forced_declarations = 0;
  uint64_t forced_repairs = 0;
  uint64_t split_votes = 0;
  uint64_t accepted_losses = 0;
  uint64_t aggregated_frames = 0;
  uint64_t directory_transfers = 0;     // To the daemons that run at the end.
  uint64_t evicted_blobs = 0;           // By the daemons that run at the end.
  uint64_t quota_refusals = 0;          // The same.
  uint64_t slow_sharer_exclusions = 0;  // By the daemons that run at the end.
};

// Receives each line of the trace. Empty when tracing is off.
using TraceSink = std::function<void(TrueTime, std::string_view)>;

// Prints to standard output.
void print_trace_line(TrueTime time, std::string_view line);

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// What all parts of one simulation share.
class Context {
 public:
  Context(SimulationConfig simulation_config, TraceSink trace_sink);

  TrueTime get_time() const { return scheduler.get_time(); }
  KeyIndex get_key_count() const { return static_cast<KeyIndex>(config.keys.size()); }
  // key is one of config.keys.
  KeyIndex get_key_index(std::string_view key) const;
  ShardId get_shard(KeyIndex key) const { return key_shards_[key]; }
  const std::vector<KeyIndex>& get_shard_keys(ShardId shard) const { return shard_keys_[shard]; }

  // Both return early after a violation. run_until tests condition after each event and returns its last result.
  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  // As run_until, for a condition that is too expensive to test after each event.
  bool poll_until(const std::function<bool()>& condition, Duration timeout);

  // Tracing has no effect on the course of the simulation.
  bool is_tracing() const { return trace_sink_ && !violation_; }
  template <typename... Arguments>
  void write_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_tracing()) trace_sink_(get_time(), fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Keeps the first violation, which ends the simulation after the current event.
  template <typename... Arguments>
  void report_violation(std::string_view kind, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!violation_) set_violation(kind, fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  const std::optional<Violation>& get_violation() const { return violation_; }

  // The digest covers all frames and their times, so two runs with equal digests took the same course.
  void update_digest(ByteSpan bytes);
  uint64_t get_digest() const { return digest_; }

  const SimulationConfig config;
  FaultRates rates;  // Currently in effect.
  bool has_stopped_faults = false;
  Scheduler scheduler;
  Random random;
  Coverage coverage;

 private:
  void set_violation(std::string_view kind, std::string_view description);

  TraceSink trace_sink_;
  std::vector<ShardId> key_shards_;
  std::vector<std::vector<KeyIndex>> shard_keys_;
  absl::flat_hash_map<std::string_view, KeyIndex> key_indices_;
  std::optional<Violation> violation_;
  uint64_t digest_ = 0;
};

// Returns "epoch.sequence".
std::string format_version(Version version);

}  // namespace coblob::simulator
