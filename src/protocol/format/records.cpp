#include "protocol/format/records.h"

#include <algorithm>

namespace coblob::protocol {

std::vector<NodeId> ShardRecord::get_nodes() const {
  std::vector<NodeId> nodes(members.size());
  std::ranges::transform(members, nodes.begin(), &ShardMember::node);
  return nodes;
}

Epoch ShardRecord::get_join_epoch(NodeId node) const {
  const auto member = std::ranges::find(members, node, &ShardMember::node);
  return member == members.end() ? kNoEpoch : member->join_epoch;
}

std::vector<NodeId> ShardRecord::get_data_holders() const {
  std::vector<NodeId> holders = get_nodes();
  for (auto membership = history.rbegin(); membership != history.rend(); ++membership) {
    for (const NodeId node : membership->nodes) {
      if (node != kNoNode && std::ranges::count(holders, node) == 0) holders.push_back(node);
    }
  }
  return holders;
}

NodeSet ShardRecord::include_predecessors(const std::vector<NodeId>& nodes) const {
  NodeSet incarnations(nodes);
  for (const auto& [predecessor, successor] : successions) {
    if (std::ranges::count(nodes, successor) != 0) incarnations.insert(predecessor);
  }
  return incarnations;
}

void ShardRecord::clear_history() {
  history.clear();
  successions.clear();
}

bool ShardRecord::is_intent() const {
  return history.size() == 1 && history.front().first_epoch < membership_epoch &&
         std::ranges::is_permutation(history.front().nodes, get_nodes());
}

NodeId ShardRecord::find_replaced_member() const {
  if (history.size() != 1 || members.size() != kReplicaCount) return kNoNode;
  const NodeSet removed_nodes = NodeSet(history.front().nodes) - NodeSet(get_nodes());
  return history.front().nodes.size() == kReplicaCount && removed_nodes.size() == 1 ? removed_nodes.to_vector().front()
                                                                                    : kNoNode;
}

bool ShardRecord::is_valid() const {
  return epoch <= kMaxEpoch && members.size() >= kReplicaCount - 1 && members.size() <= kReplicaCount &&
         NodeSet(get_nodes()).size() == members.size() &&
         std::ranges::count(members, kNoEpoch, &ShardMember::join_epoch) == 0;
}

ShardRecord ShardRecord::make_successor(const std::vector<NodeId>& nodes) const {
  ShardRecord successor = *this;
  successor.epoch = get_next_epoch(epoch);
  if (members.empty() || nodes.front() != get_owner()) successor.term = successor.epoch;
  if (!std::ranges::is_permutation(nodes, get_nodes())) {
    if (!is_intent()) successor.history.push_back({membership_epoch, get_nodes()});
    successor.membership_epoch = successor.epoch;
  }
  successor.members.clear();
  for (const NodeId node : nodes) {
    successor.members.push_back({node, has_member(node) ? get_join_epoch(node) : successor.epoch});
  }
  return successor;
}

ShardRecord ShardRecord::make_intent() const {
  ShardRecord successor = make_successor(get_nodes());
  successor.history = {{membership_epoch, get_nodes()}};
  successor.membership_epoch = successor.epoch;
  return successor;
}

ShardRecord ShardRecord::make_reset(const std::vector<NodeId>& nodes) const {
  ShardRecord successor = make_successor(nodes);
  successor.membership_epoch = successor.reset_epoch = successor.epoch;
  successor.is_lost = successor.is_loss_accepted = false;
  successor.salvage_sources.clear();
  successor.salvaged_write_time = {};
  successor.clear_history();
  // The backups have yet to copy the blobs that a continuing owner holds, so the shard is not fully replicated.
  if (has_member(nodes.front())) successor.history.push_back({successor.epoch, nodes});
  for (size_t index = 1; index < nodes.size(); ++index) successor.members[index].join_epoch = successor.epoch;
  return successor;
}

ShardRecord ShardRecord::make_salvage_reset(std::vector<NodeId> sources) const {
  ShardRecord successor = make_reset(get_nodes());
  successor.term = successor.epoch;
  successor.is_lost = successor.is_loss_accepted = true;
  successor.salvage_sources = std::move(sources);
  successor.successions = successions;
  successor.history = history;
  successor.history.push_back({membership_epoch, get_nodes()});
  return successor;
}

}  // namespace coblob::protocol
