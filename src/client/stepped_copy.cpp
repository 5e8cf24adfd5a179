#include "client/stepped_copy.h"

#include <algorithm>

#include "client/private_memory.h"
#include "client/scope_exit.h"
#include "client/view.h"
#include "ipc/memory_file.h"

namespace coblob::client {

// The daemon sends no further file until this one shrinks.
SteppedCopy::~SteppedCopy() {
  if (file_ && remaining_size_ != begin_) ipc::shrink_file(file_.get(), 0);
}

SteppedCopy::Progress SteppedCopy::run_step(std::unique_lock<std::mutex>& lock) {
  lock.unlock();
  const ScopeExit lock_again([&lock] { lock.lock(); });
  if (!*destination_) *destination_ = PrivateAllocator().allocate_value(size_);
  const size_t offset = remaining_size_ == 0 ? 0 : (remaining_size_ - 1) / kCopiedBytesPerStep * kCopiedBytesPerStep;
  if (!file_) {
    std::copy_n(view_.data() + offset, remaining_size_ - offset, (*destination_)->data() + offset);
  } else if (!read_file_end(offset)) {
    return Progress::kRevoked;
  }
  remaining_size_ = offset;
  return offset == begin_ ? Progress::kComplete : Progress::kIncomplete;
}

bool SteppedCopy::read_file_end(size_t offset) {
  const std::error_code error =
      ipc::read_file_range(file_.get(), offset, {(*destination_)->data() + offset, remaining_size_ - offset});
  // A truncation lowers the size before it frees pages, and the file cannot grow. So this validates the bytes.
  if (ipc::get_file_size(file_.get()) < remaining_size_) return false;
  if (error) throw std::system_error(error, "cannot read the value's memory file");
  ipc::shrink_file(file_.get(), offset == begin_ ? 0 : offset);
  return true;
}

View SteppedCopy::take_view() { return make_value_view(std::move(*destination_), version_); }

}  // namespace coblob::client
