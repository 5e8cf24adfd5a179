#pragma once

#include "protocol/persistence/batch_queue.h"
#include "protocol/shards/shard_table.h"

namespace coblob::protocol {

// Keeps one checkpoint of each local shard on the disk, followed by the entries that its replica has committed since.
// It decides what is written and deleted; docs/persistence.md has the rules.
class DiskLog {
 public:
  DiskLog(Context& context, ShardTable& table, const DiskLogContents& contents);

  // The log writes and deletes nothing until the table has loaded their replicas.
  void adopt_checkpoints(const std::vector<LoadedCheckpoint>& checkpoints);

  // Requires that the shard has an active replica. The result lacks the epoch.
  FlushReport make_report(ShardId id) const;
  // Writes the entries of the shard up to index without waiting for the flush interval.
  void request_flush(ShardId id, uint64_t index);
  // True if a batch that was not synced at the last effective request_flush still is not.
  bool has_awaited_batch() const {
    return !queue_.is_empty() && context_.now - queue_.get_lag() <= last_flush_request_time_;
  }
  // listener runs after each write of the disk, which may have changed the reports.
  void set_listener(std::function<void()> listener) { listener_ = std::move(listener); }

  // Returns true if it has left work for a later event.
  bool send_batches();
  Time get_next_timer_time() const { return queue_.get_next_flush_time(); }
  void run_timers();
  // True from a failure or a stall of the disk until all replicas have checkpoints again.
  bool is_failing() const { return !failure_.empty() || has_stalled_ || exceeds_max_lag(); }
  PersistenceStatus get_status() const;

 private:
  // The commits of one replica.
  class Stream final : public ReplicaObserver {
   public:
    Stream(DiskLog& log, ShardId shard, Replica& replica, Epoch reset_epoch);
    ~Stream() override { replica.set_observer(nullptr); }

    void record_commit(const LogEntry& entry, Time expiry) override;
    void end_observation() override { log_.end_stream(shard); }

    const uint64_t id;
    const ShardId shard;
    const Epoch reset_epoch;
    Replica& replica;
    Time last_write_time;
    bool has_checkpoint = false;           // The log has a CheckpointEnd for it, perhaps not yet synced.
    bool is_changed = false;               // It is in changed_shards_.
    std::optional<uint64_t> closed_index;  // The last one in a closed batch.
    std::optional<uint64_t> flushed_index;

   private:
    DiskLog& log_;
  };

  struct Checkpoint {
    CheckpointName name;
    uint64_t stream_id = 0;
    uint64_t last_segment = UINT64_MAX;  // Is set when its stream ends.
    Epoch reset_epoch = kNoEpoch;
    uint64_t commit_index = 0;    // Is set when its stream ends.
    uint64_t overhead_bytes = 0;  // Of its write results.
    uint64_t scan_bytes = 0;      // Of its own records. An estimate if it was loaded.
    uint64_t entry_bytes = 0;     // Of the entries of its stream since its start.

    bool is_open() const { return last_segment == UINT64_MAX; }
  };

  // The stream of a shard has ended at the log's budget, on a disk that has room. Until a new checkpoint is synced, the
  // member reports the index of the stored one, so that durable writes wait as for a slow disk.
  struct Interruption {
    Time start_time;
    Epoch epoch = kNoEpoch;
    std::optional<uint64_t> flushed_index;
  };

  struct ShardState {
    std::unique_ptr<Stream> stream;
    std::optional<Checkpoint> stored;  // Complete and synced.
    std::optional<Checkpoint> next;    // It replaces stored once its CheckpointEnd is synced.
  };

  // The checkpoint that is being written.
  struct Scan {
    BackfillRequest cursor;
    uint64_t record_count = 0;
    bool is_oversized =
        false;  // It started without room, as in a log from a larger budget. Only the disk can refuse it.
  };

  // The use of the disk's space, as of the last measure_space.
  struct SpaceUse {
    uint64_t needed_bytes = 0;              // Of the stored checkpoints and their entries. Each commit updates it.
    uint64_t max_checkpoint_bytes = 0;      // Of the largest replica.
    uint64_t live_bytes = 0;                // Of all replicas.
    std::optional<ShardId> outdated_shard;  // Has the oldest checkpoint, if the log has outgrown the replicas.
    double scan_ratio = 0;                  // The bytes of checkpoints that each committed byte requires.
  };

  // What a batch has added for one stream.
  struct Progress {
    ShardId shard{};
    uint64_t stream_id = 0;
    uint64_t index = 0;
  };

  // What the first batch of a segment has listed.
  struct Header {
    uint64_t segment = 0;
    uint64_t removal_count = 0;
    std::vector<CompactionPlanner::ListedCheckpoint> checkpoints;
  };

  const PersistenceSettings& get_settings() const { return context_.config.persistence; }
  bool is_loading() const { return table_.get_file_activity() == FileActivity::kLoading; }
  bool is_scanned(ShardId id) const { return scan_ && scan_->cursor.shard == id; }
  bool exceeds_max_lag() const { return queue_.get_lag() > get_settings().max_lag; }
  bool can_write() const {
    return context_.now >= retry_time_ && context_.wall_clock.is_downtime_known() && !is_loading();
  }
  void end_stream(ShardId id);
  void mark_changed(Stream& stream);
  // Ends the stream instead if the log has no room for the entry.
  void append_entry(Stream& stream, const StreamEntry& entry, const Value& value);
  void interrupt_stream(const Stream& stream);
  // Returns nullptr also if the shard has another epoch by now.
  const Interruption* find_interruption(ShardId id) const;
  // An interruption that has lasted for max_lag becomes a failure.
  void expire_interruptions();
  void append_record_entries();

  bool can_start_stream(ShardId id, const LocalShard& shard) const;
  void find_unlogged_shards();
  void measure_space();
  // True if the log with byte_count further bytes is above its soft limit.
  bool exceeds_soft_limit(uint64_t byte_count) const;
  // True if the checkpoints and their entries leave no room for another checkpoint within limit_bytes.
  bool lacks_reserve(uint64_t limit_bytes) const {
    return space_.needed_bytes + space_.max_checkpoint_bytes > limit_bytes;
  }
  bool is_short_of_space() const { return exceeds_soft_limit(0) || lacks_reserve(queue_.get_limits().soft_bytes); }
  // True if the free space allows less than get_max_log_bytes.
  bool is_limited_by_disk() const;
  // Returns false if no deletion or compaction is left to wait for.
  bool reclaim_space();
  void check_idle_disk();
  void record_removal();

  std::optional<ShardId> find_shard_to_rewrite() const;
  void start_next_checkpoint();
  void start_checkpoint(ShardId id);
  bool has_room_for_scan() const;
  void continue_scan();

  void start_segment(DiskBatch& batch);
  std::vector<const Checkpoint*> get_checkpoints() const;
  std::vector<uint64_t> find_obsolete_segments() const;
  std::function<void()> close_batch();
  void finish_batch(const std::vector<Progress>& progress, const std::vector<std::pair<ShardId, uint64_t>>& ends,
                    const std::optional<Header>& header);
  void finish_empty_batch();
  void clear_stall_if_recovered();
  void record_failure(const std::string& cause);
  void handle_failure(const std::string& cause);

  Context& context_;
  ShardTable& table_;
  BatchQueue queue_;
  std::function<void()> listener_;
  std::map<ShardId, ShardState> shards_;
  std::map<ShardId, Interruption> interruptions_;
  std::optional<Scan> scan_;
  std::vector<std::pair<uint64_t, ShardId>> unlogged_shards_;  // As of the last tick, by rank. The most urgent is last.
  bool needs_planning_ = false;
  bool has_removed_checkpoint_ = false;  // Since the last tick.
  // Of the checkpoints that have been removed: so far, at the last header, and at the last synced one.
  uint64_t removal_count_ = 1;
  uint64_t queued_removal_count_ = 0;
  uint64_t synced_removal_count_ = 0;
  std::optional<Header> open_header_;  // Of the open batch.
  SpaceUse space_;
  uint64_t scan_debt_bytes_ = 0;  // By how much the checkpoints are behind the commits.
  bool is_scan_paused_ = false;   // It waits for reclaim_space.
  // When the log last was not short of space, or stored a checkpoint.
  Time last_space_progress_time_ = kDistantPast;
  CompactionPlanner compaction_planner_;
  // Since the last batch was closed: the shards with new entries, and the checkpoints that have ended.
  std::vector<ShardId> changed_shards_;
  std::vector<std::pair<ShardId, uint64_t>> ended_checkpoints_;
  Time last_flush_request_time_ = kDistantPast;
  std::string node_record_;
  std::optional<uint64_t> record_log_segment_;  // Unset if the next segment needs the whole record log.
  uint64_t logged_record_index_ = 0;
  std::string failure_;       // It stays until all replicas have checkpoints again.
  bool has_stalled_ = false;  // Likewise, because the owners may have stopped waiting for the first checkpoints.
  uint32_t failure_count_ = 0;
  uint64_t total_failure_count_ = 0;
  Time retry_time_ = kDistantPast;
};

}  // namespace coblob::protocol
