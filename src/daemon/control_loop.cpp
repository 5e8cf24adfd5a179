#include "daemon/control_loop.h"

#include <asio/executor_work_guard.hpp>
#include <thread>

#include "congestion/batch_pacer.h"
#include "platform/clock.h"

namespace coblob::daemon {
namespace {

// A busy connection always has a ready handler, so without this limit no timer would run and nothing would be sent.
constexpr Duration kMaxBatchTime = std::chrono::milliseconds(1);
constexpr Duration kMaxWaitTime = std::chrono::hours(1);

}  // namespace

void ControlLoop::run_batches(const SchedulingConfig& scheduling, const FinishBatch& finish_batch) {
  const auto work_guard = asio::make_work_guard(io_context_);
  const ThreadPriority priority(scheduling);
  const std::chrono::microseconds poll_time(scheduling.busy_poll_microseconds);
  congestion::BatchPacer pacer(std::chrono::microseconds(scheduling.batch_interval_microseconds));
  Time batch_start = read_clock();
  Time yield_time = batch_start;
  while (true) {
    const bool has_backlog = run_ready_handlers(batch_start);
    const std::optional<NextBatch> next = finish_batch(read_clock());
    if (!next) return;
    const Time now = read_clock();
    record_batch(batch_start, now);
    if (now - yield_time >= kMaxBatchTime) {
      priority.yield_to_other_daemons();
      yield_time = read_clock();
    }
    update_phase(*next, batch_start, now);
    pacer.set_interval(next->interval);
    const Duration delay = pacer.record_batch(batch_start, now, std::exchange(event_count_, 0));
    if (!has_backlog && next->deadline > now) {
      if (delay > Duration::zero()) std::this_thread::sleep_for(std::min(delay, next->deadline - now));
      if (!poll_during_short_phase(next->deadline) && !poll_for_event(now, std::min(now + poll_time, next->deadline)))
        wait_for_event(next->deadline);
      ++event_count_;
    }
    batch_start = read_clock();
  }
}

// Under concurrent load, events are as frequent as for a lone caller, but the phases are long.
void ControlLoop::update_phase(const NextBatch& next, Time batch_start, Time now) {
  const Phase phase = next.is_flush_due ? Phase::kFlushDue : next.is_reply_due ? Phase::kReplyDue : Phase::kIdle;
  if (phase == phase_) return;
  get_phase_predictor().record_wait(batch_start - phase_start_);
  phase_ = phase;
  phase_start_ = now;
}

bool ControlLoop::poll_during_short_phase(Time deadline) {
  PollPredictor& predictor = get_phase_predictor();
  return predictor.poll_until(std::min(phase_start_ + predictor.get_poll_time(), deadline),
                              [this] { return io_context_.poll_one() != 0; });
}

void ControlLoop::record_batch(Time start, Time end) {
  batch_durations_.record_duration(end - start);
  if (end >= period_end_) {
    max_batch_durations_ = {Duration::zero(), max_batch_durations_[0]};
    period_end_ = end + std::chrono::seconds(5);
  }
  max_batch_durations_[0] = std::max(max_batch_durations_[0], end - start);
}

bool ControlLoop::poll_for_event(Time now, Time end) {
  for (; now < end; now = read_clock()) {
    if (io_context_.poll_one() != 0) return true;
  }
  return false;
}

void ControlLoop::wait_for_event(Time deadline) {
  // Setting the timer is a system call, so it only moves to an earlier time. An early wake-up is harmless.
  if (!timer_deadline_ || deadline < *timer_deadline_) {
    timer_deadline_ = deadline;
    timer_.expires_after(std::min(deadline - read_clock(), kMaxWaitTime));
    timer_.async_wait(lifetime_.guard([this, deadline](asio::error_code error) {
      if (!error && timer_deadline_ == deadline) timer_deadline_.reset();
    }));
  }
  io_context_.run_one();
}

bool ControlLoop::run_ready_handlers(Time batch_start) {
  while (io_context_.poll_one() != 0) {
    ++event_count_;
    if (read_clock() - batch_start >= kMaxBatchTime) return true;
  }
  return false;
}

}  // namespace coblob::daemon
