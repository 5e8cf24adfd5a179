#pragma once

#include "protocol/leases/lease_tree.h"
#include "protocol/shards/write_admission.h"

namespace coblob::protocol {

// Counts the replicas of this node again when the policies change, and exchanges the use of its shards for credit.
class UsageReporter {
 public:
  UsageReporter(Context& context, Router& router, const LeaseTree& tree, ShardTable& table, WriteAdmission& admission)
      : context_(context), router_(router), tree_(tree), table_(table), admission_(admission) {}

  void handle_reply(NodeId sender, const UsageReply& reply);
  void handle_query(NodeId sender, const UsageQuery& query);
  // Returns true if it has left work for a later event.
  bool send_batches() {
    return (has_uncounted_replicas_ || context_.map.get_policies()->get_revision() != 0) && continue_reports();
  }
  void run_timers();
  Time get_next_timer_time() const { return is_report_due_ ? next_report_time_ : kDistantFuture; }

 private:
  bool continue_reports();
  void count_replicas();
  void set_coordinator(NodeId coordinator);
  // Requires a full report if this node has other shards than in the last one.
  void check_owned_shards();
  void send_report(QuotaAccounts::PolicySet policies);
  void add_reservations(UsageReport& report) const;

  Context& context_;
  Router& router_;
  const LeaseTree& tree_;
  ShardTable& table_;
  WriteAdmission& admission_;
  QuotaAccounts& accounts_ = admission_.get_quotas();
  uint64_t revision_ = 0;
  bool has_uncounted_replicas_ = false;
  NodeId coordinator_ = kNoNode;
  NodeId last_receiver_ = kNoNode;
  uint64_t changed_receiver_id_ = 0;  // Of the first report to last_receiver_ after another. 0 after its answer.
  CoordinatorSequence sequence_ = 0;  // The last one from coordinator_.
  std::vector<ShardId> reported_shards_;
  uint64_t unanswered_id_ = 0;
  bool needs_full_report_ = false;
  bool is_report_due_ = false;
  Time report_time_ = kDistantPast;
  Time next_report_time_ = kDistantPast;  // At the earliest.
  Time next_full_report_time_ = kDistantPast;
};

}  // namespace coblob::protocol
