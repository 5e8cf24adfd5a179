#pragma once

#include "protocol/messaging/router.h"
#include "protocol/policies/quota_ledger.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Answers the UsageReports of all nodes, which send them to the first root of the lease trees. It keeps nothing that
// the next reports do not restore, and a wrong choice of it only makes the quotas less exact.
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
  };

  void start_ledgers();
  void record_shards(NodeId sender, const UsageReport& report);
  void request_room(PolicyIndex policy);

  Context& context_;
  Router& router_;
  std::shared_ptr<const PolicyTable> table_;  // Null while no node reports.
  std::vector<PolicyState> policies_;
  std::map<NodeId, Reporter> reporters_;
  std::vector<bool> is_shard_reported_;
  size_t unreported_shard_count_ = 0;
  Time start_time_;
};

}  // namespace coblob::protocol
