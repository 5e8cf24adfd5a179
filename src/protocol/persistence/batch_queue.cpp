#include "protocol/persistence/batch_queue.h"

namespace coblob::protocol {
namespace {

constexpr uint64_t kMinBatchesPerSegment = 4;
constexpr Duration kMemoryCheckInterval = 100ms;

}  // namespace

BatchQueue::BatchQueue(Context& context, const std::vector<SegmentSize>& segments, Callbacks callbacks)
    : context_(context), callbacks_(std::move(callbacks)), limits_(context.config, UINT64_MAX) {
  for (const auto& [segment, size] : segments) {
    resize_segment(segment, size);
    segment_ = std::max(segment_, segment);
  }
  // A segment has one format version, and the next record can have fields of the new one.
  context.cluster_version.add_listener([this] {
    if (is_open_) close_batch();
    offset_ = 0;
  });
}

uint64_t BatchQueue::prepare_record() {
  if (!is_open_) open_batch();
  return segment_;
}

uint64_t BatchQueue::add_record(const DiskRecord& record, const Value& value) {
  uint64_t& segment_size = segment_sizes_[prepare_record()];
  DiskBatch& batch = *batches_.back().batch;
  const uint64_t previous_size = batch.get_size();
  batch.add_record(record, value);
  const uint64_t size = batch.get_size() - previous_size;
  segment_size += size;
  log_bytes_ += size;
  batches_.back().record_bytes += size;
  if (batch.get_size() >= limits_.segment_bytes / kMinBatchesPerSegment) close_batch();
  return size;
}

void BatchQueue::open_batch() {
  if (std::exchange(is_segment_requested_, false) || offset_ >= limits_.segment_bytes) offset_ = 0;
  if (offset_ == 0) segment_sizes_[++segment_] = 0;
  const auto batch = std::make_shared<DiskBatch>(segment_, offset_, context_.cluster_version.get_value());
  if (offset_ == 0) callbacks_.start_segment(*batch);
  const uint64_t header_size = batch->get_size();
  batch->add_record(StoredClock{context_.now.time_since_epoch().count(), context_.wall_clock.get_save_time().count()});
  batches_.push_back({batch, context_.now, nullptr, batch->get_size() - header_size});
  resize_segment(segment_, segment_sizes_[segment_] + batches_.back().record_bytes);
  is_open_ = true;
}

void BatchQueue::close_batch() {
  QueuedBatch& last = batches_.back();
  last.finish = callbacks_.close_batch();
  offset_ += last.batch->get_size();
  closed_bytes_ += last.batch->get_size();
  closed_copied_bytes_ += last.batch->get_copied_bytes();
  is_open_ = is_flush_requested_ = false;
}

Time BatchQueue::get_next_flush_time() const {
  if (written_batch_ || batches_.empty()) return kDistantFuture;
  const bool is_due = closed_bytes_ > 0 || is_flush_requested_;
  return is_due ? context_.now : batches_.front().start_time + context_.config.persistence.flush_interval;
}

void BatchQueue::submit_due_batch() {
  if (is_segment_requested_ && !is_open_) open_batch();
  if (context_.now < get_next_flush_time()) return;
  if (closed_bytes_ == 0) close_batch();
  QueuedBatch queued = std::move(batches_.front());
  batches_.pop_front();
  closed_bytes_ -= queued.batch->get_size();
  closed_copied_bytes_ -= queued.batch->get_copied_bytes();
  start_write(std::move(queued));
}

bool BatchQueue::can_submit_empty_batch() const {
  return !written_batch_ && (!was_last_batch_empty_ || context_.now < get_next_flush_time());
}

void BatchQueue::submit_empty_batch(std::shared_ptr<DiskBatch> batch, std::function<void()> finish) {
  start_write({std::move(batch), context_.now, std::move(finish)});
}

void BatchQueue::start_write(QueuedBatch queued) {
  COBLOB_CHECK(!written_batch_, "segment ", segment_);
  was_last_batch_empty_ = queued.batch->get_size() == 0;
  last_write_time_ = context_.now;
  written_batch_ = std::move(queued);
  context_.environment.write_disk_batch(written_batch_->batch, [this](const std::string& failure, Time now) {
    context_.now = now;
    finish_write(failure);
  });
}

void BatchQueue::resize_segment(uint64_t segment, uint64_t size) {
  log_bytes_ += size - std::exchange(segment_sizes_[segment], size);
}

void BatchQueue::drop_records(const QueuedBatch& queued) {
  const uint64_t segment = queued.batch->get_segment();
  if (queued.record_bytes > 0) resize_segment(segment, segment_sizes_.at(segment) - queued.record_bytes);
}

void BatchQueue::record_space(const QueuedBatch& written, bool has_failed) {
  const DiskBatch& batch = *written.batch;
  if (has_failed) drop_records(written);
  if (batch.compacted_bytes) {
    const uint64_t segment = batch.compaction->segment;
    resize_segment(segment, std::min(segment_sizes_.at(segment), *batch.compacted_bytes));
  }
  if (batch.free_bytes) {
    uint64_t stored_bytes = log_bytes_;
    for (const QueuedBatch& queued : batches_) stored_bytes -= queued.record_bytes;
    limits_ = SpaceLimits(context_.config, stored_bytes + *batch.free_bytes);
  }
  if (has_failed) return;
  for (const uint64_t segment : batch.obsolete_segments) {
    resize_segment(segment, 0);
    segment_sizes_.erase(segment);
  }
}

// A failed sync is never repeated: the kernel may have dropped the pages, and the repetition would succeed.
void BatchQueue::finish_write(const std::string& failure) {
  const QueuedBatch written = *std::exchange(written_batch_, std::nullopt);
  record_space(written, !failure.empty());
  if (!written.finish) return;
  if (!failure.empty()) return fail_queue(failure);
  written_bytes_ += written.batch->get_size();
  written.finish();
}

void BatchQueue::fail_queue(const std::string& cause) {
  if (written_batch_) written_batch_->finish = nullptr;
  for (const QueuedBatch& queued : std::exchange(batches_, {})) drop_records(queued);
  is_open_ = is_flush_requested_ = is_segment_requested_ = false;
  offset_ = closed_bytes_ = closed_copied_bytes_ = retained_bytes_ = 0;
  callbacks_.handle_failure(cause);
}

void BatchQueue::check_memory() {
  if (context_.now < next_check_time_) return;
  next_check_time_ = context_.now + kMemoryCheckInterval;
  const uint64_t max_bytes = context_.config.persistence.max_queue_bytes;
  retained_bytes_ = 0;
  if (get_waiting_bytes() <= max_bytes / 2) return;
  for (const QueuedBatch& queued : batches_) retained_bytes_ += queued.batch->count_retained_bytes();
  if (retained_bytes_ > max_bytes)
    fail_queue(absl::StrCat("the disk is slower than the writes, and ", retained_bytes_, " bytes waited for it"));
}

Duration BatchQueue::get_lag() const {
  if (is_empty()) return Duration::zero();
  const Time start_time = batches_.empty() ? kDistantFuture : batches_.front().start_time;
  return context_.now - std::min(start_time, written_batch_ ? written_batch_->start_time : kDistantFuture);
}

}  // namespace coblob::protocol
