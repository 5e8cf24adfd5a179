#pragma once

#include "simulator/client.h"

namespace coblob::simulator {

// The checks of progress, for a cluster without faults. Each call runs the simulation until it has its answer.
class RecoveryChecks {
 public:
  static constexpr Duration kRecoveryTimeout = 60s;

  explicit RecoveryChecks(Cluster& cluster);

  // Returns true once every node reports full replication, or false after timeout.
  bool poll_full_replication(Duration timeout);
  // Reports a violation unless every node reports full replication within timeout.
  void wait_for_full_replication(Duration timeout = kRecoveryTimeout);
  // True if any daemon has one.
  bool has_quorum_lease();
  // Uses --force only if the command fails without it, and no daemon has a quorum lease.
  // A forced declaration can let an entry take effect that adds a voter. If it then does not end, the operator calls
  // start_missing_voters, and repeats it if that returns true.
  void declare_destroyed(const std::vector<HostIndex>& hosts, const std::function<bool()>& start_missing_voters = {});
  // Checks that lost shards answer data_lost, and accepts their loss as an operator would.
  // The salvage must keep the states of retained_floors, or newer ones. The default for operator_daemon is a random
  // one. It returns once is_finished, whose default is full replication.
  void accept_data_loss(const std::map<KeyIndex, VersionFloor>& retained_floors = {}, Daemon* operator_daemon = nullptr,
                        const std::function<bool()>& is_finished = nullptr);
  // Accepts the loss if each lost shard had two members that are both declared destroyed. No write may be undone.
  void confirm_declarations();
  // Starts conditional writes of key on several hosts, of which at most one can succeed, and returns at once.
  void start_competing_writes(KeyIndex key);
  // Returns a read of each key, which must be answered.
  std::vector<ReadOutcome> read_all_keys();
  // Checks that degraded nodes are readmitted, and that the records then stop changing.
  void check_stability();
  // Checks that expiries were applied, reads are cached, writes succeed, and deletes free all memory.
  void check_service();

 private:
  bool is_fully_replicated();
  void repeat_loss_acceptance(Daemon& daemon, const std::function<bool()>& is_finished = nullptr);
  Daemon& draw_daemon();
  ReadOutcome read_key(const Daemon& daemon, const ClientRead& request);
  void write_key(const ClientWrite& request);
  void delete_present_keys();
  void require_answer(std::string_view operation, KeyIndex key, Status status);
  void check_expiry(KeyIndex key);
  void check_caching();
  void check_memory_release();

  Cluster& cluster_;
  Context& context_;
  std::vector<Client> clients_;
};

}  // namespace coblob::simulator
