#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "base/operations.h"

namespace coblob {

// The memory of a group of EventQueues. Above max_total_bytes, each queue gets only an equal share of that.
struct EventBudget {
  size_t max_queue_bytes = 0;
  size_t max_total_bytes = 8 << 20;
  size_t byte_count = 0;
  size_t queue_count = 0;
};

// The events on their way to a subscriber. A gap replaces them all when they exceed a limit, so nobody has to read
// them.
class EventQueue {
 public:
  explicit EventQueue(EventBudget& budget) : budget_(budget) { ++budget_.queue_count; }
  EventQueue(const EventQueue&) = delete;
  EventQueue& operator=(const EventQueue&) = delete;
  ~EventQueue() {
    set_byte_count(0);
    --budget_.queue_count;
  }

  static size_t get_event_bytes(const ChangeEvent& event) { return 64 + event.changed_key.size(); }
  bool empty() const { return events_.empty(); }

  void add_event(ChangeEvent event) {
    if (event.is_gap() && !empty() && events_.back().is_gap()) return;
    set_byte_count(byte_count_ + get_event_bytes(event));
    events_.push_back(std::move(event));
    const bool exceeds_share =
        std::min(budget_.byte_count, byte_count_ * budget_.queue_count) > budget_.max_total_bytes;
    if (byte_count_ <= budget_.max_queue_bytes && !exceeds_share) return;
    events_.assign(1, ChangeEvent());
    set_byte_count(get_event_bytes(events_.front()));
  }

  std::optional<ChangeEvent> take_event() {
    if (empty()) return std::nullopt;
    std::optional<ChangeEvent> event = std::move(events_.front());
    events_.pop_front();
    set_byte_count(byte_count_ - get_event_bytes(*event));
    return event;
  }

  std::vector<ChangeEvent> take_all_events() {
    std::vector<ChangeEvent> events(std::move_iterator(events_.begin()), std::move_iterator(events_.end()));
    events_.clear();
    set_byte_count(0);
    return events;
  }

 private:
  void set_byte_count(size_t count) {
    budget_.byte_count = budget_.byte_count + count - std::exchange(byte_count_, count);
  }

  EventBudget& budget_;
  size_t byte_count_ = 0;
  std::deque<ChangeEvent> events_;
};

}  // namespace coblob
