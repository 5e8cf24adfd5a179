#pragma once

#include "simulator/cluster.h"

namespace coblob::simulator {

// Checks each change of members until the simulation ends: it does not put all three replicas into one failure domain
// while the owner knows a responsive node with free memory in another. Replaces the frame interceptor of cluster.
void start_domain_monitor(Cluster& cluster);

}  // namespace coblob::simulator
