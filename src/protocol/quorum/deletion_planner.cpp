#include "protocol/quorum/deletion_planner.h"

#include <set>

#include "protocol/cluster/lineage.h"
#include "protocol/quorum/newest_records.h"

namespace coblob::protocol {
namespace {

// True if record tells where the data of one of shard_nodes is, or whether a saved file is that node's.
bool describes_any_node(const NodeRecord& record, const NodeSet& shard_nodes) {
  NodeSet nodes = NodeSet(record.predecessors) | NodeSet(record.crashed_predecessors);
  for (const Incarnation& incarnation : get_lineage(record)) nodes.insert(incarnation.id);
  return !(nodes & shard_nodes).empty();
}

// Returns the departed nodes whose records no shard needs, in ascending order.
std::vector<NodeId> find_unneeded_nodes(const ClusterMap& map, const NodeSet& departed_nodes) {
  std::vector<NodeId> nodes;
  std::optional<NodeSet> shard_nodes;
  // A removal record needs the node record of its name, which has the highest ID.
  std::set<std::string_view> kept_names;
  NodeSet candidates = departed_nodes;
  for (const auto& [id, removal] : map.get_removals()) candidates.insert(id);
  for (const NodeId node : candidates.to_vector()) {
    const NodeRecord* newest = map.find_node(node);
    const auto removal = map.get_removals().find(node);
    const NodeRecord* record = removal != map.get_removals().end() ? &removal->second.node : newest;
    if (record == nullptr) continue;
    if (!shard_nodes) shard_nodes = get_shard_nodes(map);
    if (!departed_nodes.contains(node) || describes_any_node(*record, *shard_nodes) ||
        (newest != nullptr && kept_names.contains(record->name))) {
      kept_names.insert(record->name);
    } else if (nodes.size() < kMaxDeletedNodeCount) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

RecordChange make_deletion_change(const RecordLog& log, const ClusterMap& map, DeletionRecord deletion) {
  ++deletion.entry_count;
  for (const NodeId node : map.get_roster().to_vector())
    deletion.newest_node_id = std::max(deletion.newest_node_id, node);
  return log.make_change(encode_record(deletion));
}

}  // namespace

std::vector<RecordChange> plan_deletion(const RecordLog& log, const ClusterMap& map, const NodeSet& departed_nodes) {
  DeletionRecord deletion = log.get_newest_deletion();
  const NodeId previous_id = deletion.last_node_id;
  for (const NodeId node : (departed_nodes - map.get_roster()).to_vector())
    deletion.last_node_id = std::max(deletion.last_node_id, node);
  std::vector<RecordChange> changes;
  const auto delete_record = [&](std::string key) {
    if (!log.get_newest_value(key).empty()) changes.push_back(log.make_change({std::move(key)}));
  };
  for (const NodeId node : find_unneeded_nodes(map, departed_nodes)) {
    deletion.last_node_id = std::max(deletion.last_node_id, node);
    if (const NodeRecord* record = map.find_node(node)) {
      delete_record(get_node_key(record->name));
      delete_record(get_expulsion_key(record->name));
    }
    delete_record(get_removal_key(node));
  }
  if (changes.empty() && deletion.last_node_id == previous_id) return {};
  changes.push_back(make_deletion_change(log, map, deletion));
  return changes;
}

std::optional<RecordChange> plan_proposal_fence(const RecordLog& log, const ClusterMap& map) {
  const DeletionRecord deletion = log.get_newest_deletion();
  const auto is_after_fence = [&](NodeId node) { return node > deletion.newest_node_id; };
  for (const NodeId node : map.get_roster().to_vector()) {
    const NodeRecord* record = is_after_fence(node) ? map.find_node(node) : nullptr;
    if (record == nullptr) continue;
    const size_t restart_count = std::ranges::count_if(record->predecessors, is_after_fence) +
                                 std::ranges::count_if(record->crashed_predecessors, is_after_fence);
    // The entry then has the time of several restarts to be stored.
    if (restart_count >= kMaxUnnamedIncarnations / 2) return make_deletion_change(log, map, deletion);
  }
  return std::nullopt;
}

bool adds_departed_member(const RecordLog& log, const ShardRecord& current, const ShardRecord& record) {
  const NodeSet nodes = NodeSet(record.get_nodes()) - NodeSet(current.get_nodes()) - log.get_newest_roster();
  return !nodes.empty() && nodes.to_vector().front() <= log.get_newest_deletion().last_node_id;
}

}  // namespace coblob::protocol
