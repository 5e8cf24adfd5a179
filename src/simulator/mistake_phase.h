#pragma once

#include "simulator/fault_injector.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {

// The fault phase of Profile::kOperatorMistakes. Each episode is one mistake and the documented way back from it.
// Only a loss that is accepted after three crashes may undo a write.
class MistakePhase {
 public:
  MistakePhase(Cluster& cluster, FaultInjector& injector, RecoveryChecks& recovery)
      : cluster_(cluster),
        context_(cluster.context),
        random_(context_.random),
        injector_(injector),
        recovery_(recovery) {}

  void run_episodes(const std::function<void()>& stop_workload);

 private:
  void duplicate_names();
  void damage_shard_record();
  void regress_etcd();
  // Returns the data that etcd had.
  MetadataStore::Data restart_etcd(MetadataStore::Data data, bool is_wrong);
  void stop_foreign_daemons();
  void restore_records(const std::vector<bool>& has_current_file);
  void accept_loss_after_restore(const std::function<void()>& stop_workload);
  void restore_outdated_file(const std::function<void()>& stop_workload);
  void accept_loss_during_partition();
  void accept_loss_after_unrecorded_stops();
  void accept_loss_during_slow_recovery();
  void salvage_removed_replica(const std::function<void()>& stop_workload);
  void declare_loss(const std::function<void()>& stop_workload);

  ShardId draw_shard() { return context_.get_shard(random_.draw_index(context_.get_key_count())); }
  // These return the hosts of the first count members of a shard.
  std::vector<HostIndex> get_member_hosts(ShardId shard, size_t count);
  std::vector<HostIndex> draw_member_hosts(size_t count) { return get_member_hosts(draw_shard(), count); }
  // The removed member stays responsive, but no node receives a backfill page for duration.
  void replace_slow_member(ShardId shard, Duration duration);
  // Removes the member at index, appends a spare, and lets the new members commit writes.
  void replace_member(ShardId shard, size_t index);
  void restart_hosts(const std::vector<HostIndex>& hosts);
  void silence_hosts(const std::vector<HostIndex>& hosts, Duration duration);
  void try_to_accept_loss(Duration duration);
  void stop_hosts(const std::vector<HostIndex>& hosts);
  void start_stopped_hosts();
  std::vector<HostIndex> get_running_hosts();

  Cluster& cluster_;
  Context& context_;
  Random& random_;
  FaultInjector& injector_;
  RecoveryChecks& recovery_;
  bool has_restore_reported_loss_ = false;
};

}  // namespace coblob::simulator
