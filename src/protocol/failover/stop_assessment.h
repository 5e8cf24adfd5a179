#pragma once

#include "protocol/shards/shard_table.h"

namespace coblob::protocol {

// Sets is_safe_to_stop and stop_consequence of status, whose record_problem must be set.
void assess_stop(const Context& context, ShardTable& table, bool has_saved_state, NodeStatus& status);
// Sets failure_domains in the same way.
void assess_domain_restarts(const Context& context, NodeStatus& status);

}  // namespace coblob::protocol
