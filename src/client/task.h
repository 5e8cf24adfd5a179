#pragma once

#include <coroutine>
#include <optional>
#include <utility>

namespace coblob::client {

// A coroutine that starts when it is awaited or resumed. Destroying it also destroys the tasks that it awaits.
// An exception propagates to the caller of resume, after which the task can only be destroyed.
//
// GCC 12 destroys the members of an aggregate twice if it is a temporary within a co_await expression, and evaluates
// both branches of a conditional operator that contains one. So name such an aggregate first, and use if statements.
template <typename T>
class [[nodiscard]] Task {
 public:
  struct promise_type {  // NOLINT(readability-identifier-naming)
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) const noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() const { return {}; }
    FinalAwaiter final_suspend() const noexcept { return {}; }
    void return_value(T value) { result.emplace(std::move(value)); }
    void unhandled_exception() const { throw; }

    std::optional<T> result;
    std::coroutine_handle<> continuation = std::noop_coroutine();
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&&) = delete;
  ~Task() {
    if (handle_) handle_.destroy();
  }

  std::coroutine_handle<> get_handle() const { return handle_; }

  bool await_ready() const { return handle_.promise().result.has_value(); }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() { return std::move(*handle_.promise().result); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

}  // namespace coblob::client
