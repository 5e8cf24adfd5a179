#include "protocol/failover/loss_handler.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "protocol/cluster/placement.h"

namespace coblob::protocol {

std::vector<AwaitedNode> find_awaited_nodes(const Context& context) {
  const ClusterMap& map = context.map;
  if (!map.has_degraded_records() && context.detector.get_responsive_nodes().contains_all(map.get_members())) return {};
  NodeSet holders;
  for (const auto& [id, revision, record] : map.get_shards()) {
    if (record.is_lost || !context.holders.has_original_member(record)) holders |= NodeSet(record.get_data_holders());
  }
  std::vector<AwaitedNode> nodes;
  NodeSet listed_nodes;
  for (const NodeId holder : holders.to_vector()) {
    const HolderState state = context.holders.get_holder_state(holder);
    const NodeId source = map.get_successor(holder);
    if (state == HolderState::kResponsive || !context.holders.may_have_data(holder) || listed_nodes.contains(source))
      continue;
    listed_nodes.insert(source);
    const auto removal = map.get_removals().find(source);
    const NodeRecord* record = removal != map.get_removals().end() ? &removal->second.node : map.find_node(source);
    nodes.push_back({source, record != nullptr ? record->name : "", record != nullptr ? record->address : "", state});
  }
  return nodes;
}

Result<uint32_t> LossHandler::accept_data_loss() {
  if (Outcome outcome = check_record_log(); !outcome) return outcome;
  if (const std::vector<AwaitedNode> nodes = find_awaited_nodes(context_); !nodes.empty()) {
    const auto format_node = [](std::string* text, const AwaitedNode& node) {
      absl::StrAppend(text, node.name, " (", get_holder_state_name(node.state), ")");
    };
    return Outcome(Status::kPermissionDenied,
                   absl::StrCat("these nodes may still have the data: ", absl::StrJoin(nodes, ", ", format_node),
                                ". Reconnect, resume or start them, or run `coblob declare-destroyed` for those that "
                                "will never return"));
  }
  uint32_t lost_count = 0;
  for (const auto& [id, revision, record] : context_.map.get_shards()) {
    if (!context_.holders.is_lost(record)) continue;
    ++lost_count;
    if (reconfigurator_.can_propose(id) && have_leases_ended(record)) accept_shard_loss(id, record);
  }
  return lost_count;
}

Outcome LossHandler::check_record_log() const {
  if (!context_.has_joined) return {Status::kUnavailable, "this node has not joined the cluster"};
  if (context_.has_etcd_regressed) return {Status::kUnavailable, metadata_.describe_problem()};
  if (context_.quorum_lease.is_valid()) return {};
  return {Status::kUnavailable, "this node has no quorum; `coblob status` names the missing voters"};
}

// After a forced repair, any declared node may hold a record that the log lacks.
bool LossHandler::have_leases_ended(const ShardRecord& record) const {
  const ClusterMap& map = context_.map;
  const NodeSet nodes = (NodeSet(record.get_data_holders()) - map.get_roster()) | map.get_destroyed_nodes();
  return std::ranges::all_of((nodes - map.get_stopped_nodes()).to_vector(),
                             [this](NodeId node) { return context_.quorum_lease.has_lease_ended(node); });
}

void LossHandler::accept_shard_loss(ShardId id, const ShardRecord& record) {
  if (context_.holders.is_orphaned(record)) {
    const PlacementTable table = context_.make_placement_table();
    MemberRequest request{.shard = id, .candidates = context_.detector.get_available_nodes()};
    std::vector<NodeId>& nodes = request.members;
    while (const std::optional<MemberChoice> choice = choose_member(table, request)) nodes.push_back(choice->node);
    if (nodes.size() >= kReplicaCount - 1) reconfigurator_.propose_record(id, record.make_reset(nodes));
  } else if (!record.is_loss_accepted) {
    ShardRecord successor = record.make_successor(record.get_nodes());
    successor.is_loss_accepted = true;
    reconfigurator_.propose_record(id, std::move(successor));
  }
}

void LossHandler::run_timers() {
  if (context_.now < next_probe_time_) return;
  next_probe_time_ = context_.now + context_.detector.get_responsiveness_timeout();
  std::vector<AwaitedNode> nodes = find_awaited_nodes(context_);
  std::ranges::shuffle(nodes, random_);
  for (const AwaitedNode& node : nodes) router_.report_late_answer(node.id);
}

}  // namespace coblob::protocol
