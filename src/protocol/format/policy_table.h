#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/operations.h"

namespace coblob::protocol {

struct PrefixPolicy {
  std::string prefix;
  Policy policy;

  bool is_valid() const;
  friend bool operator==(const PrefixPolicy&, const PrefixPolicy&) = default;
};

// Into PolicyTable::get_policies.
using PolicyIndex = uint8_t;
inline constexpr PolicyIndex kNoPolicy = kMaxPolicyCount;

// The record that has all policies. Their indexes are valid for one revision.
class PolicyTable {
 public:
  // Returns nullopt unless policies are valid, at most kMaxPolicyCount, and in ascending order of their prefixes.
  static std::optional<PolicyTable> create_table(uint64_t revision, std::vector<PrefixPolicy> policies);

  // Counts the changes, so it is 0 in a cluster that has never had a policy.
  uint64_t get_revision() const { return revision_; }
  const std::vector<PrefixPolicy>& get_policies() const { return policies_; }
  // Returns the policy with the longest prefix of key, or kNoPolicy.
  PolicyIndex find_policy(std::string_view key) const { return policies_.empty() ? kNoPolicy : search_policies(key); }
  // Returns the policy with exactly this prefix, or kNoPolicy.
  PolicyIndex find_prefix(std::string_view prefix) const;
  // Returns the policy of other that has the same keys as policy has here, or nullopt. Both can be kNoPolicy.
  std::optional<PolicyIndex> find_same_keys(PolicyIndex policy, const PolicyTable& other) const;
  // The same for a policy whose quota is also the same, if previous is the revision before this one.
  std::optional<PolicyIndex> find_same_quota(PolicyIndex policy, const PolicyTable& previous) const;
  // Returns the next revision, in which prefix has policy or none. Returns nullopt if that is invalid.
  std::optional<PolicyTable> make_successor(const std::string& prefix, const std::optional<Policy>& policy) const;

 private:
  PolicyIndex search_policies(std::string_view key) const;
  std::vector<std::string_view> list_nested_prefixes(PolicyIndex policy) const;

  uint64_t revision_ = 0;
  std::vector<PrefixPolicy> policies_;
  std::vector<PolicyIndex> parents_;  // For each policy, the one with its longest proper prefix.
};

}  // namespace coblob::protocol
