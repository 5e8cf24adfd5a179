#include "protocol/policies/eviction_plan.h"

#include <algorithm>
#include <cmath>

namespace coblob::protocol {

std::vector<EvictionTarget> plan_evictions(std::vector<EvictableShard> shards, uint64_t room_bytes) {
  std::erase_if(shards, [](const EvictableShard& shard) { return shard.blobs.next_bytes == 0; });
  uint64_t evictable_bytes = 0;
  for (const EvictableShard& shard : shards) evictable_bytes += shard.blobs.byte_count;
  if (!needs_eviction(evictable_bytes, room_bytes)) return {};
  const uint64_t excess_bytes = evictable_bytes - (room_bytes - room_bytes / 20 * 3);
  std::ranges::stable_sort(shards, std::greater(), [](const EvictableShard& shard) { return shard.blobs.next_age; });
  // A blob that takes most of the room stays until a write needs that.
  if (evictable_bytes <= room_bytes && shards.front().blobs.next_bytes > 2 * excess_bytes) return {};

  // With many blobs, each shard evicts the same fraction. With few, the oldest ones suffice.
  const double fraction = static_cast<double>(excess_bytes) / static_cast<double>(evictable_bytes);
  std::vector<EvictionTarget> targets;
  uint64_t planned_bytes = 0;
  for (const auto& [shard, commit_version, blobs] : shards) {
    if (planned_bytes >= excess_bytes) break;
    const auto blob_count =
        static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(blobs.byte_count) / blobs.next_bytes));
    const uint64_t byte_count = std::min(blob_count * blobs.next_bytes, blobs.byte_count);
    // A later blob can be much larger than the next one, and is then left to another plan. The first shard evicts one
    // blob of any size, because its owner may have another next blob than the sender.
    const uint64_t tolerance_bytes = targets.empty() ? byte_count - 1 : kMaxReportedBytes;
    targets.push_back({shard, blobs.byte_count - byte_count, commit_version, {tolerance_bytes}});
    planned_bytes += byte_count;
  }
  return targets;
}

}  // namespace coblob::protocol
