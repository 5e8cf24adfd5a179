#include "worker_server/copy_pool.h"

#include <asio/post.hpp>

namespace coblob::worker_server {
namespace {

constexpr size_t kMaxDirectCopySize = size_t{512} << 10;
constexpr size_t kRangeSize = size_t{2} << 20;
constexpr size_t kThreadCount = 4;

}  // namespace

CopyPool::CopyPool(asio::io_context& io_context) : io_context_(io_context), threads_(kThreadCount) {}

void CopyPool::queue_copy(size_t size, CopyFactory create_copy) {
  if (size > kMaxDirectCopySize) {
    queue_.push_back(std::move(create_copy));
    start_next_copy();
  } else if (const std::optional<Copy> copy = create_copy()) {
    copy->complete(copy->copy_range(0, size));
  }
}

void CopyPool::release_object(std::shared_ptr<void> object) {
  asio::post(threads_, [object = std::move(object)] {});
}

void CopyPool::start_next_copy() {
  if (active_copy_) return;
  while (!active_copy_ && !queue_.empty()) {
    active_copy_ = queue_.front()();
    queue_.pop_front();
  }
  if (!active_copy_) return;

  const size_t thread_count = std::clamp<size_t>(active_copy_->size / kRangeSize, 1, kThreadCount);
  next_offset_ = 0;
  error_number_ = 0;
  active_thread_count_ = thread_count;
  for (size_t index = 0; index < thread_count; ++index) asio::post(threads_, [this] { copy_ranges(); });
}

void CopyPool::copy_ranges() {
  const size_t size = active_copy_->size;
  for (size_t offset = 0; (offset = next_offset_.fetch_add(kRangeSize)) < size;) {
    const size_t end = std::min(offset + kRangeSize, size);
    if (active_copy_->destination) active_copy_->destination->prepare_pages(end);
    const std::error_code error = active_copy_->copy_range(offset, end - offset);
    if (error) error_number_ = error.value();
  }
  if (--active_thread_count_ > 0) return;
  asio::post(io_context_, lifetime_.guard([this] { complete_copy(); }));
}

void CopyPool::complete_copy() {
  active_copy_->complete({error_number_, std::generic_category()});
  active_copy_.reset();
  start_next_copy();
}

}  // namespace coblob::worker_server
