#include "protocol/metadata/saved_identity.h"

#include <map>

#include "protocol/cluster/lineage.h"
#include "protocol/format/record_format.h"

namespace coblob::protocol {
namespace {

constexpr std::string_view kProposalKey = "proposal";

}  // namespace

MetadataItem encode_proposed_record(const NodeRecord& record) {
  return {std::string(kProposalKey), encode_record(record).value};
}

SavedIdentity::SavedIdentity(const SavedState& state, const std::string& node_name)
    : has_cluster_(state.cluster_id != 0), registration_(find_registration(state, node_name)) {
  const std::string own_key = get_node_key(node_name);
  std::map<NodeId, uint64_t> tokens;
  for (const MetadataItem& item : state.records) {
    if (item.key != own_key && item.key != kProposalKey) continue;
    const std::optional<NodeRecord> record = decode_node_record({own_key, item.value});
    if (!record) continue;
    for (const auto& [id, token] : get_lineage(*record)) tokens[id] = token;
  }
  for (const NodeId id : state.incarnations) {
    if (has_cluster_ && (registration_ ? id <= registration_->id : tokens[id] == 0)) {
      registered_nodes_.insert(id);
    } else if (has_cluster_ || tokens[id] != 0) {
      unjoined_incarnations_.push_back({id, tokens[id]});
    }
  }
}

bool SavedIdentity::is_in_history(const std::optional<NodeRecord>& name_holder, const NodeSet& other_nodes) const {
  if (!has_cluster_) return false;
  const Descent descent = name_holder && registration_
                              ? check_descent(*name_holder, {registration_->id, registration_->token})
                              : Descent::kUnknown;
  return descent == Descent::kUnknown ? (registered_nodes_ & other_nodes).empty() : descent == Descent::kConfirmed;
}

NodeSet SavedIdentity::select_predecessors(const std::optional<NodeRecord>& name_holder,
                                           const NodeSet& other_nodes) const {
  NodeSet predecessors = is_in_history(name_holder, other_nodes) ? registered_nodes_ : NodeSet();
  for (const Incarnation& incarnation : unjoined_incarnations_) {
    if (name_holder && check_descent(*name_holder, incarnation) == Descent::kConfirmed)
      predecessors.insert(incarnation.id);
  }
  return predecessors;
}

}  // namespace coblob::protocol
