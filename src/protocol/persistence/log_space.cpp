#include "protocol/persistence/log_space.h"

#include <algorithm>
#include <utility>

namespace coblob::protocol {
namespace {

constexpr uint64_t kMinSegmentsPerReplicaBudget = 16;
constexpr uint64_t kMinSegmentsPerLog = 46;
constexpr uint64_t kMinReducedSegmentBytes = 64 << 10;
// Limits the bytes of checkpoints for each committed byte.
constexpr uint64_t kMaxLiveBytesPerGarbageByte = 8;

uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

}  // namespace

uint64_t get_max_log_bytes(const NodeConfig& config) {
  const uint64_t budget =
      std::max(config.replica_bytes, kMinSegmentsPerReplicaBudget * config.persistence.segment_bytes);
  return 3 * budget - budget / 8;
}

SpaceLimits::SpaceLimits(const NodeConfig& config, uint64_t disk_capacity) {
  const uint64_t capacity = std::min(disk_capacity, get_max_log_bytes(config));
  segment_bytes =
      std::min(config.persistence.segment_bytes, std::max(capacity / kMinSegmentsPerLog, kMinReducedSegmentBytes));
  hard_bytes = subtract_saturating(capacity, segment_bytes);
  soft_bytes = subtract_saturating(hard_bytes, 2 * segment_bytes);
  planned_bytes = subtract_saturating(soft_bytes, 2 * segment_bytes);
}

uint64_t SpaceLimits::compute_garbage_allowance(uint64_t live_bytes, uint64_t pinned_bytes) const {
  const uint64_t spare_bytes = subtract_saturating(planned_bytes, pinned_bytes + 2 * live_bytes);
  // After a pass, the first segment can still have that much garbage.
  const uint64_t min_bytes = std::max(live_bytes / kMaxLiveBytesPerGarbageByte, 2 * segment_bytes);
  return std::clamp(spare_bytes / 2, min_bytes, live_bytes + 2 * segment_bytes);
}

void CompactionPlanner::record_header(uint64_t segment, std::vector<ListedCheckpoint> checkpoints) {
  is_planned_ = false;
  header_segment_ = segment;
  checkpoints_ = std::move(checkpoints);
  for (const ListedCheckpoint& checkpoint : checkpoints_) segment = std::min(segment, checkpoint.name.first_segment);
  attempts_.erase(attempts_.begin(), attempts_.lower_bound(segment));
}

const std::optional<SegmentCompaction>& CompactionPlanner::find_compaction(
    const std::map<uint64_t, uint64_t>& segment_sizes) {
  if (std::exchange(is_planned_, true)) return next_compaction_;
  next_compaction_.reset();
  for (const auto& [segment, size] : segment_sizes) {
    if (segment >= header_segment_ || size == 0) continue;
    SegmentCompaction compaction{segment};
    for (const auto& [name, last_segment, stream_id] : checkpoints_) {
      if (name.first_segment > segment || last_segment < segment) continue;
      compaction.checkpoint_ids.push_back(name.id);
      compaction.stream_ids.push_back(stream_id);
    }
    const size_t count = compaction.checkpoint_ids.size();
    const auto attempt = attempts_.find(segment);
    if (attempt != attempts_.end() && attempt->second.checkpoint_count <= count) continue;
    if (!next_compaction_ || count < next_compaction_->checkpoint_ids.size()) next_compaction_ = std::move(compaction);
  }
  return next_compaction_;
}

void CompactionPlanner::record_compaction(const SegmentCompaction& compaction, bool has_succeeded) {
  is_planned_ = false;
  attempts_[compaction.segment] = {compaction.checkpoint_ids.size(), has_succeeded};
}

void CompactionPlanner::retry_failed_compactions() {
  is_planned_ = false;
  std::erase_if(attempts_, [](const auto& entry) { return !entry.second.has_succeeded; });
}

}  // namespace coblob::protocol
