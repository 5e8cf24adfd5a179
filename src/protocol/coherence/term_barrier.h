#pragma once

#include "protocol/leases/lease_grantor.h"
#include "protocol/messaging/router.h"

namespace coblob::protocol {

// What a member knows about the leases that other owners of its shard have granted.
struct GrantKnowledge {
  Time last_grant_time = kDistantPast;  // No other owner has an ownership lease that counts from a later time.
  std::optional<TermReaders> readers;   // Unset until this node has granted a lease as a member.
  NodeId previous_owner = kNoNode;      // In the record that the newest one has replaced.
};

// Tells a new owner when no node can read a state of an earlier term. It sends a TermNotice to each possible reader,
// and waits for its answer, for a proof that its read lease has lapsed, or for the expiry of its leases. The directory
// of the previous owner replaces all of that, so the notices wait while it is likely to arrive.
//
// The lease reports answer too. While many nodes are awaited, only a sample of them gets a TermNotice, and the lease
// reports carry a WideTermNotice for the others.
class TermBarrier {
 public:
  TermBarrier(Context& context, Router& router, const LeaseGrantor& grantor, ShardId shard, GrantKnowledge knowledge);

  bool is_open() const { return awaited_ && awaited_->sharers.empty(); }
  NodeId get_previous_owner() const { return previous_owner_; }
  // Returns nullopt while any node may be reading.
  const std::optional<TermReaders>& get_awaited_nodes() const { return awaited_; }
  void handle_answer(NodeId sender);
  void record_progress(const NodeSet& reporters, const TermProgress& progress);
  // Reports that sharer, which knows the term, still reads unchecked copies while it revalidates many of them.
  void record_prolonged_revalidation(NodeId sharer);
  // True if each awaited node is such a sharer. A state of an earlier term is then readable only in their caches.
  bool awaits_only_revalidations() const;
  // Reports that a listing waits for the barrier. A prolonged revalidation then prevents no urgent notice.
  void record_waiting_listing();
  // Reports that the owner can answer revalidations. The notices to many sharers wait for this, at most
  // kMaxRetryTimeout.
  void send_first_notices();
  // Returns true if the lease report that is being made must carry a WideTermNotice.
  bool take_wide_notice();
  size_t get_sample_size() const { return sample_.size(); }
  // Returns the awaited sharers with a bound for their leases, or nullopt while an earlier owner may grant more.
  std::optional<GrantAge> find_earlier_grants() const;
  // Returns the few sharers that are still awaited well after their notice.
  NodeSet get_late_sharers() const;
  // Reports that the directory tracks all copies of earlier terms. Only those of backup_readers that do not know this
  // term remain to be awaited.
  void record_transfer(const NodeSet& backup_readers);
  void record_informed_backup(NodeId backup);
  void record_page() { transfer_progress_time_ = context_.now; }
  void stop_awaiting_transfer();
  void run_timers();

 private:
  bool is_wide() const { return awaited_->sharers.size() >= context_.config.relay_min_sharers; }
  bool awaits_transfer() const;
  void fence_owner(NodeId node);
  // No earlier owner grants a lease after this time.
  Time get_last_lease_time() const;
  void notify_sample();
  void await_possible_readers();
  void drop_lapsed_nodes();
  void notify_returned_sharers();

  Context& context_;
  Router& router_;
  const LeaseGrantor& grantor_;
  const ShardId shard_;
  const Revision revision_;  // The term has started in this entry or an earlier one.
  const NodeId previous_owner_;
  const bool has_list_;
  const Time last_grant_time_;
  const Time horizon_;  // No earlier owner can grant a cache lease after this time.
  std::optional<TermReaders> awaited_;
  Time fence_time_;  // The owners that have left awaited_ granted nothing after this time.
  Time transfer_deadline_ = kDistantPast;
  // Of the last page, or when the previous owner first showed that it knows the term. A lost page is not repeated.
  Time transfer_progress_time_ = kDistantFuture;
  bool has_transfer_ = false;
  NodeSet informed_backups_;
  Time next_notice_time_ = kDistantPast;
  uint32_t notice_count_ = 0;
  Time wide_deadline_ = kDistantFuture;  // From then on, even many nodes get a TermNotice each.
  NodeSet sample_;
  Time sample_deadline_ = kDistantFuture;  // Until it is set, no sample has been notified.
  size_t wide_notice_count_ = 0;
  bool has_waiting_listing_ = false;
  NodeSet silent_sharers_;
  NodeTimes revalidation_times_;  // Of the last request of each prolonged revalidation.
};

}  // namespace coblob::protocol
