// The earlier incarnations of a node name. A restored or emptied etcd gives out used node IDs, so only they tell
// whether a saved state belongs to the history that the records describe.
#pragma once

#include <optional>

#include "protocol/format/records.h"
#include "protocol/format/saved_state.h"

namespace coblob::protocol {

enum class Descent : uint8_t {
  kConfirmed,
  kUnknown,  // The incarnation has no token, or is older than those of which the record lists all.
  kRefuted,  // The incarnation registered in another history of etcd, or never did.
};

// Returns the known incarnations of record.name, oldest first. The last is record's own.
std::vector<Incarnation> get_lineage(const NodeRecord& record);

// Returns NodeRecord::ancestors for the successor of record: the newest incarnations, and those in named_nodes.
std::vector<Incarnation> select_ancestors(const NodeRecord& record, const NodeSet& named_nodes);

// Returns whether record is that of incarnation or of one of its successors.
Descent check_descent(const NodeRecord& record, const Incarnation& incarnation);

// Returns the last record of node_name that state knows to be its own and stored. A file of format version 1 has none.
std::optional<NodeRecord> find_registration(const SavedState& state, const std::string& node_name);

}  // namespace coblob::protocol
