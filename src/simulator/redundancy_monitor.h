#pragma once

#include "simulator/cluster.h"

namespace coblob::simulator {

// Checks until the end of the simulation that
// - each working disk of a fully replicated shard has its acknowledged durable writes,
// - no full replication has fewer members with persistence than the previous one, unless one of those has ended, and
// - no node with the only available copy of a shard reports that it is safe to stop.
void start_redundancy_monitor(Cluster& cluster);

}  // namespace coblob::simulator
