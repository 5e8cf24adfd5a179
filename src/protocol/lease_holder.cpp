#include "protocol/lease_holder.h"

#include <absl/container/flat_hash_set.h>

namespace coblob::protocol {

void LeaseHolder::apply_grants(const LeaseSummary& summary, Time request_time) {
  const ClusterMap& map = context_.map;
  const Time deadline = request_time + subtract_drift(context_.config.cluster.cache_lease);
  if (deadline <= std::max(common_deadline_, context_.now) || map.get_revision() < summary.min_revision) return;

  NodeSet grantors = summary.reporters;
  for (const LeaseExclusion& exclusion : summary.exclusions) {
    if (exclusion.sharers.contains(context_.config.id)) grantors.erase(exclusion.owner);
  }
  absl::flat_hash_set<ShardId> withheld_shards;
  for (const auto& [shard, term] : summary.withheld) {
    if (shard < shard_deadlines_.size() && map.get_record(shard).term <= term) withheld_shards.insert(shard);
  }

  const NodeSet missing_owners = map.get_owners() - grantors;
  if (missing_owners.empty() && withheld_shards.empty()) {
    common_deadline_ = deadline;
    cache_.extend_all_leases(deadline);
    return;
  }
  for (ShardId shard = 0; shard < shard_deadlines_.size(); ++shard) {
    if (deadline > shard_deadlines_[shard] && !missing_owners.contains(map.get_record(shard).get_owner()) &&
        !withheld_shards.contains(shard)) {
      shard_deadlines_[shard] = deadline;
      cache_.extend_shard_lease(shard, deadline);
    }
  }
}

}  // namespace coblob::protocol
