#include "protocol/failover/history_compaction.h"

namespace coblob::protocol {
namespace {

constexpr size_t kMaxUncompactedCount = 6;
// These newest memberships stay as they are, like the first one.
constexpr size_t kRecentMembershipCount = 3;

// Returns the nodes of the memberships that stay as they are.
NodeSet get_retained_holders(const ShardRecord& record) {
  NodeSet holders = NodeSet(record.get_nodes()) | NodeSet(record.history.front().nodes);
  for (const Membership& membership : std::span(record.history).last(kRecentMembershipCount))
    holders |= NodeSet(membership.nodes);
  return holders;
}

// Returns the holders that the record need not name: they have ended, and have left no data, or left it to a successor
// that remains a holder.
NodeSet select_omittable_holders(const Context& context, const ShardRecord& record) {
  const NodeSet retained_holders = get_retained_holders(record);
  NodeSet retained_sources;
  for (const NodeId holder : retained_holders.to_vector()) retained_sources.insert(context.map.get_successor(holder));
  NodeSet holders({kNoNode});
  for (const NodeId holder :
       ((NodeSet(record.get_data_holders()) - retained_holders) & context.map.get_ended_nodes()).to_vector()) {
    const NodeId source = context.map.get_successor(holder);
    const HolderState state = context.holders.get_holder_state(holder);
    const bool has_left_no_file = context.map.get_ended_nodes().contains(source) &&
                                  (state == HolderState::kGone || state == HolderState::kSilent);
    if (has_left_no_file || retained_sources.contains(source)) holders.insert(holder);
  }
  return holders;
}

}  // namespace

void compact_history(const Context& context, ShardRecord& record) {
  if (record.history.size() <= kMaxUncompactedCount || !context.is_feature_enabled(7)) return;
  const NodeSet omittable_holders = select_omittable_holders(context, record);
  const auto get_kept_nodes = [&](const Membership& membership) {
    std::vector<NodeId> nodes = membership.nodes;
    nodes.erase(
        std::remove_if(nodes.begin() + 1, nodes.end(), [&](NodeId node) { return omittable_holders.contains(node); }),
        nodes.end());
    std::sort(nodes.begin() + 1, nodes.end());
    return nodes;
  };
  // The newest membership of two nodes tells which versions may lack a third copy.
  Epoch read_only_epoch = kNoEpoch;
  for (const Membership& membership : record.history) {
    if (membership.nodes.size() < kReplicaCount) read_only_epoch = membership.first_epoch;
  }
  const auto can_merge = [&](const Membership& earlier, const Membership& later) {
    return earlier.first_epoch != read_only_epoch && later.first_epoch != read_only_epoch && !earlier.nodes.empty() &&
           !later.nodes.empty() && get_kept_nodes(earlier) == get_kept_nodes(later);
  };
  for (size_t index = record.history.size() - kRecentMembershipCount - 1; index > 1; --index) {
    Membership& earlier = record.history[index - 1];
    if (!can_merge(earlier, record.history[index])) continue;
    earlier = {earlier.first_epoch, get_kept_nodes(earlier)};
    earlier.nodes.resize(kReplicaCount, kNoNode);
    record.history.erase(record.history.begin() + static_cast<ptrdiff_t>(index));
  }
  const NodeSet holders(record.get_data_holders());
  std::erase_if(record.successions, [&](const Succession& succession) {
    return !holders.contains(succession.predecessor) || !holders.contains(succession.successor);
  });
}

}  // namespace coblob::protocol
