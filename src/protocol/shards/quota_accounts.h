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

// kConfirm waits because the write does not fit by the last totals, which may lack a delete.
enum class QuotaDecision : uint8_t { kAdmit, kWait, kConfirm, kRefuse };

// What one write needs of its quota.
struct QuotaClaim {
  uint64_t missing_bytes = 0;   // The growth for which it has no credit yet.
  uint64_t footprint = 0;       // Of the new blob.
  uint64_t replaced_bytes = 0;  // The most that an unevictable blob of its key can count in the totals.
  Time arrival_time;
  Time change_time;  // Of its arrival, or of the last decrease of replaced_bytes.
};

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

  // policy has a quota. After kWait or kConfirm, ask again whenever has_changed, in the order of arrival.
  QuotaDecision decide_write(PolicyIndex policy, const QuotaClaim& claim);
  bool has_changed() const { return has_changed_; }
  // Forgets the waiting writes, which must all be decided again.
  void clear_demands();

  // Returns the policies whose use or demand the coordinator should learn of.
  PolicySet find_due_policies();
  void mark_due(PolicyIndex policy) { due_policies_ |= PolicySet{1} << policy; }
  // Adds the demands to report, whose other fields are set.
  void record_report(UsageReport& report);
  // reply answers the last report.
  void record_reply(const UsageReply& reply);
  // The next report gives up the credit. Until then, the waiting writes can take what was granted for them.
  void record_recall(PolicyIndex policy) { accounts_[policy].is_recalled = true; }
  // For a change of the coordinator, whose sequences they use.
  void discard_confirmations();
  // The waiting writes also have deadlines.
  void run_timers() { has_changed_ = true; }

  // True once all owners have counted the current policies.
  bool is_confirmed() const { return is_confirmed_; }
  // True if that has happened for any revision since this node started.
  bool has_usage() const { return has_usage_; }
  std::vector<PolicyInfo> describe_policies() const;

 private:
  // Finds how much of a quota is still used after start_time.
  struct Confirmation {
    Time start_time;                       // Of the first report that has asked for it.
    CoordinatorSequence min_sequence = 0;  // Of the reply to that report, or 0 before it.
    uint64_t byte_count = 0;
  };

  struct Account {
    uint64_t used_bytes = 0;  // In the cluster, by the last reply.
    uint64_t evictable_bytes = 0;
    Time reply_request_time = kDistantPast;  // When the report for that reply was sent.
    uint64_t granted_bytes = 0;
    uint64_t credit_bytes = 0;      // What remains of granted_bytes.
    uint64_t unreported_bytes = 0;  // Admitted since the last report.
    uint64_t reserved_bytes = 0;    // In the last report.
    uint32_t unanswered_report_count = 0;
    uint64_t demanded_bytes = 0;
    uint64_t required_room_bytes = 0;
    Time demand_time;
    Time first_unconfirmed_time = kDistantFuture;  // The first change_time of the writes that got kConfirm.
    std::optional<Confirmation> confirmation;
    bool is_recalled = false;
  };

  void replace_table();
  // Returns a lower bound of the unevictable bytes that the policy has had after time.
  uint64_t get_confirmed_bytes(const Account& account, Time time) const;

  Context& context_;
  std::shared_ptr<const PolicyTable> table_ = context_.map.get_policies();
  std::vector<Account> accounts_{table_->get_policies().size()};
  PolicySet due_policies_ = 0;
  Time report_time_;
  bool has_changed_ = false;
  bool is_confirmed_ = true;
  bool has_usage_ = false;
};

}  // namespace coblob::protocol
