#include "protocol/failover/stop_assessment.h"

namespace coblob::protocol {
namespace {

uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

// Assigns the shards of this node to the others, largest first, and describes the first that fits on none. Only the
// emptiest nodes are known individually; free_bytes is the sum for all node_count other nodes.
std::string find_unplaceable_shard(const Context& context, ShardTable& table, size_t node_count, uint64_t free_bytes) {
  std::vector<NodeMemory> nodes = context.health.get_capacity().emptiest_nodes;
  const uint64_t max_unlisted_bytes = nodes.empty() ? 0 : nodes.back().free_bytes;
  std::erase_if(nodes, [&](const NodeMemory& memory) { return memory.node == context.config.id; });
  const uint64_t unlisted_count = subtract_saturating(node_count, nodes.size());
  uint64_t unlisted_bytes = free_bytes;
  for (const NodeMemory& memory : nodes) unlisted_bytes = subtract_saturating(unlisted_bytes, memory.free_bytes);

  std::vector<std::pair<uint64_t, ShardId>> shards;
  for (const auto& [id, shard] : table.get_shards()) {
    if (const Replica* replica = shard.get_replica()) shards.emplace_back(replica->get_byte_count(), id);
  }
  std::ranges::sort(shards, std::greater());
  for (const auto& [byte_count, id] : shards) {
    const ShardRecord& record = context.map.get_record(id);
    const auto get_usable_bytes = [&](const NodeMemory& memory) {
      return record.has_member(memory.node) ? 0 : memory.free_bytes;
    };
    const auto target = std::ranges::max_element(nodes, {}, get_usable_bytes);
    if (target != nodes.end() && get_usable_bytes(*target) >= byte_count) {
      target->free_bytes -= byte_count;
    } else if (unlisted_count > 0 &&
               unlisted_bytes >= unlisted_count * byte_count + (kReplicaCount - 1) * max_unlisted_bytes) {
      // Even without the other members, the mean of the unlisted nodes suffices.
      unlisted_bytes -= byte_count;
    } else if (byte_count > 0) {
      return absl::StrCat("no other node has ", byte_count, " free bytes of memory.replicas for shard ", id);
    }
  }
  return "";
}

// A drain moves the shards in any order and to any spare that consents, in the end with the memory for repairs.
// Describes a shard for which the other shards could leave no room on any node.
std::string find_blockable_shard(const Context& context, ShardTable& table) {
  std::vector<std::pair<ShardId, uint64_t>> shards;
  uint64_t total_bytes = 0;
  for (const auto& [id, shard] : table.get_shards()) {
    const Replica* replica = shard.get_replica();
    if (replica == nullptr || replica->get_byte_count() == 0) continue;
    shards.emplace_back(id, replica->get_byte_count());
    total_bytes += replica->get_byte_count();
  }
  const std::vector<NodeMemory>& nodes = context.health.get_capacity().emptiest_nodes;
  const auto is_spare = [&](NodeId node, ShardId id) {
    return node != context.config.id && !context.map.get_record(id).has_member(node);
  };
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
      has_certain_spare = has_certain_spare || memory.free_repair_bytes >= max_incoming_bytes[memory.node];
      blocking_bytes += subtract_saturating(memory.free_repair_bytes + 1, byte_count);
    }
    if (!has_certain_spare && blocking_bytes <= total_bytes - byte_count) {
      return absl::StrCat("its other shards can take the memory.replicas that shard ", id, " needs for ", byte_count,
                          " bytes on another node");
    }
  }
  return "";
}

std::string find_memory_shortage(const Context& context, ShardTable& table, size_t other_node_count) {
  const Capacity& capacity = context.health.get_capacity();
  const uint64_t other_bytes = subtract_saturating(
      capacity.limit_bytes,
      capacity.draining_limit_bytes +
          (context.map.get_draining_nodes().contains(context.config.id) ? 0 : context.config.replica_bytes));
  if (other_bytes < capacity.used_bytes) {
    return absl::StrCat("the replicas take ", capacity.used_bytes, " bytes, but memory.replicas of the other nodes is ",
                        other_bytes, " bytes");
  }
  const std::string shortage = find_unplaceable_shard(context, table, other_node_count,
                                                      other_bytes - capacity.used_bytes + context.replica_bytes);
  return shortage.empty() ? find_blockable_shard(context, table) : shortage;
}

std::string find_quorum_shortage(const Context& context, const NodeSet& other_nodes) {
  for (const auto& [index, voters] : context.log.get_voter_sets()) {
    if (!voters.contains(context.config.id) || voters.is_majority(other_nodes)) continue;
    return absl::StrCat("only ", (voters.get_nodes() & other_nodes).size(), " of the ", voters.size(),
                        " voters would remain, which is no majority, so all reads and writes would fail");
  }
  return "";
}

}  // namespace

void assess_stop(const Context& context, ShardTable& table, NodeStatus& status) {
  if (context.map.get_cluster_id() == 0) return;
  NodeSet other_nodes = context.detector.get_available_nodes();
  other_nodes.erase(context.config.id);
  const std::string quorum_shortage = find_quorum_shortage(context, other_nodes);
  if (table.get_shards().empty() && quorum_shortage.empty()) return;
  if (std::ranges::any_of(table.get_shards(), [&](const auto& entry) {
        return context.holders.is_under_replicated(context.map.get_record(entry.first));
      })) {
    status.stop_consequence = "it holds data that has fewer than three replicas";
  } else if (!quorum_shortage.empty()) {
    status.stop_consequence = quorum_shortage;
  } else if (other_nodes.size() >= kReplicaCount) {
    status.stop_consequence = find_memory_shortage(context, table, other_nodes.size());
  }
  status.is_safe_to_stop = status.stop_consequence.empty();
  if (!status.is_safe_to_stop) return;

  if (!status.record_problem.empty()) {
    status.stop_consequence = "it cannot start again until the records in etcd are repaired";
  } else if (context.has_etcd_read_failed || context.health.get_capacity().has_etcd_read_failed) {
    status.stop_consequence = "reads and writes of its shards fail until etcd answers again";
  } else if (other_nodes.size() < kReplicaCount) {
    // A cluster of three has no other way to restart a node.
    status.stop_consequence =
        absl::StrCat("writes fail until it returns, because only ", other_nodes.size(), " other nodes remain");
  }
}

}  // namespace coblob::protocol
