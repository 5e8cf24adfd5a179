#include "simulator/event_loop.h"

#include <algorithm>
#include <utility>

namespace coblob::simulator {
namespace {

constexpr Duration kMinTimerDelay = 10us;
constexpr Duration kMaxTimerDelay = 1h;

}  // namespace

EventLoop::EventLoop(Context& context, const HostClock& clock, std::function<Time(Time)> advance,
                     std::function<void()> flush)
    : context_(context), clock_(clock), advance_(std::move(advance)), flush_(std::move(flush)) {
  schedule_wakeup(context.get_time());
}

void EventLoop::post_handler(Handler handler) {
  if (is_stopped_) return;
  queued_handlers_.push_back(std::move(handler));
  if (context_.rates.max_wakeup_delay == Duration::zero()) {
    run_iteration();
  } else if (queued_handlers_.size() == 1) {
    schedule_wakeup(context_.get_time() + context_.random.draw_skewed_duration(context_.rates.max_wakeup_delay));
  }
}

void EventLoop::pause_now(Duration duration) {
  pause_end_ = std::max(pause_end_, context_.get_time() + duration);
  context_.scheduler.schedule_action(duration, [this] { run_iteration(); });
}

void EventLoop::pause_after_clock_read(Duration duration, uint32_t step_count) {
  armed_pause_duration_ = duration;
  steps_until_pause_ = step_count;
}

void EventLoop::end_pause() {
  steps_until_pause_ = 0;
  pause_end_ = {};
  pause_now({});
}

void EventLoop::schedule_wakeup(TrueTime time) {
  due_time_ = std::min(due_time_, time);
  if (due_time_ >= scheduled_time_) return;
  scheduled_time_ = due_time_;
  context_.scheduler.schedule_action(due_time_ - context_.get_time(), [this] { handle_wakeup(); });
}

void EventLoop::handle_wakeup() {
  if (context_.get_time() != scheduled_time_) return;
  scheduled_time_ = TrueTime::max();
  if (context_.get_time() < due_time_) {
    schedule_wakeup(due_time_);
    return;
  }
  due_time_ = TrueTime::max();
  // The paused iteration may be past its call of advance.
  if (is_paused() && is_in_iteration_) queued_handlers_.emplace_back([](Time /*now*/) {});
  run_iteration();
}

void EventLoop::run_iteration() {
  while (!is_stopped_ && !is_paused()) {
    if (resume_action_) std::exchange(resume_action_, nullptr)();
    if (!is_in_iteration_) {
      is_in_iteration_ = true;
      current_handlers_.swap(queued_handlers_);
    }
    const std::optional<Time> now = read_clock();
    if (!now) return;
    run_step(*now);
    if (!is_in_iteration_ && queued_handlers_.empty()) return;
  }
}

std::optional<Time> EventLoop::read_clock() {
  if (reading_before_pause_) return std::exchange(reading_before_pause_, std::nullopt);
  const Time now = clock_.get_reading(context_.get_time());
  if (steps_until_pause_ == 0 || --steps_until_pause_ > 0) return now;
  reading_before_pause_ = now;
  pause_now(armed_pause_duration_);
  return std::nullopt;
}

void EventLoop::run_step(Time now) {
  const TrueTime time = last_step_time_ = context_.get_time();
  const size_t index = step_index_++;
  if (index < current_handlers_.size()) {
    std::exchange(current_handlers_[index], nullptr)(now);
  } else if (index == current_handlers_.size()) {
    const Time reading = clock_.get_reading(time);
    const Time deadline = std::clamp(advance_(now), reading + kMinTimerDelay, reading + kMaxTimerDelay);
    due_time_ = TrueTime::max();
    schedule_wakeup(time + clock_.get_true_duration(deadline - reading));
  } else {
    current_handlers_.clear();
    step_index_ = 0;
    is_in_iteration_ = false;
    flush_();
  }
}

}  // namespace coblob::simulator
