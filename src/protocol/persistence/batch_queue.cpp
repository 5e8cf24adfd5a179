#include "protocol/persistence/batch_queue.h"

namespace coblob::protocol {
namespace {

constexpr uint64_t kMinBatchesPerSegment = 4;
constexpr Duration kMemoryCheckInterval = 100ms;

}  // namespace

BatchQueue::BatchQueue(Context& context, const std::vector<SegmentSize>& segments, Callbacks callbacks)
    : context_(context), callbacks_(std::move(callbacks)) {
  for (const auto& [segment, size] : segments) {
    segment_sizes_[segment] = size;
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

void BatchQueue::add_record(const DiskRecord& record, const Value& value) {
  uint64_t& segment_size = segment_sizes_[prepare_record()];
  DiskBatch& batch = *batches_.back().batch;
  const uint64_t previous_size = batch.get_size();
  batch.add_record(record, value);
  segment_size += batch.get_size() - previous_size;
  if (batch.get_size() >= context_.config.persistence.segment_bytes / kMinBatchesPerSegment) close_batch();
}

void BatchQueue::open_batch() {
  if (std::exchange(is_segment_requested_, false) || offset_ >= context_.config.persistence.segment_bytes) offset_ = 0;
  if (offset_ == 0) segment_sizes_[++segment_] = 0;
  const auto batch = std::make_shared<DiskBatch>(segment_, offset_, context_.cluster_version.get_value());
  if (offset_ == 0) callbacks_.start_segment(*batch);
  batch->add_record(StoredClock{context_.now.time_since_epoch().count(), context_.wall_clock.get_save_time().count()});
  batches_.push_back({batch, context_.now});
  is_open_ = true;
}

void BatchQueue::close_batch() {
  QueuedBatch& last = batches_.back();
  last.finish = callbacks_.close_batch();
  offset_ += last.batch->get_size();
  closed_bytes_ += last.batch->get_size();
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
  written_batch_ = std::move(batches_.front());
  batches_.pop_front();
  closed_bytes_ -= written_batch_->batch->get_size();
  context_.environment.write_disk_batch(written_batch_->batch, [this](const std::string& failure, Time now) {
    context_.now = now;
    finish_write(failure);
  });
}

// A failed sync is never repeated: the kernel may have dropped the pages, and the repetition would succeed.
void BatchQueue::finish_write(const std::string& failure) {
  const QueuedBatch written = *std::exchange(written_batch_, std::nullopt);
  if (!written.finish) return;
  if (!failure.empty()) return fail_queue(failure);
  written_bytes_ += written.batch->get_size();
  for (const uint64_t segment : written.batch->obsolete_segments) segment_sizes_.erase(segment);
  written.finish();
}

void BatchQueue::fail_queue(const std::string& cause) {
  if (written_batch_) written_batch_->finish = nullptr;
  batches_.clear();
  is_open_ = is_flush_requested_ = is_segment_requested_ = false;
  offset_ = closed_bytes_ = retained_bytes_ = 0;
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
  return context_.now - (written_batch_ ? *written_batch_ : batches_.front()).start_time;
}

}  // namespace coblob::protocol
