#include "client/subscription_calls.h"

#include "client/connection.h"
#include "client/single_requests.h"

namespace coblob::client {
namespace {

constexpr const char* kSubscriptionClosedMessage = "the subscription is closed";
constexpr Duration kResubscribeInterval = std::chrono::milliseconds(200);

}  // namespace

void SubscriptionCall::start_steps() { handle_ = get_scheduler().add_subscription(*this); }

RequestPointer SubscriptionCall::create_request() const {
  return std::make_shared<PendingRequest>(ipc::SubscribeRequest{{prefix_}, handle_, is_confirmed_});
}

// An unanswered request may have gone to the previous daemon or to this one, which then ignores the repetition.
void SubscriptionCall::process_timer() try {
  if (!is_confirmed_ || get_request_count() > 0) return set_timer(read_clock() + kRetryInterval);
  send_request(create_request());
} catch (const std::bad_alloc&) {
  set_timer(read_clock() + kResubscribeInterval);
}

void SubscriptionCall::process_reply(PendingRequest& request, size_t /*tag*/) {
  if (request.outcome || is_aborted()) return;
  // After a restart, other workers may have taken the node's subscriptions first.
  const Status status = request.outcome.get_status();
  if (status != Status::kResourceExhausted && status != Status::kOutOfMemory) return finish_call(request.outcome);
  set_timer(read_clock() + kResubscribeInterval);
}

void SubscriptionCall::process_removal() {
  const uint64_t handle = std::exchange(handle_, 0);
  if (handle == 0) return;
  get_scheduler().remove_subscription(handle);
  while (!events_.empty()) events_.take_event();
  try {
    auto request = std::make_shared<PendingRequest>(ipc::UnsubscribeRequest{handle});
    get_scheduler().start_call(std::make_shared<RequestCall>(std::move(request), Duration::max()), {}, nullptr);
  } catch (const std::bad_alloc&) {
    // The daemon ends the subscription with the connection. Its events are ignored until then.
  }
  wake_waiters();
}

void SubscriptionCall::close(CallScheduler& scheduler) {
  is_closed_ = true;
  scheduler.abort_call(*this, make_failure(Status::kUnavailable, kSubscriptionClosedMessage));
}

void SubscriptionCall::add_events(std::vector<ChangeEvent> events) try {
  if (discards_events_) return;
  for (ChangeEvent& event : events) events_.add_event(std::move(event));
  wake_waiters();
} catch (const std::bad_alloc&) {
  add_gap();
}

void SubscriptionCall::add_gap() {
  while (!events_.empty()) events_.take_event();
  has_gap_ = true;
  wake_waiters();
}

void SubscriptionCall::wake_waiters() {
  // A waiter that finishes removes itself.
  for (size_t index = waiters_.size(); index-- > 0;) get_scheduler().run_timer(*waiters_[index]);
}

std::optional<Result<SubscriptionEvent>> SubscriptionCall::take_event(const CallScheduler& scheduler) {
  if (!is_active_in(scheduler)) {
    return get_outcome() ? Outcome(Status::kUnavailable, "the subscription belongs to the parent process")
                         : get_outcome();
  }
  if (std::exchange(has_gap_, false)) return Result(SubscriptionEvent{.is_gap = true});
  std::optional<ChangeEvent> event = events_.take_event();
  if (!event) return std::nullopt;
  const bool is_gap = event->is_gap();
  return Result(SubscriptionEvent{std::move(event->changed_key), event->version, event->is_deleted, is_gap},
                event->version);
}

SubscribeCall::SubscribeCall(const Subscription& subscription, Timeout timeout)
    : BackgroundCall(timeout), subscription_(SubscriptionAccess::get_call(subscription)) {}

void SubscribeCall::start_steps() {
  if (!get_scheduler().start_call(subscription_, {}, nullptr)) return finish_call(subscription_->get_outcome());
  send_request(subscription_->create_request());
}

void SubscribeCall::process_reply(PendingRequest& request, size_t /*tag*/) {
  subscription_->is_confirmed_ = request.outcome.is_ok();
  finish_call(request.outcome);
}

EventWaitCall::EventWaitCall(const Subscription& subscription, Time deadline)
    : BackgroundCall(std::max(deadline - read_clock(), Duration::zero())),
      subscription_(SubscriptionAccess::get_call(subscription)) {}

void EventWaitCall::start_steps() {
  subscription_->waiters_.push_back(this);
  process_timer();
}

void EventWaitCall::process_timer() {
  if (subscription_->has_gap_ || !subscription_->events_.empty() || !subscription_->is_active_in(get_scheduler()))
    finish_call({});
}

void EventWaitCall::process_removal() { std::erase(subscription_->waiters_, this); }

Outcome EventWaitCall::describe_abort(const Outcome& cause) const {
  return {cause.get_status(), std::string(cause.get_message()) + " before an event arrived"};
}

Subscription SubscriptionAccess::create_subscription(const Client& client, std::string_view prefix) {
  Subscription subscription;
  subscription.connection_ = ClientAccess::get_connection(client).shared_from_this();
  subscription.call_ = std::make_shared<SubscriptionCall>(prefix);
  return subscription;
}

std::optional<Result<SubscriptionEvent>> SubscriptionAccess::take_event(const Subscription& subscription) {
  if (subscription.is_closed()) return Outcome(Status::kUnavailable, kSubscriptionClosedMessage);
  return subscription.connection_->take_event(*subscription.call_);
}

Outcome SubscriptionAccess::wait_until_ready(const Subscription& subscription, Time deadline) {
  const auto call = std::make_shared<EventWaitCall>(subscription, deadline);
  subscription.connection_->run_call(call);
  return call->get_outcome();
}

Result<Time> SubscriptionAccess::get_deadline(const Subscription& subscription, Timeout timeout) {
  if (subscription.is_closed()) return Outcome(Status::kUnavailable, kSubscriptionClosedMessage);
  const Deadline deadline = subscription.connection_->create_deadline(timeout);
  if (Outcome outcome = deadline.validate_timeout(); !outcome) return outcome;
  return deadline.get_time();
}

}  // namespace coblob::client

namespace coblob {

Result<Subscription> Client::subscribe(std::string_view prefix, Timeout timeout) const {
  Subscription subscription = client::SubscriptionAccess::create_subscription(*this, prefix);
  const auto call = std::make_shared<client::SubscribeCall>(subscription, timeout);
  if (const Outcome& outcome = client::run_call(*this, call); !outcome) return outcome;
  return subscription;
}

Result<SubscriptionEvent> Subscription::wait_for_event(Timeout timeout) const {
  const Result<Time> deadline = client::SubscriptionAccess::get_deadline(*this, timeout);
  if (!deadline) return deadline.get_outcome();
  while (true) {
    if (auto event = client::SubscriptionAccess::take_event(*this)) return std::move(*event);
    if (Outcome outcome = client::SubscriptionAccess::wait_until_ready(*this, *deadline); !outcome) return outcome;
  }
}

void Subscription::close() noexcept {
  if (call_) connection_->close_subscription(*call_);
}

bool Subscription::is_closed() const { return !call_ || call_->is_closed(); }

}  // namespace coblob
