// Everything that varies between seeds.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/common/config.h"
#include "simulator/random.h"
#include "simulator/scheduler.h"

namespace coblob::simulator {

using HostIndex = uint32_t;
using KeyIndex = uint32_t;

// A release is named by the highest cluster version that it supports. The earlier one is this source, limited to that.
inline constexpr protocol::ClusterVersion kEarlierRelease = protocol::kMaxClusterVersion - 1;
inline constexpr protocol::ClusterVersion kNextRelease = protocol::kMaxClusterVersion;

// Faults that apply to single messages, requests and cache calls. The defaults describe a healthy system.
struct FaultRates {
  Duration max_network_delay = 500us;
  Duration max_wakeup_delay{};
  double reorder_probability = 0;  // A frame is held for up to max_reorder_delay while later ones pass it.
  Duration max_reorder_delay{};
  double loss_probability = 0;
  double duplication_probability = 0;
  double pull_failure_probability = 0;
  Duration max_pull_delay = 2ms;
  Duration max_metadata_delay = 5ms;
  double metadata_failure_probability = 0;  // The outcome of a transaction is unknown.
  double hedged_metadata_probability = 0;   // Another attempt of a transaction is applied too, at any time.
  double cache_refusal_probability = 0;
  double refill_refusal_probability = 0;
  double eviction_probability = 0;  // Per operation of a worker.
  Duration max_disk_delay = 2ms;    // Of a write and sync of the disk log.
  double disk_failure_probability = 0;
  Duration max_file_delay{};  // Of the load and the save of all replicas. With zero, a node starts with its replicas.
};

enum class FaultKind : uint8_t {
  kPause,
  kSuspension,  // A pause during which the clock stands still.
  kCrash,
  kIsolation,
  kPartition,
  kLinkCut,
  kLinkStall,
  kBandwidthLimit,     // Of one host or of all.
  kCpuLoss,            // A daemon reports stolen CPU time, and so gives up its ownership.
  kMessageFilter,      // Some message types are lost, or delayed until the fault ends.
  kGrantorChanges,     // A node is late at times, and loses and regains some peers, with no forwarding.
  kUnnoticedTakeover,  // Backups take over in turn, and the owner and some other nodes learn of that late.
  kHandovers,          // The members of a shard own it in turn, while one node gets some message types late or never.
  kForcedTakeover,     // Arbitrary nodes become the members of a shard.
  kSkippedTerm,        // A term that its owner learns of late or never, while some message types are lost.
  kSlowBackfill,       // An incomplete owner is deposed, and its backfill continues before it learns of that.
  kLossAcceptance,     // An operator runs accept-data-loss, which must do nothing after at most two crashes.
  kFalseDeclaration,   // An operator declares a silent node destroyed.
  kFalseRefusal,
  kMetadataOutage,
  kDrain,  // This and the later kinds are planned changes.
  kFullStop,
  kJoin,
  kLeave,
};

enum class Profile : uint8_t {
  kMixedFaults,     // Any faults, with at most two crashes between states of full replication.
  kNodeFaults,      // One or two faulty nodes in an otherwise healthy cluster, where write latency is bounded (P7).
  kPlannedChanges,  // Drains, full stops and joins in a healthy cluster, which must never answer data_lost.
  kExcessCrashes,   // As kMixedFaults, with any number of crashes.
  kOperatorErrors,  // A restored, copied or emptied etcd, duplicate names and declared losses.
};

enum class OperationKind : uint8_t {
  kRead,
  kLinearizableRead,
  kMinVersionRead,
  kPut,
  kPutWithTimeToLive,
  kPutIfAbsent,
  kCompareAndSwap,
  kDelete,
  kList,
  kIncrement,
  kSync,           // Only with persistence.
  kSetTimeToLive,  // Only where no shard is salvaged, because the Checker could not tell which version was.
  kPolicyUpdate,
};

// The first keys are the counters of OperationKind::kIncrement. No other operation writes them.
inline constexpr KeyIndex kCounterKeyCount = 2;
inline constexpr Duration kMaxTimeToLive = 1500ms;
inline constexpr Duration kDefaultTimeout = 10s;

struct SimulationConfig {
  uint64_t seed = 0;
  Profile profile = Profile::kMixedFaults;
  uint32_t initial_host_count = 5;
  uint32_t max_host_count = 5;
  uint32_t failure_domain_count = 5;
  uint32_t child_count = 0;     // The hosts of cache-only nodes.
  uint32_t old_host_count = 0;  // If it is not 0, all other hosts have the next release; see UpgradeOperator.
  int64_t max_drift_ppm = 0;
  std::optional<HostIndex> wrong_clock_host;  // Its wall clock may be hours off, differently at each start.
  protocol::NodeConfig node;                  // The identity fields are set for each daemon.
  std::optional<Duration> short_node_lease;   // Replaces node.node_lease on every second host.
  // The write intervals are those for this multiple of the measured round trip. With 0, no frame is held.
  uint32_t write_interval_scale = 0;

  std::vector<std::string> keys;
  std::vector<OperationKind> operation_kinds;  // A kind is repeated in proportion to its frequency.
  uint32_t workers_per_host = 1;
  Duration max_operation_interval = 100ms;
  uint32_t max_value_size = 64;
  double subscription_change_probability = 0;  // Per operation of a worker.
  double durable_write_probability = 0;
  double evictability_probability = 0;  // That a put says whether it is evictable.

  std::vector<HostIndex> hosts_without_persistence;  // Exceptions from node.persistence.
  bool has_power_loss = false;                       // It ends the fault phase.
  bool keeps_disks = false;                          // No disk is lost or restored, but disks can fail and stall.
  FaultRates rates;
  std::vector<FaultKind> fault_kinds;  // A kind is repeated in proportion to its frequency.
  bool has_startup_faults = false;
  Duration slow_sharer_delay{};  // If not zero, the messages of one host take this much longer.
  // It lacks CPU time until the faults stop, so its writes and invalidations pass through aggregators.
  std::optional<HostIndex> weak_host;
  Duration fault_phase_duration = 5s;
  Duration max_fault_interval = 1s;
  Duration max_fault_duration = 2s;
  uint64_t max_event_count = 20'000'000;

  bool has_small_memory() const { return node.replica_bytes < protocol::NodeConfig().replica_bytes; }
};

SimulationConfig generate_config(uint64_t seed);

}  // namespace coblob::simulator
