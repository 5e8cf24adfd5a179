// The start and the end of BackgroundCalls, on the calling threads.
#include "client/connection.h"
#include "client/scope_exit.h"
#include "client/subscription_calls.h"

namespace coblob::client {

bool DaemonConnection::start_call(const CallPointer& call, std::function<void()> callback) {
  const Lock lock(mutex_);
  const bool is_pending = state_->calls.start_call(call, require_background_thread(), std::move(callback));
  if (is_pending) send_async_requests(state_->calls.get_wake_time());
  return is_pending;
}

void DaemonConnection::cancel_call(BackgroundCall& call, const char* cause) {
  const Lock lock(mutex_);
  state_->calls.abort_call(call, make_failure(Status::kTimeout, cause));
}

void DaemonConnection::poll_call(const BackgroundCall& call) {
  const Lock lock(mutex_, std::try_to_lock);
  const Session* session = lock && state_->is_waiting_for_events ? find_active_session() : nullptr;
  RequestQueue& returned_requests = state_->events.returned_requests;
  if (session == nullptr || !session->channels.front()->awaits_only(call) || !returned_requests.empty()) return;
  session->channels.front()->receive_replies();
  if (!returned_requests.empty() && returned_requests.begin()->is_finished &&
      returned_requests.begin()->call.get() == &call)
    state_->calls.process_reply(returned_requests.pop_request());
  // The socket no longer wakes the background thread for anything else that this call has read.
  if (state_->events.has_notices() || session->channels.front()->has_copies()) wake_background_thread();
  send_async_requests(state_->calls.get_wake_time());
}

std::optional<Result<SubscriptionEvent>> DaemonConnection::take_event(SubscriptionCall& call) {
  const Lock lock(mutex_);
  return call.take_event(state_->calls);
}

void DaemonConnection::close_subscription(SubscriptionCall& call) {
  const Lock lock(mutex_);
  call.close(state_->calls);
  if (state_->background_thread.joinable()) send_async_requests(Time::max());
}

bool DaemonConnection::is_in_callback() {
  const Lock lock(mutex_);
  return is_background_thread();
}

void DaemonConnection::run_call(const CallPointer& call) {
  struct Completion {
    std::condition_variable wakeup;
    std::atomic<bool> is_finished = false;
  };
  const auto completion = std::make_shared<Completion>();
  const auto complete = [completion] {
    completion->is_finished = true;
    completion->wakeup.notify_one();
  };
  CopyQueue copies{.wakeup = &completion->wakeup};
  call->set_copy_queue(copies);
  if (!start_call(call, complete)) return;
  CallScheduler& scheduler = state_->calls;  // If should_interrupt forks, the child has another.

  Deadline interruption = create_deadline(Duration::max());
  const ScopeExit cancel_if_unfinished([&] {
    if (!completion->is_finished) cancel_call(*call, kInterruptedMessage);
  });
  while (!interruption.has_expired()) {
    Lock lock(mutex_);
    completion->wakeup.wait_for(lock, interruption.get_sleep_limit(),
                                [&] { return completion->is_finished || !copies.requests.empty(); });
    if (!completion->is_finished && !copies.requests.empty()) {
      scheduler.run_copy_steps(copies, lock);
      if (!is_closed_) send_async_requests(scheduler.get_wake_time());
    }
    if (completion->is_finished) return;
    lock.unlock();
    interruption.check_interruption();
  }
}

}  // namespace coblob::client
