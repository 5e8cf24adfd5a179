#include "protocol/leases/lease_holder.h"

#include "protocol/leases/copy_expiry.h"

namespace coblob::protocol {

std::optional<Time> LeaseHolder::get_grant_expiry(Time request_time) const {
  const Time expiry = request_time + subtract_drift(context_.config.cluster.cache_lease);
  if (request_time <= cancellation_time_ || expiry <= context_.now) return std::nullopt;
  return expiry;
}

void LeaseHolder::record_grants(const LeaseSummary& summary, Time request_time) {
  const std::optional<Time> expiry = get_grant_expiry(request_time);
  if (!expiry) return;
  NodeSet grantors = summary.reporters;
  for (const LeaseExclusion& exclusion : summary.exclusions) {
    if (exclusion.sharers.contains(context_.config.id)) grantors.erase(exclusion.owner);
  }
  const std::vector<NodeId>& shard_owners = context_.map.get_shard_owners();
  NodeSet unrestricted_grantors = grantors;
  std::vector<ShardId> withheld_shards;
  for (const auto& [shard, term] : summary.withheld) {
    if (shard >= shard_owners.size() || context_.map.get_record(shard).term > term) continue;
    withheld_shards.push_back(shard);
    unrestricted_grantors.erase(shard_owners[shard]);
  }

  // Usually every grant extends a lease on all shards of its owner, and no shard needs a visit.
  owner_expiries_.erase_times_before(context_.now + Duration(1));
  const NodeSet visited_owners = grantors - (unrestricted_grantors & owner_expiries_.get_nodes_since(kDistantPast));
  if (!visited_owners.empty()) {
    std::ranges::sort(withheld_shards);
    for (ShardId shard{}; shard < shard_owners.size(); ++shard) {
      if (visited_owners.contains(shard_owners[shard]) && !std::ranges::binary_search(withheld_shards, shard))
        extend_shard_lease(shard, *expiry);
    }
  }
  owner_expiries_.raise_times(std::move(unrestricted_grantors), *expiry);

  for (const auto& [shard, term] : summary.inherited_terms) {
    // After a gap, an earlier owner may have stopped waiting for this node.
    if (has_lease(shard) && grantors.contains(shard_owners[shard]) && context_.map.get_record(shard).term == term)
      inheritance_listener_(shard);
  }
}

void LeaseHolder::record_direct_grants(const std::vector<ShardTerm>& terms, Time request_time) {
  const std::optional<Time> expiry = get_grant_expiry(request_time);
  if (!expiry) return;
  for (const auto& [shard, term] : terms) {
    if (shard < shard_expiries_.size() && context_.map.get_record(shard).term == term)
      extend_shard_lease(shard, *expiry);
  }
}

void LeaseHolder::extend_shard_lease(ShardId shard, Time expiry) {
  if (get_expiry(shard) <= context_.now) revalidate_shard_(shard);
  shard_expiries_[shard] = std::max(shard_expiries_[shard], expiry);
}

void LeaseHolder::change_owner(ShardId shard, NodeId previous_owner) {
  shard_expiries_[shard] = std::max(shard_expiries_[shard], owner_expiries_.get_time(previous_owner));
  suspended_shards_.try_emplace(shard, shard_expiries_[shard]);
}

void LeaseHolder::resume_shard(ShardId shard) {
  const size_t erased_count = suspended_shards_.erase(shard);
  COBLOB_CHECK(erased_count == 1, "shard ", shard);
  publish_shard_deadline(shard);
}

Time LeaseHolder::get_suspended_expiry(ShardId shard) const {
  const auto suspended = suspended_shards_.find(shard);
  return suspended != suspended_shards_.end() ? suspended->second : kDistantPast;
}

void LeaseHolder::cancel_suspended_lease(ShardId shard) {
  const auto suspended = suspended_shards_.find(shard);
  if (suspended == suspended_shards_.end() || std::exchange(suspended->second, kDistantPast) <= context_.now) return;
  cache_.cancel_leases();
  next_shard_scan_time_ = kDistantPast;
  publish_deadlines();
}

void LeaseHolder::cancel_leases() {
  context_.node_lease.cancel_lease();
  cancellation_time_ = context_.now;
  owner_expiries_ = NodeTimes();
  std::ranges::fill(shard_expiries_, kDistantPast);
  for (auto& [shard, earlier_expiry] : suspended_shards_) earlier_expiry = kDistantPast;
  cache_.cancel_leases();
}

void LeaseHolder::publish_renewal() {
  if (get_node_deadline() > std::max(context_.now, published_node_deadline_ + context_.get_heartbeat_interval() / 2))
    publish_deadlines();
}

void LeaseHolder::publish_deadlines() {
  const Time node_deadline = published_node_deadline_ = get_node_deadline();
  if (node_deadline <= context_.now) return;
  const Time common_deadline = get_common_deadline();
  if (common_deadline > context_.now) cache_.extend_all_leases(prepare_deadline(common_deadline));
  if (common_deadline == node_deadline || context_.now < next_shard_scan_time_) return;
  next_shard_scan_time_ = context_.now + context_.get_heartbeat_interval() * 3 / 4;
  for (ShardId shard{}; shard < shard_expiries_.size(); ++shard) publish_shard_deadline(shard);
}

void LeaseHolder::publish_shard_deadline(ShardId shard) {
  if (const Time deadline = get_deadline(shard); deadline > context_.now)
    cache_.extend_shard_lease(shard, prepare_deadline(deadline));
}

Time LeaseHolder::prepare_deadline(Time deadline) {
  deadline = std::min(deadline, context_.now + subtract_drift(get_max_published_lease(context_.config.cluster)));
  deadline = limit_lease_deadline(deadline, cache_.get_earliest_expiry());
  max_published_deadline_ = std::max(max_published_deadline_, deadline);
  return deadline;
}

void LeaseHolder::limit_published_deadlines(Time expiry) {
  const Time deadline = limit_lease_deadline(max_published_deadline_, expiry);
  if (deadline < std::exchange(max_published_deadline_, deadline)) cache_.shorten_leases(deadline);
}

Time LeaseHolder::get_expiry(ShardId shard) const {
  return std::max(shard_expiries_[shard], owner_expiries_.get_time(context_.map.get_shard_owners()[shard]));
}

Time LeaseHolder::get_usable_expiry(Time expiry) const {
  const Time min_expiry =
      context_.node_lease.get_read_start_time() + subtract_drift(context_.config.cluster.cache_lease);
  return expiry >= min_expiry ? expiry : kDistantPast;
}

Time LeaseHolder::get_node_deadline() const {
  return std::min(context_.node_lease.get_read_deadline(), context_.quorum_lease.get_deadline());
}

Time LeaseHolder::get_common_deadline() const {
  Time expiry = owner_expiries_.get_earliest_time(context_.map.get_owners());
  for (const auto& [shard, earlier_expiry] : suspended_shards_) expiry = std::min(expiry, earlier_expiry);
  return std::min(get_node_deadline(), get_usable_expiry(expiry));
}

Time LeaseHolder::get_deadline(ShardId shard) const {
  const Time node_deadline = get_node_deadline();
  if (node_deadline <= context_.now) return kDistantPast;
  const auto suspended = suspended_shards_.find(shard);
  return std::min(node_deadline,
                  get_usable_expiry(suspended != suspended_shards_.end() ? suspended->second : get_expiry(shard)));
}

bool LeaseHolder::needs_lease(ShardId shard) const {
  return context_.node_lease.has_read_lease() &&
         get_usable_expiry(get_expiry(shard)) < context_.now + context_.config.cluster.cache_lease / 2;
}

uint32_t LeaseHolder::count_leased_shards() const {
  if (context_.now < get_common_deadline()) return shard_expiries_.size();
  uint32_t count = 0;
  for (ShardId shard{}; shard < shard_expiries_.size(); ++shard) count += has_lease(shard) ? 1 : 0;
  return count;
}

}  // namespace coblob::protocol
