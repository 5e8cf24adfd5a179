#include "transport/task_pool.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <asio/executor_work_guard.hpp>
#include <thread>
#include <tuple>

namespace coblob::transport {

struct TaskPool::Worker {
  Worker(const char* thread_name, int nice_increment)
      : thread([this, thread_name, nice_increment] {
          std::ignore = nice(nice_increment);  // On Linux, this changes only the calling thread.
          pthread_setname_np(pthread_self(), thread_name);
          const auto work_guard = asio::make_work_guard(context);
          context.run();
        }) {}
  ~Worker() { context.stop(); }

  asio::io_context context{1};
  size_t task_count = 0;
  std::jthread thread;
};

TaskPool::TaskPool(asio::io_context& control_context, const char* thread_name, size_t thread_count, int nice_increment)
    : control_context_(control_context) {
  while (workers_.size() < thread_count) workers_.push_back(std::make_unique<Worker>(thread_name, nice_increment));
}

// Tasks post to each other's contexts, so all threads end before any context is destroyed.
TaskPool::~TaskPool() {
  for (const auto& worker : workers_) worker->context.stop();
  for (const auto& worker : workers_) worker->thread.join();
}

TaskPool::Worker* TaskPool::acquire_worker() {
  if (workers_.empty()) return nullptr;
  const auto worker = std::ranges::min_element(workers_, {}, &Worker::task_count);
  ++(*worker)->task_count;
  return worker->get();
}

void TaskPool::release_worker(Worker* worker) {
  if (worker != nullptr) --worker->task_count;
}

asio::io_context& TaskPool::get_context(Worker* worker) {
  return worker != nullptr ? worker->context : control_context_;
}

std::optional<ConnectionError> TaskPool::convert_exception(const std::exception_ptr& exception) {
  if (!exception) return std::nullopt;
  try {
    std::rethrow_exception(exception);
  } catch (const ConnectionError& error) {
    return ConnectionError(error.get_cause(), error.what());
  } catch (const std::system_error& error) {
    return ConnectionError(FailureCause::kUnreachable, error.what());
  }
}

}  // namespace coblob::transport
