#pragma once

#include <deque>
#include <list>
#include <set>

#include "simulator/backfill_model.h"
#include "simulator/blocking_readers.h"
#include "simulator/delay_feedback.h"
#include "simulator/load_config.h"
#include "simulator/write_backlog.h"

namespace coblob::simulator {

// A cluster with default settings under a steady load of reads and writes. The Checker sees every operation.
//
//   LoadSimulation simulation({.node_count = 64, .trace = {"generated"}});
//   simulation.exclude_host(7);
//   simulation.get_daemon(7).get_loop().pause_now(10s);
//   const LoadReport report = simulation.run_for(5s);
class LoadSimulation {
 public:
  // Starts the nodes, writes all keys and fills the caches, and then starts the replay of the trace and the load.
  explicit LoadSimulation(LoadConfig config);

  // Returns early after a violation. A write counts in the report of the call during which it ends.
  LoadReport run_for(Duration duration);
  // Omits the reads and writes of host from later reports. Its load continues.
  void exclude_host(HostIndex host) { excluded_hosts_.insert(host); }

  MachineModel* find_machine_model() { return machines_ ? &*machines_ : nullptr; }
  BackfillModel* find_backfill_model() { return backfills_ ? &*backfills_ : nullptr; }
  TrafficMeter* find_traffic_meter() { return traffic_ ? &*traffic_ : nullptr; }
  Cluster& get_cluster() { return cluster_; }
  Daemon& get_daemon(HostIndex host) { return *cluster_.find_latest_daemon(host); }
  // Keys are named "GROUP/INDEX", and index 0 is the most popular. Member 0 is the owner.
  HostIndex get_member_host(std::string_view key, size_t member_index = 0);

 private:
  struct LoadKey {
    const LoadGroup* group = nullptr;
    uint32_t size = 0;
    HostIndex writer = 0;
    std::vector<HostIndex> readers;
    double writes_per_second = 0;
  };
  struct PendingWrite {
    HostIndex host = 0;
    KeyIndex key = 0;
    TrueTime start_time{};
  };
  struct WriteSchedule {
    double writes_per_second = 0;
    KeyIndex first_key = 0;
    std::vector<double> cumulative_weights;
  };

  void add_group(const LoadGroup& group);
  void load_keys();
  void start_traffic_meter();
  void subscribe_readers(const LoadGroup& group);
  // Gives the machine model the messages of the writes that are not simulated, for the present placement.
  void update_background_load();
  void add_background_messages(KeyIndex index, double write_rate, std::vector<CpuModel::MessageRates>& rates);
  // The reports omit these writes.
  void write_to_late_owner(KeyIndex index, double write_rate);
  void wait_for_setup_step(std::string_view step, const std::function<bool()>& is_complete);
  void schedule_write(const WriteSchedule& schedule);
  void start_write(HostIndex host, KeyIndex key);
  void finish_write(const PendingWrite& write, Status status);
  // Returns null if the host of write is excluded.
  GroupWrites* record_stall(const PendingWrite& write);
  uint64_t sum_epochs() const;

  const LoadConfig config_;
  Cluster cluster_;
  Context& context_;
  std::optional<MachineModel> machines_;
  std::optional<WriteBacklog> backlog_;  // From the start of the replay.
  std::optional<BackfillModel> backfills_;
  std::optional<TrafficMeter> traffic_;  // With machines_.
  std::optional<DelayFeedback> delay_feedback_;
  const LoadGroup pool_group_{.name = "new", .reader_count = 1, .real_mean_size = kReferenceMeanValueSize};
  std::deque<BlockingReaders> readers_;
  std::deque<Client> writers_;
  std::vector<LoadKey> keys_;
  std::vector<WriteSchedule> write_schedules_;
  std::list<PendingWrite> pending_writes_;
  std::set<HostIndex> excluded_hosts_;
  LoadReport report_;
};

}  // namespace coblob::simulator
