#pragma once

#include <set>

#include "simulator/fault_injector.h"

namespace coblob::simulator {

// A random sequence in which etcd is restored, copied and emptied while hosts are partitioned, stop and crash.
//
// It stays just inside the limits of the guarantee: any voters may crash or get empty disks. Beside a disk from a
// backup or a `--force` that names a running node, at most a quarter of them or one of three may. It also keeps to the
// two crashes of P1, so no write may be undone.
class EtcdErrorEpisode {
 public:
  EtcdErrorEpisode(Cluster& cluster, FaultInjector& injector);

  // Requires a healthy cluster. Afterwards all hosts reach each other and one etcd, whose data may be wrong.
  void run_steps();

  bool has_declared_host() const { return has_declared_host_; }
  // True if over a quarter of the voters, or two of three, have lost their logs beside a restored or copied etcd.
  bool has_exceeded_quarter() const { return has_exceeded_quarter_; }

 private:
  using Step = void (EtcdErrorEpisode::*)();

  // The hosts on one side of the partition, and what they reach.
  struct Side {
    std::vector<HostIndex> hosts;
    std::vector<EtcdIndex> endpoints{kMainEtcd};  // Empty during an outage.
  };

  std::vector<Step> draw_steps();
  void run_step(Step step);
  void start_fork();
  void start_fork_of_drained_hosts();
  void check_etcd_log(EtcdIndex etcd);
  void end_faults();

  void take_snapshot();
  void restore_snapshot();
  void copy_etcd();
  void empty_etcd();
  void repair_etcd();
  void crash_during_repair();
  void raise_space_alarm();
  void change_etcd_access();

  void partition_hosts();
  void move_host();
  void move_crashed_hosts();
  void end_partition();
  void apply_sides();

  void drain_hosts();
  void restart_hosts();
  void start_hosts();
  void add_hosts();
  void crash_host();
  void replace_disk();
  void pause_host();
  void declare_falsely();
  void set_wrong_wall_clock();

  void add_unused_hosts(Side& side);
  // Each replacement of data is also a snapshot, so that the current data can be put back.
  void replace_etcd_data(EtcdData data, EtcdIndex etcd);
  EtcdIndex draw_etcd();
  // Returns one host, a side, or all hosts.
  std::vector<HostIndex> draw_hosts();
  // Returns null if no daemon runs.
  Daemon* draw_daemon();
  // Counts that host loses its record log. Returns false if that would exceed a limit.
  bool consume_fault_budget(HostIndex host, bool is_false_vote = false);

  Cluster& cluster_;
  Context& context_;
  Random& random_;
  FaultInjector& injector_;
  TrueTime start_time_;
  bool is_etcd_only_emptied_;  // Any number of voters may then crash beside a false vote.
  bool has_stored_votes_;      // Otherwise the limit of a false vote always holds.
  std::vector<HostIndex> hosts_;
  std::array<Side, 2> sides_;  // Without a partition, the second has no hosts.
  std::vector<EtcdData> snapshots_;
  bool has_second_etcd_ = false;
  std::set<HostIndex> forgetful_hosts_;
  bool has_false_vote_ = false;  // By a disk from a backup or by --force.
  bool has_declared_host_ = false;
  bool has_exceeded_quarter_ = false;
};

}  // namespace coblob::simulator
