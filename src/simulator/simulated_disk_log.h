#pragma once

#include "protocol/format/disk_log_format.h"
#include "protocol/persistence/disk_log_reader.h"
#include "simulator/random.h"

namespace coblob::simulator {

// The files of a disk log. Until a sync, a power loss can drop or tear any part of a write, and undo a deletion.
class SimulatedDiskLog final : public protocol::SegmentSource {
 public:
  void start_write(protocol::DiskBatch& batch);
  // Syncs the last write, and deletes obsolete_segments.
  void finish_write(const std::vector<uint64_t>& obsolete_segments);
  // The unsynced bytes are torn, and no later sync notices that.
  void fail_write(Random& random);
  void lose_power(Random& random);

  // Returns the new size of the segment, or nullopt if its copy does not fit.
  std::optional<uint64_t> compact_segment(const protocol::SegmentCompaction& compaction);

  // Returns the commit index of each shard that a start of node_name would load now.
  std::map<ShardId, uint64_t> load_commit_indexes(const std::string& node_name) const;

  // Another program leaves free_bytes of the disk, or with nullopt no longer limits the log.
  void limit_free_bytes(std::optional<uint64_t> free_bytes);
  // Returns nullopt without a limit.
  std::optional<uint64_t> count_free_bytes() const;
  // Returns count_bytes without the first records.
  uint64_t count_bytes_without_headers() const;
  std::map<uint64_t, std::string>& get_segments() { return segments_; }
  uint64_t count_bytes() const;

  // A start of the daemon syncs what its predecessor has written.
  std::map<uint64_t, uint64_t> list_segments() override;
  void visit_header(uint64_t segment, const Visitor& visitor) override;
  void visit_segments(const std::vector<uint64_t>& segments, const Visitor& visitor) override;
  Value copy_value(ByteSpan bytes) override;

  bool is_limit_random = false;  // It ends with the random faults.

 private:
  struct UnsyncedWrite {
    uint64_t segment = 0;
    uint64_t offset = 0;
  };

  std::map<uint64_t, std::string> segments_;
  std::map<uint64_t, std::string> deleted_segments_;  // Since the last sync of the directory.
  std::optional<UnsyncedWrite> unsynced_write_;
  std::optional<uint64_t> capacity_;
};

}  // namespace coblob::simulator
