#pragma once

#include "protocol/format/policy_messages.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// The time between two UsageReports of a node. The minimum limits the coordinator to 5,000 reports a second.
inline Duration get_min_report_interval(const Context& context) {
  return 200us * static_cast<int64_t>(context.map.get_node_count());
}
inline Duration get_max_report_interval(const Context& context) {
  return std::max<Duration>(kResponseTimeout, 12 * get_min_report_interval(context));
}

enum class QuotaDecision : uint8_t { kAdmit, kWait, kRefuse };

// What this node knows about the use of each policy, and the credit from which it admits the writes to its shards.
// The UsageReporter exchanges these with the coordinator. See docs/policies.md.
class QuotaAccounts {
 public:
  // One bit for each policy.
  using PolicySet = uint64_t;

  explicit QuotaAccounts(Context& context) : context_(context) {}

  // Call it before the other methods in each event.
  void update_table() {
    if (table_ != context_.map.get_policies()) replace_table();
  }

  // policy has a quota. After kWait, ask again whenever has_changed, in the order of arrival.
  QuotaDecision decide_write(PolicyIndex policy, uint64_t growth_bytes, bool is_evictable, Time arrival_time);
  bool has_changed() const { return has_changed_; }
  // Forgets the waiting writes, which must all be decided again.
  void clear_demands();

  // Returns the policies whose use or demand the coordinator should learn of.
  PolicySet find_due_policies();
  void mark_due(PolicyIndex policy) { due_policies_ |= PolicySet{1} << policy; }
  // Adds the demands to report, whose other fields are set.
  void record_report(UsageReport& report);
  // reply is complete, and answers the last report.
  void record_reply(const UsageReply& reply);
  // The decisions of waiting writes also depend on the time.
  void run_timers() { has_changed_ = true; }

  // True once all owners have counted the current policies.
  bool is_confirmed() const { return is_confirmed_; }
  // True if that has happened for any revision since this node started.
  bool has_usage() const { return has_usage_; }
  std::vector<PolicyInfo> describe_policies() const;

 private:
  struct Account {
    uint64_t used_bytes = 0;  // In the cluster, by the last reply.
    uint64_t evictable_bytes = 0;
    Time reply_request_time = kDistantPast;  // When the report for that reply was sent.
    uint64_t granted_bytes = 0;
    uint64_t credit_bytes = 0;       // What remains of granted_bytes.
    uint64_t unreported_bytes = 0;   // Admitted since the last report.
    uint64_t unconfirmed_bytes = 0;  // Admitted since the last reply, and not evictable.
    uint64_t reserved_bytes = 0;     // In the last report.
    uint64_t demanded_bytes = 0;
    Time demand_time;
  };

  void replace_table();
  bool is_coordinator_silent() const;

  Context& context_;
  std::shared_ptr<const PolicyTable> table_ = context_.map.get_policies();
  std::vector<Account> accounts_{table_->get_policies().size()};
  PolicySet due_policies_ = 0;
  Time report_time_;
  Time silence_start_ = kDistantFuture;  // Of the first report after the last complete reply.
  bool has_changed_ = false;
  bool is_confirmed_ = true;
  bool has_usage_ = false;
};

}  // namespace coblob::protocol
