#include "simulator/simulation_config.h"

#include <fmt/format.h>

#include <algorithm>

namespace coblob::simulator {
namespace {

// Two clocks at opposite extremes differ by just under one part in kClockDriftDivisor.
constexpr int64_t kMaxDriftPpm = HostClock::kMillion / (2 * protocol::kClockDriftDivisor + 2);

constexpr Duration kLongFaultPhaseDuration = 40s;
constexpr uint32_t kMinHostsWithSlowSharer = 9;

// Disables a random subset of the kinds up to last, since some bugs appear only while another kind is absent.
template <typename Kind>
std::vector<Kind> draw_weighted_kinds(Random& random, Kind last) {
  std::vector<Kind> kinds;
  for (int kind = 0; kind <= static_cast<int>(last); ++kind) {
    kinds.insert(kinds.end(), random.draw_element<size_t>({0, 0, 0, 1, 1, 2, 5}), static_cast<Kind>(kind));
  }
  return kinds;
}

void draw_topology(Random& random, SimulationConfig& config) {
  uint32_t minimum = config.profile == Profile::kNodeFaults ? 5 : 3;
  if (config.profile == Profile::kOperatorErrors) minimum = random.draw_element({3, 3, 6, 7, 9});
  const uint32_t maximum = std::max(minimum, random.draw_element({5U, 6U, 7U, 12U}));
  config.initial_host_count =
      random.draw_bool(0.005) ? random.draw_integer(40, 50) : random.draw_integer(minimum, maximum);
  config.max_host_count = config.initial_host_count + 3;
  config.failure_domain_count = random.draw_bool(0.2) ? random.draw_integer(1, 4) : config.max_host_count;
  if (config.profile == Profile::kOperatorErrors && minimum == 9) config.failure_domain_count = 3;
  config.max_drift_ppm = random.draw_bool(0.7) ? kMaxDriftPpm : 0;
  config.wrong_clock_host = random.draw_index(config.max_host_count);
  config.node.expected_node_count = random.draw_bool(0.8) ? config.initial_host_count : 3;
  config.node.cluster.shard_count = random.draw_element({1, 1, 2, 2, 3, 4, 8});
}

void draw_node_limits(Random& random, protocol::NodeConfig& node) {
  node.refill = random.draw_bool(0.6);
  node.relay_depth = random.draw_integer(0, 2);
  node.relays_per_group = random.draw_integer(1, 3);
  node.relay_chain_length = random.draw_integer(1, 4);
  node.relay_min_sharers = random.draw_integer(1, 4);
  // The default would leave no round of a small cluster to the relays.
  node.direct_round_bytes_per_second = node.relay_min_sharers == 4 ? 64 << 10 : 0;
  node.rebalance_delay = random.draw_element<Duration>({300ms, 1s, 3s});
  node.drain_timeout = random.draw_element<Duration>({500ms, 2s});
  node.backfill_delay = random.draw_element<Duration>({500ms, 3s});
  if (random.draw_bool(0.4)) node.backfill_delay_min_bytes = 1;
  if (random.draw_bool(0.7)) node.max_backfill_page_bytes = random.draw_element({1, 100, 400});
  if (random.draw_bool(0.4)) node.backfill_bytes_per_second = random.draw_element({1000, 10'000});
  if (random.draw_bool(0.3)) node.max_directory_entries = random.draw_integer(1, 4);
  if (random.draw_bool(0.5)) node.max_inline_value_size = random.draw_element({4, 32, 56});
  node.revalidation_batch_size = random.draw_element({1, 2, 256});
  if (node.revalidation_batch_size < 256) node.max_revalidation_wait = Duration::zero();
}

// These settings cause refusals or change the failover time, so Profile::kNodeFaults keeps their defaults.
void draw_budgets_and_leases(Random& random, protocol::NodeConfig& node) {
  if (random.draw_bool(0.1)) node.replica_bytes = random.draw_integer(600, 2000);
  if (random.draw_bool(0.1)) node.staging_bytes = 64;
  if (random.draw_bool(0.05)) node.max_pending_operations = 2;
  // Most faults are shorter than the default leases.
  if (random.draw_bool(0.6)) {
    node.cluster.cache_lease = random.draw_element<Duration>({300ms, 500ms, 500ms, 1s, 2s});
    node.cluster.ownership_lease = random.draw_element<Duration>({350ms, 750ms, 1500ms});
  }
  node.node_lease =
      std::min(random.draw_element<Duration>({400ms, node.node_lease}), node.cluster.ownership_lease - 1ms);
  node.quorum_lease = random.draw_element<Duration>({500ms, 1s, 2s, node.quorum_lease});
}

void draw_cache_rates(Random& random, FaultRates& rates) {
  rates.cache_refusal_probability = random.draw_element({0.0, 0.0, 0.05, 0.5});
  rates.refill_refusal_probability = random.draw_element({0.0, 0.1, 0.5});
  rates.eviction_probability = random.draw_element({0.0, 0.05, 0.5});
}

void draw_io_rates(Random& random, FaultRates& rates) {
  rates.max_network_delay = random.draw_element<Duration>({200us, 2ms, 10ms, 40ms});
  rates.max_wakeup_delay = random.draw_element<Duration>({0ms, 0ms, 1ms, 10ms});
  rates.reorder_probability = random.draw_element({0.0, 0.01, 0.1, 0.4});
  rates.max_reorder_delay = random.draw_element<Duration>({20ms, 300ms, 3s});
  rates.loss_probability = random.draw_element({0.0, 0.0, 0.01, 0.05, 0.2});
  rates.duplication_probability = random.draw_element({0.0, 0.02, 0.2});
  rates.pull_failure_probability = random.draw_element({0.0, 0.05, 0.3});
  rates.max_pull_delay = random.draw_element<Duration>({2ms, 50ms, 1s});
  rates.max_metadata_delay = random.draw_element<Duration>({2ms, 5ms, 50ms, 1s});
  rates.metadata_failure_probability = random.draw_element({0.0, 0.05, 0.4});
  rates.hedged_metadata_probability = random.draw_element({0.0, 0.2, 0.8});
}

void draw_workload(Random& random, SimulationConfig& config) {
  config.keys = {"counter/0", "counter/1"};
  const uint32_t key_count = random.draw_element({1, 2, 4, 8, 16});
  for (uint32_t index = 0; index < key_count; ++index) {
    config.keys.push_back(fmt::format("{}/{}", index % 2 == 0 ? 'a' : 'b', index));
  }
  config.operation_kinds = draw_weighted_kinds(random, OperationKind::kIncrement);
  config.operation_kinds.push_back(OperationKind::kPut);
  config.operation_kinds.insert(config.operation_kinds.end(), random.draw_element<size_t>({1, 5, 20}),
                                OperationKind::kRead);
  config.workers_per_host = random.draw_integer(1, 3);
  config.max_operation_interval =
      random.draw_element<Duration>({20ms, 60ms, 200ms}) * config.initial_host_count * config.workers_per_host;
}

void draw_faults(Random& random, SimulationConfig& config) {
  config.fault_kinds = draw_weighted_kinds(random, FaultKind::kLeave);
  // A full stop suspends all other activity, so it is kept rare.
  if (std::erase(config.fault_kinds, FaultKind::kFullStop) > 1) config.fault_kinds.push_back(FaultKind::kFullStop);
  if (config.profile == Profile::kExcessCrashes)
    config.fault_kinds.insert(config.fault_kinds.end(), 5, FaultKind::kCrash);
  if (config.profile == Profile::kExcessCrashes) std::erase(config.fault_kinds, FaultKind::kLossAcceptance);
  // A cluster whose memory is full needs all its nodes to restore three copies.
  if (config.has_small_memory()) std::erase(config.fault_kinds, FaultKind::kLeave);
  if (config.profile == Profile::kPlannedChanges) {
    std::erase_if(config.fault_kinds, [](FaultKind kind) { return kind < FaultKind::kDrain; });
  }
  config.has_startup_faults = random.draw_bool(0.1);
  config.max_fault_interval = random.draw_element<Duration>({300ms, 800ms, 2s});
  config.max_fault_duration = random.draw_element<Duration>({500ms, 1500ms, 3s});
  if (config.fault_phase_duration == kLongFaultPhaseDuration && random.draw_bool(0.5)) {
    config.max_fault_interval *= 5;
    config.max_fault_duration *= 5;
  }
}

// A slow host matters in rounds with many targets, so this makes all hosts share a few keys.
void draw_slow_sharer(Random& random, SimulationConfig& config) {
  config.slow_sharer_delay = random.draw_duration(40ms, random.draw_element<Duration>({250ms, 250ms, 1s}));

  config.keys.resize(std::min<size_t>(config.keys.size(), kCounterKeyCount + 2));
  config.operation_kinds.insert(config.operation_kinds.end(), 100, OperationKind::kRead);
  config.max_operation_interval = 100ms * config.workers_per_host;
}

void draw_persistence(Random& random, SimulationConfig& config) {
  config.node.persistence = {.is_enabled = true,
                             .flush_interval = random.draw_element<Duration>({20ms, 200ms}),
                             .max_lag = random.draw_element<Duration>({400ms, 1s, 5s}),
                             .segment_bytes = random.draw_element<uint64_t>({1000, 4000, 64 << 20})};
  config.durable_write_probability = random.draw_element({0.0, 0.05, 0.5});
  if (random.draw_bool(0.4)) config.operation_kinds.push_back(OperationKind::kSync);
  if (config.profile != Profile::kMixedFaults && config.profile != Profile::kExcessCrashes) return;
  // A shard that loses all its replicas can need more memory for its salvage.
  config.has_power_loss = !config.has_small_memory() && !config.has_startup_faults && random.draw_bool(0.8);
  config.keeps_disks = config.profile == Profile::kExcessCrashes || random.draw_bool(0.7);
  if (!config.keeps_disks) return;
  std::erase(config.fault_kinds, FaultKind::kLeave);
  std::erase(config.fault_kinds, FaultKind::kFalseDeclaration);
  config.rates.max_disk_delay = random.draw_element<Duration>({2ms, 100ms, 3s});
  config.rates.disk_failure_probability = random.draw_element({0.0, 0.0, 0.02, 0.2});
  if (random.draw_bool(0.2)) config.node.persistence.max_queue_bytes = 4000;
}

// A power loss would take the shards without a disk, and a node that leaves could find no spare with one.
void draw_mixed_persistence(Random& random, SimulationConfig& config) {
  draw_persistence(random, config);
  config.has_power_loss = false;
  std::erase(config.fault_kinds, FaultKind::kLeave);
  for (HostIndex host = 0; host < config.max_host_count; ++host) {
    if (random.draw_bool(0.3)) config.hosts_without_persistence.push_back(host);
  }
}

void draw_policies(Random& random, SimulationConfig& config) {
  config.evictability_probability = random.draw_element({0.0, 0.3, 1.0});
  if (random.draw_bool(0.8)) config.operation_kinds.push_back(OperationKind::kPolicyUpdate);
  if (config.profile == Profile::kExcessCrashes || config.profile == Profile::kOperatorErrors || config.has_power_loss)
    return;
  std::erase(config.fault_kinds, FaultKind::kLeave);
  std::erase(config.fault_kinds, FaultKind::kFalseDeclaration);
  config.operation_kinds.insert(config.operation_kinds.end(), random.draw_element<size_t>({1, 5}),
                                OperationKind::kSetTimeToLive);
}

}  // namespace

SimulationConfig generate_config(uint64_t seed) {
  Random random(~seed);
  SimulationConfig config;
  config.seed = seed;
  if (random.draw_bool(0.2)) {
    config.profile = Profile::kOperatorErrors;
  } else if (random.draw_bool(0.25)) {
    config.profile = random.draw_element({Profile::kNodeFaults, Profile::kPlannedChanges, Profile::kExcessCrashes});
  }
  config.fault_phase_duration = random.draw_bool(0.02) ? kLongFaultPhaseDuration : random.draw_duration(2s, 8s);
  draw_topology(random, config);
  draw_node_limits(random, config.node);
  draw_workload(random, config);
  draw_cache_rates(random, config.rates);
  if (config.profile != Profile::kNodeFaults && config.profile != Profile::kOperatorErrors) {
    draw_budgets_and_leases(random, config.node);
    draw_faults(random, config);
  }
  if (config.profile == Profile::kOperatorErrors)
    config.node.quorum_lease = random.draw_element<Duration>({1s, 2s, config.node.quorum_lease});
  if (config.profile == Profile::kMixedFaults || config.profile == Profile::kExcessCrashes) {
    draw_io_rates(random, config.rates);
    if (config.initial_host_count >= kMinHostsWithSlowSharer && random.draw_bool(0.5)) draw_slow_sharer(random, config);
  }
  config.subscription_change_probability = random.draw_element({0.0, 0.0, 0.01, 0.2});
  if (!config.fault_kinds.empty() && random.draw_bool(0.2)) config.short_node_lease = 300ms;
  config.node.retained_entry_count = random.draw_element<size_t>({1, 4, 16, protocol::kRetainedEntryCount});
  if (config.profile != Profile::kNodeFaults && config.profile != Profile::kOperatorErrors) {
    config.child_count = random.draw_element({0, 0, 0, 1, 2, 4});
    config.node.max_child_count = random.draw_element({2, 16});
  }
  if (random.draw_bool(0.25)) draw_persistence(random, config);
  config.node.departed_node_retention =
      random.draw_element<Duration>({100ms, 1s, 5s, config.node.departed_node_retention});
  config.rates.max_file_delay = random.draw_element<Duration>({0ms, 50ms, 500ms, 2s});
  if (config.profile != Profile::kNodeFaults && random.draw_bool(0.2))
    config.old_host_count = random.draw_integer(1, 3);
  if (config.profile != Profile::kNodeFaults && random.draw_bool(config.has_small_memory() ? 0.5 : 0.2))
    draw_policies(random, config);
  if ((config.profile == Profile::kMixedFaults || config.profile == Profile::kPlannedChanges) &&
      !config.node.persistence.is_enabled && !config.has_small_memory() && random.draw_bool(0.15))
    draw_mixed_persistence(random, config);
  // The round trips of most seeds are too short for a write interval.
  config.write_interval_scale = random.draw_element({0, 0, 1, 10, 100});
  if (random.draw_bool(0.15)) config.weak_host = random.draw_index(config.initial_host_count);
  return config;
}

}  // namespace coblob::simulator
