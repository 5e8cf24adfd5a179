#include "simulator/simulation.h"

#include "simulator/fault_injector.h"
#include "simulator/isolation_monitor.h"
#include "simulator/object_format.h"
#include "simulator/recovery_checks.h"
#include "simulator/workload.h"

namespace coblob::simulator {
namespace {

// The bound of P7 with the default leases.
constexpr Duration kMaxOperationLatency = 2s;

constexpr Duration kOperatorDelay = 60s;

class Simulation {
 public:
  Simulation(const SimulationConfig& config, const TraceSink& trace_sink)
      : cluster_(config, trace_sink),
        context_(cluster_.context),
        workload_(cluster_),
        injector_(cluster_),
        recovery_(cluster_),
        healthy_since_(config.initial_host_count) {}

  SimulationResult run_phases() {
    const SimulationConfig& config = context_.config;
    start_isolation_monitor(cluster_);
    if (!config.has_startup_faults) recovery_.wait_for_full_replication();
    context_.rates = config.rates;
    if (config.profile == Profile::kNodeFaults) {
      run_node_faults();
    } else {
      workload_.start_workers();
      injector_.start_faults();
      context_.run_for(config.fault_phase_duration);
    }
    injector_.stop_faults();
    check_recovery();
    context_.coverage.simulated_milliseconds = context_.get_time() / 1ms;
    context_.coverage.events = context_.scheduler.get_event_count();
    return {config.seed, context_.get_violation(), context_.get_digest(), context_.coverage};
  }

 private:
  void run_node_faults() {
    context_.run_for(1s);
    workload_.set_observer(std::bind_front(&Simulation::check_latency, this));
    workload_.start_workers();
    const TrueTime end_time = context_.get_time() + context_.config.fault_phase_duration;
    while (context_.get_time() < end_time && !context_.get_violation()) run_node_fault_episode();
  }

  // One or two nodes fail at nearly the same time, for longer than an operation may take.
  void run_node_fault_episode() {
    Random& random = context_.random;
    context_.run_for(random.draw_duration({}, 500ms));
    const Duration duration = random.draw_duration({}, kMaxOperationLatency * 2);
    for (uint32_t count = random.draw_integer(1, 2); count > 0; --count) {
      Daemon& daemon = *injector_.draw_daemon();
      healthy_since_[daemon.get_host()] = TrueTime::max();
      injector_.inject_fault(random.draw_element({FaultKind::kPause, FaultKind::kCrash, FaultKind::kIsolation}), daemon,
                             duration);
      context_.run_for(random.draw_skewed_duration(500ms));
    }
    context_.run_for(duration + kMaxOperationLatency);
    recovery_.wait_for_full_replication();
    for (TrueTime& time : healthy_since_) time = std::min(time, context_.get_time());
  }

  void check_latency(HostIndex host, KeyIndex key, TrueTime start_time, Status status) {
    const Duration latency = context_.get_time() - start_time;
    const bool is_decided = is_answered(status) || status == Status::kVersionMismatch;
    const bool is_healthy = host < healthy_since_.size() && start_time >= healthy_since_[host];
    if (!is_healthy || (is_decided && latency <= kMaxOperationLatency)) return;
    context_.report_violation("unbounded_delay", "an operation on key={:?} from healthy h{} ended as {} after {:.3f} s",
                              context_.config.keys[key], host, get_status_name(status), to_seconds(latency));
  }

  void stop_workload() {
    workload_.stop_workers();
    // An increment or a paged list consists of several operations.
    if (!context_.poll_until([this] { return workload_.is_idle(); }, 5 * kDefaultTimeout)) {
      context_.report_violation("missing_callback", "operations are still pending after their timeouts");
    }
  }

  void check_recovery() {
    // The cluster cannot tell a host that stays silent from a partition, so it may need the operator's confirmation.
    const bool may_lose_data = injector_.has_exceeded_crash_budget();
    if ((may_lose_data || injector_.has_destroyed_host()) && !recovery_.poll_full_replication(kOperatorDelay)) {
      stop_workload();
      recovery_.accept_data_loss(may_lose_data);
    }
    recovery_.wait_for_full_replication();
    stop_workload();
    recovery_.check_service();
    cluster_.checker.check_histories();
  }

  Cluster cluster_;
  Context& context_;
  Workload workload_;
  FaultInjector injector_;
  RecoveryChecks recovery_;
  std::vector<TrueTime> healthy_since_;
};

}  // namespace

SimulationResult run_simulation(const SimulationConfig& config, const TraceSink& trace_sink) {
  if (trace_sink) trace_sink({}, "cluster: " + format_object(config));
  return Simulation(config, trace_sink).run_phases();
}

}  // namespace coblob::simulator
