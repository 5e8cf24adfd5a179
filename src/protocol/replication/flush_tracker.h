#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "protocol/messaging/router.h"
#include "protocol/replication/replica.h"

namespace coblob::protocol {

// The owner's view of the disks of a shard's members, for one term. It bounds what a power loss can take, and tells
// when a write is durable and which members a move may remove. It asks a backup only while an operation waits, the
// backup has no checkpoint yet, or the owner's disk does not suffice.
class FlushTracker {
 public:
  FlushTracker(Context& context, Router& router, ShardId shard, const Replica& replica);
  FlushTracker(const FlushTracker&) = delete;
  FlushTracker& operator=(const FlushTracker&) = delete;
  ~FlushTracker() { context_.flush_waiter_count -= waiters_.size(); }

  // Returns kOk if the disks permit another write, and otherwise its refusal.
  WriteOutcome check_admission(bool is_durable) const;
  // False if no member has persistence.
  bool may_have_disk_log() const;
  // True if no member can store its log at present.
  bool have_all_disks_failed() const;
  // True if the disks of the members, as far as they work, have all that those of former members may have.
  bool have_members_flushed() const;
  // The members whose disks work and have a checkpoint of the shard.
  NodeSet get_checkpointed_members() const;
  // The members whose disks work, and have yet to write that checkpoint.
  NodeSet get_pending_members() const;
  // True if check_admission refuses writes until a member has written a checkpoint or a disk has recovered.
  bool lacks_checkpoint() const;

  // Remembers that an ordered write needs await_flush.
  void mark_durable(const RequestId& request) { durable_requests_.emplace(request.origin, request.sequence); }
  bool take_durable_mark(const RequestId& request) {
    return !durable_requests_.empty() && durable_requests_.erase({request.origin, request.sequence}) != 0;
  }
  // Runs callback once the entries that are committed now are on the disks of all counted members, and of at least one.
  // It does nothing while an earlier call with origin and id waits. A long wait is dropped, so origin must repeat it.
  void await_flush(NodeId origin, uint64_t id, std::function<void()> callback);

  // Reports that the clock stood still. No write is admitted until a disk has the entries that are committed now.
  void forget_commit_times();
  void handle_report(NodeId sender, const FlushReport& report);
  // Must follow each commit before its acknowledgement leaves the node.
  void send_requests();

 private:
  struct Member {
    NodeId node = kNoNode;
    bool has_checkpoint = false;  // As of its last report, which can be from an earlier epoch.
    std::optional<FlushReport> report;
    uint64_t requested_index = 0;
    bool is_request_awaited = false;
    Time resend_time = kDistantPast;

    bool has_flushed(uint64_t index) const { return report && report->flushed_index >= index; }
    bool has_state(DiskState state) const { return report && report->state == state; }
    bool is_overloaded() const { return has_state(DiskState::kFailed) || (report && report->is_backlogged); }
  };

  // No entry up to last_index, and after those of the previous sample, was acknowledged before time.
  struct CommitSample {
    uint64_t last_index = 0;
    Time time;
  };

  struct Waiter {
    uint64_t index = 0;
    Time expiry;
    std::pair<NodeId, uint64_t> id;
    std::function<void()> callback;
  };

  const PersistenceSettings& get_settings() const { return context_.config.persistence; }
  const DiskLogStates& get_disk_logs() const { return context_.health.get_disk_logs(); }
  // True if a member has persistence, or may have it while the shard has a history.
  bool is_active() const;
  bool is_pending(const Member& member) const;
  void follow_record();
  void sample_commits();
  void finish_waiters();
  bool is_durable(uint64_t index) const;
  // True until a disk has the entries from before this term or a clock disruption, whose age is unknown.
  bool awaits_first_flush() const { return !samples_.empty() && samples_.front().time == kDistantPast; }
  Duration get_lag() const { return samples_.empty() ? Duration::zero() : context_.now - samples_.front().time; }

  Context& context_;
  Router& router_;
  const ShardId shard_;
  const Replica& replica_;
  Epoch epoch_ = kNoEpoch;
  uint64_t epoch_start_index_ = 0;  // No former member has reported a later index.
  std::vector<Member> members_;     // The owner is first.
  uint64_t sampled_index_;
  std::deque<CommitSample> samples_;  // Of the entries that no disk is known to have.
  std::deque<Waiter> waiters_;
  absl::flat_hash_set<std::pair<NodeId, uint64_t>> waiter_ids_;
  absl::flat_hash_set<std::pair<NodeId, uint64_t>> durable_requests_;
};

}  // namespace coblob::protocol
