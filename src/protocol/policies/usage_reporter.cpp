#include "protocol/policies/usage_reporter.h"

namespace coblob::protocol {
namespace {

// Between the reports to a coordinator that lacks the usage of some shards.
constexpr Duration kIncompleteReportInterval = 10ms;

}  // namespace

void UsageReporter::handle_reply(NodeId sender, const UsageReply& reply) {
  accounts_.update_table();
  if (sender != coordinator_) return;
  if (sender == last_receiver_ && reply.id >= changed_receiver_id_) changed_receiver_id_ = 0;
  sequence_ = std::max(sequence_, reply.sequence.value);
  if (reply.id != unanswered_id_ || revision_ != context_.map.get_policies()->get_revision()) return;
  unanswered_id_ = 0;
  next_report_time_ = report_time_ + get_min_report_interval(context_);
  accounts_.record_reply(reply);
  if (reply.is_complete) return;
  needs_full_report_ = true;
  next_report_time_ = std::max(next_report_time_, report_time_ + kIncompleteReportInterval);
}

void UsageReporter::handle_query(NodeId sender, const UsageQuery& query) {
  accounts_.update_table();
  if (sender != coordinator_ || query.policy >= context_.map.get_policies()->get_policies().size()) return;
  sequence_ = std::max(sequence_, query.sequence.value);
  if (!query.keeps_credit.value) accounts_.record_recall(query.policy);
  accounts_.mark_due(query.policy);
}

void UsageReporter::set_coordinator(NodeId coordinator) {
  if (std::exchange(coordinator_, coordinator) == coordinator) return;
  sequence_ = 0;
  accounts_.discard_confirmations();
  needs_full_report_ = true;
  next_report_time_ = context_.now;
}

void UsageReporter::check_owned_shards() {
  auto reported = reported_shards_.begin();
  for (const auto& [id, shard] : table_.get_owned_shards()) {
    if (!shard->is_complete() || (reported != reported_shards_.end() && *reported++ == id)) continue;
    needs_full_report_ = true;
    return;
  }
  if (reported != reported_shards_.end()) needs_full_report_ = true;
}

void UsageReporter::count_replicas() {
  size_t remaining_count = kMaxEntriesPerEvent;
  for (const auto& [id, shard] : table_.get_shards()) {
    if (Replica* replica = shard.get_replica()) remaining_count -= replica->count_next_blobs(remaining_count);
    if (remaining_count == 0) return;
  }
  has_uncounted_replicas_ = false;
}

bool UsageReporter::continue_reports() {
  const PolicyTable& policies = *context_.map.get_policies();
  if (policies.get_revision() != revision_) {
    revision_ = policies.get_revision();
    has_uncounted_replicas_ = needs_full_report_ = true;
    unanswered_id_ = 0;
    next_report_time_ = context_.now;
  }
  if (has_uncounted_replicas_) count_replicas();
  is_report_due_ = false;
  if (policies.get_policies().empty() && !needs_full_report_ && unanswered_id_ == 0) return has_uncounted_replicas_;
  accounts_.update_table();
  const QuotaAccounts::PolicySet due_policies = accounts_.find_due_policies();
  is_report_due_ = due_policies != 0 || needs_full_report_ || unanswered_id_ != 0;
  if (is_report_due_ && context_.now >= next_report_time_) send_report(due_policies);
  return has_uncounted_replicas_;
}

void UsageReporter::send_report(QuotaAccounts::PolicySet policies) {
  if (coordinator_ == kNoNode) set_coordinator(tree_.find_first_root());
  check_owned_shards();
  const bool is_full = needs_full_report_ || unanswered_id_ != 0;
  UsageReport report{context_.allocate_id(), revision_};
  report.sequence.value = sequence_;
  if (coordinator_ != kNoNode && coordinator_ != last_receiver_ &&
      std::exchange(last_receiver_, coordinator_) != kNoNode)
    changed_receiver_id_ = report.id;
  report.has_changed_coordinator.value = changed_receiver_id_ != 0;
  std::vector<const ReplicaUsage*> usages;
  reported_shards_.clear();
  for (const auto& [id, shard] : table_.get_owned_shards()) {
    if (!shard->is_complete()) continue;
    Replica& replica = *shard->get_replica();
    replica.get_usage().update_table();
    usages.push_back(&replica.get_usage());
    const OwnerHandle owner = shard->borrow_owner();
    const bool is_current = owner && owner->can_serve_reads() && owner->get_replicator().count_inherited_entries() == 0;
    report.shards.push_back({id, replica.get_max_version(), {is_current}});
    reported_shards_.push_back(id);
  }
  const size_t policy_count = context_.map.get_policies()->get_policies().size();
  for (PolicyIndex policy = 0; policy < policy_count; ++policy) {
    const auto is_counted = [policy](const ReplicaUsage* usage) { return usage->is_counted(policy); };
    if ((!is_full && (policies >> policy & 1) == 0) || !std::ranges::all_of(usages, is_counted)) continue;
    std::vector<ShardUsage>& shards = report.policies.emplace_back(PolicyReport{policy}).shards;
    for (uint32_t index = 0; index < usages.size(); ++index) {
      if (const uint64_t used_bytes = usages[index]->get_used_bytes(policy); used_bytes != 0)
        shards.push_back({index, used_bytes, usages[index]->describe_evictable_blobs(policy)});
    }
  }
  add_reservations(report);
  accounts_.record_report(report);

  if (report.policies.size() == policy_count) next_full_report_time_ = context_.now + get_max_report_interval(context_);
  needs_full_report_ = false;
  unanswered_id_ = report.id;
  report_time_ = context_.now;
  next_report_time_ = context_.now + std::max(context_.get_retry_timeout(0), get_min_report_interval(context_));
  if (coordinator_ != kNoNode) router_.send_message(coordinator_, std::move(report));
}

void UsageReporter::add_reservations(UsageReport& report) const {
  const PolicyTable& table = *context_.map.get_policies();
  const auto find_report = [&](const std::string& key) {
    const auto found = std::ranges::find(report.policies, table.find_policy(key), &PolicyReport::policy);
    return found != report.policies.end() ? &*found : nullptr;
  };
  admission_.visit_staged_writes([&](const std::string& key, uint64_t growth_bytes) {
    if (PolicyReport* policy = find_report(key)) policy->reserved_bytes += growth_bytes;
  });
  for (const auto& [id, shard] : table_.get_owned_shards()) {
    const Replica* replica = shard->get_replica();
    if (replica == nullptr) continue;
    for (const LogEntry& entry : replica->get_log()) {
      PolicyReport* policy = entry.payload.is_present() && !entry.value_version ? find_report(entry.key) : nullptr;
      if (policy == nullptr) continue;
      const Replica::Blob* blob = replica->find_blob(entry.key);
      const uint64_t footprint = Replica::get_footprint(entry.key, entry.payload);
      policy->reserved_bytes +=
          footprint - std::min(footprint, blob != nullptr ? Replica::get_footprint(entry.key, blob->payload) : 0);
    }
  }
}

void UsageReporter::run_timers() {
  // An accepted loss discards the counts, and a replica may have been inactive when the policies changed.
  for (const auto& [id, shard] : table_.get_shards()) {
    if (shard.get_replica() != nullptr && !shard.get_replica()->get_usage().is_counted())
      has_uncounted_replicas_ = true;
  }
  if (context_.map.get_policies()->get_policies().empty() && unanswered_id_ == 0 && !needs_full_report_) {
    coordinator_ = kNoNode;
    return;
  }
  if (context_.now >= next_full_report_time_) needs_full_report_ = true;
  check_owned_shards();
  set_coordinator(tree_.find_first_root());
}

}  // namespace coblob::protocol
