#pragma once

#include "simulator/fault_injector.h"
#include "simulator/recovery_checks.h"
#include "simulator/workload.h"

namespace coblob::simulator {

// The fault phase of Profile::kNodeFaults. One or two nodes fail at a time. On the other nodes, every operation must
// succeed in bounded time (P7), and the leases of shards with healthy owners must never expire (P6).
class NodeFaultPhase {
 public:
  NodeFaultPhase(Cluster& cluster, FaultInjector& injector, RecoveryChecks& recovery);

  // Starts workload and runs the simulation for at least config.fault_phase_duration.
  void run_episodes(Workload& workload);

 private:
  void run_episode();
  void run_with_lease_checks(Duration duration);
  void check_leases(ShardId shard);
  void check_latency(HostIndex host, KeyIndex key, TrueTime start_time, Status status);
  bool is_healthy_since(HostIndex host, TrueTime start) const {
    return host < recovery_times_.size() && recovery_times_[host] <= start;
  }

  Cluster& cluster_;
  Context& context_;
  FaultInjector& injector_;
  RecoveryChecks& recovery_;
  std::vector<TrueTime> recovery_times_;  // The end of each host's last fault.
};

}  // namespace coblob::simulator
