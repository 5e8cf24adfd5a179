#include "protocol/policies/coordinator.h"

#include "protocol/policies/evictor.h"
#include "protocol/shards/quota_accounts.h"

namespace coblob::protocol {
namespace {

constexpr int kMaxMissedReportCount = 3;

}  // namespace

void PolicyCoordinator::start_ledgers() {
  const uint32_t shard_count = context_.config.cluster.shard_count;
  const std::shared_ptr<const PolicyTable> previous_table = std::exchange(table_, context_.map.get_policies());
  std::vector<PolicyState> previous_policies = std::exchange(policies_, {});
  for (const auto& [prefix, policy] : table_->get_policies()) {
    const auto index = static_cast<PolicyIndex>(policies_.size());
    const std::optional<PolicyIndex> previous =
        previous_table ? table_->find_same_quota(index, *previous_table) : std::nullopt;
    policies_.push_back(previous ? std::move(previous_policies[*previous])
                                 : PolicyState{{policy.quota_bytes, shard_count}});
  }
  is_shard_reported_.assign(shard_count, false);
  unreported_shard_count_ = shard_count;
}

void PolicyCoordinator::discard_reports() {
  min_sequence_ = context_.allocate_id();
  if (!policies_.empty()) {
    policies_.front().next_query_time = kDistantPast;
    query_reporters(0);
  }
  reporters_.clear();
  table_.reset();
  policies_.clear();
}

bool PolicyCoordinator::is_available(ShardId shard) const {
  const ShardRecord& record = context_.map.get_record(shard);
  return !record.is_lost && std::ranges::any_of(record.members, [&](const ShardMember& member) {
    return member.join_epoch <= record.get_oldest_needed_epoch() && is_responsive(member.node);
  });
}

void PolicyCoordinator::record_report(NodeId sender, const UsageReport& report) {
  // The sender can have a record that this node lacks.
  const auto is_owner = [&](const ReportedShard& shard) {
    return context_.map.get_shard_owners()[shard.shard] == sender ||
           shard.commit_version >> kVersionSequenceBits > context_.map.get_record(shard.shard).epoch;
  };
  for (const PolicyReport& policy : report.policies)
    policies_[policy.policy].ledger.record_report(sender, report, policy, is_owner, context_.now);
  if (report.policies.size() < policies_.size()) return;
  for (const ReportedShard& shard : report.shards) {
    if (is_shard_reported_[shard.shard] || !is_owner(shard)) continue;
    is_shard_reported_[shard.shard] = true;
    --unreported_shard_count_;
  }
}

bool PolicyCoordinator::has_all_reports() const {
  if (unreported_shard_count_ == 0) return true;
  for (ShardId shard{}; shard < is_shard_reported_.size(); ++shard) {
    if (!is_shard_reported_[shard] && is_available(shard)) return false;
  }
  return true;
}

void PolicyCoordinator::handle_report(NodeId sender, const UsageReport& report) {
  const PolicyTable& table = *context_.map.get_policies();
  const auto is_known = [&](const PolicyReport& policy) { return policy.policy < table.get_policies().size(); };
  const auto reporter = reporters_.find(sender);
  if (report.id <= (reporter != reporters_.end() ? reporter->second.report_id : 0)) return;
  if (report.has_changed_coordinator.value) discard_reports();
  UsageReply reply{.id = report.id, .sequence = {context_.allocate_id()}};
  const bool is_recent =
      reporters_.contains(sender) || report.sequence.value >= min_sequence_ || !context_.is_feature_enabled(7);
  if (!is_recent || report.revision != table.get_revision() || !std::ranges::all_of(report.policies, is_known))
    return router_.send_message(sender, std::move(reply));
  if (table_.get() != &table) start_ledgers();
  reporters_[sender] = {report.id, context_.now};

  record_report(sender, report);
  reply.is_complete = has_all_reports();
  for (const PolicyReport& policy : report.policies) {
    if (reply.is_complete ||
        policies_[policy.policy].ledger.is_complete(std::bind_front(&PolicyCoordinator::is_available, this)))
      reply.credits.push_back(grant_credit(sender, policy, reply.sequence.value));
  }
  router_.send_message(sender, reply);
  for (const PolicyCredit& credit : reply.credits) request_room(credit.policy);
}

PolicyCredit PolicyCoordinator::grant_credit(NodeId sender, const PolicyReport& report, CoordinatorSequence sequence) {
  QuotaLedger& ledger = policies_[report.policy].ledger;
  PolicyCredit credit{report.policy,
                      ledger.grant_credit(sender, context_.map.get_node_count()),
                      ledger.get_used_bytes(),
                      ledger.get_evictable_bytes(),
                      {ledger.lacks_shards()}};
  if (!report.min_sequence.value) return credit;
  credit.confirmed_bytes.value = ledger.count_confirmed_bytes(std::min(*report.min_sequence.value, sequence));
  if (credit.confirmed_bytes.value < credit.used_bytes - credit.evictable_bytes) query_reporters(report.policy);
  return credit;
}

void PolicyCoordinator::query_reporters(PolicyIndex policy) {
  Time& next_query_time = policies_[policy].next_query_time;
  if (context_.now < next_query_time) return;
  next_query_time = context_.now + get_min_report_interval(context_);
  std::vector<NodeId> nodes;
  nodes.reserve(reporters_.size());
  for (const auto& [node, reporter] : reporters_) nodes.push_back(node);
  router_.multicast_message(nodes, UsageQuery{policy, {context_.allocate_id()}, /*keeps_credit=*/{true}});
}

void PolicyCoordinator::request_room(PolicyIndex policy) {
  auto& [ledger, next_plan_time, next_query_time] = policies_[policy];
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
    if (reporter.report_time >= min_report_time && is_responsive(node)) return false;
    for (PolicyState& policy : policies_) policy.ledger.remove_node(node);
    min_sequence_ = context_.allocate_id();
    return true;
  });
  if (!reporters_.empty()) return;
  table_.reset();
  policies_.clear();
}

}  // namespace coblob::protocol
