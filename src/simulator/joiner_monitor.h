#pragma once

#include "simulator/cluster.h"

namespace coblob::simulator {

// In a cluster with small memory, checks until the end of the simulation that
// - the members of an under-replicated shard get no value above the largest write allowance without their consent, and
// - each node counts its tombstones.
// It then replaces the frame interceptor of cluster.
void start_joiner_monitor(Cluster& cluster);

}  // namespace coblob::simulator
