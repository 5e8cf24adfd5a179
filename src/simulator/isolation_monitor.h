#pragma once

#include "simulator/cluster.h"

namespace coblob::simulator {

// Checks P4 periodically until the simulation ends: a node that has had no path to or from a shard's owner for a whole
// lease, not even through other nodes, has no readable entry of that shard. Nor has an owner that has been isolated
// for both leases.
void start_isolation_monitor(Cluster& cluster);

}  // namespace coblob::simulator
