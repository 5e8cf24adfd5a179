#include "protocol/health/shard_load_meter.h"

#include <cmath>

namespace coblob::protocol {
namespace {

constexpr Duration kLoadInterval = std::chrono::seconds(1);
// The write request and two appends.
constexpr double kRequestsPerWrite = 3;
constexpr size_t kMaxHeavyShardCount = 4;  // In the report of one node.
// In a nearly idle cluster, one write must not make its shard heavy.
constexpr uint64_t kMinMeanLoad = 4;

}  // namespace

void ShardLoadMeter::record_write(ShardId shard, size_t sharer_count) {
  // A wide round goes to one relay for each row of a square grid.
  request_counts_[shard] += kRequestsPerWrite + std::sqrt(static_cast<double>(sharer_count));
}

void ShardLoadMeter::add_to_report(HealthReport& report, const Capacity& cluster, size_t shard_count, Time now) {
  if (interval_start_ == kDistantPast) interval_start_ = now;
  if (now >= interval_start_ + kLoadInterval) {
    const double seconds = std::chrono::duration<double>(now - std::exchange(interval_start_, now)).count();
    const uint64_t mean_load = std::max(cluster.shard_load_sum / shard_count, kMinMeanLoad);
    load_sum_ = 0;
    heavy_shards_.clear();
    for (const auto& [shard, request_count] : std::exchange(request_counts_, {})) {
      const auto load = static_cast<uint64_t>(request_count / seconds);
      load_sum_ += load;
      if (load / mean_load >= kMinHeavyWeight)
        heavy_shards_.push_back({shard, static_cast<uint16_t>(std::min<uint64_t>(load / mean_load, UINT16_MAX))});
    }
    std::ranges::sort(heavy_shards_, std::greater(),
                      [](const ShardWeight& entry) { return std::pair(entry.weight, entry.shard); });
    heavy_shards_.resize(std::min(heavy_shards_.size(), kMaxHeavyShardCount));
  }
  report.capacity.shard_load_sum = load_sum_;
  report.heavy_shards = heavy_shards_;
}

}  // namespace coblob::protocol
