#pragma once

#include <utility>

#include <asio/co_spawn.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "platform/lifetime.h"
#include "transport/connection_error.h"

namespace coblob::transport {

template <typename T>
struct TaskResult {
  T value;
  std::optional<ConnectionError> error;
};

// Runs coroutines for the control thread on thread_count threads. They start now, because a later start could fail.
// With a thread_count of 0, they run on the control thread and may outlive the pool. Control thread only.
class TaskPool {
 public:
  // nice_increment is added to the nice value of the threads, if that is permitted.
  TaskPool(asio::io_context& control_context, const char* thread_name, size_t thread_count, int nice_increment = 0);
  ~TaskPool();

  // callback gets a TaskResult<T> as a later event of the control thread, unless the pool is destroyed first.
  template <typename T, typename Callback>
  void run_task(asio::awaitable<T> task, Callback callback) {
    Worker* worker = acquire_worker();
    auto finish_task = lifetime_.guard([worker, callback = std::move(callback)](TaskResult<T> result) mutable {
      release_worker(worker);
      callback(std::move(result));
    });
    asio::co_spawn(get_context(worker), std::move(task),
                   [&context = control_context_, finish_task = std::move(finish_task)](
                       const std::exception_ptr& exception, T value) mutable {
                     asio::post(context,
                                [finish_task = std::move(finish_task),
                                 result = TaskResult<T>{std::move(value), convert_exception(exception)}]() mutable {
                                  finish_task(std::move(result));
                                });
                   });
  }

 private:
  struct Worker;

  // A null Worker stands for the control thread.
  Worker* acquire_worker();
  static void release_worker(Worker* worker);
  asio::io_context& get_context(Worker* worker);
  static std::optional<ConnectionError> convert_exception(const std::exception_ptr& exception);

  asio::io_context& control_context_;
  std::vector<std::unique_ptr<Worker>> workers_;
  Lifetime lifetime_;
};

}  // namespace coblob::transport
