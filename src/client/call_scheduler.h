#pragma once

#include "client/background_call.h"
#include "client/copy_queue.h"

namespace coblob::client {

class DaemonConnection;
class SubscriptionCall;

// Hands replies, change notices and timers to the BackgroundCalls of one connection, whose mutex guards it.
class CallScheduler {
 public:
  explicit CallScheduler(DaemonConnection& connection) : connection_(connection) {}

  // For the connection. None of these throws.

  // refusal, if it is a failure, finishes the call instead. See the function start_call for the rest.
  bool start_call(const CallPointer& call, const Outcome& refusal, std::function<void()> callback);
  // cause has the status kTimeout or kUnavailable.
  void abort_call(BackgroundCall& call, const Outcome& cause);
  void abort_all_calls(const Outcome& cause);
  void attach_reader(mirror::MirrorReader& reader);
  void process_reply(const RequestPointer& request);
  void process_change(uint64_t key_hash);
  void process_events(ipc::EventNotice notice);
  // Gives each subscription a gap, and makes each wait look its keys up again.
  void process_lost_notices();
  bool has_subscriptions() const { return !subscriptions_.empty(); }
  void abort_subscriptions(const Outcome& cause);
  void run_timers(Time now);
  CopyQueue& get_background_copies() { return background_copies_; }
  // Only for the thread of queue. Copies about kCopiedBytesPerStep bytes, and releases lock meanwhile.
  void run_copy_steps(CopyQueue& queue, std::unique_lock<std::mutex>& lock);
  // For a forked child, which must not use the scheduler afterwards.
  void release_copied_view() {
    if (background_copies_.copy) background_copies_.copy->release_source();
  }
  Time get_wake_time() const { return background_copies_.requests.empty() ? get_timer_time() : Time(); }

  // For both.

  WritePosition add_async_write() { return writes_and_barriers_.emplace(writes_and_barriers_.end()); }
  void remove_async_write(WritePosition position);
  bool has_async_writes() const { return !writes_and_barriers_.empty(); }

  // For the calls.

  void queue_request(RequestPointer request);
  void queue_copy(RequestPointer request);
  // Finishes call once the asynchronous writes that have been added so far are removed.
  void add_write_barrier(CallPointer call);
  // Returns the handle of the subscription.
  uint64_t add_subscription(SubscriptionCall& call) {
    return subscriptions_.emplace(++last_handle_, &call).first->first;
  }
  void remove_subscription(uint64_t handle) { subscriptions_.erase(handle); }
  void run_timer(BackgroundCall& call);
  // Makes the background thread run the timer of call next. Unlike run_timer, a callback may call it.
  void expire_timer(BackgroundCall& call) { reschedule_call(call, Time()); }
  bool is_closing() const;
  // True if close or a write barrier waits.
  bool is_awaiting_async_writes() const;
  DaemonConnection& get_connection() const { return connection_; }
  WatchTable& get_watches() { return watches_; }
  mirror::MirrorReader& get_reader() const;
  Time get_default_deadline() const;
  // Returns when to ask the daemon again for a key that the node does not cache. Limits the rate of all such reads.
  Time reserve_poll_time();

 private:
  template <typename Step>
  static void run_step(BackgroundCall& call, Step step);
  Time get_timer_time() const { return calls_.empty() ? Time::max() : calls_.begin()->first; }
  // Returns false if the first request of queue needs another step. Otherwise it has finished, unless the daemon must
  // answer it.
  bool advance_copy(CopyQueue& queue, std::unique_lock<std::mutex>& lock);
  void reschedule_call(BackgroundCall& call, Time time);
  void expire_all_timers();
  // Call it after each step of a call. Reschedules the call, or removes it if it has finished.
  void update_call(BackgroundCall& call);
  void remove_call(BackgroundCall& call);

  DaemonConnection& connection_;
  std::multimap<Time, CallPointer> calls_;  // All unfinished ones, by a time no later than their timer and deadline.
  std::list<CallPointer> writes_and_barriers_;  // By start. A write is null, and the first element is a write.
  CopyQueue background_copies_;
  WatchTable watches_;
  std::map<uint64_t, SubscriptionCall*> subscriptions_;
  uint64_t last_handle_ = 0;
  Time last_poll_time_;
};

}  // namespace coblob::client
