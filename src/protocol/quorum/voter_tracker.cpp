#include "protocol/quorum/voter_tracker.h"

#include <algorithm>
#include <utility>

namespace coblob::protocol {

bool VoterTracker::apply_record(const std::string& key, const std::string& value) {
  if (parse_shard_key(key)) return false;
  const NodeSet previous_voters = voters_;
  const NodeId previous_fallback = voters_.empty() ? find_fallback_voter() : kNoNode;
  Record record = decode_record({key, value});
  if (const auto* cluster = std::get_if<ClusterRecord>(&record))
    return std::exchange(cluster_id_, cluster->cluster_id) == 0;
  if (value.empty()) {
    erase_record(key);
  } else if (const auto* node = std::get_if<NodeRecord>(&record)) {
    const NodeId replaced_node = std::exchange(names_[node->name].node, node->id);
    roster_.erase(replaced_node);
    voters_.erase(replaced_node);
    nodes_[node->id] = *node;
    update_name(node->name);
  } else if (const auto* removal = std::get_if<RemovalRecord>(&record)) {
    if (removal->is_destroyed) destroyed_nodes_.insert(removal->node.id);
    update_name(removal->node.name);
  } else if (const auto* expulsion = std::get_if<ExpulsionRecord>(&record)) {
    names_[expulsion->name].expelled_node = expulsion->is_expelled ? expulsion->node : kNoNode;
    update_name(expulsion->name);
  }
  const bool has_changed = !(voters_.contains_all(previous_voters) && previous_voters.contains_all(voters_));
  return cluster_id_ != 0 && (has_changed || (voters_.empty() && find_fallback_voter() != previous_fallback));
}

// The expulsion record of a name is deleted with its node record.
void VoterTracker::erase_record(const std::string& key) {
  if (const std::optional<NodeId> node = parse_removal_key(key)) destroyed_nodes_.erase(*node);
  const std::optional<std::string> name = parse_node_key(key);
  if (const auto state = name ? names_.extract(*name) : decltype(names_)::node_type()) {
    roster_.erase(state.mapped().node);
    voters_.erase(state.mapped().node);
  }
}

void VoterTracker::update_name(const std::string& name) {
  const auto [id, expelled_node] = names_[name];
  const NodeRecord* node = find_node(id);
  roster_.erase(id);
  voters_.erase(id);
  if (node == nullptr || destroyed_nodes_.contains(id)) return;
  if (node->state < NodeState::kStopped) roster_.insert(id);
  if (node->state != NodeState::kStopped && id != expelled_node) voters_.insert(id);
}

// An expelled node can still have replicas, so it is likelier to run again than one that has drained.
NodeId VoterTracker::find_fallback_voter() const {
  std::pair<bool, NodeId> best(false, kNoNode);
  for (const auto& [name, state] : names_) {
    const NodeRecord* node = find_node(state.node);
    if (node != nullptr && !destroyed_nodes_.contains(node->id))
      best = std::max(best, {node->state != NodeState::kStopped, node->id});
  }
  return best.second;
}

VoterSet VoterTracker::get_voters() const {
  if (cluster_id_ == 0) return {};
  if (const NodeId node = voters_.empty() ? find_fallback_voter() : kNoNode; node != kNoNode)
    return {NodeSet({node}), node};
  const auto first =
      std::ranges::find_if(names_, [this](const auto& entry) { return voters_.contains(entry.second.node); });
  return {voters_, first != names_.end() ? first->second.node : kNoNode};
}

const NodeRecord* VoterTracker::find_node(NodeId node) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? nullptr : &found->second;
}

}  // namespace coblob::protocol
