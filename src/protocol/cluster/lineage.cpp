#include "protocol/cluster/lineage.h"

#include <algorithm>

#include "protocol/format/record_format.h"

namespace coblob::protocol {
namespace {

constexpr size_t kRecentAncestorCount = 8;

// lineage has every incarnation from this one on.
NodeId get_first_recent_id(const std::vector<Incarnation>& lineage) {
  return lineage[lineage.size() - std::min(lineage.size(), kRecentAncestorCount)].id;
}

}  // namespace

std::vector<Incarnation> get_lineage(const NodeRecord& record) {
  std::vector<Incarnation> lineage = record.ancestors;
  if (record.token == 0) {
    for (const NodeId predecessor : NodeSet(record.predecessors).to_vector()) lineage.push_back({predecessor});
  }
  lineage.push_back({record.id, record.token});
  return lineage;
}

std::vector<Incarnation> select_ancestors(const NodeRecord& record, const NodeSet& named_nodes) {
  std::vector<Incarnation> ancestors = get_lineage(record);
  std::erase_if(ancestors, [&, first_recent_id = get_first_recent_id(ancestors)](const Incarnation& ancestor) {
    return ancestor.id < first_recent_id && !named_nodes.contains(ancestor.id);
  });
  return ancestors;
}

Descent check_descent(const NodeRecord& record, const Incarnation& incarnation) {
  const std::vector<Incarnation> lineage = get_lineage(record);
  if (const auto found = std::ranges::find(lineage, incarnation.id, &Incarnation::id); found != lineage.end())
    return found->token == incarnation.token ? Descent::kConfirmed : Descent::kRefuted;
  const bool is_older = record.token != 0 && incarnation.id < get_first_recent_id(lineage);
  return incarnation.token == 0 || is_older ? Descent::kUnknown : Descent::kRefuted;
}

// The record of a daemon that took the name precedes the state's own.
std::optional<NodeRecord> find_registration(const SavedState& state, const std::string& node_name) {
  const auto item =
      std::ranges::find(state.records.rbegin(), state.records.rend(), get_node_key(node_name), &MetadataItem::key);
  return item != state.records.rend() ? decode_node_record(*item) : std::nullopt;
}

}  // namespace coblob::protocol
