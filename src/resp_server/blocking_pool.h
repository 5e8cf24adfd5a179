// The threads that run the commands which wait for the daemon.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace coblob::resp {

// Starts a thread whenever none is idle, so that the commands of an unavailable shard delay no others.
class BlockingPool {
 public:
  BlockingPool();
  // Waits for all tasks.
  ~BlockingPool();

  void submit_task(std::function<void()> task);

 private:
  void start_thread();
  void run_tasks();

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::function<void()>> tasks_;
  size_t idle_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace coblob::resp
