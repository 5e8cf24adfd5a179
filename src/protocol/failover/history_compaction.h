// Bounds the history of a shard whose joiners keep ending before their backfill does.
#pragma once

#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Merges adjacent memberships of a long history that differ only in incarnations that have ended. The result has
// kNoNode in place of those, so a recovery needs the answer of a node that was a member throughout.
void compact_history(const Context& context, ShardRecord& record);

}  // namespace coblob::protocol
