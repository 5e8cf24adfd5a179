#include "protocol/failover/stop_assessment.h"

#include <absl/container/flat_hash_map.h>

#include "protocol/quorum/newest_records.h"

namespace coblob::protocol {
namespace {

constexpr const char* kUnderReplicationText = "it holds data that has fewer than three replicas";

uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

// Returns the other available nodes that have reported their memory.
std::vector<NodeMemory> get_drain_targets(const Context& context) {
  const NodeSet available_nodes = context.detector.get_available_nodes();
  std::vector<NodeMemory> nodes;
  for (const auto& [node, memory] : context.health.get_memory_table()) {
    if (node != context.config.id && available_nodes.contains(node)) nodes.push_back(memory);
  }
  return nodes;
}

// Assigns the shards of this node to nodes, largest first, and describes the first that fits on none.
std::string find_unplaceable_shard(const Context& context, ShardTable& table, std::vector<NodeMemory> nodes) {
  std::vector<std::pair<uint64_t, ShardId>> shards;
  for (const auto& [id, shard] : table.get_shards()) {
    if (const Replica* replica = shard.get_replica()) shards.emplace_back(replica->get_byte_count(), id);
  }
  std::ranges::sort(shards, std::greater());
  for (const auto& [byte_count, id] : shards) {
    const ShardRecord& record = context.map.get_record(id);
    const auto get_usable_bytes = [&](const NodeMemory& memory) {
      return record.has_member(memory.node) ? 0 : memory.get_free_bytes();
    };
    const auto target = std::ranges::max_element(nodes, {}, get_usable_bytes);
    if (target != nodes.end() && get_usable_bytes(*target) >= byte_count) {
      target->used_bytes += byte_count;
    } else if (byte_count > 0) {
      return absl::StrCat("no other node has ", byte_count, " free bytes of memory.replicas for shard ", id);
    }
  }
  return "";
}

// A drain moves the shards in any order and to any spare that consents, in the end with the memory for repairs.
// Describes a shard for which the other shards could leave no room on any node.
std::string find_blockable_shard(const Context& context, ShardTable& table, const std::vector<NodeMemory>& nodes) {
  std::vector<std::pair<ShardId, uint64_t>> shards;
  uint64_t total_bytes = 0;
  for (const auto& [id, shard] : table.get_shards()) {
    const Replica* replica = shard.get_replica();
    if (replica == nullptr || replica->get_byte_count() == 0) continue;
    shards.emplace_back(id, replica->get_byte_count());
    total_bytes += replica->get_byte_count();
  }
  const auto is_spare = [&](NodeId node, ShardId id) { return !context.map.get_record(id).has_member(node); };
  std::map<NodeId, uint64_t> max_incoming_bytes;
  for (const auto& [id, byte_count] : shards) {
    for (const NodeMemory& memory : nodes)
      max_incoming_bytes[memory.node] += is_spare(memory.node, id) ? byte_count : 0;
  }
  for (const auto& [id, byte_count] : shards) {
    bool has_certain_spare = false;
    uint64_t blocking_bytes = 0;  // The least that the spares must receive before all of them refuse this shard.
    for (const NodeMemory& memory : nodes) {
      if (!is_spare(memory.node, id)) continue;
      const uint64_t free_bytes = subtract_saturating(get_repair_limit_bytes(memory.limit_bytes), memory.used_bytes);
      has_certain_spare = has_certain_spare || free_bytes >= max_incoming_bytes[memory.node];
      blocking_bytes += subtract_saturating(free_bytes + 1, byte_count);
    }
    if (!has_certain_spare && blocking_bytes <= total_bytes - byte_count) {
      return absl::StrCat("its other shards can take the memory.replicas that shard ", id, " needs for ", byte_count,
                          " bytes on another node");
    }
  }
  return "";
}

std::string find_memory_shortage(const Context& context, ShardTable& table) {
  const Capacity& capacity = context.health.get_capacity();
  const uint64_t other_bytes = subtract_saturating(
      capacity.limit_bytes,
      capacity.draining_limit_bytes +
          (context.map.get_draining_nodes().contains(context.config.id) ? 0 : context.config.replica_bytes));
  if (other_bytes < capacity.used_bytes) {
    return absl::StrCat("the replicas take ", capacity.used_bytes, " bytes, but memory.replicas of the other nodes is ",
                        other_bytes, " bytes");
  }
  // The emptiest nodes decide, and all of a large cluster would take long to visit for each shard.
  constexpr size_t kMaxTargetCount = 32;
  std::vector<NodeMemory> nodes = get_drain_targets(context);
  std::ranges::stable_sort(nodes, std::greater(), &NodeMemory::get_free_bytes);
  nodes.resize(std::min(nodes.size(), kMaxTargetCount));
  const std::string shortage = find_unplaceable_shard(context, table, nodes);
  return shortage.empty() ? find_blockable_shard(context, table, nodes) : shortage;
}

std::string find_disk_shortage(const Context& context, ShardTable& table, const NodeSet& other_nodes) {
  const NodeSet self({context.config.id});
  const NodeSet inferior_nodes = context.health.get_disk_logs().get_inferior_nodes(self);
  if (inferior_nodes.empty()) return "";
  const NodeSet target_nodes = other_nodes - inferior_nodes;
  for (const auto& [id, shard] : table.get_shards()) {
    const NodeSet members(context.map.get_record(id).get_nodes());
    if (inferior_nodes.contains_all(members - self))
      return absl::StrCat("no other member of shard ", id, " has a working disk log");
    if (other_nodes.size() >= kReplicaCount && members.contains_all(target_nodes))
      return absl::StrCat("no other node with a working disk log can take shard ", id);
    const NodeSet& domain_nodes = context.map.get_domain_nodes((members - self).to_vector().front());
    if (domain_nodes.contains_all((members - self) | target_nodes) && !domain_nodes.contains_all(other_nodes))
      return absl::StrCat("no node with a working disk log in a second failure domain can take shard ", id);
  }
  return "";
}

std::string find_quorum_shortage(const Context& context, const NodeSet& stopped_nodes, const NodeSet& other_nodes) {
  const NodeSet failing_nodes = context.health.find_nodes_with_vote_storage_failure() & other_nodes;
  for (const auto& [index, voters] : context.log.get_voter_sets()) {
    if ((voters.get_nodes() & stopped_nodes).empty() || voters.is_majority(other_nodes - failing_nodes)) continue;
    if (voters.is_majority(other_nodes)) {
      return absl::StrCat("no majority of the voters would remain, because these cannot write ", kLastRecordFileName,
                          ": ", format_node_names(get_node_names(context.log, voters.get_nodes() & failing_nodes)));
    }
    return absl::StrCat("only ", (voters.get_nodes() & other_nodes).size(), " of the ", voters.size(),
                        " voters would remain, which is no majority, so all reads and writes would fail");
  }
  return "";
}

// Describes the operations that fail after a stop that is safe for the data.
std::string find_outage(const Context& context, const NodeStatus& status, const NodeSet& other_nodes) {
  if (!status.record_problem.empty()) return "it cannot start again until the records in etcd are repaired";
  if (context.has_etcd_read_failed || context.health.get_capacity().has_etcd_read_failed)
    return "reads and writes of its shards fail until etcd answers again";
  if (other_nodes.size() >= kReplicaCount) return "";
  // A cluster of three has no other way to restart a node.
  return absl::StrCat("writes fail until it returns, because only ", other_nodes.size(), " other nodes remain");
}

// Members that all have persistence disabled accept writes, and are the last step of disabling it everywhere.
bool has_only_working_logs(const DiskLogStates& logs, const NodeSet& members, const NodeSet& stopped_nodes) {
  const NodeSet other_members = members - stopped_nodes;
  return !(other_members & logs.get_enabled_nodes()).empty() &&
         logs.get_inferior_nodes(members & stopped_nodes).contains_all(other_members);
}

struct DomainContents {
  NodeSet nodes;
  bool has_under_replicated_shard = false;
  std::optional<ShardId> shard_without_other_log;
  uint64_t copied_replica_count = 0;  // Of the shards with several members in the domain.
};

std::map<std::string_view, DomainContents> collect_domains(const Context& context) {
  const ClusterMap& map = context.map;
  std::map<std::string_view, DomainContents> domains;
  absl::flat_hash_map<NodeId, DomainContents*> domains_by_node;
  for (const NodeId node : (map.get_roster() | map.get_saved_nodes()).to_vector()) {
    domains_by_node[node] = &domains[map.find_node(node)->failure_domain];
    domains_by_node[node]->nodes.insert(node);
  }
  for (const auto& [id, revision, record] : map.get_shards()) {
    const NodeSet members(record.get_nodes());
    const bool is_under_replicated =
        context.holders.is_under_replicated(record) || !(members & map.get_draining_nodes()).empty();
    for (const NodeId holder : record.get_data_holders()) {
      const auto found = domains_by_node.find(map.get_successor(holder));
      if (found == domains_by_node.end()) continue;
      DomainContents& domain = *found->second;
      domain.has_under_replicated_shard = domain.has_under_replicated_shard || is_under_replicated;
      if (!domain.shard_without_other_log &&
          has_only_working_logs(context.health.get_disk_logs(), members, domain.nodes))
        domain.shard_without_other_log = id;
      if ((members & domain.nodes).size() > 1) ++domain.copied_replica_count;
    }
  }
  return domains;
}

// A shard must keep two complete replicas, so one with several members in the domain is copied as in a drain.
std::string find_copy_shortage(const Context& context, const DomainContents& domain, const NodeSet& other_nodes) {
  if (domain.copied_replica_count == 0) return "";
  const uint64_t needed_bytes = context.health.get_capacity().used_bytes /
                                (kReplicaCount * context.config.cluster.shard_count) * domain.copied_replica_count;
  uint64_t free_bytes = 0;
  for (const auto& [node, memory] : context.health.get_memory_table())
    free_bytes += other_nodes.contains(node) ? memory.get_free_bytes() : 0;
  if (other_nodes.size() >= kReplicaCount && free_bytes >= needed_bytes) return "";
  return absl::StrCat("some shards have several replicas in it, and the ", other_nodes.size(),
                      " other nodes cannot take those ", domain.copied_replica_count, " replicas of about ",
                      needed_bytes, " bytes");
}

}  // namespace

void assess_stop(const Context& context, ShardTable& table, bool has_saved_state, NodeStatus& status) {
  if (!context.has_joined) {
    status.is_safe_to_stop = !has_saved_state;
    if (has_saved_state)
      status.stop_consequence = "it has not joined, and its saved file or disk log may have the only copy of some data";
    return;
  }
  NodeSet other_nodes = context.detector.get_available_nodes();
  other_nodes.erase(context.config.id);
  const std::string quorum_shortage = find_quorum_shortage(context, NodeSet({context.config.id}), other_nodes);
  if (table.get_shards().empty() && quorum_shortage.empty()) return;
  if (std::ranges::any_of(table.get_shards(), [&](const auto& entry) {
        return context.holders.is_under_replicated(context.map.get_record(entry.first));
      })) {
    status.stop_consequence = kUnderReplicationText;
  } else if (!quorum_shortage.empty()) {
    status.stop_consequence = quorum_shortage;
  } else {
    status.stop_consequence = find_disk_shortage(context, table, other_nodes);
  }
  if (status.stop_consequence.empty() && other_nodes.size() >= kReplicaCount)
    status.stop_consequence = find_memory_shortage(context, table);
  status.is_safe_to_stop = status.stop_consequence.empty();
  if (status.is_safe_to_stop) status.stop_consequence = find_outage(context, status, other_nodes);
}

void assess_domain_restarts(const Context& context, NodeStatus& status) {
  if (!context.has_joined) return;
  for (const auto& [name, domain] : collect_domains(context)) {
    const NodeSet other_nodes = context.detector.get_available_nodes() - domain.nodes;
    std::string cause = domain.has_under_replicated_shard ? kUnderReplicationText
                                                          : find_quorum_shortage(context, domain.nodes, other_nodes);
    if (cause.empty() && domain.shard_without_other_log)
      cause = absl::StrCat("no other member of shard ", *domain.shard_without_other_log, " has a working disk log");
    if (cause.empty()) cause = find_copy_shortage(context, domain, other_nodes);
    const bool is_safe = cause.empty();
    status.failure_domains.push_back({std::string(name), static_cast<uint32_t>(domain.nodes.size()), is_safe,
                                      is_safe ? find_outage(context, status, other_nodes) : cause});
  }
}

}  // namespace coblob::protocol
