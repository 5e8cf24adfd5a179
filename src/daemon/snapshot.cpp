#include "daemon/snapshot.h"

#include <fmt/format.h>

#include "daemon/alarm_monitor.h"
#include "protocol/quorum/newest_records.h"

namespace coblob::daemon {
namespace {

using protocol::NodePhase;
using protocol::NodeStatus;
using protocol::PeerStatus;

std::vector<Measurement> measure_cluster_state(const NodeStatus& status) {
  return {
      {"/under_replicated_shard_count", "under_replicated_shards", status.under_replicated_shard_count,
       "Shards in the cluster with fewer than three complete replicas."},
      {"/lost_shard_count", "lost_shards", status.lost_shard_count, "Shards in the cluster that answer data_lost."},
      {"/read_only_shard_count", "read_only_shards", status.read_only_shard_count,
       "Shards in the cluster that lack a third member and refuse writes."},
      {"/degraded_node_count", "degraded_nodes", status.degraded_node_count,
       "Nodes that get no shards because they are slow."},
      {"/capacity/used_bytes", "cluster_replica_used_bytes", status.capacity.used_bytes,
       "Replica memory that all responsive nodes use. Each blob counts three times."},
      {"/capacity/limit_bytes", "cluster_replica_limit_bytes", status.capacity.limit_bytes,
       "memory.replicas of all responsive nodes."},
      {"/capacity/min_free_bytes", "cluster_replica_min_free_bytes", status.capacity.min_free_bytes,
       "Free replica memory of the fullest node."},
      {"/capacity/writable_bytes", "cluster_writable_bytes", status.writable_bytes,
       "Size of the further blobs that fit until the first node is full."},
      {"/awaited_node_count", "awaited_nodes", status.awaited_nodes.size(),
       "Silent or stopped nodes that may have the only copy of some data."},
      {"/unlogged_shard_count", "unlogged_shards", status.unlogged_shard_count,
       "Shards in the cluster that refuse writes until a disk has them."},
      {"/persistence/mismatched_node_count", "persistence_mismatched_nodes", status.nodes_without_persistence.size(),
       "Nodes without persistence, if others have it."},
  };
}

std::vector<Measurement> measure_node_state(const NodeStatus& status, const protocol::NodeConfig& config) {
  const auto position = std::ranges::find(status.nodes, config.id, &PeerStatus::id);
  const PeerStatus local = position == status.nodes.end() ? PeerStatus() : *position;
  return {
      {"/node_count", "nodes", status.node_count, "Nodes in the cluster."},
      {"/responsive_node_count", "responsive_nodes", status.responsive_node_count, "Nodes that respond."},
      {"/cluster_version", "cluster_version", status.cluster_version,
       "The version of the messages and files that the nodes use."},
      {"/record_problem_count", "record_problems", status.record_problem.empty() ? 0U : 1U,
       "1 if etcd has lost records or has an unreadable one."},
      {"/owned_shard_count", "owned_shards", local.owned_shard_count, "Shards that this node owns."},
      {"/replica_count", "replicas", local.replica_count, "Shard replicas on this node."},
      {"/replica_blob_count", "replica_blobs", status.replica_blob_count, "Blobs in this node's replicas."},
      {"/evictable_bytes", "evictable_bytes", status.evictable_bytes,
       "Replica memory of this node that evictable blobs use."},
      {"/directory_entry_count", "directory_entries", status.directory_entry_count, "Owned keys that nodes cache."},
      {"/registered_prefix_count", "registered_prefixes", status.registered_prefix_count,
       "Prefixes that all nodes have registered with this owner."},
  };
}

std::vector<Measurement> measure_cache_state(const NodeStatus& status, const protocol::NodeConfig& config) {
  return {
      {"/max_cluster_version", "max_cluster_version", config.max_cluster_version,
       "The highest cluster version that this daemon supports."},
      {"/shard_count", "shards", config.cluster.shard_count, "Shards in the cluster."},
      {"/leased_shard_count", "leased_shards", status.leased_shard_count, "Shards with a valid cache lease here."},
      {"/subscribed_prefix_count", "subscribed_prefixes", status.subscriptions.size(),
       "Prefixes to which the workers of this node subscribe."},
      {"/pending_operation_count", "pending_operations", status.pending_operation_count, "Unfinished operations."},
  };
}

std::vector<Measurement> measure_quorum(const protocol::QuorumStatus& quorum) {
  return {
      {"/quorum/voter_count", "voters", quorum.voter_count, "Nodes of which a majority must confirm each record."},
      {"/quorum/missing_voter_count", "missing_voters", quorum.missing_voters.size(),
       "Voters for which no daemon answers this node, or that cannot store a vote."},
      {"/quorum/effective_index", "record_log_effective_index", quorum.effective_index,
       "The last entry of the record log that has taken effect."},
      {"/quorum/newest_index", "record_log_newest_index", quorum.newest_index,
       "The last entry of the record log that this node holds."},
  };
}

std::vector<Measurement> measure_persistence(const protocol::PersistenceStatus& status) {
  return {
      {"/persistence/disk_bytes", "persistence_disk_bytes", status.disk_bytes, "Size of the disk log."},
      {"/persistence/written_bytes", "persistence_written_bytes_total", status.written_bytes,
       "Bytes written to the disk log and synced."},
      {"/persistence/failure_count", "persistence_failures_total", status.failure_count,
       "Failures of the disk, after each of which all checkpoints are repeated."},
      {"/persistence/unlogged_replica_count", "persistence_unlogged_replicas", status.unlogged_replica_count,
       "Complete replicas on this node that have no checkpoint yet."},
  };
}

std::vector<Measurement> measure_protocol(const protocol::NodeCounters& counters) {
  return {
      {"/counters/messages_sent", "sent_messages_total", counters.messages_sent, "Protocol messages sent."},
      {"/counters/message_bytes_sent", "sent_message_bytes_total", counters.message_bytes_sent,
       "Size of the protocol messages sent."},
      {"/counters/lease_messages_sent", "sent_lease_messages_total", counters.lease_messages_sent,
       "Lease renewals and heartbeats sent."},
      {"/counters/invalidation_messages_sent", "sent_invalidation_messages_total", counters.invalidation_messages_sent,
       "Invalidations and their answers sent."},
      {"/counters/fetches", "fetches_total", counters.fetches, "Reads sent to an owner."},
      {"/counters/slow_reads", "slow_reads_total", counters.slow_reads, "Reads that were answered after 1 s or more."},
      {"/counters/failed_reads", "failed_reads_total", counters.failed_reads,
       "Reads that ended with an error other than not_found."},
      {"/counters/refills", "refills_total", counters.refills, "Cached copies that an invalidation replaced."},
      {"/counters/refill_bytes", "refill_bytes_total", counters.refill_bytes, "Size of the refilled values."},
      {"/counters/pushed_copies", "pushed_copies_total", counters.pushed_copies,
       "Cached copies that a subscription created."},
      {"/counters/subscription_gaps", "subscription_gaps_total", counters.subscription_gaps,
       "Gaps in the events of subscriptions, because an owner changed or could not reach this node."},
      {"/counters/copies_dropped", "dropped_copies_total", counters.copies_dropped,
       "Cached copies that an invalidation or their time to live removed."},
      {"/counters/backup_read_requests", "backup_read_requests_total", counters.backup_read_requests,
       "Requests that this node sent to a backup because an owner was late."},
      {"/counters/backup_reads", "backup_reads_total", counters.backup_reads,
       "Reads of this node that a backup answered."},
      {"/counters/writes_committed", "committed_writes_total", counters.writes_committed, "Writes committed as owner."},
      {"/counters/writes_refused", "refused_writes_total", counters.writes_refused, "Writes that this node refused."},
      {"/counters/invalidation_rounds", "invalidation_rounds_total", counters.invalidation_rounds,
       "Invalidation rounds started."},
      {"/counters/invalidation_resends", "invalidation_resends_total", counters.invalidation_resends,
       "Invalidations sent again to a late sharer."},
      {"/counters/sharer_lease_expirations", "sharer_lease_expirations_total", counters.sharer_lease_expirations,
       "Times that writes stopped waiting for a sharer, because its read lease or its cache lease ended."},
      {"/counters/slow_sharer_exclusions", "slow_sharer_exclusions_total", counters.slow_sharer_exclusions,
       "Nodes that this node declared slow for a saturated link, as a root of the lease trees."},
      {"/counters/degradations", "degradations_total", counters.degradations,
       "Nodes that this node declared slow as a root of the lease trees."},
      {"/counters/takeovers", "takeovers_total", counters.takeovers, "Shards taken over from a suspected owner."},
      {"/counters/backup_replacements", "backup_replacements_total", counters.backup_replacements,
       "Backups that this node replaced."},
      {"/counters/handovers", "handovers_total", counters.handovers, "Planned transfers of shard ownership."},
      {"/counters/directory_transfers", "directory_transfers_total", counters.directory_transfers,
       "Shards that this node took over with their directory, so that no cache was revalidated."},
      {"/counters/revalidated_copies", "revalidated_copies_total", counters.revalidated_copies,
       "Cached copies whose versions this node sent to an owner, after a takeover or a gap in its lease."},
      {"/counters/backfill_bytes", "backfill_bytes_total", counters.backfill_bytes, "Data copied for new replicas."},
      {"/counters/evicted_blobs", "evicted_blobs_total", counters.evicted_blobs,
       "Blobs that this node evicted as their owner."},
      {"/counters/evicted_bytes", "evicted_bytes_total", counters.evicted_bytes, "Size of the evicted blobs."},
      {"/counters/quota_refusals", "quota_refusals_total", counters.quota_refusals,
       "Writes that this node refused with quota_exceeded."},
  };
}

std::vector<Measurement> measure_children(const NodeStatus& status) {
  const protocol::NodeCounters& counters = status.counters;
  return {
      {"/child_count", "children", status.children.size(), "Cache-only nodes whose parent this node is."},
      {"/child_directory_entry_count", "child_directory_entries", status.child_directory_entry_count,
       "Keys that the children of this node cache."},
      {"/counters/child_frames_sent", "child_sent_frames_total", counters.child_frames_sent,
       "Frames sent to children."},
      {"/counters/child_bytes_sent", "child_sent_bytes_total", counters.child_bytes_sent,
       "Size of the frames sent to children."},
      {"/counters/child_refills", "child_refills_total", counters.child_refills,
       "Copies on children that this node replaced or pushed."},
      {"/counters/child_reads", "child_reads_total", counters.child_reads, "Misses of children."},
      {"/counters/child_writes", "child_writes_total", counters.child_writes, "Writes of children."},
      {"/counters/parent_changes", "parent_changes_total", counters.parent_changes,
       "Parents that have admitted this cache-only node."},
  };
}

std::vector<Measurement> measure_mirror(const mirror::MirrorStatistics& mirror) {
  return {
      {"/mirror/hit_count", "cache_hits_total", mirror.hit_count, "Reads answered from shared memory."},
      {"/mirror/entry_count", "cache_entries", mirror.entry_count, "Cached copies and absences."},
      {"/mirror/eviction_count", "cache_evictions_total", mirror.eviction_count, "Cache entries evicted."},
      {"/mirror/private_copy_count", "private_copies_total", mirror.private_copy_count,
       "Reads that were copied because open views exceeded the pin budget."},
      {"/mirror/huge_page_bytes", "mirror_huge_page_bytes", mirror.huge_page_bytes, "Shared memory in huge pages."},
      {"/mirror/private_bytes", "mirror_private_bytes", mirror.private_bytes,
       "Memory that counts against memory.total beside the mirror's used bytes."},
      {"/mirror/index_bytes", "mirror_index_bytes", mirror.index_bytes, "Shared memory of the index."},
      {"/mirror/value_bytes", "mirror_value_bytes", mirror.value_bytes, "Shared memory of referenced values."},
      {"/mirror/overflow_bytes", "mirror_overflow_bytes", mirror.overflow_bytes,
       "Values in private memory that wait for shared memory."},
      {"/mirror/moved_bytes", "mirror_moved_bytes_total", mirror.moved_bytes, "Values copied by compaction."},
  };
}

std::vector<Measurement> measure_transport(const transport::TransportStatistics& transport) {
  return {
      {"/transport/sent_frame_count", "peer_sent_frames_total", transport.sent_frame_count, "Frames sent."},
      {"/transport/sent_frame_bytes", "peer_sent_bytes_total", transport.sent_frame_bytes, "Size of the frames sent."},
      {"/counters/socket_writes", "peer_socket_writes_total", transport.socket_write_count,
       "Socket writes of one or more frames."},
      {"/transport/received_frame_count", "peer_received_frames_total", transport.received_frame_count,
       "Frames received."},
      {"/transport/received_frame_bytes", "peer_received_bytes_total", transport.received_frame_bytes,
       "Size of the frames received."},
      {"/transport/dropped_frame_count", "peer_dropped_frames_total", transport.dropped_frame_count,
       "Frames dropped before they were sent."},
      {"/transport/rejected_connection_count", "peer_rejected_connections_total", transport.rejected_connection_count,
       "Peer connections closed for bad credentials, another cluster or version, or malformed input."},
      {"/transport/pulled_value_bytes", "pulled_bytes_total", transport.pulled_value_bytes, "Large values received."},
      {"/transport/served_value_bytes", "served_bytes_total", transport.served_value_bytes, "Large values sent."},
      {"/transport/failed_pull_count", "failed_pulls_total", transport.failed_pull_count,
       "Transfers of large values that failed."},
      {"/transport/control_connection_count", "peer_connections", transport.control_connection_count,
       "Open control connections."},
      {"/transport/queued_bytes", "peer_queued_bytes", transport.queued_bytes, "Frames that wait to be sent."},
  };
}

std::vector<Measurement> measure_worker_server(const worker_server::ServerCounters& server) {
  return {
      {"/worker_count", "workers", server.worker_count, "Connected workers."},
      {"/worker_server/workers_refused", "refused_workers_total", server.workers_refused,
       "Worker connections refused."},
      {"/worker_server/malformed_frames", "worker_malformed_frames_total", server.malformed_frames,
       "Malformed frames from workers."},
      {"/worker_server/read_requests", "cache_misses_total", server.read_requests,
       "Reads and prefetches that workers sent to the daemon."},
      {"/worker_server/write_requests", "write_requests_total", server.write_requests, "Writes received from workers."},
      {"/worker_server/denied_writes", "denied_writes_total", server.denied_writes,
       "Writes and deletes that the access rules refused."},
  };
}

// Returns the causes that an operator may have to remove, most urgent first.
std::vector<std::string> list_readiness_failures(const NodeStatus& status, const DaemonProblems& problems) {
  std::vector<std::string> causes;
  if (!status.wait_reason.empty()) causes.push_back(status.wait_reason);
  // The reason for which a starting node waits can include the problem.
  if (status.has_etcd_regressed && status.wait_reason.find(status.record_problem) == std::string::npos)
    causes.push_back(status.record_problem);
  if (status.is_loading_replicas) causes.emplace_back("this node is loading its replicas");
  if (!status.quorum.ignored_branch.empty()) causes.push_back(status.quorum.ignored_branch);
  if (status.lost_shard_count > 0)
    causes.push_back(fmt::format("{} shards have no complete replica and answer data_lost", status.lost_shard_count));
  if (status.read_only_shard_count > 0) {
    causes.push_back(
        fmt::format("{} shards refuse writes, because they have no third member", status.read_only_shard_count));
  }
  if (status.unlogged_shard_count > 0) {
    causes.push_back(fmt::format("{} shards refuse writes, because no working disk has their checkpoint",
                                 status.unlogged_shard_count));
  }
  if (!status.persistence.failure.empty()) causes.push_back("cannot write the disk log: " + status.persistence.failure);
  if (problems.has_etcd_space_alarm) causes.emplace_back(kSpaceAlarmText);
  if (status.phase == NodePhase::kServing && !problems.last_record_failure.empty())
    causes.push_back(problems.last_record_failure);
  return causes;
}

std::vector<Measurement> collect_measurements(const Snapshot& snapshot, NodeRole role, bool includes_cluster_state) {
  std::vector<Measurement> measurements = {
      {"/etcd_failure_count", "etcd_failures_total", snapshot.etcd_failure_count, "Requests to etcd that failed."}};
  for (const auto& group :
       {measure_cache_state(snapshot.node, snapshot.config.node), measure_protocol(snapshot.node.counters),
        measure_children(snapshot.node), measure_mirror(snapshot.mirror), measure_transport(snapshot.transport),
        measure_worker_server(snapshot.worker_server)}) {
    measurements.insert(measurements.end(), group.begin(), group.end());
  }
  if (role == NodeRole::kCache) return measurements;
  for (const auto& group : {measure_node_state(snapshot.node, snapshot.config.node),
                            measure_quorum(snapshot.node.quorum), measure_persistence(snapshot.node.persistence)})
    measurements.insert(measurements.end(), group.begin(), group.end());
  if (includes_cluster_state) std::ranges::copy(measure_cluster_state(snapshot.node), std::back_inserter(measurements));
  return measurements;
}

}  // namespace

std::vector<Measurement> list_measurements(const Snapshot& snapshot) {
  return collect_measurements(snapshot, NodeRole::kStorage, /*includes_cluster_state=*/true);
}

std::vector<Measurement> list_known_measurements(const Snapshot& snapshot) {
  return collect_measurements(snapshot, snapshot.config.role, snapshot.node.is_cluster_state_known);
}

std::vector<MemoryBudget> list_memory_budgets(const Snapshot& snapshot) {
  const DaemonConfig& config = snapshot.config;
  return {{"total", snapshot.mirror.committed_bytes, config.mirror.memory_bytes},
          {"replicas", snapshot.node.replica_bytes, config.node.replica_bytes},
          {"cache", snapshot.mirror.cache_bytes, config.mirror.cache_bytes},
          {"staging", snapshot.node.staging_bytes, config.node.staging_bytes},
          {"pins", snapshot.mirror.retained_bytes, config.mirror.pin_bytes}};
}

const char* get_role_name(NodeRole role) { return role == NodeRole::kCache ? "cache" : "storage"; }

const char* get_phase_name(NodePhase phase) {
  switch (phase) {
    case NodePhase::kStarting:
      return "starting";
    case NodePhase::kServing:
      return "serving";
    case NodePhase::kDraining:
      return "draining";
    case NodePhase::kStopped:
      return "stopped";
    case NodePhase::kFailed:
      break;
  }
  return "failed";
}

std::optional<std::string> find_readiness_failure(const NodeStatus& status, const protocol::NodeConfig& config,
                                                  const DaemonProblems& problems) {
  if (problems.socket_failure) return problems.socket_failure;
  const std::string causes = fmt::format("{}", fmt::join(list_readiness_failures(status, problems), "; "));
  if (status.phase == NodePhase::kStarting && !causes.empty()) return "starting: " + causes;
  if (status.phase != NodePhase::kServing) return get_phase_name(status.phase);
  if (!causes.empty()) return causes;
  if (status.leased_shard_count < config.cluster.shard_count) {
    return fmt::format("this node has cache leases on {} of {} shards", status.leased_shard_count,
                       config.cluster.shard_count);
  }
  if (status.unconnected_peer_count == 0) return std::nullopt;
  return fmt::format("this node is still connecting to {} peers", status.unconnected_peer_count);
}

std::string describe_readiness(const NodeStatus& status) {
  if (status.nodes_without_persistence.empty()) return "ready";
  return "ready, but persistence.enabled is false on only some nodes: " +
         protocol::format_node_names(status.nodes_without_persistence);
}

std::string describe_stop_consequence(const DaemonProblems& problems, bool is_safe_to_stop,
                                      const std::string& consequence) {
  if (!is_safe_to_stop || !problems.has_etcd_space_alarm) return consequence;
  return "reads and writes of its shards fail, and it cannot start again, until the NOSPACE alarm of etcd is disarmed";
}

}  // namespace coblob::daemon
