#include "resp_server/blocking_pool.h"

namespace coblob::resp {
namespace {

constexpr size_t kMaxBlockingThreadCount = 1024;

}  // namespace

BlockingPool::BlockingPool() {
  const std::lock_guard lock(mutex_);
  start_thread();
}

BlockingPool::~BlockingPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  condition_.notify_all();
}

void BlockingPool::submit_task(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    try {
      if (tasks_.size() > idle_count_ && threads_.size() < kMaxBlockingThreadCount) start_thread();
    } catch (const std::system_error&) {
      // At the limit of threads, the task waits for an existing one.
    }
  }
  condition_.notify_one();
}

void BlockingPool::start_thread() {
  threads_.emplace_back([this] { run_tasks(); });
  ++idle_count_;
}

void BlockingPool::run_tasks() {
  std::unique_lock lock(mutex_);
  while (true) {
    condition_.wait(lock, [this] { return !tasks_.empty() || is_stopping_; });
    if (tasks_.empty()) return;
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    --idle_count_;
    lock.unlock();
    task();
    lock.lock();
    ++idle_count_;
  }
}

}  // namespace coblob::resp
