#pragma once

#include "protocol/common/write_wait.h"
#include "protocol/messaging/router.h"
#include "protocol/replication/replica.h"

namespace coblob::protocol {

// The owner's view of its backups for one term: sends them the log and tracks their ownership leases.
class Replicator {
 public:
  Replicator(Context& context, Router& router, ShardId shard, Replica& replica);

  Replicator(const Replicator&) = delete;
  Replicator& operator=(const Replicator&) = delete;
  ~Replicator() { release_windows(); }

  // Adopts the members of the current record.
  void start_epoch();
  // True if the windows of all backups have room, and the congestion controller allows another entry.
  bool has_window() const;
  // Returns the backups whose windows have no room.
  NodeSet find_full_backups() const;
  // Charges the replica's last entry to both.
  void record_new_entry();
  // Reports that a write has waited this long for them.
  void record_wait(Duration wait) const;
  void send_new_entries();
  void handle_reply(NodeId sender, const AppendReply& reply);
  void handle_refusal(NodeId sender);
  void run_timers();
  void visit_oldest_waits(WriteWaitVisitor visit) const;

  // Returns the highest index that all members hold and that three nodes have held.
  uint64_t get_committable_index() const;
  // Sends the commit index to the backups, also without new entries, until each has confirmed it.
  void announce_commit() { announced_index_ = replica_.get_commit().index; }
  // Returns the highest index that all backups know to be committed.
  uint64_t get_confirmed_index() const;
  // Reports that a write has waited this long for the confirmation of index.
  void record_confirmation_wait(uint64_t index, Duration wait) const;
  // The entries that the owner started with may have been acknowledged in an earlier term.
  uint64_t count_inherited_entries() const { return get_last_inherited_index() - replica_.get_commit().index; }
  // False if the shard has two members, and no third node is known to have held those entries.
  bool can_commit_inherited_entries() const;
  // Returns false if a backup lacks one of those entries. Otherwise they count as possibly published until they
  // commit, also for later owners.
  bool pin_inherited_entries();

  // Keeps an entry that two members have committed after position, so that the next joiner gets it before its backfill.
  void retain_entry(LogPosition position, const LogEntry& entry);
  // False if three members have held each committed entry, whatever the memberships of this term.
  bool may_have_two_member_commits() const { return follows_two_members_ || !retained_entries_.empty(); }

  void record_ownership_grant(NodeId backup, Time request_time, uint64_t write_allowance);
  // Reports that this node proposes the next record at time or later. A node that joins by it outwaits a whole
  // ownership lease if it takes over (LocalShard::create_replica), which counts as its first grant.
  void record_proposal(Time time) { first_proposal_time_ = first_proposal_time_.value_or(time); }
  // Returns the time from which the ownership lease counts: all backups have granted a request that is at least as new.
  // It is kDistantPast if the node lease has lapsed since.
  Time get_ownership_time() const;

  // Returns the smallest Context::get_write_allowance among the members.
  uint64_t get_write_allowance() const;
  // Returns the members that are known to have a complete replica in this epoch.
  NodeSet get_complete_members() const;

 private:
  struct SentEntry {
    uint64_t index = 0;
    congestion::SendWindow::Range range;
    Time send_time;
  };

  struct Backup {
    NodeId node = kNoNode;
    Time granted_request_time = kDistantPast;
    uint64_t write_allowance = 0;
    std::optional<uint64_t> sent_index;          // Unset until the synchronizing Append is sent.
    std::optional<uint64_t> acknowledged_index;  // Unset until it is answered.
    uint64_t sent_commit_index = 0;
    uint64_t confirmed_commit_index = 0;
    bool is_complete = false;
    Time resend_time = kDistantFuture;
    uint32_t resend_count = 0;
    bool is_probed = false;
    Time refusal_time = kDistantPast;
    std::shared_ptr<congestion::Controller::Path> path;
    std::vector<SentEntry> unanswered_entries;
  };

  // At least the commit index.
  uint64_t get_last_inherited_index() const { return replica_.get_tail_origin().max_commit_index; }
  void limit_inherited_entries(uint64_t max_index);
  bool has_all_backups() const { return backups_.size() + 1 == kReplicaCount; }
  void send_entries(Backup& backup);
  void prepend_retained_entries(Append& append) const;
  void record_answered_entries(Backup& backup);
  void record_unanswered_append(const Backup& backup, Duration wait) const;
  void release_windows();

  Context& context_;
  Router& router_;
  const ShardId shard_;
  Replica& replica_;
  const NodeId log_source_;  // Another node that has held the inherited entries, or kNoNode.
  // No later epoch before this term has a commit. kNoEpoch after a recovery or pin_inherited_entries.
  Epoch inherited_epoch_;
  std::vector<Backup> backups_;
  bool follows_two_members_ = false;  // An earlier term since the last full replication may have had two members.
  LogPosition retained_base_;
  std::vector<std::pair<LogEntry, Time>> retained_entries_;  // From retained_base_ to the commit, with their expiries.
  Time epoch_start_time_;
  uint64_t announced_index_ = 0;
  std::optional<Time> first_proposal_time_;  // In this epoch.
};

}  // namespace coblob::protocol
