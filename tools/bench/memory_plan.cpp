#include "bench/memory_plan.h"

#include <algorithm>
#include <cmath>

#include "bench/group_layout.h"

namespace coblob::bench {
namespace {

constexpr double kMebibyte = 1 << 20;
constexpr double kMinBudget = 16 * kMebibyte;
constexpr double kBytesPerEntry = 512;    // Key, header and index.
constexpr double kRoundingFactor = 1.2;   // Of the allocator's size classes.
constexpr double kPlacementFactor = 1.5;  // A node that takes over shards holds more than the mean.
constexpr double kDeviationCount = 5;
constexpr double kReplicaCount = 3;
constexpr double kStallSeconds = 3;  // Staging holds the writes that arrive during a failover.
constexpr uint64_t kMaxSampleCount = 100'000;

struct SizeMoments {
  double mean = 0;
  double mean_square = 0;
};

// Exact for a small group, whose sizes can be far from their expectation. New keys draw new sizes.
SizeMoments measure_sizes(const GroupLayout& layout, uint32_t group_index) {
  const Group& group = layout.get_group();
  const uint64_t count = group.creates_keys ? kMaxSampleCount : std::min(group.blob_count, kMaxSampleCount);
  SizeMoments moments;
  for (uint64_t index = 0; index < count; ++index) {
    const double size = static_cast<double>(layout.get_size(make_blob_id(group_index, index))) + kBytesPerEntry;
    moments.mean += size / static_cast<double>(count);
    moments.mean_square += size * size / static_cast<double>(count);
  }
  return moments;
}

// The total size of a random selection of blobs.
struct ByteTotal {
  double mean = 0;
  double variance = 0;

  void add_blobs(double mean_count, const SizeMoments& sizes) {
    mean += mean_count * sizes.mean;
    variance += mean_count * sizes.mean_square;
  }
  uint64_t get_budget() const {
    const double bytes = kMinBudget + kRoundingFactor * (mean + kDeviationCount * std::sqrt(variance));
    return static_cast<uint64_t>(std::ceil(bytes / kMebibyte) * kMebibyte);
  }
};

double count_surviving_nodes(const Workload& workload) {
  size_t max_failed_count = 2;
  for (const Fault& fault : workload.faults) {
    size_t failed_count = 0;
    for (const Fault& other : workload.faults) {
      if (other.start <= fault.start && fault.start <= other.end && !is_link_fault(other.kind))
        failed_count +=
            std::ranges::count_if(other.nodes, [&](uint32_t node) { return node < workload.storage_node_count; });
    }
    max_failed_count = std::max(max_failed_count, failed_count);
  }
  return std::max(kReplicaCount,
                  static_cast<double>(workload.storage_node_count) - static_cast<double>(max_failed_count));
}

}  // namespace

MemoryPlan plan_memory(const Workload& workload) {
  const double node_count = workload.storage_node_count;
  const double replica_share = std::min(1.0, kPlacementFactor * kReplicaCount / count_surviving_nodes(workload));
  ByteTotal replicas;
  ByteTotal cache;
  ByteTotal staging;
  ByteTotal pins;
  double stored_bytes = 0;
  uint64_t max_write_size = 0;  // Other writes must not wait while such a one is staged.
  for (uint32_t group_index = 0; group_index < workload.groups.size(); ++group_index) {
    const GroupLayout layout(workload, group_index);
    const Group& group = layout.get_group();
    const SizeMoments sizes = measure_sizes(layout, group_index);
    const auto blob_count = static_cast<double>(group.blob_count);
    const double writer_count = workload.get_writer_count(group);
    const double reader_share = std::max(group.reader_node_count.value_or(writer_count) / writer_count,
                                         static_cast<double>(group.cache_node_blob_count) / blob_count);
    const double unfinished_count = group.writes_per_second * (kStallSeconds + to_seconds(group.burst_period));
    stored_bytes += blob_count * sizes.mean;
    if (group.writes_per_second > 0) max_write_size = std::max<uint64_t>(max_write_size, group.max_size);
    replicas.add_blobs((blob_count + unfinished_count) * replica_share, sizes);
    cache.add_blobs(blob_count * reader_share, sizes);
    staging.add_blobs(
        unfinished_count / (layout.is_written_by_all_nodes() ? writer_count : std::min(writer_count, blob_count)),
        sizes);
    // A held view keeps memory once its value is replaced or, with a limited cache, evicted.
    const double retirement_rate =
        workload.cache_bytes_per_node ? group.reads_per_second_per_node : group.writes_per_second * reader_share;
    pins.add_blobs(1 + retirement_rate * to_seconds(group.view_hold_time), sizes);
  }
  MemoryPlan plan{replicas.get_budget(), workload.cache_bytes_per_node.value_or(cache.get_budget()),
                  staging.get_budget() + max_write_size, pins.get_budget()};
  plan.cache = std::max<uint64_t>(plan.cache, 1);  // The smallest budget that the daemon accepts; it caches nothing.
                                                   // A cached copy of a local replica takes no further memory.
  const double cached_bytes = std::min(cache.mean * (1 - kReplicaCount / node_count), static_cast<double>(plan.cache));
  plan.expected_use = static_cast<uint64_t>(stored_bytes * kReplicaCount / node_count + cached_bytes);
  plan.expected_cache_node_use = static_cast<uint64_t>(std::min(cache.mean, static_cast<double>(plan.cache)));
  return plan;
}

}  // namespace coblob::bench
