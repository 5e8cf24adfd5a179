#pragma once

#include "protocol/messaging/router.h"
#include "protocol/policies/quota_ledger.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Answers the UsageReports of all nodes, which send them to the first root of the lease trees. It keeps nothing that
// the next reports do not restore. It grants nothing until all owners have reported to it since any node last reported
// to another, so no two grant the same room.
class PolicyCoordinator {
 public:
  PolicyCoordinator(Context& context, Router& router) : context_(context), router_(router) {}

  void handle_report(NodeId sender, const UsageReport& report);
  void run_timers();

 private:
  struct Reporter {
    uint64_t report_id = 0;
    Time report_time;
  };

  struct PolicyState {
    QuotaLedger ledger;
    Time next_plan_time = kDistantPast;
    Time next_query_time = kDistantPast;
  };

  void start_ledgers();
  // Forgets all reports, and asks their senders again.
  void discard_reports();
  // False if no node can report shard before an operator acts or a silent node returns.
  bool is_available(ShardId shard) const;
  bool is_responsive(NodeId node) const { return node == context_.config.id || context_.detector.is_responsive(node); }
  void record_report(NodeId sender, const UsageReport& report);
  // True if all available shards have been reported with all policies.
  bool has_all_reports() const;
  PolicyCredit grant_credit(NodeId sender, const PolicyReport& report, CoordinatorSequence sequence);
  void query_reporters(PolicyIndex policy);
  void request_room(PolicyIndex policy);

  Context& context_;
  Router& router_;
  std::shared_ptr<const PolicyTable> table_;  // Null while no node reports.
  std::vector<PolicyState> policies_;
  std::map<NodeId, Reporter> reporters_;
  std::vector<bool> is_shard_reported_;
  size_t unreported_shard_count_ = 0;
  // A report from outside reporters_ counts only if it repeats at least this sequence. An older one can have been
  // delayed while its sender spent credit.
  CoordinatorSequence min_sequence_ = 1;
};

}  // namespace coblob::protocol
