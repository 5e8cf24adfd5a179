// What the lease trees carry about the state of nodes: observations up to a root, and its summary back down.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/encoding_version.h"
#include "protocol/common/node_set.h"

namespace coblob::protocol {

// Concurrent writes can overdraw a budget slightly. Without headroom, a full shard that loses a member would find no
// spare and stay read-only, which also refuses the deletes that would make it fit.
constexpr uint64_t get_repair_limit_bytes(uint64_t budget) { return budget + budget / 8; }

// How well a shard fits into the replica memory of a node, from best to worst.
enum class MemoryFit : uint8_t {
  kAmple,       // The node keeps half of its share of the cluster's free memory for writes.
  kTight,       // It keeps 5% of its limit, but between a 16th and a quarter of that share.
  kFull,        // It stays within its limit. Up to here, a node has room.
  kOverLimit,   // It stays within get_repair_limit_bytes.
  kLastResort,  // It has no other data, or keeps a replica of the shard anyway.
  kNone,
};
constexpr MemoryFit get_last_enumerator(MemoryFit /*tag*/) { return MemoryFit::kNone; }

enum class DiskLogState : uint8_t { kUnknown, kDisabled, kWorking, kFailing };
constexpr DiskLogState get_last_enumerator(DiskLogState /*tag*/) { return DiskLogState::kFailing; }

// The replica memory and the disks of one node.
struct NodeMemory {
  NodeId node = kNoNode;
  uint32_t sequence = 0;  // Orders the reports of node, which arrive through several trees.
  uint64_t limit_bytes = 0;
  uint64_t used_bytes = 0;
  Since<7, DiskLogState> disk_log_state;
  Since<7, bool> has_vote_storage_failure;  // See Environment::has_last_run_failure.

  uint64_t get_free_bytes() const { return limit_bytes - std::min(limit_bytes, used_bytes); }
};
using MemoryTable = std::map<NodeId, NodeMemory>;

// The nodes take turns in reporting their NodeMemory, so that the size of a cycle does not grow with the cluster.
inline constexpr size_t kMemoryRowsPerCycle = 16;

// The resources of the nodes that reported.
struct Capacity {
  uint64_t used_bytes = 0;  // Of the replica memory.
  uint64_t limit_bytes = 0;
  NodeId fullest_node = kNoNode;
  uint64_t min_free_bytes = 0;        // Of fullest_node.
  uint32_t congested_link_count = 0;  // The nodes that limit their rates.
  uint64_t draining_limit_bytes = 0;  // Part of limit_bytes.
  // The read of etcd that ended last.
  Duration etcd_read_age = Duration::max();
  bool has_etcd_read_failed = false;
  // Of the node that new blobs fill first, which may not be fullest_node.
  uint64_t min_free_bytes_per_replica = UINT64_MAX;
  uint32_t reporter_count = 0;
  uint32_t cpu_loss_percent_sum = 0;        // See Environment::get_cpu_loss.
  uint64_t shard_load_sum = 0;              // See ShardLoadMeter.
  Since<7, uint32_t> unlogged_shard_count;  // Of the owned shards. See FlushTracker::lacks_checkpoint.
};

// The two longest durations that different nodes have measured. One slow link can cause the first, but not the second.
struct LongestDurations {
  Duration first{};
  Duration second{};
};

struct NodeDelays {
  NodeId node = kNoNode;
  bool is_answering = false;     // A reporter still receives its heartbeats.
  LongestDurations round_trips;  // Of heartbeats. An unanswered one counts with its age.
  LongestDurations write_waits;  // How long an unfinished write has waited for it.
  // The shortest that a heartbeat peer has measured. Packet loss delays only some connections at a time.
  Duration min_round_trip = Duration::max();
  uint32_t full_queue_count = 0;  // The heartbeat peers for which PeerHealth::has_full_queue holds.
  uint32_t lossy_path_count = 0;  // The reporters that have recently lost a packet to it.
  // Only the node itself reports these.
  Duration own_round_trip{};            // The part that nearly all its peers have in common.
  uint8_t excess_cpu_loss_percent = 0;  // How much less CPU time it gets than the mean node.
};

inline constexpr uint16_t kMinHeavyWeight = 4;

struct ShardWeight {
  ShardId shard{};
  uint16_t weight = 0;  // The load on its owner, as a multiple of that of the mean shard.
};

struct HealthReport {
  std::vector<NodeDelays> delays;  // Sorted by node. Short delays are omitted.
  Capacity capacity;
  std::vector<NodeMemory> node_memory;
  std::vector<ShardWeight> heavy_shards;

  // other is from other nodes.
  void merge_report(const HealthReport& other);
};

// How much work a node can carry. Each level includes the restrictions of the previous ones.
enum class CapacityLevel : uint8_t {
  kFull,
  kStrained,  // It gains no shards while a node with full capacity can take them.
  kWeak,      // It gives up ownership, and relays nothing.
  kSlow,      // It holds up writes, and gives up its replicas.
};

// A node that gets this much less CPU time than the mean is strained, and with twice the loss it is weak.
inline constexpr double kCpuLossPerLevel = 0.175;

// Each set contains the previous one.
struct CapacityLevels {
  NodeSet slow_nodes;
  NodeSet weak_nodes;
  NodeSet strained_nodes;

  CapacityLevel get_level(NodeId node) const;
  void raise_level(NodeId node, CapacityLevel level);
};

struct ClusterHealth {
  CapacityLevels levels;
  Capacity capacity;
  std::vector<NodeMemory> node_memory;  // Of one cycle.
  bool are_levels_current = true;       // False while the root hears too few nodes to score them.
};

// A delay of more nodes than this has a cause that the whole cluster shares.
constexpr size_t get_slow_node_limit(size_t node_count) { return std::max<size_t>(node_count / 8, 1); }

}  // namespace coblob::protocol
