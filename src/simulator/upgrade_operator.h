#pragma once

#include "simulator/fault_injector.h"

namespace coblob::simulator {

// With SimulationConfig::old_host_count, installs the next release and the earlier one again on random hosts, restarts
// their daemons, and keeps trying to finalize the upgrade, all without regard to faults.
class UpgradeOperator {
 public:
  // Installs the next release on all but old_host_count hosts.
  UpgradeOperator(Cluster& cluster, FaultInjector& injector);

  void start_upgrade();
  // Must directly precede FaultInjector::stop_faults. No daemon of the earlier release starts afterwards.
  void stop_upgrade();

 private:
  void schedule_installation();
  void schedule_finalization();

  Cluster& cluster_;
  Context& context_;
  FaultInjector& injector_;
};

}  // namespace coblob::simulator
