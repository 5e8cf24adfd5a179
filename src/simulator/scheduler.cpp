#include "simulator/scheduler.h"

namespace coblob::simulator {

void Scheduler::schedule_action(Duration delay, Action action) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(static_cast<uint32_t>(actions_.size()));
    actions_.emplace_back();
  }
  const uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  actions_[index] = std::move(action);
  events_.push({time_ + delay, event_count_++, index});
}

bool Scheduler::run_next_action(TrueTime limit) {
  if (events_.empty() || events_.top().time > limit) {
    time_ = limit;
    return false;
  }
  const Event event = events_.top();
  events_.pop();
  time_ = event.time;
  const Action action = std::move(actions_[event.action_index]);
  free_indexes_.push_back(event.action_index);
  action();
  return true;
}

}  // namespace coblob::simulator
