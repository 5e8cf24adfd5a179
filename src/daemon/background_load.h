#pragma once

#include <asio/io_context.hpp>
#include <condition_variable>
#include <functional>
#include <future>
#include <mutex>
#include <span>

#include "platform/lifetime.h"
#include "protocol/format/load_steps.h"

namespace coblob::daemon {

// Reads the replicas on a thread of its own. The control thread serves workers, and only allocates the values and
// applies the steps, a few at a time. The other thread waits for both, so they never accumulate.
// Control thread only. The destructor cancels the load.
class BackgroundLoad {
 public:
  // It runs on the new thread, and may use a value's bytes only after ValueAllocator::finish_allocations. The values of
  // its steps must be from that allocator, and complete.
  using Load = std::function<std::vector<protocol::LoadedCheckpoint>(ValueAllocator&, const protocol::LoadStepSink&)>;

  BackgroundLoad(asio::io_context& io_context, ValueAllocator& allocator, protocol::LoadStepSink apply_step, Load load);
  ~BackgroundLoad();

  // A handler runs in io_context after this has become true.
  bool is_finished() const { return is_finished_; }
  // Blocks until then, and returns the result of load or throws its exception. Call it once.
  std::vector<protocol::LoadedCheckpoint> wait_for_result();

 private:
  class DeferredValue;
  class DeferredAllocator;

  // The steps come first, because they free the values that they replace.
  struct Request {
    std::span<protocol::LoadStep> steps;
    std::span<const std::shared_ptr<DeferredValue>> values;

    bool is_empty() const { return steps.empty() && values.empty(); }
  };

  // Blocks the loading thread until the request is done. Throws std::runtime_error after a cancellation.
  void run_request(Request request);
  void wake_control_thread();
  void continue_request();
  void cancel_load();

  asio::io_context& io_context_;
  ValueAllocator& allocator_;
  const protocol::LoadStepSink apply_step_;
  Lifetime lifetime_;
  const std::function<void()> wake_handler_ = lifetime_.guard([this] { continue_request(); });
  std::mutex mutex_;
  std::condition_variable condition_;
  Request request_;
  bool is_cancelled_ = false;
  std::atomic<bool> is_finished_ = false;
  std::future<std::vector<protocol::LoadedCheckpoint>> result_;
};

}  // namespace coblob::daemon
