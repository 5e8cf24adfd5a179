#pragma once

#include <algorithm>
#include <vector>

#include "base/types.h"

namespace coblob::protocol {

// A copy of the lease deadlines of a CacheStore, which cannot be read back from it.
class ShardDeadlines {
 public:
  explicit ShardDeadlines(uint32_t shard_count) : shard_deadlines_(shard_count, kDistantPast) {}

  Time get_common_deadline() const { return common_deadline_; }
  Time get_deadline(ShardId shard) const { return std::max(common_deadline_, shard_deadlines_[shard]); }
  Time get_latest_deadline() const { return latest_deadline_; }

  void extend_all_leases(Time deadline) {
    common_deadline_ = std::max(common_deadline_, deadline);
    latest_deadline_ = std::max(latest_deadline_, deadline);
  }
  void extend_shard_lease(ShardId shard, Time deadline) {
    shard_deadlines_[shard] = std::max(shard_deadlines_[shard], deadline);
    latest_deadline_ = std::max(latest_deadline_, deadline);
  }
  void shorten_leases(Time max_deadline) {
    common_deadline_ = std::min(common_deadline_, max_deadline);
    latest_deadline_ = std::min(latest_deadline_, max_deadline);
    for (Time& deadline : shard_deadlines_) deadline = std::min(deadline, max_deadline);
  }

 private:
  Time common_deadline_ = kDistantPast;
  Time latest_deadline_ = kDistantPast;
  std::vector<Time> shard_deadlines_;
};

}  // namespace coblob::protocol
