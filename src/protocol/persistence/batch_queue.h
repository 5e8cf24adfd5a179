#pragma once

#include <deque>
#include <map>

#include "protocol/format/disk_log_format.h"
#include "protocol/format/saved_state.h"
#include "protocol/persistence/log_space.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Groups the records of the disk log into batches and segments, and passes one batch at a time to the disk.
class BatchQueue {
 public:
  struct Callbacks {
    // Adds the SegmentHeader to the first batch of a segment, and sets its obsolete segments.
    std::function<void(DiskBatch&)> start_segment;
    // Returns what to run once all records so far are synced.
    std::function<std::function<void()>()> close_batch;
    // All records that were not synced have been dropped, and the next one starts a segment.
    std::function<void(const std::string& cause)> handle_failure;
  };

  BatchQueue(Context& context, const std::vector<SegmentSize>& segments, Callbacks callbacks);

  // Returns the segment of the next record. The two start a batch if there is no open one.
  uint64_t prepare_record();
  // Returns the size of the record.
  uint64_t add_record(const DiskRecord& record, const Value& value = nullptr);
  // The open batch does not wait for the flush interval.
  void request_flush() { is_flush_requested_ = is_open_; }
  // The next batch starts a segment, and is written even without further records.
  void request_segment() { is_segment_requested_ = true; }
  void submit_due_batch();
  // True if the disk is free, and it is the turn of a batch without records.
  bool can_submit_empty_batch() const;
  // Checks the disk and its free space, runs the compaction of batch, and then calls finish unless the disk has failed.
  void submit_empty_batch(std::shared_ptr<DiskBatch> batch, std::function<void()> finish);
  // Fails the queue if it keeps too much memory.
  void check_memory();

  // Returns kDistantFuture if submit_due_batch has nothing to do until another event.
  Time get_next_flush_time() const;
  // Returns the age of the oldest record that is not synced.
  Duration get_lag() const;
  bool is_backlogged() const { return retained_bytes_ > context_.config.persistence.max_queue_bytes / 2; }
  bool is_empty() const { return batches_.empty() && !written_batch_; }
  // Of the batches that wait for the disk.
  uint64_t get_waiting_bytes() const { return closed_bytes_ + (is_open_ ? batches_.back().batch->get_size() : 0); }
  // The part of them that is not shared with the replicas.
  uint64_t get_copied_bytes() const {
    return closed_copied_bytes_ + (is_open_ ? batches_.back().batch->get_copied_bytes() : 0);
  }
  Time get_last_write_time() const { return last_write_time_; }
  uint64_t get_written_bytes() const { return written_bytes_; }
  // Of the last record.
  uint64_t get_segment() const { return segment_; }
  // The sizes omit the headers, and include the records that wait.
  const std::map<uint64_t, uint64_t>& get_segment_sizes() const { return segment_sizes_; }
  uint64_t get_log_bytes() const { return log_bytes_; }
  // As of the last report of the free space.
  const SpaceLimits& get_limits() const { return limits_; }

 private:
  struct QueuedBatch {
    std::shared_ptr<DiskBatch> batch;
    Time start_time;
    std::function<void()> finish;
    uint64_t record_bytes = 0;  // Its part of segment_sizes_.
  };

  void open_batch();
  void close_batch();
  void start_write(QueuedBatch queued);
  void resize_segment(uint64_t segment, uint64_t size);
  void drop_records(const QueuedBatch& queued);
  void record_space(const QueuedBatch& written, bool has_failed);
  void finish_write(const std::string& failure);
  void fail_queue(const std::string& cause);

  Context& context_;
  const Callbacks callbacks_;
  std::map<uint64_t, uint64_t> segment_sizes_;
  uint64_t log_bytes_ = 0;  // Their sum.
  SpaceLimits limits_;
  uint64_t segment_ = 0;
  uint64_t offset_ = 0;  // Of the next batch. 0 if that starts a segment.
  std::deque<QueuedBatch> batches_;
  std::optional<QueuedBatch> written_batch_;  // Without finish if the queue has failed since.
  bool is_open_ = false;                      // The last of batches_ takes records.
  bool is_flush_requested_ = false;
  bool is_segment_requested_ = false;
  bool was_last_batch_empty_ = false;
  uint64_t closed_bytes_ = 0;
  uint64_t closed_copied_bytes_ = 0;
  uint64_t retained_bytes_ = 0;  // As of the last check_memory.
  uint64_t written_bytes_ = 0;
  Time last_write_time_ = kDistantPast;
  Time next_check_time_ = kDistantPast;
};

}  // namespace coblob::protocol
