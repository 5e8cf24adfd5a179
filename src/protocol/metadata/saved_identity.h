#pragma once

#include <optional>

#include "protocol/format/records.h"
#include "protocol/format/saved_state.h"

namespace coblob::protocol {

// Returns the entry of SavedState::records for a registration whose outcome is unknown. It requires nothing of etcd.
MetadataItem encode_proposed_record(const NodeRecord& record);

// Decides for which incarnations a saved state may answer. A recovery takes the lack of a log as proof that they had
// none, so a state must never answer for another incarnation with the same ID.
class SavedIdentity {
 public:
  SavedIdentity(const SavedState& state, const std::string& node_name);

  // The last registration that the state knows to have succeeded. A file of format version 1 has none.
  const std::optional<NodeRecord>& get_registration() const { return registration_; }

  // True if the state belongs to a cluster, and its registration may be part of the history in which name_holder is the
  // record of this name and other names have had other_nodes.
  bool is_in_history(const std::optional<NodeRecord>& name_holder, const NodeSet& other_nodes) const;
  // Returns the incarnations of that history that the state answers for.
  NodeSet select_predecessors(const std::optional<NodeRecord>& name_holder, const NodeSet& other_nodes) const;

 private:
  bool has_cluster_;
  std::optional<NodeRecord> registration_;
  NodeSet registered_nodes_;  // The incarnations up to registration_.
  // These never joined a cluster, and so had no data. Each counts only if etcd lists it.
  std::vector<Incarnation> unjoined_incarnations_;
};

}  // namespace coblob::protocol
