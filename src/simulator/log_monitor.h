#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>

#include "protocol/quorum/record_log.h"
#include "simulator/context.h"

namespace coblob::simulator {

class Cluster;
class Daemon;

// The last record of a shard that has taken effect on any node.
struct ShardAssignment {
  protocol::ShardUpdate update;
  std::vector<NodeId> members;  // The owner is first. Empty until the cluster is created.
  TrueTime ownership_start{};
  TrueTime membership_start{};

  Epoch get_epoch() const { return update.record.epoch; }
};

// Follows the entries that take effect on any node, and checks the guarantee of the record log: they form one sequence,
// a quorum has held each of them, nodes act only on their records, and only a recent voter serves.
class LogMonitor {
 public:
  explicit LogMonitor(Cluster& cluster);

  // Must run after daemon has handled a frame, and before its frames are sent.
  void observe_daemon(Daemon& daemon);
  // Compares the shard records and the leases of all daemons with the effective entries.
  void check_daemons();
  // Lets the entries of log take effect for which a quorum has been observed. Returns true if those are all.
  bool apply_confirmed_entries(const protocol::RecordLog& log);
  // Lets all entries of log take effect, although no daemon may hold them. log must contain the effective entries.
  void assume_quorum(const protocol::RecordLog& log);
  // Forgets the effective entries that log lacks, before a forced repair from it.
  void discard_missing_entries(const protocol::RecordLog& log);
  // The daemons on host belong to another cluster.
  void ignore_host(HostIndex host) { ignored_hosts_.insert(host); }

  // Has no pending entries.
  const protocol::RecordLog& get_log() const { return log_; }
  const protocol::VoterSet& get_voters() const { return log_.get_voters_after(log_.get_effective_position().index); }
  // Returns the voters of each position that has been the effective one at some time from start to end.
  std::vector<protocol::NodeSet> get_voters_since(TrueTime start, TrueTime end = TrueTime::max()) const;
  const ShardAssignment& get_assignment(ShardId shard) const { return assignments_[shard]; }
  const std::vector<ShardAssignment>& get_assignments() const { return assignments_; }
  TrueTime get_last_record_change() const { return last_record_change_; }

 private:
  void record_holder(Daemon& daemon, const protocol::RecordLog& log);
  // Returns false if the daemon's log contradicts the effective entries.
  bool check_branch(const Daemon& daemon, const protocol::RecordLog& log);
  bool has_observed_quorum(const protocol::RecordLog& log, uint64_t index) const;
  MetadataItem get_node_item(const std::string& name) const;
  // Requires that the entry with index directly follows the effective ones.
  void apply_entry(const protocol::RecordLog& log, uint64_t index, TrueTime effect_time);
  void apply_record(const MetadataItem& item);
  void apply_deletion(const MetadataItem& previous);
  void check_holders(const protocol::ShardUpdate& update);
  void apply_node_record(const protocol::NodeRecord& node);
  void apply_shard_record(const protocol::ShardUpdate& update);
  void check_accepted_loss(const protocol::ShardUpdate& previous);
  void check_stored_votes(Daemon& daemon);
  void check_shard_records(Daemon& daemon);

  Cluster& cluster_;
  Context& context_;
  protocol::RecordLog log_;
  std::vector<uint64_t> entry_ids_{0};  // By index.
  // By entry ID, for the entries that have not taken effect.
  absl::flat_hash_map<uint64_t, std::vector<const Daemon*>> holders_;
  std::set<std::pair<uint64_t, const Daemon*>> blank_holders_;  // Of repairs, with the entry ID.
  std::vector<protocol::RecordPositions> observed_positions_;   // By DaemonIndex.
  std::multimap<TrueTime, protocol::NodeSet> voter_history_;    // By the time from which they were the voters.
  std::vector<ShardAssignment> assignments_;
  std::map<std::pair<ShardId, Epoch>, std::vector<protocol::ShardMember>> effective_members_;
  std::map<NodeId, protocol::NodeRecord> registrations_;
  protocol::NodeSet deleted_nodes_;
  TrueTime last_record_change_{};
  std::set<HostIndex> ignored_hosts_;
};

}  // namespace coblob::simulator
