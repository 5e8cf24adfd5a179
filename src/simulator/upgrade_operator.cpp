#include "simulator/upgrade_operator.h"

namespace coblob::simulator {

UpgradeOperator::UpgradeOperator(Cluster& cluster, FaultInjector& injector)
    : cluster_(cluster), context_(cluster.context), injector_(injector) {
  const SimulationConfig& config = context_.config;
  if (config.old_host_count == 0) return;
  for (HostIndex host = 0; host < config.max_host_count; ++host) cluster.install_release(host, kNextRelease);
  for (uint32_t count = 0; count < config.old_host_count; ++count)
    cluster.install_release(context_.random.draw_index(config.initial_host_count), kEarlierRelease);
  for (const HostIndex host : cluster.get_child_hosts())
    cluster.install_release(host, context_.random.draw_element({kEarlierRelease, kNextRelease}));
}

void UpgradeOperator::start_upgrade() {
  if (context_.config.old_host_count == 0) return;
  schedule_installation();
  schedule_finalization();
}

void UpgradeOperator::stop_upgrade() {
  if (context_.config.old_host_count == 0) return;
  for (HostIndex host = 0; host < context_.config.max_host_count; ++host) cluster_.install_release(host, kNextRelease);
}

void UpgradeOperator::schedule_installation() {
  context_.scheduler.schedule_action(context_.random.draw_duration({}, 1s), [this] {
    if (context_.has_stopped_faults) return;
    std::vector<Daemon*> daemons = cluster_.get_running_daemons();
    const bool is_rollback = context_.random.draw_bool(0.2);
    std::erase_if(daemons, [&](Daemon* daemon) { return (daemon->get_release() == kEarlierRelease) == is_rollback; });
    if (!daemons.empty()) {
      Daemon& daemon = *context_.random.draw_element(daemons);
      cluster_.install_release(daemon.get_host(), is_rollback ? kEarlierRelease : kNextRelease);
      // The episodes of that profile restart the daemons themselves.
      if (context_.config.profile != Profile::kOperatorErrors && !daemon.has_stop_signal)
        injector_.inject_fault(FaultKind::kDrain, daemon, context_.random.draw_skewed_duration(500ms));
    }
    schedule_installation();
  });
}

void UpgradeOperator::schedule_finalization() {
  context_.scheduler.schedule_action(context_.random.draw_skewed_duration(1s), [this] {
    if (context_.has_stopped_faults) return;
    if (const std::vector<Daemon*> daemons = cluster_.get_running_daemons(); !daemons.empty()) {
      Daemon& daemon = *context_.random.draw_element(daemons);
      daemon.get_loop().post_handler([&daemon](Time now) { std::ignore = daemon.get_node().finalize_upgrade(now); });
    }
    schedule_finalization();
  });
}

}  // namespace coblob::simulator
