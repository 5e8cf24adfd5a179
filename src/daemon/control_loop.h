#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <optional>

#include "daemon/latency_histogram.h"
#include "daemon/thread_priority.h"
#include "platform/lifetime.h"
#include "platform/poll_predictor.h"

namespace coblob::daemon {

// The event loop of the control thread. It runs the ready handlers in batches, so that their output is sent together.
class ControlLoop {
 public:
  struct NextBatch {
    Time deadline = Time::max();  // Its time if no event comes first.
    bool is_reply_due = false;    // A worker or a write waits for another node.
    bool is_flush_due = false;    // An operation waits for a disk log.
    Duration interval{};          // From the start of the last batch, if events are frequent.
  };
  // Returns nullopt to end the loop.
  using FinishBatch = std::function<std::optional<NextBatch>(Time now)>;

  asio::io_context& get_io_context() { return io_context_; }
  const LatencyHistogram& get_batch_durations() const { return batch_durations_; }
  // Of the last 5 to 10 s.
  Duration get_max_batch_duration() const { return std::ranges::max(max_batch_durations_); }

  // Calls finish_batch after each batch. The calling thread has the configured priority until this returns.
  void run_batches(const SchedulingConfig& scheduling, const FinishBatch& finish_batch);

 private:
  enum class Phase : uint8_t { kIdle, kReplyDue, kFlushDue };

  // It covers two round trips and the sync of an SSD (journal/persistence.md).
  static constexpr Duration kMaxFlushPollTime = std::chrono::microseconds(1500);

  void record_batch(Time start, Time end);
  void update_phase(const NextBatch& next, Time batch_start, Time now);
  PollPredictor& get_phase_predictor() { return phase_predictors_[static_cast<size_t>(phase_)]; }
  // Both return true if a handler has run.
  bool poll_during_short_phase(Time deadline);
  bool poll_for_event(Time now, Time end);
  void wait_for_event(Time deadline);
  // Returns true if handlers may remain because the batch reached its time limit.
  bool run_ready_handlers(Time batch_start);

  asio::io_context io_context_{1};
  asio::steady_timer timer_{io_context_};
  std::optional<Time> timer_deadline_;
  uint64_t event_count_ = 0;  // Of the present batch.
  // Each Phase has a predictor of its duration.
  std::array<PollPredictor, 3> phase_predictors_{PollPredictor(), PollPredictor(), PollPredictor(kMaxFlushPollTime)};
  Phase phase_ = Phase::kIdle;
  Time phase_start_;
  LatencyHistogram batch_durations_;
  std::array<Duration, 2> max_batch_durations_{};  // Of the present and the previous period.
  Time period_end_;
  Lifetime lifetime_;
};

}  // namespace coblob::daemon
