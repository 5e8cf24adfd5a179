// BackgroundCalls of many steps, written as coroutines. The rules of BackgroundCall apply to all their code.
#pragma once

#include "client/call_scheduler.h"
#include "client/task.h"

namespace coblob::client {

// What a coroutine can await, one operation at a time. After an abort it continues, and each operation fails at once.
class TaskContext : public BackgroundCall {
 public:
  using BackgroundCall::get_remaining_time;
  using BackgroundCall::get_scheduler;
  using BackgroundCall::renew_default_timeout;

  // Sends the requests, a limited number at a time, and returns the first failure other than kNotFound. No further
  // request is sent after one. Without a timeout of the call, the client's timeout applies to each request.
  Task<Outcome> run_requests(std::vector<RequestPointer> requests);
  // Returns its outcome.
  Task<Outcome> run_request(RequestPointer request);
  // Returns its outcome. child should have get_remaining_time as its timeout.
  Task<Outcome> run_child(CallPointer child);

  // Makes Client::close wait for this call. Call it before the start.
  void delay_close() { delays_close_ = true; }
  bool has_pending_copies() const override { return child_ && child_->has_pending_copies(); }

 protected:
  using BackgroundCall::BackgroundCall;

  void set_suspended_coroutine(std::coroutine_handle<> handle) { suspended_coroutine_ = handle; }
  virtual void finish_if_done() = 0;
  virtual void destroy_task() = 0;

 private:
  struct Suspension : std::suspend_always {
    explicit Suspension(TaskContext& context) : context(context) {}
    void await_suspend(std::coroutine_handle<> handle) const { context.suspended_coroutine_ = handle; }
    TaskContext& context;
  };

  void start_steps() override;
  void process_reply(PendingRequest& request, size_t tag) override;
  void process_timer() override;
  void process_abort(const Outcome& cause) override;
  void process_removal() override;
  void resume_coroutine();

  std::coroutine_handle<> suspended_coroutine_;
  Outcome first_failure_;  // Of the current run_requests.
  CallPointer child_;
  bool is_child_finished_ = false;
  Outcome abort_cause_;
  bool delays_close_ = false;
  std::optional<WritePosition> write_position_;
};

// T is Outcome or a Result.
template <typename T>
class TaskCall final : public TaskContext {
 public:
  explicit TaskCall(Timeout timeout) : TaskContext(timeout) {}

  void set_task(Task<T> task) { set_suspended_coroutine(task_.emplace(std::move(task)).get_handle()); }
  // Call it once, after the call has finished.
  T take_result() { return result_ ? std::move(*result_) : T(get_outcome()); }

 private:
  void finish_if_done() override {
    if (!task_->await_ready()) return;
    result_.emplace(task_->await_resume());
    task_.reset();
    finish_call(static_cast<const Outcome&>(*result_));
  }
  void destroy_task() override { task_.reset(); }

  std::optional<Task<T>> task_;
  std::optional<T> result_;
};

template <typename T>
using TaskCallPointer = std::shared_ptr<TaskCall<T>>;

// Returns an unstarted call of coroutine, which must take its arguments by value.
template <typename T, typename... Parameters, typename... Arguments>
TaskCallPointer<T> create_task_call(Timeout timeout, Task<T> (*coroutine)(TaskContext&, Parameters...),
                                    Arguments&&... arguments) {
  static_assert((!std::is_reference_v<Parameters> && ...));
  auto call = std::make_shared<TaskCall<T>>(timeout);
  call->set_task(coroutine(*call, std::forward<Arguments>(arguments)...));
  return call;
}

}  // namespace coblob::client
