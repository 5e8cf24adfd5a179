// When a voter that has drained completely may give up its vote, and when it may then exit.
#pragma once

#include "protocol/quorum/record_log.h"

namespace coblob::protocol {

// Returns the voters at the newest position whose record has the state kDraining.
NodeSet find_draining_voters(const RecordLog& log);

// True if kMinVoterCount other voters remain, also if any others decide the same concurrently. Only those count that
// have not started to drain before node, so the last ones to start always remain. The state of node must be kDraining.
bool can_leave_voters(const RecordLog& log, const NodeRecord& node);

// True if the last change of the record of node has taken effect, but no entry in log says so.
bool has_unrecorded_effect(const RecordLog& log, const NodeRecord& node);

}  // namespace coblob::protocol
