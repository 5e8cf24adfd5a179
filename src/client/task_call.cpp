#include "client/task_call.h"

#include "client/read_steps.h"

namespace coblob::client {
namespace {

// Leaves most of a channel's slots to the other calls of the client.
constexpr size_t kMaxUnfinishedRequestCount = 64;

}  // namespace

Task<Outcome> TaskContext::run_requests(std::vector<RequestPointer> requests) {
  first_failure_ = {};
  for (size_t sent_count = 0;;) {
    for (; sent_count < requests.size() && get_request_count() < kMaxUnfinishedRequestCount; ++sent_count) {
      if (first_failure_) first_failure_ = abort_cause_;
      if (first_failure_) first_failure_ = ipc::validate_request(requests[sent_count]->body);
      if (!first_failure_) break;
      if (sent_count >= kMaxUnfinishedRequestCount) renew_default_timeout();
      send_request(std::move(requests[sent_count]));
    }
    if (get_request_count() == 0) co_return first_failure_;
    co_await Suspension(*this);
  }
}

Task<Outcome> TaskContext::run_request(RequestPointer request) {
  std::vector<RequestPointer> requests{request};
  const Outcome failure = co_await run_requests(std::move(requests));
  if (!failure) request->outcome = failure;
  co_return request->outcome;
}

Task<Outcome> TaskContext::run_child(CallPointer child) {
  child_ = child;
  is_child_finished_ = false;
  const auto wake_parent = [this] {
    is_child_finished_ = true;
    get_scheduler().expire_timer(*this);
  };
  if (get_scheduler().start_call(child, abort_cause_, wake_parent)) co_await Suspension(*this);
  child_ = nullptr;
  co_return child->get_outcome();
}

void TaskContext::start_steps() {
  if (delays_close_) write_position_ = get_scheduler().add_async_write();
  resume_coroutine();
}

void TaskContext::process_reply(PendingRequest& request, size_t /*tag*/) {
  if (first_failure_ && is_failure(request.outcome)) first_failure_ = request.outcome;
  resume_coroutine();
}

void TaskContext::process_timer() {
  if (child_ && is_child_finished_) resume_coroutine();
}

void TaskContext::process_abort(const Outcome& cause) {
  abort_cause_ = cause;
  if (const CallPointer child = child_) get_scheduler().abort_call(*child, cause);
  process_timer();
}

void TaskContext::process_removal() {
  if (const CallPointer child = std::exchange(child_, nullptr))
    get_scheduler().abort_call(*child, Outcome(Status::kUnavailable));
  destroy_task();
  if (const auto position = std::exchange(write_position_, std::nullopt)) get_scheduler().remove_async_write(*position);
}

void TaskContext::resume_coroutine() {
  std::exchange(suspended_coroutine_, {}).resume();
  finish_if_done();
}

}  // namespace coblob::client
