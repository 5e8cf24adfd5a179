#pragma once

#include "simulator/fault_injector.h"
#include "simulator/host_control.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {

// The fault phase of Profile::kOperatorErrors. Each episode is one kind of error and the documented way back from it.
// Only an accepted loss may undo a write.
class OperatorErrorPhase {
 public:
  // stop_workload returns once the workers have stopped for ever. An accepted loss requires that.
  OperatorErrorPhase(Cluster& cluster, FaultInjector& injector, RecoveryChecks& recovery,
                     std::function<void()> stop_workload)
      : cluster_(cluster),
        context_(cluster.context),
        random_(context_.random),
        injector_(injector),
        recovery_(recovery),
        stop_workload_(std::move(stop_workload)) {}

  void run_episodes();

 private:
  using Episode = void (OperatorErrorPhase::*)();

  Episode draw_episode(bool is_last);
  void corrupt_etcd();
  bool do_all_nodes_follow_etcd();
  // Returns true once all nodes follow etcd and report full replication.
  bool repair_etcd();
  // Returns the running hosts whose logs contradict that of daemon.
  std::vector<HostIndex> find_contradicting_hosts(Daemon& daemon);
  // True if the running daemons that have kept their logs are a quorum for each pending entry of daemon, and the next.
  bool can_reach_quorum(Daemon& daemon);
  // Reports a violation if the longest log can reach a quorum.
  void force_repair(bool may_lose_commits);
  // Runs `repair-etcd --force` on host, and accepts the loss.
  void finish_forced_repair(HostIndex host, const std::vector<HostIndex>& absent_hosts, bool keeps_all_writes);
  void repair_from_outdated_file();
  // Returns the hosts of the failure domain of h0, or none unless the others can continue without them.
  std::vector<HostIndex> find_expendable_domain();
  void crash_isolated_domain();
  void declare_running_members();
  void duplicate_names();
  void damage_shard_record();
  void accept_loss_during_partition();
  void accept_loss_after_unrecorded_stops();
  void accept_loss_during_slow_recovery();
  void salvage_removed_replica();
  void declare_loss();

  ShardId draw_shard() { return context_.get_shard(random_.draw_index(context_.get_key_count())); }
  std::vector<HostIndex> draw_member_hosts(size_t count) { return get_member_hosts(cluster_, draw_shard(), count); }
  // The removed member stays responsive, but no node receives a backfill page for duration.
  void replace_slow_member(ShardId shard, Duration duration);
  // Removes the member at index, appends a spare, and lets the new members commit writes.
  void replace_member(ShardId shard, size_t index);
  void restart_hosts(const std::vector<HostIndex>& hosts);
  void silence_hosts(const std::vector<HostIndex>& hosts, Duration duration);
  void try_to_accept_loss(Duration duration);

  Cluster& cluster_;
  Context& context_;
  Random& random_;
  FaultInjector& injector_;
  RecoveryChecks& recovery_;
  std::function<void()> stop_workload_;
};

}  // namespace coblob::simulator
