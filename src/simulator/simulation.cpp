#include "simulator/simulation.h"

#include "protocol/common/check.h"
#include "protocol/runtime/context.h"
#include "simulator/child_faults.h"
#include "simulator/domain_monitor.h"
#include "simulator/durability_checks.h"
#include "simulator/fault_injector.h"
#include "simulator/isolation_monitor.h"
#include "simulator/joiner_monitor.h"
#include "simulator/lapse_monitor.h"
#include "simulator/node_fault_phase.h"
#include "simulator/object_format.h"
#include "simulator/operator_error_phase.h"
#include "simulator/power_loss_phase.h"
#include "simulator/quota_monitor.h"
#include "simulator/recovery_checks.h"
#include "simulator/redundancy_monitor.h"
#include "simulator/upgrade_operator.h"
#include "simulator/workload.h"

namespace coblob::simulator {
namespace {

constexpr Duration kOperatorDelay = 60s;

class Simulation {
 public:
  Simulation(const SimulationConfig& config, const TraceSink& trace_sink)
      : cluster_(config, trace_sink),
        context_(cluster_.context),
        workload_(cluster_),
        injector_(cluster_),
        recovery_(cluster_),
        node_faults_(cluster_, injector_, recovery_) {}

  SimulationResult run_phases() {
    const SimulationConfig& config = context_.config;
    start_isolation_monitor(cluster_);
    start_lapse_monitor(cluster_);
    start_domain_monitor(cluster_);
    start_quota_monitor(cluster_);
    start_redundancy_monitor(cluster_);
    start_joiner_monitor(cluster_);
    if (!config.has_startup_faults) recovery_.wait_for_full_replication();
    context_.rates = config.rates;
    upgrade_.start_upgrade();
    if (config.profile == Profile::kNodeFaults) {
      node_faults_.run_episodes(workload_);
    } else if (config.profile == Profile::kOperatorErrors) {
      workload_.start_workers();
      OperatorErrorPhase(cluster_, injector_, recovery_, [this] { stop_workload(); }).run_episodes();
    } else {
      workload_.start_workers();
      children_.start_children();
      injector_.start_faults();
      injector_.start_slow_sharer();
      context_.run_for(config.fault_phase_duration);
      if (config.has_power_loss) power_losses_.run_power_losses();
    }
    upgrade_.stop_upgrade();
    injector_.stop_faults();
    // Lets paused daemons handle their queued events.
    context_.run_for(1ms);
    check_recovery();
    for (Daemon* daemon : cluster_.get_running_daemons())
      context_.coverage.slow_sharer_exclusions += daemon->get_status().counters.slow_sharer_exclusions;
    for (Daemon* daemon : cluster_.get_running_daemons())
      context_.coverage.directory_transfers += daemon->get_status().counters.directory_transfers;
    for (Daemon* daemon : cluster_.get_running_daemons()) {
      const protocol::NodeCounters& counters = daemon->get_node().get_context().counters;
      context_.coverage.evicted_blobs += counters.evicted_blobs;
      context_.coverage.quota_refusals += counters.quota_refusals;
    }
    context_.coverage.simulated_milliseconds = context_.get_time() / 1ms;
    context_.coverage.events = context_.scheduler.get_event_count();
    return {config.seed, context_.get_violation(), context_.get_digest(), context_.coverage};
  }

 private:
  void stop_workload() {
    workload_.stop_workers();
    // An increment or a paged list consists of several operations.
    if (!context_.poll_until([this] { return workload_.is_idle(); }, 5 * kDefaultTimeout)) {
      context_.report_violation("missing_callback", "operations are still pending after their timeouts");
    }
  }

  // Does what an operator must do in the cases from which the cluster cannot recover by itself.
  void act_as_operator() {
    const bool may_lose_data = injector_.has_exceeded_crash_budget();
    const bool may_need_memory = context_.config.has_small_memory();
    if (!(may_lose_data || may_need_memory || injector_.has_removed_hosts() || injector_.has_lost_disks()) ||
        recovery_.poll_full_replication(kOperatorDelay))
      return;
    if (injector_.declare_lost_disks() && recovery_.poll_full_replication(kOperatorDelay)) return;
    // The cluster cannot tell a host that stays silent from a partition, so it may need a confirmation.
    const bool may_need_operator = may_lose_data || may_need_memory || !injector_.get_destroyed_hosts().empty();
    const bool has_started_voters = injector_.start_missing_voters();
    if (!may_need_operator && !has_started_voters) return recovery_.wait_for_full_replication(/*timeout=*/{});
    if (!may_need_operator || (has_started_voters && recovery_.poll_full_replication(kOperatorDelay))) return;
    stop_workload();
    recovery_.declare_destroyed(injector_.find_hosts_to_declare(), [this] { return injector_.start_missing_voters(); });
    if (recovery_.poll_full_replication(kOperatorDelay)) return;
    if (may_need_memory) {
      injector_.add_all_hosts();
      recovery_.poll_full_replication(kOperatorDelay);
    }
    if (may_lose_data && context_.config.keeps_disks)
      return recovery_.accept_data_loss(find_durable_floors(cluster_, /*has_all_disks=*/true));
    if (may_lose_data) return recovery_.accept_data_loss();
    recovery_.confirm_declarations();
  }

  void check_recovery() {
    act_as_operator();
    recovery_.wait_for_full_replication();
    stop_workload();
    workload_.finish_workers();
    workload_.check_policies();
    recovery_.check_service();
    children_.check_service();
    recovery_.check_stability();
    workload_.check_subscriptions();
    cluster_.checker.check_histories();
  }

  Cluster cluster_;
  Context& context_;
  Workload workload_;
  FaultInjector injector_;
  RecoveryChecks recovery_;
  NodeFaultPhase node_faults_;
  ChildFaults children_{cluster_};
  UpgradeOperator upgrade_{cluster_, injector_};
  PowerLossPhase power_losses_{cluster_, injector_, recovery_, [this] { stop_workload(); }};
};

}  // namespace

SimulationResult run_simulation(const SimulationConfig& config, const TraceSink& trace_sink) {
  if (trace_sink) trace_sink({}, "cluster: " + format_object(config));
  try {
    return Simulation(config, trace_sink).run_phases();
  } catch (const protocol::CheckFailure& failure) {
    return {.seed = config.seed, .violation = Violation{"check_failed", failure.what()}};
  }
}

}  // namespace coblob::simulator
