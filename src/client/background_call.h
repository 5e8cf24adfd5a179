#pragma once

#include <map>
#include <unordered_map>

#include "client/pending_request.h"
#include "client/watch_table.h"
#include "platform/clock.h"

namespace coblob::client {

class CallScheduler;
struct CopyQueue;

// A call of the API as a state machine, which needs no thread while it waits. It runs once.
//
// From its start until it has finished, the mutex of the DaemonConnection guards it, and no method may block. A
// step that throws std::bad_alloc finishes the call.
class BackgroundCall : public std::enable_shared_from_this<BackgroundCall> {
 public:
  explicit BackgroundCall(Timeout timeout) : timeout_(timeout) {}
  virtual ~BackgroundCall() = default;

  // Valid once the call has finished, as are the results of the derived classes.
  const Outcome& get_outcome() const { return outcome_; }
  // Before the start, moves the copies of this call from the background thread to the thread of queue.
  void set_copy_queue(CopyQueue& queue) { copy_queue_ = &queue; }
  // Cached keys are read whatever the timeout, so the call does not expire while this is true.
  virtual bool has_pending_copies() const { return pending_copy_count_ != 0; }

 protected:
  virtual void start_steps() = 0;
  // Receives each sent request once it has finished or the call is aborted. tag is that of send_request.
  virtual void process_reply(PendingRequest& request, size_t tag) = 0;
  // The key of the Watch with this index may have changed.
  virtual void process_change(size_t /*index*/) {}
  // Runs at the time of set_timer, and when another daemon has been attached.
  virtual void process_timer() {}
  // Runs at the start of an abort, before process_reply receives the cancelled requests.
  virtual void process_abort(const Outcome& /*cause*/) {}
  // Runs after the callback of the finished call, possibly more than once. It must not throw.
  virtual void process_removal() {}
  // Returns the outcome of a call that process_reply has not finished by the end of an abort.
  virtual Outcome describe_abort(const Outcome& cause) const { return cause; }

  // An invalid request finishes the call. The request gets at least min_timeout, even beyond the call's deadline.
  void send_request(RequestPointer request, size_t tag = 0, Duration min_timeout = {});
  // Like send_request, for the read of a cached value that may not be pinned. The thread of a CopyQueue copies it
  // without the mutex, and sends the request only if the value has left the cache by then.
  void request_copy(RequestPointer request, size_t tag, Duration min_timeout = {});
  // Call it at most once. watches must live as long as the call.
  void watch_keys(std::span<Watch> watches);
  // Keeps an earlier timer that is pending.
  void set_timer(Time time) { timer_ = std::min(timer_, time); }
  // A call that was given no timeout gets the client's timeout again.
  void renew_default_timeout();
  // Cancels the unfinished requests. Only the first outcome counts.
  void finish_call(Outcome outcome);

  CallScheduler& get_scheduler() const { return *scheduler_; }
  size_t get_request_count() const { return requests_.size(); }
  Duration get_remaining_time() const { return std::max(deadline_ - read_clock(), Duration::zero()); }
  bool has_expired() const { return read_clock() >= deadline_; }
  bool is_aborted() const { return is_aborted_; }

 private:
  friend class CallScheduler;

  // Returns false if the request must not start.
  bool register_request(const RequestPointer& request, size_t tag, Duration min_timeout);

  const Timeout timeout_;
  Time deadline_;
  Time timer_ = Time::max();
  std::unordered_map<RequestPointer, size_t> requests_;  // The tags of those that process_reply has not received.
  std::span<Watch> watches_;
  CopyQueue* copy_queue_ = nullptr;
  size_t pending_copy_count_ = 0;

  CallScheduler* scheduler_ = nullptr;
  std::optional<std::multimap<Time, std::shared_ptr<BackgroundCall>>::iterator> position_;  // In the scheduler.
  std::function<void()> callback_;

  bool has_sent_write_ = false;
  bool is_aborted_ = false;
  bool is_finished_ = false;
  Outcome outcome_;
};

using CallPointer = std::shared_ptr<BackgroundCall>;

// Returns false if call has finished at once. Otherwise callback runs when it finishes, on any thread and with the
// mutex of the connection held, so it may only wake another thread, and must not throw.
bool start_call(const Client& client, const CallPointer& call, std::function<void()> callback);
// Has no effect on a finished call, or in a forked child on a call of the parent. A sent write may still take effect.
void cancel_call(const Client& client, BackgroundCall& call);
// If the daemon has answered the only request of the client, which is one of call, passes that reply to call on this
// thread. That saves the wake-up of the background thread. It never blocks.
void poll_call(const Client& client, const BackgroundCall& call);
// Starts call and blocks until it has finished or ClientOptions::should_interrupt has ended it.
const Outcome& run_call(const Client& client, const CallPointer& call);

}  // namespace coblob::client
