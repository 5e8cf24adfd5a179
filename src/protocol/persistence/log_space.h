#pragma once

#include <map>

#include "protocol/common/config.h"
#include "protocol/format/disk_log_format.h"

namespace coblob::protocol {

// Returns the size that the disk log stays within, without its headers. docs/persistence.md asks for a larger disk.
uint64_t get_max_log_bytes(const NodeConfig& config);

// The sizes at which the disk log acts, in ascending order.
struct SpaceLimits {
  // disk_capacity is the size of the log plus the free bytes of its disk.
  SpaceLimits(const NodeConfig& config, uint64_t disk_capacity);

  // Returns how much the log may exceed live_bytes before a pass of checkpoints starts, and grow by commits during the
  // pass. The pass may free nothing before its end. pinned_bytes are the segments that it does not free.
  uint64_t compute_garbage_allowance(uint64_t live_bytes, uint64_t pinned_bytes) const;

  uint64_t segment_bytes = 0;  // Below the setting on a small disk.
  uint64_t planned_bytes = 0;  // A pass of checkpoints ends below this.
  uint64_t soft_bytes = 0;     // Above this, segments are compacted and the owners admit no writes.
  uint64_t hard_bytes = 0;     // Above this, no commit is logged. The rest is for the copy of a segment.
};

// Selects the segments whose compaction can free space.
class CompactionPlanner {
 public:
  struct ListedCheckpoint {
    CheckpointName name;
    uint64_t last_segment = 0;
    uint64_t stream_id = 0;
  };

  // The header of segment, which lists checkpoints, has been synced.
  void record_header(uint64_t segment, std::vector<ListedCheckpoint> checkpoints);
  // Prefers the segment that the fewest checkpoints need. segment_sizes are those of the log.
  const std::optional<SegmentCompaction>& find_compaction(const std::map<uint64_t, uint64_t>& segment_sizes);
  void record_compaction(const SegmentCompaction& compaction, bool has_succeeded);
  void retry_failed_compactions();

 private:
  struct Attempt {
    size_t checkpoint_count = 0;
    bool has_succeeded = false;
  };

  uint64_t header_segment_ = 0;
  std::vector<ListedCheckpoint> checkpoints_;
  std::map<uint64_t, Attempt> attempts_;  // The last one for each segment.
  std::optional<SegmentCompaction> next_compaction_;
  bool is_planned_ = false;  // next_compaction_ is current.
};

}  // namespace coblob::protocol
