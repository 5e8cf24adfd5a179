#include "simulator/policy_workload.h"

#include "protocol/replication/replica.h"

namespace coblob::simulator {
namespace {

constexpr std::array kPolicyPrefixes = {"a/", "b", "b/1"};
// A quota needs some time between two changes to be reached.
constexpr Duration kMaxPolicyUpdateInterval = 2s;
constexpr Duration kMaxUsageDelay = 15s;

}  // namespace

void PolicyWorkload::start_update(Client& client, const std::function<void()>& finish) {
  if (context_.get_time() < next_update_time_) return finish();
  Random& random = context_.random;
  next_update_time_ = context_.get_time() + random.draw_skewed_duration(kMaxPolicyUpdateInterval);
  has_updates_ = true;
  const std::string prefix = kPolicyPrefixes.at(random.draw_index(kPolicyPrefixes.size()));
  std::optional<Policy> policy;
  if (random.draw_bool(0.85))
    policy = {random.draw_element<uint64_t>({0, kMinQuotaBytes, kMinQuotaBytes, 2000}),
              prefix != "a/" && random.draw_bool(0.7)};
  client.update_policy(prefix, policy, kDefaultTimeout, [this, finish](const WriteOutcome& outcome) {
    if (outcome.status == Status::kOk) ++context_.coverage.policy_changes;
    finish();
  });
}

std::optional<std::vector<PolicyInfo>> PolicyWorkload::list_policies(HostIndex host) {
  const Future<ListOutcome> future(context_);
  clients_.try_emplace(host, cluster_, host).first->second.list_policies(future.get_callback());
  const ListOutcome outcome = future.wait_for_outcome();
  return outcome.status == Status::kOk ? std::optional(outcome.policies.value) : std::nullopt;
}

bool PolicyWorkload::has_exact_usage(HostIndex host) {
  const std::optional<std::vector<PolicyInfo>> policies = list_policies(host);
  if (!policies) return false;
  const Future<ListOutcome> future(context_);
  clients_.at(host).list_keys({.limit = kMaxListLimit, .timeout = kDefaultTimeout}, future.get_callback());
  const ListOutcome listing = future.wait_for_outcome();
  std::vector<PolicyInfo> expected;
  for (const PolicyInfo& info : *policies) expected.push_back({info.prefix});
  for (const ListedKey& listed : listing.keys) {
    const auto longest = std::find_if(expected.rbegin(), expected.rend(),
                                      [&](const PolicyInfo& info) { return listed.key.starts_with(info.prefix); });
    if (longest == expected.rend()) continue;
    const protocol::Payload payload{.id = {NodeId{1}}, .size = static_cast<uint32_t>(listed.size)};
    const uint64_t footprint = protocol::Replica::get_footprint(listed.key, payload);
    longest->used_bytes += footprint;
    if (listed.is_evictable.value) longest->evictable_bytes += footprint;
  }
  return listing.status == Status::kOk &&
         std::ranges::equal(*policies, expected, [](const PolicyInfo& reported, const PolicyInfo& listed) {
           // Evictions bring a policy back within its quota, unless only other blobs remain.
           const uint64_t quota_bytes = reported.policy.quota_bytes;
           return reported.used_bytes == listed.used_bytes && reported.evictable_bytes == listed.evictable_bytes &&
                  (quota_bytes == 0 || listed.used_bytes <= quota_bytes || listed.evictable_bytes == 0);
         });
}

void PolicyWorkload::check_usage_and_delete() {
  if (!has_updates_ || context_.get_violation()) return;
  std::vector<HostIndex> hosts;
  for (const Daemon* daemon : cluster_.get_running_daemons()) hosts.push_back(daemon->get_host());
  for (const HostIndex host : hosts) {
    if (!context_.poll_until([&] { return has_exact_usage(host); }, kMaxUsageDelay))
      return context_.report_violation("wrong_usage", "the policies on h{} differ from a listing or exceed a quota",
                                       host);
  }
  // A change with an unknown outcome cannot take effect after a later one.
  for (const char* prefix : kPolicyPrefixes) {
    for (const std::optional<Policy>& policy : {std::optional(Policy()), std::optional<Policy>()}) {
      const Future<WriteOutcome> future(context_);
      clients_.at(hosts.front()).update_policy(prefix, policy, kDefaultTimeout, future.get_callback());
      if (const Status status = future.wait_for_outcome().status; status != Status::kOk)
        return context_.report_violation("no_progress", "a policy change ended as {} without faults",
                                         get_status_name(status));
    }
  }
}

}  // namespace coblob::simulator
