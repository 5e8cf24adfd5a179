#pragma once

#include <asio/io_context.hpp>
#include <condition_variable>
#include <functional>
#include <future>
#include <mutex>
#include <span>

#include "platform/lifetime.h"
#include "protocol/format/saved_state.h"

namespace coblob::daemon {

// Reads the replicas on a thread of its own, while the control thread serves workers and only allocates the values.
// Control thread only. The destructor cancels the load.
class BackgroundLoad {
 public:
  // load runs on the new thread. It may use a value's bytes only after ValueAllocator::finish_allocations.
  BackgroundLoad(asio::io_context& io_context, ValueAllocator& allocator,
                 std::function<protocol::SavedState(ValueAllocator&)> load);
  ~BackgroundLoad();

  // A handler runs in io_context after this has become true.
  bool is_finished() const { return is_finished_; }
  // Blocks until then, and returns the result of load or throws its exception. Call it once.
  protocol::SavedState wait_for_state();

 private:
  class DeferredValue;
  class DeferredAllocator;

  // Blocks the loading thread until values have their memory. Throws std::runtime_error after a cancellation.
  void request_allocations(std::span<const std::shared_ptr<DeferredValue>> values);
  void wake_control_thread();
  void allocate_requested_values();

  asio::io_context& io_context_;
  ValueAllocator& allocator_;
  Lifetime lifetime_;
  const std::function<void()> wake_handler_ = lifetime_.guard([this] { allocate_requested_values(); });
  std::mutex mutex_;
  std::condition_variable condition_;
  std::span<const std::shared_ptr<DeferredValue>> requested_values_;
  bool is_cancelled_ = false;
  std::atomic<bool> is_finished_ = false;
  std::future<protocol::SavedState> result_;
};

}  // namespace coblob::daemon
