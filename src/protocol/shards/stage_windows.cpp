#include "protocol/shards/stage_windows.h"

#include <algorithm>

#include "protocol/shards/staged_values.h"

namespace coblob::protocol {
namespace {

// The backups of a slow owner keep room for the values of other owners.
constexpr size_t kMaxOwnerStageCount = StagedValues::kMaxValueCount / 4;
// The window of a backup has this many values, or a quarter of the staging memory.
constexpr uint64_t kBackupStageCount = StagedValues::kMaxValueCount / 8;
// A backup that stays full refuses one stage for every eight that it completes.
constexpr double kLimitIncrement = 1.0 / 8;

}  // namespace

void StageWindows::add_stage(const std::vector<NodeId>& chain, NodeId blocking_member, uint64_t value_size) {
  if (blocking_member == owner_) ++owner_stage_count_;
  const uint64_t cost = std::max(value_size, staging_bytes_ / 4 / kBackupStageCount);
  for (const NodeId backup : chain) {
    if (backup == owner_ || blocking_member == kNoNode) continue;
    auto* window = std::ranges::find(windows_, backup, &Window::backup);
    if (window == windows_.end()) window = &windows_.emplace_back(Window{backup});
    ++window->stage_count;
    if (blocking_member != owner_ && blocking_member != backup) continue;
    if (blocking_member == backup) window->blocked_cost += cost;
    window->total_cost += cost;
    window->total_bytes += value_size;
  }
}

size_t StageWindows::find_reduced_limit(NodeId backup) const {
  const auto* window = std::ranges::find(windows_, backup, &Window::backup);
  return window != windows_.end() && window->blocked_cost != 0 ? window->stage_count : 0;
}

void StageWindows::raise_limit(Limits& limits, NodeId backup) {
  const auto limit = limits.find(backup);
  if (limit != limits.end() && (limit->second += kLimitIncrement) >= kBackupStageCount) limits.erase(limit);
}

NodeId StageWindows::find_full_member(const ShardRecord& record) const {
  bool is_owner_full = owner_stage_count_ >= kMaxOwnerStageCount;
  for (const Window& window : windows_) {
    if (!record.has_member(window.backup)) continue;
    const auto limit = limits_.find(window.backup);
    if (limit != limits_.end() && window.stage_count >= static_cast<size_t>(limit->second)) return window.backup;
    // The stages of slow writers alone must not fill the window of a backup.
    if (8 * window.blocked_cost >= staging_bytes_ && 4 * window.total_cost >= staging_bytes_) return window.backup;
    // If the backup turns out to be slow, a quarter of the memory remains for the shards without it.
    is_owner_full = is_owner_full || 4 * window.total_bytes >= 3 * staging_bytes_;
  }
  return is_owner_full ? owner_ : kNoNode;
}

}  // namespace coblob::protocol
