#pragma once

#include "bench/workload.h"

namespace coblob::bench {

// The [memory] budgets of each node for a workload, in bytes.
struct MemoryPlan {
  uint64_t replicas = 0;
  uint64_t cache = 0;
  uint64_t staging = 0;
  uint64_t pins = 0;
  uint64_t expected_use = 0;  // The mean over the nodes without a fault. Memory is committed as it is used.
  uint64_t expected_cache_node_use = 0;

  uint64_t get_total() const { return replicas + cache + staging + pins; }
};

// The replica budget allows for uneven placement and for the failure of two nodes, or of all that the faults stop.
MemoryPlan plan_memory(const Workload& workload);

}  // namespace coblob::bench
