#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/format/health_report.h"

namespace coblob::protocol {

// Measures the *load* of each owned shard: the requests per second that its writes make this node send or answer.
class ShardLoadMeter {
 public:
  // sharer_count nodes cache the written key.
  void record_write(ShardId shard, size_t sharer_count);
  // Adds the load of the last complete interval, and the shards that are far above the mean of cluster.
  void add_to_report(HealthReport& report, const Capacity& cluster, size_t shard_count, Time now);

 private:
  absl::flat_hash_map<ShardId, double> request_counts_;
  Time interval_start_ = kDistantPast;
  uint64_t load_sum_ = 0;
  std::vector<ShardWeight> heavy_shards_;
};

}  // namespace coblob::protocol
