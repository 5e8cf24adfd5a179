#include "protocol/health/holder_states.h"

#include <algorithm>
#include <array>

namespace coblob::protocol {

const char* get_holder_state_name(HolderState state) {
  constexpr std::array kNames = {"responsive", "silent", "exited", "saved", "drained", "gone"};
  return kNames.at(static_cast<size_t>(state));
}

HolderState HolderStates::get_holder_state(NodeId holder) const {
  const NodeId source = map_.get_successor(holder);
  if (map_.get_displaced_nodes().contains(source)) {
    const bool is_saved = map_.get_removals().at(source).node.state == NodeState::kStoppedWithSavedState;
    return is_saved ? HolderState::kSaved : HolderState::kSilent;
  }
  if (map_.get_drained_nodes().contains(source)) return HolderState::kDrained;
  if (map_.get_saved_nodes().contains(source)) return HolderState::kSaved;
  if (map_.get_ended_nodes().contains(source)) return HolderState::kGone;
  if (detector_.has_exited(source)) return HolderState::kExited;
  return detector_.is_responsive(source) ? HolderState::kResponsive : HolderState::kSilent;
}

NodeSet HolderStates::get_possible_sources(const ShardRecord& record) const {
  NodeSet sources;
  for (const NodeId holder : record.get_data_holders()) {
    if (may_have_data(holder)) sources.insert(map_.get_successor(holder));
  }
  return sources;
}

NodeSet HolderStates::select_holders(const std::vector<NodeId>& nodes, HolderState state) const {
  NodeSet holders;
  for (const NodeId node : nodes) {
    if (get_holder_state(node) == state) holders.insert(node);
  }
  return holders;
}

bool HolderStates::has_membership_ended(const Membership& membership, bool is_loss_accepted) const {
  const NodeSet stopped_nodes = (NodeSet(membership.nodes) & map_.get_ended_nodes()) - map_.get_displaced_nodes();
  // A declaration can be a mistake, also if it names all members.
  if (is_loss_accepted && stopped_nodes.size() == membership.nodes.size()) return true;
  return membership.is_fenced || !map_.get_destroyed_nodes().contains_all(stopped_nodes);
}

bool HolderStates::has_original_member(const ShardRecord& record) const {
  return std::ranges::any_of(record.members, [&](const ShardMember& member) {
    return member.join_epoch <= record.get_oldest_needed_epoch() && detector_.is_responsive(member.node);
  });
}

bool HolderStates::may_have_faults() const {
  return map_.has_degraded_records() ||
         !(detector_.get_responsive_nodes() & map_.get_roster()).contains_all(map_.get_members());
}

ShardFaultCounts HolderStates::count_faults() const {
  ShardFaultCounts counts;
  if (!may_have_faults()) return counts;
  for (const auto& [id, revision, record] : map_.get_shards()) {
    const bool lacks_replicas = is_under_replicated(record);
    counts.under_replicated_count += lacks_replicas ? 1 : 0;
    counts.lost_count += (lacks_replicas ? is_lost(record) : record.is_lost) ? 1 : 0;
    counts.read_only_count += record.members.size() < kReplicaCount ? 1 : 0;
  }
  return counts;
}

void HolderStates::set_record_readable(ShardId shard, bool is_readable) {
  if (is_readable) {
    unreadable_shards_.erase(shard);
  } else if (shard < map_.get_shards().size()) {
    unreadable_shards_.insert(shard);
  }
}

bool HolderStates::may_be_superseded(const ShardRecord& record) const {
  return std::ranges::any_of(unreadable_shards_, [&](ShardId shard) {
    const ShardRecord& known = map_.get_record(shard);
    return known.epoch == record.epoch && known.get_nodes() == record.get_nodes();
  });
}

}  // namespace coblob::protocol
