#pragma once

#include "base/cache_store.h"
#include "protocol/context.h"
#include "protocol/messages.h"

namespace coblob::protocol {

// The sharer's side of cache leases: turns grants into the deadlines that workers check.
class LeaseHolder {
 public:
  LeaseHolder(Context& context, CacheStore& cache)
      : context_(context), cache_(cache), shard_deadlines_(context.config.cluster.shard_count, kDistantPast) {}

  // Every reporter of summary made its grant after it saw the request that this node sent at request_time.
  void apply_grants(const LeaseSummary& summary, Time request_time);

  bool has_lease(ShardId shard) const { return context_.now < std::max(common_deadline_, shard_deadlines_[shard]); }

 private:
  Context& context_;
  CacheStore& cache_;
  Time common_deadline_ = kDistantPast;
  std::vector<Time> shard_deadlines_;
};

}  // namespace coblob::protocol
