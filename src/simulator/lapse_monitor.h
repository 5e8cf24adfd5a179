#pragma once

#include "simulator/cluster.h"

namespace coblob::simulator {

// Checks periodically until the simulation ends that a lease and a proof of its lapse never coexist: at no instant at
// which a node or its workers had a lease has a peer proved a lapse, or could enough grantors have attested to one.
void start_lapse_monitor(Cluster& cluster);

}  // namespace coblob::simulator
