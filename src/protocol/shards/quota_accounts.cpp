#include "protocol/shards/quota_accounts.h"

#include <bit>

namespace coblob::protocol {

void QuotaAccounts::replace_table() {
  const std::shared_ptr<const PolicyTable> previous_table = std::exchange(table_, context_.map.get_policies());
  const std::vector<Account> previous_accounts = std::exchange(accounts_, {});
  for (const auto& [prefix, policy] : table_->get_policies()) {
    Account& account = accounts_.emplace_back();
    const PolicyIndex index = previous_table->find_prefix(prefix);
    if (index == kNoPolicy) continue;
    account = previous_accounts[index];
    if (previous_table->get_policies()[index].policy.quota_bytes != policy.quota_bytes)
      account.granted_bytes = account.credit_bytes = 0;
  }
  context_.policy_changes = {};
  due_policies_ = 0;
  has_changed_ = true;
  is_confirmed_ = false;
}

bool QuotaAccounts::is_coordinator_silent() const {
  return context_.now - context_.get_retry_timeout(1) - get_min_report_interval(context_) >= silence_start_;
}

QuotaDecision QuotaAccounts::decide_write(PolicyIndex policy, uint64_t growth_bytes, bool is_evictable,
                                          Time arrival_time) {
  Account& account = accounts_[policy];
  const uint64_t quota_bytes = table_->get_policies()[policy].policy.quota_bytes;
  const uint64_t room_bytes = quota_bytes - std::min(quota_bytes, account.used_bytes - account.evictable_bytes);
  const bool has_credit = account.demanded_bytes == 0 && growth_bytes <= account.credit_bytes;
  // A node that has just started would take a full quota for an empty one.
  if (!has_credit && has_usage_ && is_coordinator_silent()) {
    if (account.unconfirmed_bytes + growth_bytes > room_bytes) return QuotaDecision::kRefuse;
  } else if (!has_credit) {
    // By then, the owners have reported the deletes that were acknowledged before this write.
    const bool is_room_known = account.reply_request_time >= arrival_time + get_min_report_interval(context_);
    if (growth_bytes > room_bytes && is_room_known) return QuotaDecision::kRefuse;
    mark_due(policy);
    // A write that cannot fit must neither cause evictions nor delay others.
    if (growth_bytes > room_bytes) return QuotaDecision::kWait;
    if (account.demanded_bytes == 0) account.demand_time = arrival_time;
    account.demanded_bytes += growth_bytes;
    return QuotaDecision::kWait;
  }
  account.credit_bytes -= std::min(account.credit_bytes, growth_bytes);
  account.unreported_bytes += growth_bytes;
  if (!is_evictable) account.unconfirmed_bytes += growth_bytes;
  if (account.credit_bytes <= account.granted_bytes / 2) mark_due(policy);
  return QuotaDecision::kAdmit;
}

void QuotaAccounts::clear_demands() {
  has_changed_ = false;
  for (Account& account : accounts_) account.demanded_bytes = 0;
}

QuotaAccounts::PolicySet QuotaAccounts::find_due_policies() {
  PolicyChanges& changes = context_.policy_changes;
  for (PolicySet policies = std::exchange(changes.unchecked_policies, 0); policies != 0; policies &= policies - 1) {
    const auto policy = static_cast<PolicyIndex>(std::countr_zero(policies));
    if (policy < accounts_.size() && table_->get_policies()[policy].policy.quota_bytes != 0 &&
        changes.byte_counts[policy] > accounts_[policy].granted_bytes / 2)
      mark_due(policy);
  }
  return due_policies_;
}

void QuotaAccounts::record_report(UsageReport& report) {
  report_time_ = context_.now;
  silence_start_ = std::min(silence_start_, context_.now);
  due_policies_ = 0;
  for (PolicyReport& policy : report.policies) {
    Account& account = accounts_[policy.policy];
    policy.demanded_bytes = std::min(account.demanded_bytes, kMaxReportedBytes);
    if (account.demanded_bytes != 0) policy.demand_age = context_.now - account.demand_time;
    account.reserved_bytes = policy.reserved_bytes;
    account.unreported_bytes = 0;
    context_.policy_changes.byte_counts[policy.policy] = 0;
  }
}

void QuotaAccounts::record_reply(const UsageReply& reply) {
  silence_start_ = kDistantFuture;
  has_changed_ = is_confirmed_ = has_usage_ = true;
  for (const auto& [policy, credit_bytes, used_bytes, evictable_bytes] : reply.credits) {
    if (policy >= accounts_.size()) continue;
    Account& account = accounts_[policy];
    account.used_bytes = used_bytes;
    account.evictable_bytes = std::min(evictable_bytes, used_bytes);
    account.reply_request_time = report_time_;
    account.granted_bytes = credit_bytes;
    account.credit_bytes = credit_bytes - std::min(credit_bytes, account.unreported_bytes);
    account.unconfirmed_bytes = 0;
    // Until the coordinator learns how these writes end, it can neither refuse others for them nor evict them.
    const bool has_quota = table_->get_policies()[policy].policy.quota_bytes != 0;
    if (has_quota && account.reserved_bytes > credit_bytes / 2) mark_due(policy);
  }
}

std::vector<PolicyInfo> QuotaAccounts::describe_policies() const {
  std::vector<PolicyInfo> policies;
  for (const auto& [prefix, policy] : table_->get_policies()) {
    const Account& account = accounts_[policies.size()];
    policies.push_back({prefix, policy, account.used_bytes, account.evictable_bytes});
  }
  return policies;
}

}  // namespace coblob::protocol
