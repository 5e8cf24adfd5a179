#include "protocol/cluster/cluster_map.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/key_hash.h"

namespace coblob::protocol {

uint64_t hash_node(NodeId node, uint64_t seed) { return XXH3_64bits_withSeed(&node, sizeof(node), seed); }

void ClusterMap::apply_cluster(const ClusterRecord& cluster) {
  if (cluster_id_ != 0) return;
  cluster_id_ = cluster.cluster_id;
  shards_.resize(cluster.settings.shard_count);
  shard_owners_.resize(shards_.size());
  auto members = cluster.initial_members.begin();
  for (ShardId shard{}; shard < shards_.size(); ++shard, members += kReplicaCount) {
    apply_shard({shard, 0, ShardRecord().make_reset({members, members + kReplicaCount})});
  }
}

void ClusterMap::apply_nodes(const std::vector<NodeRecord>& records, const std::vector<RemovalRecord>& removals,
                             const NodeDeletions& deletions) {
  last_deleted_id_ = std::max(last_deleted_id_, deletions.last_node_id);
  for (const NodeId node : deletions.removals) removals_.erase(node);
  for (const std::string& name : deletions.names) {
    if (const auto entry = ids_by_name_.extract(name)) {
      nodes_.erase(entry.mapped());
      ended_nodes_.insert(entry.mapped());
    }
  }
  for (const RemovalRecord& removal : removals) removals_[removal.node.id] = removal;
  for (const NodeRecord& record : records) {
    NodeId& id = ids_by_name_[record.name];
    if (id != kNoNode && id != record.id) {
      nodes_.erase(id);
      ended_nodes_.insert(id);
    }
    id = record.id;
    nodes_[id] = record;
    names_[id] = record.name;
    for (const NodeId predecessor : record.predecessors) names_.try_emplace(predecessor, record.name);
    for (const NodeId predecessor : record.crashed_predecessors) names_.try_emplace(predecessor, record.name);
  }
  if (!records.empty() || !removals.empty() || !deletions.names.empty() || !deletions.removals.empty())
    rebuild_roster();
}

NodeSet ClusterMap::select_unrecorded_nodes(const NodeSet& nodes) const {
  NodeSet unrecorded_nodes;
  for (const NodeId node : nodes.to_vector()) {
    if (node <= last_deleted_id_ && !nodes_.contains(node) && !removals_.contains(node) && !successors_.contains(node))
      unrecorded_nodes.insert(node);
  }
  return unrecorded_nodes;
}

void ClusterMap::erase_ended_nodes(const NodeSet& nodes) {
  ended_nodes_ -= nodes;
  stopped_nodes_ -= nodes;
  for (const NodeId node : nodes.to_vector()) names_.erase(node);
}

void ClusterMap::apply_shard(const ShardUpdate& update) {
  if (update.shard >= shards_.size() || !update.record.is_valid()) return;
  if (update.record.epoch <= get_record(update.shard).epoch) return;
  const ShardRecord previous = std::exchange(shards_[update.shard], update).record;
  shard_owners_[update.shard] = update.record.get_owner();
  history_id_ += HistoryId{update.record.reset_epoch} - previous.reset_epoch;
  unchecked_shards_.push_back(update.shard);
  if (previous.epoch != 0) add_load(previous, -1);
  add_load(update.record, 1);
  shard_listener_(update.shard, previous);
}

void ClusterMap::set_revision(Revision revision) {
  revision_ = revision;
  // A node registers before it joins a shard, so a member of a record up to revision that is not in the roster has
  // ended.
  std::erase_if(unchecked_shards_, [&](ShardId shard) {
    const ShardUpdate& update = shards_[shard];
    if (update.revision > revision) return false;
    for (const ShardMember& member : update.record.members) {
      if (!roster_.contains(member.node)) ended_nodes_.insert(member.node);
    }
    if (!update.record.history.empty()) ended_nodes_ |= NodeSet(update.record.get_data_holders()) - roster_;
    return true;
  });
}

const NodeRecord* ClusterMap::find_node(NodeId node) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? nullptr : &found->second;
}

std::string ClusterMap::get_node_name(NodeId node) const {
  const auto found = names_.find(node);
  return found == names_.end() ? absl::StrCat("#", node) : absl::CHexEscape(found->second);
}

const NodeRecord* ClusterMap::find_node_by_name(const std::string& name) const {
  const auto found = ids_by_name_.find(name);
  return found == ids_by_name_.end() ? nullptr : find_node(found->second);
}

const NodeSet& ClusterMap::get_domain_nodes(NodeId node) const {
  const auto name = roster_.contains(node) ? names_.end() : names_.find(node);
  const NodeRecord* record = name != names_.end() ? find_node_by_name(name->second) : nullptr;
  return record != nullptr ? domain_ranking_.find_domain_nodes(record->failure_domain)
                           : domain_ranking_.get_domain_nodes(node);
}

void ClusterMap::set_replaced_nodes(const NodeSet& nodes) {
  if (nodes.contains_all(replaced_nodes_) && replaced_nodes_.contains_all(nodes)) return;
  replaced_nodes_ = nodes;
  name_order_.clear();
}

const std::vector<NodeId>& ClusterMap::get_name_order() const {
  if (!name_order_.empty()) return name_order_;
  std::vector<const NodeRecord*> records;
  for (const NodeId node : (roster_ - replaced_nodes_).to_vector()) records.push_back(find_node(node));
  std::ranges::stable_sort(records, [](const NodeRecord* left, const NodeRecord* right) {
    const int order = strverscmp(left->failure_domain.c_str(), right->failure_domain.c_str());
    return (order != 0 ? order : strverscmp(left->name.c_str(), right->name.c_str())) < 0;
  });
  for (const NodeRecord* record : records) name_order_.push_back(record->id);
  return name_order_;
}

NodeId ClusterMap::get_successor(NodeId node) const {
  const auto found = successors_.find(node);
  return found == successors_.end() ? node : found->second;
}

std::vector<NodeId> ClusterMap::get_data_sources(ShardId shard) const {
  std::vector<NodeId> sources;
  for (const NodeId holder : get_record(shard).get_data_holders()) {
    const NodeId source = get_successor(holder);
    if (!ended_nodes_.contains(source) && std::ranges::count(sources, source) == 0) sources.push_back(source);
  }
  return sources;
}

bool ClusterMap::has_substitutes() const {
  return has_degraded_records() && std::ranges::any_of(shards_, [this](const ShardUpdate& update) {
           const NodeId node = update.record.find_replaced_member();
           return node != kNoNode && (is_restarting(node) || get_successor(node) != node);
         });
}

NodeLoad ClusterMap::get_load(NodeId node) const {
  const auto found = loads_.find(node);
  return found == loads_.end() ? NodeLoad() : found->second;
}

void ClusterMap::add_load(const ShardRecord& record, int increment) {
  if (record.is_lost || !record.is_fully_replicated()) degraded_record_count_ += increment;
  for (const ShardMember& member : record.members) {
    NodeLoad& load = loads_[member.node];
    load.replica_count += increment;
    if (member.node == record.get_owner()) load.owned_shard_count += increment;
    if (load.owned_shard_count > 0) {
      owners_.insert(member.node);
    } else {
      owners_.erase(member.node);
    }
    if (load.replica_count > 0) {
      members_.insert(member.node);
    } else {
      members_.erase(member.node);
      loads_.erase(member.node);
    }
  }
}

void ClusterMap::rebuild_roster() {
  roster_ = draining_nodes_ = drained_nodes_ = saved_nodes_ = destroyed_nodes_ = displaced_nodes_ = NodeSet();
  successors_.clear();
  name_order_.clear();
  for (const auto& [id, removal] : removals_) {
    if (removal.is_destroyed) destroyed_nodes_.insert(id);
    // The daemon that wrote the removal may have failed to register.
    if (removal.is_destroyed || nodes_.contains(id)) continue;
    displaced_nodes_.insert(id);
    for (const NodeId predecessor : removal.node.predecessors) successors_[predecessor] = id;
  }
  NodeSet predecessors;
  for (const auto& [id, record] : nodes_) {
    predecessors |= NodeSet(record.predecessors);
    if (destroyed_nodes_.contains(id)) continue;
    (record.state < NodeState::kStopped ? roster_ : ended_nodes_).insert(id);
    if (record.state == NodeState::kDraining) draining_nodes_.insert(id);
    if (record.state == NodeState::kStopped) drained_nodes_.insert(id);
    if (record.state == NodeState::kStoppedWithSavedState) saved_nodes_.insert(id);
    for (const NodeId predecessor : record.predecessors) successors_[predecessor] = id;
  }
  stopped_nodes_ |= drained_nodes_ | saved_nodes_ | predecessors;
  displaced_nodes_ -= predecessors;
  ended_nodes_ |= predecessors | destroyed_nodes_ | displaced_nodes_;
  // A displaced node may still run with later writes than the copy of its disk.
  const auto add_crashed_predecessors = [this](const NodeRecord& record) {
    for (const NodeId predecessor : record.crashed_predecessors) {
      if (!displaced_nodes_.contains(predecessor)) successors_[predecessor] = record.id;
      ended_nodes_.insert(predecessor);
    }
  };
  for (const NodeId id : displaced_nodes_.to_vector()) add_crashed_predecessors(removals_.at(id).node);
  for (const auto& [id, record] : nodes_) {
    if (!destroyed_nodes_.contains(id)) add_crashed_predecessors(record);
  }
  ranked_roster_ = sorted_roster_ = roster_.to_vector();
  std::ranges::sort(ranked_roster_, {}, [](NodeId node) { return hash_node(node, 0); });
  domain_ranking_ = {ranked_roster_,
                     [this](NodeId node) -> std::string_view { return nodes_.at(node).failure_domain; }};
}

}  // namespace coblob::protocol
