#pragma once

#include "simulator/cluster.h"

namespace coblob::simulator {

// Starts the cache-only nodes of a seed, and lets them fail independently of the faults of the storage nodes.
class ChildFaults {
 public:
  explicit ChildFaults(Cluster& cluster) : cluster_(cluster), context_(cluster.context) {}

  // The faults end with those of the FaultInjector.
  void start_children();
  // Call it when the cluster is healthy and idle. Each child must then write, read, and keep a copy.
  void check_service();

 private:
  void schedule_fault();
  void inject_fault(ChildDaemon& child);
  void check_service(HostIndex host);

  Cluster& cluster_;
  Context& context_;
};

}  // namespace coblob::simulator
