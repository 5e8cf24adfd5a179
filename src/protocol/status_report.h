#pragma once

#include "protocol/leases/lease_holder.h"
#include "protocol/metadata/metadata_subsystem.h"
#include "protocol/shards/shard_table.h"

namespace coblob::protocol {

// Returns the parts of NodeStatus that describe nodes, shards and replicas.
NodeStatus build_status_report(const Context& context, ShardTable& table, const LeaseHolder& leases,
                               const RoundMonitor& monitor, StatusDetail detail);

// Sets quorum and wait_reason of status.
void add_quorum_status(const Context& context, MetadataSubsystem& metadata, const NodeSet& missing_voters,
                       NodeStatus& status);

}  // namespace coblob::protocol
