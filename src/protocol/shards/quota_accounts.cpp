#include "protocol/shards/quota_accounts.h"

#include <bit>

namespace coblob::protocol {

void QuotaAccounts::replace_table() {
  const std::shared_ptr<const PolicyTable> previous_table = std::exchange(table_, context_.map.get_policies());
  const std::vector<Account> previous_accounts = std::exchange(accounts_, {});
  for (const auto& [prefix, policy] : table_->get_policies()) {
    Account& account = accounts_.emplace_back();
    const auto index = static_cast<PolicyIndex>(accounts_.size() - 1);
    const PolicyIndex previous = previous_table->find_prefix(prefix);
    if (previous == kNoPolicy) continue;
    if (table_->find_same_quota(index, *previous_table)) {
      account = previous_accounts[previous];
    } else {
      // They only serve describe_policies until the next reply.
      account.used_bytes = previous_accounts[previous].used_bytes;
      account.evictable_bytes = previous_accounts[previous].evictable_bytes;
    }
  }
  context_.policy_changes = {};
  due_policies_ = 0;
  has_changed_ = true;
  is_confirmed_ = false;
}

uint64_t QuotaAccounts::get_confirmed_bytes(const Account& account, Time time) const {
  // An earlier coordinator confirms nothing. After one interval, it has the deletes that exceed half of a credit.
  if (!context_.is_feature_enabled(7)) {
    const bool is_recent = account.reply_request_time >= time + get_min_report_interval(context_);
    return is_recent ? account.used_bytes - account.evictable_bytes : 0;
  }
  return account.confirmation && account.confirmation->start_time >= time ? account.confirmation->byte_count : 0;
}

QuotaDecision QuotaAccounts::decide_write(PolicyIndex policy, const QuotaClaim& claim) {
  Account& account = accounts_[policy];
  // A waiting write collects the credit, unless the coordinator adds none.
  const bool is_credit_free = account.demanded_bytes == 0 || account.unanswered_report_count > 1;
  if (is_credit_free && claim.missing_bytes <= account.credit_bytes) {
    account.credit_bytes -= claim.missing_bytes;
    account.unreported_bytes += claim.missing_bytes;
    if (account.credit_bytes <= account.granted_bytes / 2) mark_due(policy);
    return QuotaDecision::kAdmit;
  }
  const auto fits_beside = [&](uint64_t unevictable_bytes) {
    return unevictable_bytes - std::min(unevictable_bytes, claim.replaced_bytes) + claim.footprint <=
           table_->get_policies()[policy].policy.quota_bytes;
  };
  if (!fits_beside(get_confirmed_bytes(account, claim.change_time))) return QuotaDecision::kRefuse;
  mark_due(policy);
  // A write that cannot fit must neither cause evictions nor delay others.
  if (!fits_beside(account.used_bytes - account.evictable_bytes)) {
    account.first_unconfirmed_time = std::min(account.first_unconfirmed_time, claim.change_time);
    return QuotaDecision::kConfirm;
  }
  if (account.demanded_bytes == 0) account.demand_time = claim.arrival_time;
  account.demanded_bytes += claim.missing_bytes;
  account.required_room_bytes =
      std::max(account.required_room_bytes, claim.footprint - std::min(claim.footprint, claim.replaced_bytes));
  return QuotaDecision::kWait;
}

void QuotaAccounts::clear_demands() {
  has_changed_ = false;
  for (Account& account : accounts_) {
    account.demanded_bytes = account.required_room_bytes = 0;
    account.first_unconfirmed_time = kDistantFuture;
  }
}

void QuotaAccounts::discard_confirmations() {
  for (Account& account : accounts_) account.confirmation.reset();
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
  due_policies_ = 0;
  for (PolicyReport& policy : report.policies) {
    Account& account = accounts_[policy.policy];
    policy.demanded_bytes = std::min(account.demanded_bytes, kMaxReportedBytes);
    if (account.demanded_bytes != 0) policy.demand_age = context_.now - account.demand_time;
    policy.required_room_bytes.value = account.required_room_bytes;
    if (std::exchange(account.is_recalled, false)) account.granted_bytes = account.credit_bytes = 0;
    policy.credit_bytes.value = std::min(account.credit_bytes, kMaxReportedBytes);
    std::optional<Confirmation>& confirmation = account.confirmation;
    if (account.first_unconfirmed_time == kDistantFuture) {
      confirmation.reset();
    } else {
      if (!confirmation || confirmation->min_sequence == 0 || confirmation->start_time < account.first_unconfirmed_time)
        confirmation = {context_.now};
      policy.min_sequence.value = confirmation->min_sequence != 0 ? confirmation->min_sequence : UINT64_MAX;
    }
    account.reserved_bytes = policy.reserved_bytes;
    account.unreported_bytes = 0;
    ++account.unanswered_report_count;
    context_.policy_changes.byte_counts[policy.policy] = 0;
  }
}

void QuotaAccounts::record_reply(const UsageReply& reply) {
  has_changed_ = true;
  if (reply.is_complete) is_confirmed_ = has_usage_ = true;
  for (const auto& [policy, credit_bytes, used_bytes, evictable_bytes, lacks_shards, confirmed_bytes] : reply.credits) {
    if (policy >= accounts_.size()) continue;
    Account& account = accounts_[policy];
    account.used_bytes = used_bytes;
    account.evictable_bytes = std::min(evictable_bytes, used_bytes);
    account.reply_request_time = report_time_;
    if (!lacks_shards.value) account.unanswered_report_count = 0;
    account.granted_bytes = credit_bytes;
    account.credit_bytes = credit_bytes - std::min(credit_bytes, account.unreported_bytes);
    if (account.confirmation) {
      if (account.confirmation->min_sequence == 0) account.confirmation->min_sequence = reply.sequence.value;
      account.confirmation->byte_count = confirmed_bytes.value;
    }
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
