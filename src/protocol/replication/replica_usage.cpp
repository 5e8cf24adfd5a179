#include "protocol/replication/replica_usage.h"

namespace coblob::protocol {
namespace {

constexpr size_t kMaxDeferralsPerCall = 256;

}  // namespace

const ReplicaUsage::Queue* ReplicaUsage::Group::select_queue(Version max_version) const {
  const auto has_victim = [max_version](const Queue& queue) {
    return !queue.empty() && queue.begin()->first.first <= max_version;
  };
  if (has_victim(deferred_candidates) && (deferred_candidates.size() >= candidates.size() || !has_victim(candidates)))
    return &deferred_candidates;
  return has_victim(candidates) ? &candidates : nullptr;
}

void ReplicaUsage::replace_blob(const SharedKey& key, const Blob& previous, const Blob& blob) {
  if (!table_) return;
  const PolicyIndex policy = table_->find_policy(key);
  if (is_counted(policy) || key.get_text() < scan_start_) update_group(policy, key, previous, blob);
}

void ReplicaUsage::add_scanned_blob(const SharedKey& key, const Blob& blob) {
  if (const PolicyIndex policy = table_->find_policy(key); !is_counted(policy)) update_group(policy, key, {}, blob);
}

void ReplicaUsage::update_group(PolicyIndex policy, const SharedKey& key, const Blob& previous, const Blob& blob) {
  if (policy == kNoPolicy && !previous.is_evictable && !blob.is_evictable) return;
  if (groups_.empty()) groups_.resize(table_->get_policies().size() + 1);
  Group& group = groups_[get_group_index(policy)];
  group.used_bytes += blob.footprint - previous.footprint;
  if (previous.is_evictable) {
    group.evictable_bytes -= previous.footprint;
    const std::pair position(previous.version, key);
    if (group.candidates.erase(position) == 0) group.deferred_candidates.erase(position);
  }
  if (blob.is_evictable) {
    group.evictable_bytes += blob.footprint;
    group.candidates.emplace_hint(group.candidates.end(), std::pair(blob.version, key),
                                  Candidate{context_.now, blob.footprint});
  }
  if (!is_owned_ || policy == kNoPolicy) return;
  const auto [min_bytes, max_bytes] = std::minmax(previous.footprint, blob.footprint);
  const uint64_t change = previous.is_evictable == blob.is_evictable ? max_bytes - min_bytes : max_bytes;
  if (change != 0) context_.policy_changes.record_change(policy, change);
}

void ReplicaUsage::discard_groups() {
  for (Group& group : std::exchange(groups_, {})) {
    context_.reclaimer.discard_container(std::move(group.candidates));
    context_.reclaimer.discard_container(std::move(group.deferred_candidates));
  }
}

void ReplicaUsage::discard_counts() {
  discard_groups();
  table_.reset();
}

void ReplicaUsage::update_table() {
  if (has_current_table()) return;
  const PolicyTable& table = *context_.map.get_policies();
  const size_t policy_count = table.get_policies().size();
  std::vector<Group> groups(groups_.empty() ? 0 : policy_count + 1);
  decltype(uncounted_policies_) uncounted_policies;
  for (size_t index = 0; index <= policy_count; ++index) {
    const PolicyIndex policy = index < policy_count ? static_cast<PolicyIndex>(index) : kNoPolicy;
    const std::optional<PolicyIndex> previous = table_ ? table.find_same_keys(policy, *table_) : std::nullopt;
    uncounted_policies[policy] = !previous || !is_counted(*previous);
    if (!uncounted_policies[policy] && !groups.empty()) std::swap(groups[index], groups_[get_group_index(*previous)]);
  }
  discard_groups();
  groups_ = std::move(groups);
  uncounted_policies_ = uncounted_policies;
  table_ = context_.map.get_policies();
  scan_start_.clear();
}

void ReplicaUsage::set_scan_start(std::optional<std::string> key) {
  if (!key) uncounted_policies_.reset();
  scan_start_ = std::move(key).value_or("");
}

std::optional<size_t> ReplicaUsage::select_group(std::optional<PolicyIndex> policy, Version max_version) const {
  std::optional<size_t> oldest_index;
  Version oldest_version = 0;
  const size_t end_index = policy ? std::min<size_t>(*policy + 1, groups_.size()) : groups_.size();
  for (size_t index = policy.value_or(0); index < end_index; ++index) {
    const Queue* queue = groups_[index].select_queue(max_version);
    if (queue == nullptr || (oldest_index && queue->begin()->first.first >= oldest_version)) continue;
    oldest_index = index;
    oldest_version = queue->begin()->first.first;
  }
  return oldest_index;
}

EvictableBlobs ReplicaUsage::describe_evictable_blobs(std::optional<PolicyIndex> policy) const {
  const std::optional<size_t> index = select_group(policy, UINT64_MAX);
  if (!index) return {};
  const Candidate& next = groups_[*index].select_queue(UINT64_MAX)->begin()->second;
  EvictableBlobs blobs{0, static_cast<uint32_t>(next.footprint), std::max(context_.now - next.store_time, Duration())};
  if (policy) {
    blobs.byte_count = groups_[*index].evictable_bytes;
  } else {
    for (const Group& group : groups_) blobs.byte_count += group.evictable_bytes;
  }
  return blobs;
}

void ReplicaUsage::visit_victims(std::optional<PolicyIndex> policy, Version max_version,
                                 absl::FunctionRef<bool(const std::string&)> is_cached,
                                 absl::FunctionRef<bool(const Victim&)> take_victim) {
  std::vector<std::pair<Queue*, Queue::node_type>> visited_nodes;
  size_t deferral_count = 0;
  while (const std::optional<size_t> index = select_group(policy, max_version)) {
    Group& group = groups_[*index];
    const bool is_deferred = group.select_queue(max_version) == &group.deferred_candidates;
    Queue& queue = is_deferred ? group.deferred_candidates : group.candidates;
    Queue::node_type node = queue.extract(queue.begin());
    const Victim victim{std::string(node.key().second), node.key().first, node.mapped().footprint};
    if (!is_deferred && deferral_count < kMaxDeferralsPerCall && is_cached(victim.key)) {
      ++deferral_count;
      group.deferred_candidates.insert(std::move(node));
      continue;
    }
    visited_nodes.emplace_back(&queue, std::move(node));
    if (!take_victim(victim)) break;
  }
  for (auto& [queue, node] : visited_nodes) queue->insert(std::move(node));
}

}  // namespace coblob::protocol
