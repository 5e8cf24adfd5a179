#include "simulator/power_loss_phase.h"

#include "simulator/durability_checks.h"
#include "simulator/host_control.h"

namespace coblob::simulator {

void PowerLossPhase::run_power_losses() {
  const bool may_destroy_disks = !context_.config.keeps_disks && recovery_.poll_full_replication({});
  cut_power();
  if (may_destroy_disks) destroy_disks();
  injector_.stop_faults();
  const std::vector<ChildDaemon*> isolated_children = start_syncs_on_isolated_children();
  recover_cluster();
  for (ChildDaemon* child : isolated_children) child->isolation_end = context_.get_time();
  if (context_.get_violation() || random_.draw_bool(0.5)) return;
  write_keys();
  cut_power();
  recover_cluster();
}

void PowerLossPhase::cut_power() {
  context_.write_trace("cluster: all hosts lose power");
  ++context_.coverage.power_losses;
  // A host that was leaving the cluster has not finished its drain.
  for (const HostIndex host : get_running_hosts(cluster_)) injector_.add_host(host);
  crash_hosts(cluster_, get_running_hosts(cluster_), CrashKind::kHost);
  for (HostIndex host = 0; host < context_.config.max_host_count; ++host) {
    cluster_.get_disk(host).log.lose_power(random_);
    has_saved_files_ = has_saved_files_ || cluster_.has_saved_file(host);
  }
}

// A child that reaches a parent during the recovery gets data_lost before the loss is accepted.
std::vector<ChildDaemon*> PowerLossPhase::start_syncs_on_isolated_children() {
  constexpr Duration kTimeout = 1h;
  std::vector<ChildDaemon*> children;
  for (const HostIndex host : cluster_.get_child_hosts()) {
    ChildDaemon* child = cluster_.find_latest_child(host);
    if (!child->is_running() || random_.draw_bool(0.5)) continue;
    child->isolation_end = context_.get_time() + kTimeout;
    clients_.emplace_back(cluster_, host).sync_writes(kTimeout, [](const ListOutcome& /*outcome*/) {});
    children.push_back(child);
  }
  return children;
}

// Each shard has three counted members.
void PowerLossPhase::destroy_disks() {
  for (int count = random_.draw_integer(0, 2); count > 0; --count) {
    const HostIndex host = random_.draw_index(context_.config.initial_host_count);
    context_.write_trace("cluster: h{} loses its disk", host);
    injector_.empty_disk(host);
  }
}

bool PowerLossPhase::are_losses_known() {
  const std::vector<Daemon*> daemons = cluster_.get_running_daemons();
  return !daemons.empty() && std::ranges::all_of(daemons, [](Daemon* daemon) {
    const protocol::NodeStatus status = daemon->get_status();
    return status.quorum.has_quorum_lease && status.awaited_nodes.empty() &&
           status.lost_shard_count == status.under_replicated_shard_count;
  });
}

void PowerLossPhase::recover_cluster() {
  // The power can also fail during the start.
  for (int count = random_.draw_element({0, 0, 1, 2}); count > 0; --count) {
    context_.run_for(random_.draw_skewed_duration(4s));
    cut_power();
  }
  // The workers must get no older value meanwhile.
  context_.run_for(random_.draw_duration(1s, 5s));
  stop_workload_();
  if (!context_.poll_until([this] { return are_losses_known(); }, 10s)) {
    injector_.start_missing_voters();
    context_.run_for(10s);
    injector_.declare_lost_disks();
    recovery_.declare_destroyed(injector_.find_hosts_to_declare(), [this] { return injector_.start_missing_voters(); });
  }
  // A shard counts as lost only until its next owner or member.
  TrueTime known_time = context_.get_time();
  const auto is_stable = [&] {
    if (!are_losses_known()) known_time = context_.get_time();
    return context_.get_time() > std::max(known_time, cluster_.get_last_record_change()) + 1s;
  };
  context_.poll_until(is_stable, RecoveryChecks::kRecoveryTimeout);
  if (context_.get_violation()) return;

  const PrefixCheck prefix_check(cluster_);
  context_.rates.max_disk_delay = random_.draw_element<Duration>({1ms, 300ms});
  const auto is_serving = [this] {
    return std::ranges::all_of(cluster_.get_running_daemons(),
                               [](Daemon* daemon) { return daemon->get_status().lost_shard_count == 0; });
  };
  recovery_.accept_data_loss(find_durable_floors(cluster_, context_.config.keeps_disks), nullptr, is_serving);
  const std::vector<ReadOutcome> outcomes = recovery_.read_all_keys();
  // A saved file can have a joiner's writes after a gap.
  if (!has_saved_files_) prefix_check.check_prefixes(outcomes);
  context_.rates.max_disk_delay = FaultRates().max_disk_delay;
}

// The disks may not have the result of the salvage yet.
void PowerLossPhase::write_keys() {
  for (int count = random_.draw_element({0, 1, 10}); count > 0; --count) {
    Client& client = clients_.emplace_back(cluster_, random_.draw_element(get_running_hosts(cluster_)));
    const ClientWrite request{.key = random_.draw_integer(kCounterKeyCount, context_.get_key_count() - 1),
                              .value_size = random_.draw_bool(0.7) ? std::optional(16U) : std::nullopt,
                              .is_durable = random_.draw_bool(0.5)};
    client.write_key(request, [](const WriteOutcome& /*outcome*/) {});
    context_.run_for(random_.draw_skewed_duration(2s));
  }
}

}  // namespace coblob::simulator
