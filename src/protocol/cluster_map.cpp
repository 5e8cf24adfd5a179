#include "protocol/cluster_map.h"

#include <algorithm>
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
  for (ShardId shard = 0; shard < shards_.size(); ++shard, members += kReplicaCount) {
    apply_shard({shard, 0, ShardRecord().make_reset({members, members + kReplicaCount})});
  }
}

void ClusterMap::apply_nodes(const std::vector<NodeRecord>& records) {
  for (const NodeRecord& record : records) {
    NodeId& id = ids_by_name_[record.name];
    if (id != kNoNode && id != record.id) {
      nodes_.erase(id);
      ended_nodes_.insert(id);
    }
    id = record.id;
    nodes_[id] = record;
  }
  if (!records.empty()) rebuild_roster();
}

void ClusterMap::apply_shard(const ShardUpdate& update) {
  if (update.shard >= shards_.size() || update.record.epoch <= get_record(update.shard).epoch ||
      !update.record.is_valid()) {
    return;
  }
  const ShardRecord previous = std::exchange(shards_[update.shard], update).record;
  shard_owners_[update.shard] = update.record.get_owner();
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
    for (const Membership& membership : update.record.history) ended_nodes_ |= NodeSet(membership.nodes) - roster_;
    return true;
  });
}

const NodeRecord* ClusterMap::find_node(NodeId node) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? nullptr : &found->second;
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
  roster_ = draining_nodes_ = drained_nodes_ = saved_nodes_ = NodeSet();
  successors_.clear();
  for (const auto& [id, record] : nodes_) {
    (record.state < NodeState::kStopped ? roster_ : ended_nodes_).insert(id);
    if (record.state == NodeState::kDraining) draining_nodes_.insert(id);
    if (record.state == NodeState::kStopped) drained_nodes_.insert(id);
    if (record.state == NodeState::kStoppedWithSavedState) saved_nodes_.insert(id);
    saved_nodes_ |= NodeSet(record.predecessors);
    for (const NodeId predecessor : record.predecessors) successors_[predecessor] = id;
  }
  ended_nodes_ |= saved_nodes_;
  ranked_roster_ = sorted_roster_ = roster_.to_vector();
  std::ranges::sort(ranked_roster_, {}, [](NodeId node) { return hash_node(node, 0); });
}

}  // namespace coblob::protocol
