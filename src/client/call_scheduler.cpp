#include "client/call_scheduler.h"

#include "client/connection.h"
#include "client/read_path.h"
#include "client/read_steps.h"
#include "client/subscription_calls.h"

namespace coblob::client {
namespace {

constexpr Duration kMinPollSpacing = std::chrono::microseconds(100);
constexpr Duration kExpiryCheckInterval = std::chrono::milliseconds(1);
constexpr size_t kMinCopyCost = 4096;  // In copied bytes.

}  // namespace

template <typename Step>
void CallScheduler::run_step(BackgroundCall& call, Step step) try {
  if (!call.is_finished_) step();
} catch (const std::bad_alloc&) {
  const Outcome failure = make_allocation_failure();
  call.finish_call(call.has_sent_write_ ? make_failure(Status::kOutcomeUnknown, failure.get_message()) : failure);
}

bool CallScheduler::start_call(const CallPointer& call, const Outcome& refusal, std::function<void()> callback) {
  const Deadline deadline = connection_.create_deadline(call->timeout_);
  call->scheduler_ = this;
  call->deadline_ = deadline.get_time();
  if (!refusal) call->finish_call(refusal);
  run_step(*call, [&] {
    if (Outcome outcome = deadline.validate_timeout(); !outcome) return call->finish_call(std::move(outcome));
    call->position_ = calls_.emplace(call->deadline_, call);
    call->start_steps();
  });
  if (!call->is_finished_) call->callback_ = std::move(callback);
  update_call(*call);
  return !call->is_finished_;
}

void CallScheduler::abort_call(BackgroundCall& call, const Outcome& cause) {
  if (call.scheduler_ != this) return;
  call.is_aborted_ = true;
  run_step(call, [&] { call.process_abort(cause); });
  while (!call.requests_.empty() && !call.is_finished_) {
    const auto entry = call.requests_.extract(call.requests_.begin());
    PendingRequest& request = *entry.key();
    if (!request.is_finished) connection_.cancel_request(request, cause.get_message());
    run_step(call, [&] { call.process_reply(request, entry.mapped()); });
  }
  run_step(call, [&] { call.finish_call(call.describe_abort(cause)); });
  update_call(call);
}

void CallScheduler::abort_all_calls(const Outcome& cause) {
  while (!calls_.empty()) abort_call(*calls_.begin()->second, cause);
}

void CallScheduler::attach_reader(mirror::MirrorReader& reader) {
  watches_.attach_reader(reader);
  expire_all_timers();
}

void CallScheduler::expire_all_timers() {
  while (!calls_.empty() && calls_.rbegin()->first > Time()) reschedule_call(*calls_.rbegin()->second, Time());
}

void CallScheduler::process_lost_notices() {
  for (const auto& [handle, subscription] : subscriptions_) subscription->add_gap();
  expire_all_timers();
}

void CallScheduler::process_reply(const RequestPointer& request) {
  BackgroundCall& call = *request->call;
  const auto entry = call.requests_.extract(request);
  if (!entry) return;
  run_step(call, [&] { call.process_reply(*request, entry.mapped()); });
  update_call(call);
}

void CallScheduler::process_change(uint64_t key_hash) try {
  std::vector<CallPointer> calls;  // A call can have several matches, and must outlive the last.
  for (const Watch* watch : watches_.find_watches(key_hash)) {
    calls.push_back(watch->call->shared_from_this());
    run_step(*watch->call, [watch] { watch->call->process_change(watch->index); });
  }
  for (const CallPointer& call : calls) update_call(*call);
} catch (const std::bad_alloc&) {
  expire_all_timers();
}

void CallScheduler::process_events(ipc::EventNotice notice) {
  const auto subscription = subscriptions_.find(notice.handle);
  if (subscription != subscriptions_.end()) subscription->second->add_events(std::move(notice.events));
}

void CallScheduler::abort_subscriptions(const Outcome& cause) {
  while (!subscriptions_.empty()) abort_call(*subscriptions_.begin()->second, cause);
}

void CallScheduler::run_timers(Time now) {
  while (get_timer_time() <= now) {
    const CallPointer call = calls_.begin()->second;
    reschedule_call(*call, call->deadline_);
    if (call->deadline_ > now) {
      run_timer(*call);
      continue;
    }
    // This process may have been paused past the deadline, and must still see a change that came in time.
    run_step(*call, [&] { call->process_timer(); });
    if (!call->is_finished_ && call->has_pending_copies()) {
      reschedule_call(*call, now + kExpiryCheckInterval);
    } else {
      abort_call(*call, make_failure(Status::kTimeout, "the timeout expired"));
    }
  }
}

void CallScheduler::queue_copy(RequestPointer request) {
  ++request->call->pending_copy_count_;
  CopyQueue& queue = request->call->copy_queue_ != nullptr ? *request->call->copy_queue_ : background_copies_;
  queue.requests.push_request(std::move(request));
  if (queue.wakeup != nullptr) queue.wakeup->notify_one();
}

void CallScheduler::run_copy_steps(CopyQueue& queue, std::unique_lock<std::mutex>& lock) {
  for (size_t cost = 0; cost < kCopiedBytesPerStep && !queue.requests.empty();) {
    if (!advance_copy(queue, lock)) return;
    cost += kMinCopyCost + (queue.copy ? queue.copy->get_size() : 0);
    queue.copy.reset();
    const RequestPointer request = queue.requests.pop_request();
    --request->call->pending_copy_count_;
    request->is_finished ? process_reply(request) : queue_request(request);
  }
}

bool CallScheduler::advance_copy(CopyQueue& queue, std::unique_lock<std::mutex>& lock) try {
  PendingRequest& request = *queue.requests.begin();
  if (request.is_finished) return true;  // It was cancelled.
  if (!queue.copy) {
    const ReadOperation& read = std::get<ipc::ReadRequest>(request.body).operation;
    const mirror::LookupOptions options{read.min_version, read.is_linearizable, /*is_transient=*/true};
    mirror::PinnedValue value;
    if (get_reader().find_value(ReadPath::make_hashed_key(read.key), options, value) != mirror::LookupResult::kFound)
      return true;
    get_reader().count_private_copy();
    queue.copy.emplace(make_pinned_view(value));
  }
  if (queue.copy->run_step(lock) == SteppedCopy::Progress::kIncomplete) return false;
  if (request.is_finished) return true;
  request.view = queue.copy->take_view();
  request.finish_request(Outcome(Status::kOk, request.view.version()));
  return true;
} catch (const std::exception&) {
  if (PendingRequest& request = *queue.requests.begin(); !request.is_finished)
    request.finish_request(translate_exception());
  return true;
}

void CallScheduler::run_timer(BackgroundCall& call) {
  call.timer_ = Time::max();
  run_step(call, [&] { call.process_timer(); });
  update_call(call);
}

void CallScheduler::update_call(BackgroundCall& call) {
  if (call.is_finished_) return remove_call(call);
  const Time time = std::min(call.timer_, call.deadline_);
  if (call.position_ && (*call.position_)->first > time) reschedule_call(call, time);
}

void CallScheduler::reschedule_call(BackgroundCall& call, Time time) {
  if (!call.position_) return;
  auto entry = calls_.extract(*call.position_);
  entry.key() = time;
  call.position_ = calls_.insert(std::move(entry));
}

// It may be repeated.
void CallScheduler::remove_call(BackgroundCall& call) {
  const CallPointer owner = call.shared_from_this();
  if (const auto callback = std::exchange(call.callback_, nullptr)) callback();
  if (const auto position = std::exchange(call.position_, std::nullopt)) calls_.erase(*position);
  for (Watch& watch : std::exchange(call.watches_, {})) watches_.remove_watch(watch);
  for (const auto& [request, tag] : std::exchange(call.requests_, {})) {
    if (!request->is_finished) connection_.cancel_request(*request, {});
  }
  call.process_removal();
}

void CallScheduler::remove_async_write(WritePosition position) {
  writes_and_barriers_.erase(position);
  for (; has_async_writes() && writes_and_barriers_.front(); writes_and_barriers_.pop_front()) {
    writes_and_barriers_.front()->finish_call({});
    remove_call(*writes_and_barriers_.front());
  }
  if (!has_async_writes()) connection_.state_->state_changed.notify_all();
}

void CallScheduler::add_write_barrier(CallPointer call) {
  if (!has_async_writes()) return call->finish_call({});
  writes_and_barriers_.push_back(std::move(call));
}

bool CallScheduler::is_closing() const { return connection_.is_closing_; }

bool CallScheduler::is_awaiting_async_writes() const {
  return is_closing() ||
         std::ranges::any_of(writes_and_barriers_, [](const CallPointer& call) { return call != nullptr; });
}

void CallScheduler::queue_request(RequestPointer request) {
  if (std::holds_alternative<ipc::ReadRequest>(request->body)) ++connection_.miss_count;
  connection_.queue_async_request(std::move(request));
}

mirror::MirrorReader& CallScheduler::get_reader() const { return connection_.get_reader(); }

Time CallScheduler::get_default_deadline() const { return connection_.create_deadline({}).get_time(); }

Time CallScheduler::reserve_poll_time() {
  last_poll_time_ = std::max(last_poll_time_ + kMinPollSpacing, read_clock());
  // Whole intervals let one wake-up serve many keys.
  return last_poll_time_ - last_poll_time_.time_since_epoch() % kUncachedPollInterval + kUncachedPollInterval;
}

}  // namespace coblob::client
