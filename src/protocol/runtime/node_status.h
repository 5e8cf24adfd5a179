// What a Node reports to operators.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/read_wait_cause.h"
#include "base/types.h"
#include "coblob/policy.h"
#include "protocol/common/cluster_version.h"
#include "protocol/format/health_report.h"
#include "protocol/health/holder_states.h"

namespace coblob::protocol {

enum class NodePhase : uint8_t {
  kStarting,  // Registering, or waiting for the cluster to be created. Operations wait.
  kServing,
  kDraining,
  kStopped,  // After Node::stop. Save the replicas and exit.
  kFailed,   // Report Node::get_failure_reason, save the replicas and exit.
};

// Totals since the start of the Node. All fields are uint64_t.
struct NodeCounters {
  uint64_t messages_sent = 0;
  uint64_t message_bytes_sent = 0;
  uint64_t lease_messages_sent = 0;         // Lease cycles and heartbeats.
  uint64_t invalidation_messages_sent = 0;  // Invalidations and their answers.
  uint64_t fetches = 0;
  uint64_t slow_reads = 0;
  uint64_t failed_reads = 0;
  uint64_t refills = 0;
  uint64_t refill_bytes = 0;
  uint64_t pushed_copies = 0;
  uint64_t subscription_gaps = 0;
  uint64_t copies_dropped = 0;
  uint64_t backup_read_requests = 0;
  uint64_t backup_reads = 0;
  uint64_t writes_committed = 0;
  uint64_t writes_refused = 0;
  uint64_t invalidation_rounds = 0;
  uint64_t invalidation_resends = 0;
  uint64_t sharer_lease_expirations = 0;
  uint64_t slow_sharer_exclusions = 0;
  uint64_t degradations = 0;  // Decided as a root.
  uint64_t takeovers = 0;
  uint64_t backup_replacements = 0;
  uint64_t handovers = 0;
  uint64_t directory_transfers = 0;  // Completed, as the new owner.
  uint64_t revalidated_copies = 0;
  uint64_t backfill_bytes = 0;
  uint64_t evicted_blobs = 0;
  uint64_t evicted_bytes = 0;
  uint64_t quota_refusals = 0;
  uint64_t child_frames_sent = 0;
  uint64_t child_bytes_sent = 0;
  uint64_t child_refills = 0;
  uint64_t child_reads = 0;
  uint64_t child_writes = 0;
  uint64_t parent_changes = 0;  // Of a cache-only node, with the first parent.
};

// How many writes wait in each stage on this node. The mean of a count, divided by the write rate, is the mean wait.
struct WaitingWrites {
  uint64_t writer_queue = 0;  // For this node's send windows or rate limit.
  uint64_t owner_queue = 0;   // For the append windows of the backups.
  uint64_t quota = 0;         // For credit from the coordinator of the policies.
  uint64_t staging = 0;       // For the transfer of a large value, or for a reservation of memory.
  uint64_t replication = 0;   // For the backups.
  uint64_t invalidation = 0;  // For the sharers.
  uint64_t term_barrier = 0;  // For the sharers of an earlier owner.
};

using MessageCounts = std::array<uint64_t, 256>;  // Indexed by kTypeId.

struct PeerStatus {
  NodeId id = kNoNode;
  std::string name;
  std::string address;
  std::string failure_domain;
  bool is_responsive = false;
  bool is_draining = false;
  uint32_t owned_shard_count = 0;
  uint32_t replica_count = 0;
  Duration write_delay{};  // How long writes owned by the reporting node recently waited for this late peer.
  bool is_slow = false;
  bool is_weak = false;  // Also if is_slow.
  ClusterVersion max_cluster_version = 0;
};

struct ChildStatus {
  std::string name;
  bool has_lease = false;
  Duration acknowledgement_delay{};  // The age of the oldest frame that it has not acknowledged.
  ClusterVersion stream_version = 0;
};

struct ParentStatus {
  std::string name;
  std::string address;
};

struct ShardStatus {
  Epoch epoch = kNoEpoch;
  std::vector<NodeId> members;  // The owner is first.
  bool is_under_replicated = false;
  bool is_lost = false;
  std::vector<NodeId> holders;          // The nodes that may have data: members, removed members and their successors.
  std::vector<NodeId> salvage_sources;  // Of the last accepted loss.
  WallTime salvaged_write_time{};       // See ShardRecord.
};

struct KeyLocation {
  ShardId shard{};
  std::vector<NodeId> members;  // The owner is first.
  bool is_cached = false;       // This node caches the value or the absence.
};

// A node that may have the only copy of some data.
struct AwaitedNode {
  NodeId id = kNoNode;
  std::string name;
  std::string address;
  HolderState state = HolderState::kSilent;
};

struct HotKey {
  std::string key;
  uint64_t invalidation_count = 0;  // Copies invalidated recently.
};

struct PrefixStatus {
  std::string prefix;
  uint64_t subscription_count = 0;
};

struct CauseWait {
  uint64_t read_count = 0;
  Duration wait{};
};

struct OwnerWait {
  std::string name;
  Duration wait{};  // Since the owner last entered ReadWaits::by_owner.
};

// Sums over the reads of this node's workers.
struct ReadWaits {
  std::array<CauseWait, kReadWaitCauseNames.size()> by_cause{};  // Indexed by ReadWaitCause.
  std::vector<OwnerWait> by_owner;                               // A bounded number, longest wait first.
};

enum class StatusDetail : uint8_t {
  kSummary,  // NodeStatus::shards is empty, and NodeStatus::nodes has only this node and those that are slow or
             // delay writes.
  kFull,     // Takes time proportional to the shard count.
};

struct QuorumStatus {
  uint32_t voter_count = 0;
  bool is_voter = false;
  bool has_quorum_lease = false;
  uint64_t effective_index = 0;             // Of the last entry of the record log that is known to have taken effect.
  uint64_t newest_index = 0;                // Of the last entry that this node holds.
  std::vector<std::string> missing_voters;  // Sorted. No daemon answers for them, or it cannot store a vote.
  std::string ignored_branch;               // Says who has a log that contradicts this node's, if anyone does.
};

struct PersistenceStatus {
  bool is_enabled = false;
  std::string failure;  // Why the disk log does not follow the replicas, if it does not.
  Duration lag{};       // The age of the oldest record that is not synced.
  uint64_t disk_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t failure_count = 0;
  uint64_t unlogged_replica_count = 0;  // The complete replicas without a checkpoint.
};

// Whether all nodes of a failure domain may restart at once.
struct DomainStatus {
  std::string name;
  uint32_t node_count = 0;
  bool is_safe_to_stop = true;
  std::string stop_consequence;
};

struct NodeStatus {
  NodePhase phase = NodePhase::kStarting;
  uint64_t cluster_id = 0;
  HistoryId history_id = 0;
  // False on a cache-only node and before the join. A count of 0 or an empty list about the cluster then proves
  // nothing.
  bool is_cluster_state_known = false;
  uint32_t node_count = 0;
  uint32_t responsive_node_count = 0;
  uint32_t under_replicated_shard_count = 0;  // In the cluster.
  uint32_t lost_shard_count = 0;              // In the cluster.
  size_t unconnected_peer_count = 0;          // See Router::count_unconnected_peers.
  uint32_t leased_shard_count = 0;            // Shards for which this node holds a cache lease.
  uint32_t read_only_shard_count = 0;         // In the cluster.
  uint32_t unlogged_shard_count = 0;          // In the cluster. They refuse writes until a disk has them.
  uint32_t degraded_node_count = 0;
  bool is_link_congested = false;  // Most peers answer late.
  bool is_cluster_congested = false;
  Duration link_delay{};         // The queueing delay to the median peer.
  bool is_safe_to_stop = true;   // The other nodes have all data of this one, and the memory for more copies.
  std::string stop_consequence;  // Empty if stopping this node affects nobody.
  std::vector<DomainStatus> failure_domains;
  bool is_loading_replicas = false;
  Capacity capacity;
  std::string fullest_node_name;
  uint64_t writable_bytes = 0;  // Of further blobs, each counted once, if they spread evenly over the shards.
  uint64_t replica_bytes = 0;
  uint64_t evictable_bytes = 0;  // Part of replica_bytes.
  uint64_t replica_blob_count = 0;
  uint64_t staging_bytes = 0;
  uint64_t directory_entry_count = 0;
  uint64_t pending_operation_count = 0;
  uint64_t registered_prefix_count = 0;  // Of all nodes, with this one as an owner.
  NodeCounters counters;
  MessageCounts sent_message_counts{};
  ReadWaits read_waits;
  WaitingWrites waiting_writes;
  std::vector<PeerStatus> nodes;  // Includes the reporting node.
  std::vector<ShardStatus> shards;
  std::vector<PrefixStatus> subscriptions;
  std::vector<PolicyInfo> policies;
  std::vector<AwaitedNode> awaited_nodes;
  std::string record_problem;  // What is wrong with the records in etcd, if anything.
  bool has_etcd_regressed = false;
  ClusterVersion cluster_version = 0;  // 0 on a cache-only node.
  QuorumStatus quorum;
  PersistenceStatus persistence;
  std::vector<std::string> nodes_without_persistence;  // Empty unless other nodes have it.
  // Why the node has not joined or has no quorum lease, and the command that helps. Empty if it serves.
  std::string wait_reason;
  std::vector<HotKey> hot_keys;  // Among the keys that this node owns, hottest first.
  std::vector<ChildStatus> children;
  uint64_t child_directory_entry_count = 0;
  std::optional<ParentStatus> parent;  // Of a cache-only node.
};

}  // namespace coblob::protocol
