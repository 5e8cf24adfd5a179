#pragma once

#include "simulator/cluster.h"

namespace coblob::simulator {

// Reports quota_overshoot if the committed blobs of a policy grow beyond its quota, under any fault.
void start_quota_monitor(Cluster& cluster);

}  // namespace coblob::simulator
