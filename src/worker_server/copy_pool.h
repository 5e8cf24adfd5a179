#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <system_error>

#include "base/value.h"
#include "platform/lifetime.h"

namespace coblob::worker_server {

// Runs large copies off the control thread: one at a time, which bounds their memory, each on several threads.
class CopyPool {
 public:
  struct Copy {
    size_t size = 0;
    std::function<std::error_code(size_t offset, size_t size)> copy_range;  // Runs on any thread.
    std::function<void(std::error_code)> complete;                          // Runs on the control thread.
    Value destination;  // If it is a value, which the Copy must lock.
  };
  // Runs on the control thread when the earlier copies have ended. It allocates the destination, or declines.
  using CopyFactory = std::function<std::optional<Copy>()>;

  explicit CopyPool(asio::io_context& io_context);

  // A small copy, which costs less than two thread wake-ups, completes before the call returns.
  void queue_copy(size_t size, CopyFactory create_copy);

  // Releases object on a pool thread. Closing a memory file can take many milliseconds.
  void release_object(std::shared_ptr<void> object);

 private:
  void start_next_copy();
  void copy_ranges();
  void complete_copy();

  asio::io_context& io_context_;
  Lifetime lifetime_;
  std::deque<CopyFactory> queue_;
  std::optional<Copy> active_copy_;
  std::atomic<size_t> next_offset_{0};
  std::atomic<size_t> active_thread_count_{0};
  std::atomic<int> error_number_{0};
  asio::thread_pool threads_;  // Last, so that it is joined first.
};

}  // namespace coblob::worker_server
