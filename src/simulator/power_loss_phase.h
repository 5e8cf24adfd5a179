#pragma once

#include "simulator/fault_injector.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {

// Cuts the power of all hosts, recovers the cluster from its disks as an operator would, and checks the result.
class PowerLossPhase {
 public:
  // stop_workload returns once no operation is pending.
  PowerLossPhase(Cluster& cluster, FaultInjector& injector, RecoveryChecks& recovery,
                 std::function<void()> stop_workload)
      : cluster_(cluster), injector_(injector), recovery_(recovery), stop_workload_(std::move(stop_workload)) {}

  // The first power loss happens at once, among the faults of injector, which then end.
  void run_power_losses();

 private:
  void cut_power();
  void destroy_disks();
  // Returns those children.
  std::vector<ChildDaemon*> start_syncs_on_isolated_children();
  void recover_cluster();
  void write_keys();
  bool are_losses_known();

  Cluster& cluster_;
  Context& context_ = cluster_.context;
  Random& random_ = context_.random;
  FaultInjector& injector_;
  RecoveryChecks& recovery_;
  std::function<void()> stop_workload_;
  std::deque<Client> clients_;
  bool has_saved_files_ = false;
};

}  // namespace coblob::simulator
