#include "protocol/policies/quota_ledger.h"

namespace coblob::protocol {

void QuotaLedger::record_report(NodeId node, const UsageReport& report, const PolicyReport& policy,
                                absl::FunctionRef<bool(const ReportedShard&)> is_owner, Time now) {
  size_t recorded_count = 0;
  auto usage = policy.shards.begin();
  for (uint32_t index = 0; index < report.shards.size(); ++index) {
    const bool has_blobs = usage != policy.shards.end() && usage->index == index;
    const ShardUsage shard_usage = has_blobs ? *usage++ : ShardUsage();
    const ReportedShard& shard = report.shards[index];
    const ShardRow& row = shards_[shard.shard];
    const bool has_later_owner =
        row.reporter != node && row.reporter != kNoNode && shard.commit_version < row.commit_version;
    if (!is_owner(shard) || has_later_owner) continue;
    record_shard(node, report, shard, shard_usage, now);
    ++recorded_count;
  }
  if (nodes_[node].shard_count != recorded_count) hold_omitted_shards(node, report.id);
  record_node(node, policy, now);
}

void QuotaLedger::record_shard(NodeId node, const UsageReport& report, const ReportedShard& shard,
                               const ShardUsage& usage, Time now) {
  ShardRow& row = shards_[shard.shard];
  if (!row.is_heard()) --unheard_shard_count_;
  if (row.reporter != node) {
    if (row.reporter != kNoNode) --nodes_.at(row.reporter).shard_count;
    ++nodes_[node].shard_count;
  }
  if (const auto hold = holds_.find(row.hold_id); hold != holds_.end() && --hold->second.shard_count == 0) {
    held_bytes_ -= hold->second.byte_count;
    holds_.erase(hold);
  }
  used_bytes_ += usage.used_bytes - row.used_bytes;
  evictable_bytes_ += usage.evictable.byte_count - row.evictable.byte_count;
  const CoordinatorSequence sequence = shard.is_current.value ? report.sequence.value : 0;
  row = {usage.used_bytes, shard.commit_version, usage.evictable, now, sequence, node, report.id};
}

void QuotaLedger::hold_omitted_shards(NodeId node, uint64_t report_id) {
  NodeRow& node_row = nodes_[node];
  Hold hold{node_row.reserved_bytes + node_row.credit_bytes};
  ++last_hold_id_;
  for (ShardRow& row : shards_) {
    if (row.reporter != node || row.report_id == report_id) continue;
    row.reporter = kNoNode;
    row.hold_id = last_hold_id_;
    ++hold.shard_count;
  }
  if (hold.shard_count == 0) return;
  node_row.shard_count -= hold.shard_count;
  held_bytes_ += hold.byte_count;
  holds_[last_hold_id_] = hold;
}

void QuotaLedger::record_node(NodeId node, const PolicyReport& report, Time now) {
  if (quota_bytes_ == 0) return;
  NodeRow& row = nodes_[node];
  reserved_bytes_ += report.reserved_bytes - std::exchange(row.reserved_bytes, report.reserved_bytes);
  credit_bytes_ += report.credit_bytes.value - std::exchange(row.credit_bytes, report.credit_bytes.value);
  if (const uint64_t demanded_bytes = std::min(report.demanded_bytes, get_room_bytes()); demanded_bytes != 0) {
    demands_[node] = {demanded_bytes, now - report.demand_age, report.required_room_bytes.value};
  } else {
    demands_.erase(node);
  }
}

void QuotaLedger::remove_node(NodeId node) {
  hold_omitted_shards(node, /*report_id=*/0);
  record_node(node, {}, {});
  nodes_.erase(node);
  unrecalled_nodes_.erase(node);
}

bool QuotaLedger::is_complete(absl::FunctionRef<bool(ShardId)> is_available) const {
  if (unheard_shard_count_ == 0) return true;
  for (ShardId shard{}; shard < shards_.size(); ++shard) {
    if (!shards_[shard].is_heard() && is_available(shard)) return false;
  }
  return true;
}

uint64_t QuotaLedger::count_confirmed_bytes(CoordinatorSequence min_sequence) const {
  uint64_t byte_count = 0;
  for (const ShardRow& row : shards_) {
    if (row.sequence >= min_sequence) byte_count += row.used_bytes - row.evictable.byte_count;
  }
  return byte_count;
}

uint64_t QuotaLedger::compute_free_bytes() const {
  return quota_bytes_ - std::min(quota_bytes_, used_bytes_ + reserved_bytes_ + held_bytes_);
}

uint64_t QuotaLedger::grant_credit(NodeId node, size_t owner_count) {
  if (quota_bytes_ == 0) return 0;
  if (lacks_shards()) return nodes_[node].credit_bytes;
  const auto own = demands_.find(node);
  const Demand demand = own != demands_.end() ? own->second : Demand{0, kDistantFuture};
  NodeRow& row = nodes_[node];
  uint64_t claimed_bytes = credit_bytes_ - row.credit_bytes;
  for (const auto& [other_node, other] : demands_) {
    if (std::pair(other.start_time, other_node) < std::pair(demand.start_time, node))
      claimed_bytes += other.missing_bytes;
  }
  const uint64_t free_bytes = compute_free_bytes();
  const uint64_t credit_bytes = std::min({free_bytes - std::min(free_bytes, claimed_bytes), kMaxReportedBytes,
                                          demand.missing_bytes + free_bytes / 2 / std::max<size_t>(owner_count, 1)});
  if (credit_bytes > row.credit_bytes) credit_bytes_ += credit_bytes - std::exchange(row.credit_bytes, credit_bytes);
  if (credit_bytes < demand.missing_bytes) {
    own->second.missing_bytes -= credit_bytes;
  } else {
    demands_.erase(node);
  }
  // A node with waiting writes reports anyway.
  if (row.credit_bytes != 0 && !demands_.contains(node)) {
    unrecalled_nodes_.insert(node);
  } else {
    unrecalled_nodes_.erase(node);
  }
  return credit_bytes;
}

NodeSet QuotaLedger::take_recalled_nodes() {
  // Each node is asked again only if it has got credit, which an unserved demand leaves only if there is enough.
  return !demands_.empty() || credit_bytes_ > compute_free_bytes() ? std::exchange(unrecalled_nodes_, {}) : NodeSet();
}

std::vector<EvictionTarget> QuotaLedger::plan_evictions(absl::FunctionRef<bool(ShardId)> can_evict_from,
                                                        Time now) const {
  if (quota_bytes_ == 0 || evictable_bytes_ == 0) return {};
  uint64_t demanded_bytes = 0;
  for (const auto& [node, demand] : demands_) {
    // A write that cannot fit must evict nothing. Until a recall ends, other nodes may have spent their credit.
    const uint64_t own_bytes = nodes_.at(node).credit_bytes;
    const uint64_t taken_bytes = reserved_bytes_ + held_bytes_ + credit_bytes_ - own_bytes;
    const uint64_t required_bytes = demand.required_room_bytes;
    if (required_bytes == 0 || required_bytes + taken_bytes <= get_room_bytes())
      demanded_bytes += demand.missing_bytes + own_bytes;
  }
  // No recall frees held_bytes_, so a demand must fit beside them. They cause no eviction without a demand.
  const uint64_t needed_bytes =
      used_bytes_ + reserved_bytes_ + (demanded_bytes != 0 ? demanded_bytes + held_bytes_ : 0);
  const auto get_evictable_room = [&](uint64_t evictable_bytes) {
    return quota_bytes_ - std::min(quota_bytes_, needed_bytes - evictable_bytes);
  };
  if (!needs_eviction(evictable_bytes_, get_evictable_room(evictable_bytes_))) return {};

  std::vector<EvictableShard> shards;
  uint64_t evictable_bytes = 0;
  for (ShardId shard{}; shard < shards_.size(); ++shard) {
    const ShardRow& row = shards_[shard];
    if (row.evictable.byte_count == 0 || !can_evict_from(shard)) continue;
    shards.push_back({shard, row.commit_version, row.evictable});
    shards.back().blobs.next_age += now - row.report_time;
    evictable_bytes += row.evictable.byte_count;
  }
  return protocol::plan_evictions(std::move(shards), get_evictable_room(evictable_bytes));
}

}  // namespace coblob::protocol
