// The BackgroundCalls behind a Subscription.
#pragma once

#include "base/event_queue.h"
#include "client/background_call.h"

namespace coblob::client {

// Lasts as long as the subscription. It buffers the events, and subscribes again with each new daemon.
class SubscriptionCall final : public BackgroundCall {
 public:
  explicit SubscriptionCall(std::string_view prefix) : BackgroundCall(Duration::max()), prefix_(prefix) {}

  // For a subscription that exists only for its pushes. Call it before the start.
  void discard_events() { discards_events_ = true; }
  void add_events(std::vector<ChangeEvent> events);
  // Needs no memory.
  void add_gap();
  // Returns nullopt if the caller must wait. scheduler is that of the calling process.
  std::optional<Result<SubscriptionEvent>> take_event(const CallScheduler& scheduler);
  void close(CallScheduler& scheduler);
  // Needs no mutex.
  bool is_closed() const { return is_closed_; }

 private:
  friend class SubscribeCall;
  friend class EventWaitCall;

  void start_steps() override;
  void process_reply(PendingRequest& request, size_t tag) override;
  void process_timer() override;
  void process_removal() override;

  RequestPointer create_request() const;
  bool is_active_in(const CallScheduler& scheduler) const { return handle_ != 0 && &scheduler == &get_scheduler(); }
  void wake_waiters();

  const std::string prefix_;
  uint64_t handle_ = 0;  // 0 before the start and after the end.
  bool discards_events_ = false;
  bool is_confirmed_ = false;
  bool has_gap_ = false;  // It precedes events_.
  std::atomic<bool> is_closed_ = false;
  EventBudget budget_{.max_queue_bytes = 8 << 20};
  EventQueue events_{budget_};
  std::vector<BackgroundCall*> waiters_;
};

// Starts a SubscriptionCall and waits for its first confirmation. After a failure the caller closes the subscription.
class SubscribeCall final : public BackgroundCall {
 public:
  SubscribeCall(const Subscription& subscription, Timeout timeout);

 private:
  void start_steps() override;
  void process_reply(PendingRequest& request, size_t tag) override;

  std::shared_ptr<SubscriptionCall> subscription_;
};

// Waits until SubscriptionAccess::take_event has a result. It takes no event itself, so its cancellation loses none.
class EventWaitCall final : public BackgroundCall {
 public:
  EventWaitCall(const Subscription& subscription, Time deadline);

 private:
  void start_steps() override;
  void process_reply(PendingRequest& /*request*/, size_t /*tag*/) override {}
  void process_timer() override;
  void process_removal() override;
  Outcome describe_abort(const Outcome& cause) const override;

  std::shared_ptr<SubscriptionCall> subscription_;
};

struct SubscriptionAccess {
  // The result needs a SubscribeCall.
  static Subscription create_subscription(const Client& client, std::string_view prefix);
  // Never blocks. Returns nullopt if no event is buffered.
  static std::optional<Result<SubscriptionEvent>> take_event(const Subscription& subscription);
  // Blocks until take_event has a result, unless another thread takes it first.
  static Outcome wait_until_ready(const Subscription& subscription, Time deadline);
  static Result<Time> get_deadline(const Subscription& subscription, Timeout timeout);
  static const std::shared_ptr<SubscriptionCall>& get_call(const Subscription& subscription) {
    return subscription.call_;
  }
};

}  // namespace coblob::client
