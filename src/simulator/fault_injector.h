#pragma once

#include "simulator/cluster.h"

namespace coblob::simulator {

// Injects random faults, and restarts the daemons that end.
//
// Unless the profile is kExcessCrashes, it keeps to the assumption of P1: at most two crashes or lost saved files until
// the cluster reports full replication again.
class FaultInjector {
 public:
  explicit FaultInjector(Cluster& cluster);

  // Injects config.fault_kinds at random times until stop_faults.
  void start_faults();
  // Applies config.slow_sharer_delay to one host for at least half of the fault phase.
  void start_slow_sharer();
  // Injects one fault at or around daemon.
  void inject_fault(FaultKind kind, Daemon& daemon, Duration duration);
  // Prefers the owners and members of shards. Returns null if no daemon runs.
  Daemon* draw_daemon();
  // Ends all faults, and restarts every host that has not left the cluster.
  void stop_faults();
  // Adds capacity, as an operator does when no node has room for a replica.
  void add_all_hosts();
  void add_host(HostIndex host) { hosts_[host].is_in_cluster = true; }
  // Unless a daemon has a quorum lease, adds the hosts of the voters that do not answer. Returns true if there are any.
  bool start_missing_voters();
  // Returns the former disk of host, which has no running daemon.
  Disk empty_disk(HostIndex host);
  // If the voters lack a majority that has kept its disks, confirms for the others as an operator must.
  // Returns true in that case.
  bool declare_lost_disks();
  bool has_lost_disks() const;
  // Returns the destroyed hosts. If there are any, it adds the running voters that are missing for a lost disk, because
  // a quorum then needs one declaration of both.
  std::vector<HostIndex> find_hosts_to_declare();

  // Counts a crash or a lost saved file. Returns false if the profile permits no further one now.
  bool consume_crash_budget();
  // True if there were more crashes than P1 permits.
  bool has_exceeded_crash_budget() const { return has_exceeded_crash_budget_; }
  bool has_removed_hosts() const;
  // Returns the hosts that have left the cluster without recording that in etcd.
  std::vector<HostIndex> get_destroyed_hosts() const;
  // While this is false, no daemon is restarted.
  void set_supervision(bool is_supervising) { is_supervising_ = is_supervising; }

 private:
  struct HostPlan {
    bool is_in_cluster = false;
    Duration remaining_downtime{};  // Counts down once the daemon has ended.
    bool has_lost_disk = false;
  };

  bool has_any_quorum_lease();
  ShardId draw_shard() { return context_.get_shard(random_.draw_index(context_.get_key_count())); }
  void pause_daemon(Daemon& daemon, Duration duration);
  void fail_state_disk(Daemon& daemon, Duration duration);
  void crash_daemon(Daemon& daemon, Duration downtime);
  void drain_daemon(Daemon& daemon, Duration downtime);
  void repeat_during_backfill(FaultKind kind, const Daemon& daemon, Duration duration);
  void partition_hosts(Duration duration);
  void disturb_links(FaultKind kind, HostIndex host, Duration duration);
  void limit_bandwidth(HostIndex host, Duration duration);
  void filter_messages(HostIndex host, Duration duration);
  std::optional<protocol::ShardRecord> draw_takeover(ShardId shard, Daemon& owner);
  void force_takeover(ShardId shard, Daemon& owner);
  void skip_term(Daemon& owner, Duration duration);
  void spread_skipped_term(const protocol::ShardUpdate& update, Daemon& owner, Duration duration);
  void change_grantors(Daemon& daemon, TrueTime end_time);
  void take_over_unnoticed(Duration duration);
  void start_handovers(Daemon& daemon, Duration duration);
  // The owner stays a member with at least handover_probability.
  void promote_backup(ShardId shard, double handover_probability);
  void depose_during_backfill(Duration duration);
  void add_filter(const MessageFilter& filter);
  TypeMask draw_type_mask();
  void lose_messages(const TypeMask& type_mask, const Daemon& daemon, Duration duration);
  void accept_loss(Daemon& daemon);
  bool has_declared_last_holder() const;
  void declare_falsely(Daemon& daemon, Duration duration);
  void start_metadata_outage(HostIndex host, Duration duration);
  void remove_host(Daemon& daemon);
  void supervise_hosts();
  void restart_host(HostIndex host);

  Cluster& cluster_;
  Context& context_;
  Random& random_;
  std::vector<HostPlan> hosts_;
  uint32_t recent_crash_count_ = 0;
  bool has_exceeded_crash_budget_ = false;
  std::optional<HostIndex> declared_host_;  // Of the false declaration.
  bool is_supervising_ = true;
  bool is_stopped_ = false;
};

}  // namespace coblob::simulator
