#include "protocol/policies/quota_ledger.h"

namespace coblob::protocol {

void QuotaLedger::record_shard(const ReportedShard& shard, const ShardUsage& usage, Time now) {
  ShardRow& row = shards_[shard.shard];
  used_bytes_ += usage.used_bytes - row.used_bytes;
  evictable_bytes_ += usage.evictable.byte_count - row.evictable.byte_count;
  row = {usage.used_bytes, shard.commit_version, usage.evictable, now};
}

void QuotaLedger::record_node(NodeId node, const PolicyReport& report, Time now) {
  if (quota_bytes_ == 0) return;
  NodeRow& row = nodes_[node];
  reserved_bytes_ += report.reserved_bytes - row.reserved_bytes;
  credit_bytes_ -= row.credit_bytes;
  row = {report.reserved_bytes};
  const uint64_t room_bytes = quota_bytes_ - std::min(quota_bytes_, used_bytes_ - evictable_bytes_);
  if (const uint64_t demanded_bytes = std::min(report.demanded_bytes, room_bytes); demanded_bytes != 0) {
    demands_[node] = {demanded_bytes, now - report.demand_age};
  } else {
    demands_.erase(node);
  }
}

void QuotaLedger::remove_node(NodeId node) {
  record_node(node, {}, {});
  nodes_.erase(node);
  unrecalled_nodes_.erase(node);
}

uint64_t QuotaLedger::grant_credit(NodeId node, size_t owner_count) {
  if (quota_bytes_ == 0) return 0;
  const auto own = demands_.find(node);
  const Demand demand = own != demands_.end() ? own->second : Demand{0, kDistantFuture};
  uint64_t claimed_bytes = credit_bytes_;
  for (const auto& [other_node, other] : demands_) {
    if (std::pair(other.start_time, other_node) < std::pair(demand.start_time, node))
      claimed_bytes += other.missing_bytes;
  }
  const uint64_t free_bytes = get_free_bytes();
  const uint64_t credit_bytes = std::min(free_bytes - std::min(free_bytes, claimed_bytes),
                                         demand.missing_bytes + free_bytes / 2 / std::max<size_t>(owner_count, 1));
  credit_bytes_ += credit_bytes;
  nodes_[node].credit_bytes += credit_bytes;
  if (credit_bytes < demand.missing_bytes) {
    own->second.missing_bytes -= credit_bytes;
  } else {
    demands_.erase(node);
  }
  // A node with waiting writes reports anyway.
  if (credit_bytes != 0 && !demands_.contains(node)) {
    unrecalled_nodes_.insert(node);
  } else {
    unrecalled_nodes_.erase(node);
  }
  return credit_bytes;
}

NodeSet QuotaLedger::take_recalled_nodes() {
  // Each node is asked again only if it has got credit, which an unserved demand leaves only if there is enough.
  return !demands_.empty() || credit_bytes_ > get_free_bytes() ? std::exchange(unrecalled_nodes_, {}) : NodeSet();
}

std::vector<EvictionTarget> QuotaLedger::plan_evictions(absl::FunctionRef<bool(ShardId)> can_evict_from,
                                                        Time now) const {
  if (quota_bytes_ == 0 || evictable_bytes_ == 0) return {};
  uint64_t needed_bytes = used_bytes_ + reserved_bytes_;
  for (const auto& [node, demand] : demands_) needed_bytes += demand.missing_bytes + nodes_.at(node).credit_bytes;
  const auto get_room_bytes = [&](uint64_t evictable_bytes) {
    return quota_bytes_ - std::min(quota_bytes_, needed_bytes - evictable_bytes);
  };
  if (!needs_eviction(evictable_bytes_, get_room_bytes(evictable_bytes_))) return {};

  std::vector<EvictableShard> shards;
  uint64_t evictable_bytes = 0;
  for (ShardId shard{}; shard < shards_.size(); ++shard) {
    const ShardRow& row = shards_[shard];
    if (row.evictable.byte_count == 0 || !can_evict_from(shard)) continue;
    shards.push_back({shard, row.commit_version, row.evictable});
    shards.back().blobs.next_age += now - row.report_time;
    evictable_bytes += row.evictable.byte_count;
  }
  return protocol::plan_evictions(std::move(shards), get_room_bytes(evictable_bytes));
}

}  // namespace coblob::protocol
