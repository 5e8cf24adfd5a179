#include "protocol/policies/coordinator.h"

#include "protocol/policies/evictor.h"
#include "protocol/shards/quota_accounts.h"

namespace coblob::protocol {
namespace {

// Longer than a failover. The quotas then omit the shards that no owner has reported.
constexpr Duration kMaxLedgerStartTime = 3s;
constexpr int kMaxMissedReportCount = 3;

}  // namespace

void PolicyCoordinator::start_ledgers() {
  const uint32_t shard_count = context_.config.cluster.shard_count;
  table_ = context_.map.get_policies();
  policies_.clear();
  for (const auto& [prefix, policy] : table_->get_policies()) policies_.push_back({{policy.quota_bytes, shard_count}});
  is_shard_reported_.assign(shard_count, false);
  unreported_shard_count_ = shard_count;
  start_time_ = context_.now;
}

void PolicyCoordinator::record_shards(NodeId sender, const UsageReport& report) {
  const auto is_owned = [&](const ReportedShard& shard) {
    return context_.map.get_shard_owners()[shard.shard] == sender;
  };
  for (const PolicyReport& policy : report.policies) {
    auto usage = policy.shards.begin();
    for (uint32_t index = 0; index < report.shards.size(); ++index) {
      const bool has_blobs = usage != policy.shards.end() && usage->index == index;
      const ShardUsage shard_usage = has_blobs ? *usage++ : ShardUsage();
      if (is_owned(report.shards[index]))
        policies_[policy.policy].ledger.record_shard(report.shards[index], shard_usage, context_.now);
    }
  }
  if (report.policies.size() < policies_.size()) return;
  for (const ReportedShard& shard : report.shards) {
    if (!is_owned(shard) || is_shard_reported_[shard.shard]) continue;
    is_shard_reported_[shard.shard] = true;
    --unreported_shard_count_;
  }
}

void PolicyCoordinator::handle_report(NodeId sender, const UsageReport& report) {
  const PolicyTable& table = *context_.map.get_policies();
  const auto is_known = [&](const PolicyReport& policy) { return policy.policy < table.get_policies().size(); };
  UsageReply reply{report.id};
  if (report.revision != table.get_revision() || !std::ranges::all_of(report.policies, is_known))
    return router_.send_message(sender, std::move(reply));
  if (table_.get() != &table) start_ledgers();
  Reporter& reporter = reporters_[sender];
  if (report.id <= reporter.report_id) return;
  reporter = {report.id, context_.now};

  record_shards(sender, report);
  reply.is_complete = unreported_shard_count_ == 0 || context_.now >= start_time_ + kMaxLedgerStartTime;
  if (!reply.is_complete) return router_.send_message(sender, std::move(reply));
  for (const PolicyReport& policy : report.policies) {
    QuotaLedger& ledger = policies_[policy.policy].ledger;
    ledger.record_node(sender, policy, context_.now);
    const uint64_t credit_bytes = ledger.grant_credit(sender, context_.map.get_node_count());
    reply.credits.push_back({policy.policy, credit_bytes, ledger.get_used_bytes(), ledger.get_evictable_bytes()});
  }
  router_.send_message(sender, std::move(reply));
  for (const PolicyReport& policy : report.policies) request_room(policy.policy);
}

void PolicyCoordinator::request_room(PolicyIndex policy) {
  auto& [ledger, next_plan_time] = policies_[policy];
  if (const NodeSet nodes = ledger.take_recalled_nodes(); !nodes.empty())
    router_.multicast_message(nodes.to_vector(), UsageQuery{policy});
  if (context_.now < next_plan_time) return;
  const std::vector<EvictionTarget> targets =
      ledger.plan_evictions([this](ShardId shard) { return can_evict_from(context_, shard); }, context_.now);
  if (targets.empty()) return;
  // Until then, the reports do not show the effect of these.
  next_plan_time = context_.now + get_min_report_interval(context_) + 2 * context_.health.get_round_trip();
  send_eviction_requests(context_, router_, policy, targets);
}

void PolicyCoordinator::run_timers() {
  if (!table_) return;
  const Time min_report_time = context_.now - kMaxMissedReportCount * get_max_report_interval(context_);
  std::erase_if(reporters_, [&](const auto& entry) {
    const auto& [node, reporter] = entry;
    if (reporter.report_time >= min_report_time &&
        (node == context_.config.id || context_.detector.is_responsive(node)))
      return false;
    for (PolicyState& policy : policies_) policy.ledger.remove_node(node);
    return true;
  });
  if (!reporters_.empty()) return;
  table_.reset();
  policies_.clear();
}

}  // namespace coblob::protocol
