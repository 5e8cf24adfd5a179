#include "daemon/value_loader.h"

#include <asio/post.hpp>
#include <cstring>

namespace coblob::daemon {
namespace {

constexpr size_t kLoaderThreadCount = 4;
constexpr size_t kJobSize = 2 << 20;
constexpr size_t kMaxJobCount = 4 * kLoaderThreadCount;
// The private memory of a value and its step, apart from the key, while they are in a job.
constexpr size_t kStepOverheadBytes = 512;

}  // namespace

ValueLoader::ValueLoader(ValueAllocator& allocator, protocol::LoadStepSink add_step)
    : allocator_(allocator), add_step_(std::move(add_step)), threads_(kLoaderThreadCount) {}

void ValueLoader::set_source(std::shared_ptr<const void> source) {
  submit_job();
  source_ = std::move(source);
}

Value ValueLoader::start_copy(ByteSpan bytes) {
  // The queued steps may free as large a value.
  if (bytes.size() >= kMaxJobCount * kJobSize) finish_copies();
  const MutableValue value = allocator_.allocate_value(bytes.size());
  for (size_t offset = 0; offset < bytes.size();) {
    const size_t size = std::min(bytes.size() - offset, kJobSize);
    ranges_.push_back({value, offset, bytes.subspan(offset, size)});
    offset += size;
    job_bytes_ += sizeof(Range) + size;
    if (job_bytes_ >= kJobSize) submit_job();
  }
  return value;
}

void ValueLoader::queue_step(protocol::LoadStep step) {
  const protocol::SavedBlob* blob = protocol::find_step_blob(step);
  job_bytes_ += kStepOverheadBytes + (blob != nullptr ? blob->key.size() : 0);
  steps_.push_back(std::move(step));
  if (job_bytes_ >= kJobSize) submit_job();
}

void ValueLoader::submit_job() {
  if (job_bytes_ == 0) return;
  allocator_.finish_allocations();
  if (jobs_.size() == kMaxJobCount) finish_oldest_job();
  job_bytes_ = 0;
  Job& job = jobs_.emplace_back(Job{std::exchange(ranges_, {}), std::exchange(steps_, {}), source_});
  std::packaged_task<void()> copy_ranges([&ranges = job.ranges] {
    if (ranges.empty()) return;
    const Range& last = ranges.back();
    last.value->prepare_pages(last.offset + last.bytes.size());
    for (const auto& [value, offset, bytes] : ranges) std::memcpy(value->data() + offset, bytes.data(), bytes.size());
  });
  job.completion = copy_ranges.get_future();
  asio::post(threads_, [task = std::move(copy_ranges)]() mutable { task(); });
}

// The values are released on this thread, so that the allocator can reuse the memory of a replaced one at once.
void ValueLoader::finish_oldest_job() {
  jobs_.front().completion.get();
  std::vector<protocol::LoadStep> steps = std::move(jobs_.front().steps);
  jobs_.pop_front();
  for (protocol::LoadStep& step : steps) add_step_(std::move(step));
}

void ValueLoader::finish_copies() {
  submit_job();
  while (!jobs_.empty()) finish_oldest_job();
}

}  // namespace coblob::daemon
