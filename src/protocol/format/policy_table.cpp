#include "protocol/format/policy_table.h"

#include <algorithm>

namespace coblob::protocol {

bool PrefixPolicy::is_valid() const {
  return !prefix.empty() && prefix.size() <= kMaxPolicyPrefixSize &&
         (policy.quota_bytes == 0 || (policy.quota_bytes >= kMinQuotaBytes && policy.quota_bytes <= kMaxQuotaBytes));
}

std::optional<PolicyTable> PolicyTable::create_table(uint64_t revision, std::vector<PrefixPolicy> policies) {
  if (policies.size() > kMaxPolicyCount) return std::nullopt;
  PolicyTable table;
  table.revision_ = revision;
  for (PrefixPolicy& next : policies) {
    if (!next.is_valid() || (!table.policies_.empty() && table.policies_.back().prefix >= next.prefix))
      return std::nullopt;
    table.parents_.push_back(table.find_policy(next.prefix));
    table.policies_.push_back(std::move(next));
  }
  return table;
}

// Each prefix of key is also one of the last policy that does not follow key.
PolicyIndex PolicyTable::search_policies(std::string_view key) const {
  const auto next = std::ranges::upper_bound(policies_, key, std::less(), &PrefixPolicy::prefix);
  PolicyIndex index = next == policies_.begin() ? kNoPolicy : static_cast<PolicyIndex>(next - policies_.begin() - 1);
  while (index != kNoPolicy && !key.starts_with(policies_[index].prefix)) index = parents_[index];
  return index;
}

PolicyIndex PolicyTable::find_prefix(std::string_view prefix) const {
  const PolicyIndex index = find_policy(prefix);
  return index != kNoPolicy && policies_[index].prefix == prefix ? index : kNoPolicy;
}

std::vector<std::string_view> PolicyTable::list_nested_prefixes(PolicyIndex policy) const {
  std::vector<std::string_view> prefixes;
  for (size_t index = 0; index < policies_.size(); ++index) {
    if (parents_[index] == policy) prefixes.emplace_back(policies_[index].prefix);
  }
  return prefixes;
}

std::optional<PolicyIndex> PolicyTable::find_same_keys(PolicyIndex policy, const PolicyTable& other) const {
  const PolicyIndex index = policy != kNoPolicy ? other.find_prefix(policies_[policy].prefix) : kNoPolicy;
  if ((index == kNoPolicy) != (policy == kNoPolicy) ||
      list_nested_prefixes(policy) != other.list_nested_prefixes(index))
    return std::nullopt;
  return index;
}

std::optional<PolicyIndex> PolicyTable::find_same_quota(PolicyIndex policy, const PolicyTable& previous) const {
  const std::optional<PolicyIndex> index = find_same_keys(policy, previous);
  // A skipped revision may have had another quota.
  if (!index || revision_ != previous.revision_ + 1 ||
      previous.policies_[*index].policy.quota_bytes != policies_[policy].policy.quota_bytes)
    return std::nullopt;
  return index;
}

std::optional<PolicyTable> PolicyTable::make_successor(const std::string& prefix,
                                                       const std::optional<Policy>& policy) const {
  std::vector<PrefixPolicy> policies = policies_;
  std::erase_if(policies, [&](const PrefixPolicy& existing) { return existing.prefix == prefix; });
  if (policy) policies.insert(std::ranges::upper_bound(policies, prefix, {}, &PrefixPolicy::prefix), {prefix, *policy});
  return create_table(revision_ + 1, std::move(policies));
}

}  // namespace coblob::protocol
