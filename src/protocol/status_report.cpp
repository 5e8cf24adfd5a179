#include "protocol/status_report.h"

#include "protocol/failover/loss_handler.h"
#include "protocol/quorum/newest_records.h"

namespace coblob::protocol {
namespace {

std::vector<PeerStatus> describe_nodes(const Context& context, const NodeSet& nodes, const RoundMonitor& monitor) {
  std::vector<PeerStatus> peers;
  for (const NodeId node : (nodes & context.map.get_roster()).to_vector()) {
    const NodeRecord& record = *context.map.find_node(node);
    const NodeLoad load = context.map.get_load(node);
    peers.push_back({node, record.name, record.address, record.failure_domain, context.detector.is_responsive(node),
                     record.state == NodeState::kDraining, static_cast<uint32_t>(load.owned_shard_count),
                     static_cast<uint32_t>(load.replica_count), monitor.get_write_delay(node),
                     context.health.is_slow(node), context.health.is_weak(node), record.max_cluster_version});
  }
  return peers;
}

void describe_shards(const Context& context, NodeStatus& status) {
  for (const auto& [id, revision, record] : context.map.get_shards()) {
    const bool lacks_replicas = context.holders.is_under_replicated(record);
    const bool is_lost = lacks_replicas ? context.holders.is_lost(record) : record.is_lost;
    NodeSet holders;
    for (const NodeId holder : record.get_data_holders()) {
      const bool is_gone = lacks_replicas && !context.holders.may_have_data(holder);
      if (!is_gone) holders.insert(context.map.get_successor(holder));
    }
    status.shards.push_back({record.epoch, record.get_nodes(), lacks_replicas, is_lost, holders.to_vector(),
                             record.salvage_sources, record.salvaged_write_time});
  }
}

// Keys cannot avoid the shards of any node, so the free memory of the others helps only until the first node is full.
uint64_t estimate_writable_bytes(const Context& context) {
  const Capacity& capacity = context.health.get_capacity();
  const uint64_t free_bytes =
      (capacity.limit_bytes - std::min(capacity.used_bytes, capacity.limit_bytes)) / kReplicaCount;
  const uint64_t shard_count = context.config.cluster.shard_count;
  return std::min(free_bytes / shard_count, capacity.min_free_bytes_per_replica) * shard_count;
}

// A running daemon can have taken the name of a missing voter, at another address and without its saved file.
std::string describe_missing_quorum(const RecordLog& log, uint32_t voter_count, const NodeSet& missing_voters) {
  std::string text = absl::StrCat("waiting for a quorum of the ", voter_count, " voters");
  if (missing_voters.empty()) return text;
  std::vector<std::string> names;
  std::vector<std::string> names_without_votes;
  for (const NodeId voter : missing_voters.to_vector()) {
    const NodeRecord& record = *log.find_node(voter);
    const std::string key = get_node_key(record.name);
    const std::optional<NodeRecord> newest = decode_node_record({key, log.get_newest_value(key)});
    const bool has_moved = newest && newest->address != record.address;
    if (newest && newest->has_lost_votes && is_successor(*newest, record)) names_without_votes.push_back(record.name);
    names.push_back(has_moved ? absl::StrCat(record.name, " (the earlier daemon at ", record.address, ")")
                              : record.name);
  }
  std::ranges::sort(names);
  std::ranges::sort(names_without_votes);
  if (names_without_votes.size() == names.size()) {
    return absl::StrCat(text, ". These have restarted without their votes in ", kLastRecordFileName,
                        ", or on an etcd that lacks the entries: ", format_node_names(names_without_votes),
                        ". Restart them with their disks. If those are lost and etcd was not restored, run "
                        "`coblob declare-destroyed NAME... --force`. Otherwise run `coblob repair-etcd --force`");
  }
  return absl::StrCat(text, ". These do not answer: ", format_node_names(names),
                      ". Start or reconnect them. If they will never return, make sure that they are off, and run "
                      "`coblob declare-destroyed NAME... --force`");
}

std::string find_wait_reason(const Context& context, const Registration& registration, const QuorumStatus& quorum,
                             const NodeSet& missing_voters) {
  if (context.has_joined && quorum.has_quorum_lease) return "";
  if (context.has_joined && !quorum.is_voter)
    return "this node is not a voter, and becomes one once a majority of the voters answers it";
  if (context.has_joined) return describe_missing_quorum(context.log, quorum.voter_count, missing_voters);
  if (std::string obstacle = registration.describe_obstacle(); !obstacle.empty()) return obstacle;
  if (!registration.is_registered()) return "waiting for etcd";
  if (context.log.get_cluster_id() != 0)
    return describe_missing_quorum(context.log, quorum.voter_count, missing_voters);
  return absl::StrCat(describe_registrations(context),
                      ", and etcd holds no cluster. For a new one, run `coblob create`. If etcd has lost its data, run "
                      "`coblob repair-etcd` on a node that has the record log");
}

}  // namespace

void add_quorum_status(const Context& context, MetadataSubsystem& metadata, const NodeSet& missing_voters,
                       NodeStatus& status) {
  const RecordLog& log = context.log;
  const auto& [effective, newest] = log.get_positions();
  const VoterSet& voters =
      log.has_pending_entries() ? log.get_deciding_voters(effective.index + 1) : log.get_voters_after(effective.index);
  const NodeSet failing_voters = context.health.find_nodes_with_vote_storage_failure() & voters.get_nodes();
  status.cluster_version = context.cluster_version.get_value();
  status.quorum = {.voter_count = static_cast<uint32_t>(voters.size()),
                   .is_voter = context.quorum_lease.is_voter(),
                   .has_quorum_lease = context.quorum_lease.is_valid(),
                   .effective_index = effective.index,
                   .newest_index = newest.index,
                   .missing_voters = get_node_names(log, missing_voters | failing_voters),
                   .ignored_branch = metadata.sync.get_peers().describe_ignored_branch()};
  status.wait_reason = find_wait_reason(context, metadata.registration, status.quorum, missing_voters);
  if (!context.has_joined) status.node_count = static_cast<uint32_t>(log.get_newest_roster().size());
}

NodeStatus build_status_report(const Context& context, ShardTable& table, const LeaseHolder& leases,
                               const RoundMonitor& monitor, StatusDetail detail) {
  const ClusterMap& map = context.map;
  const NodeSet responsive_nodes = context.detector.get_responsive_nodes() & map.get_roster();
  NodeSet listed_nodes =
      detail == StatusDetail::kFull ? map.get_roster() : monitor.get_late_sharers() | context.health.get_slow_nodes();
  listed_nodes.insert(context.config.id);
  NodeStatus status{.cluster_id = map.get_cluster_id(),
                    .history_id = context.has_joined ? map.get_history_id() : 0,
                    .node_count = static_cast<uint32_t>(map.get_node_count()),
                    .responsive_node_count = static_cast<uint32_t>(responsive_nodes.size()),
                    .leased_shard_count = leases.count_leased_shards(),
                    .degraded_node_count = static_cast<uint32_t>(context.health.get_slow_nodes().size()),
                    .is_link_congested = context.congestion.is_limiting(),
                    .is_cluster_congested =
                        context.health.get_capacity().congested_link_count > get_slow_node_limit(map.get_node_count()),
                    .link_delay = context.health.get_link_delay(),
                    .capacity = context.health.get_capacity(),
                    .replica_bytes = context.replica_bytes,
                    .counters = context.counters,
                    .nodes = describe_nodes(context, listed_nodes, monitor),
                    .hot_keys = monitor.get_hot_keys()};
  if (map.get_cluster_id() == 0) return status;
  if (const NodeRecord* fullest = map.find_node(status.capacity.fullest_node)) status.fullest_node_name = fullest->name;
  status.writable_bytes = estimate_writable_bytes(context);

  // Every hot write waits for this thread, so a summary of a healthy cluster does not scan the shards.
  const ShardFaultCounts faults = context.holders.count_faults();
  status.is_cluster_state_known = context.has_joined;
  status.under_replicated_shard_count = faults.under_replicated_count;
  status.lost_shard_count = faults.lost_count;
  status.read_only_shard_count = faults.read_only_count;
  status.unlogged_shard_count = context.health.get_unlogged_shard_count();
  const NodeSet mismatched_nodes = context.health.get_disk_logs().find_mismatched_nodes(map.get_roster());
  status.nodes_without_persistence = get_node_names(context.log, mismatched_nodes);
  if (detail == StatusDetail::kFull) describe_shards(context, status);
  if (detail == StatusDetail::kFull || context.holders.may_have_faults())
    status.awaited_nodes = find_awaited_nodes(context);
  for (const auto& [id, shard] : table.get_shards()) {
    if (const Replica* replica = shard.get_replica()) status.replica_blob_count += replica->get_blob_count();
    if (const OwnerHandle owner = shard.borrow_owner()) {
      status.directory_entry_count += owner->get_directory().get_entry_count();
      owner->get_directory().count_waiting_writes(status.waiting_writes);
      status.waiting_writes.replication += owner->get_open_request_count();
    }
  }
  return status;
}

}  // namespace coblob::protocol
