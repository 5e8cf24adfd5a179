// Decides which pending entries of a record log have taken effect, from the daemons that hold them.
#pragma once

#include <map>

#include "protocol/quorum/record_log.h"

namespace coblob::protocol {

// For each daemon, the index of the last entry of the counting node's log that it has confirmed.
using ConfirmedIndexes = std::map<NodeId, uint64_t>;

// Returns the index up to which each entry has taken effect or has a quorum.
uint64_t find_quorum_index(const RecordLog& log, const ConfirmedIndexes& confirmed_indexes);

// True if all entries up to index take effect once holders have confirmed index.
bool has_quorum(const RecordLog& log, uint64_t index, const NodeSet& holders);

// Returns the voters for which neither one of daemons nor an operator confirms. They are among the voters of the first
// entry that daemons cannot make take effect, or else among the newest voters. A successor that has lost the votes
// counts, unless there are so many of those that the other voters are no majority.
NodeSet find_missing_voters(const RecordLog& log, const NodeSet& daemons);

}  // namespace coblob::protocol
