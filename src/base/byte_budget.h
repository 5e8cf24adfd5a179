#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <utility>

namespace coblob {

// Limits the bytes of unfinished operations on one thread. The excess waits in order of arrival. Small reservations
// have their own queue and share, so they pass large ones and neither kind starves. A queue that is at most half full
// grants one of any size, so that a small stalled operation does not block a large one and all behind it.
class ByteBudget {
  struct Queue;

 public:
  // Its destruction returns the bytes, or ends the wait.
  class Reservation {
   public:
    Reservation(std::shared_ptr<Queue> queue, uint64_t size) : queue_(std::move(queue)), size_(size) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() {
      if (is_granted_) queue_->granted_bytes -= size_;
    }

    bool is_granted() const { return is_granted_; }
    uint64_t get_size() const { return size_; }

   private:
    friend ByteBudget;

    bool try_grant() {
      is_granted_ =
          queue_->granted_bytes <= queue_->max_bytes / 2 || queue_->granted_bytes + size_ <= queue_->max_bytes;
      if (is_granted_) queue_->granted_bytes += size_;
      return is_granted_;
    }

    std::shared_ptr<Queue> queue_;
    uint64_t size_;
    bool is_granted_ = false;
    std::function<void()> handle_grant_;
  };
  using Handle = std::shared_ptr<const Reservation>;

  explicit ByteBudget(uint64_t max_bytes) : max_small_size_(max_bytes / 32) {
    small_queue_->max_bytes = max_bytes / 4;
    large_queue_->max_bytes = max_bytes - small_queue_->max_bytes;
  }

  // handle_grant runs only if the result is not granted at once, from a later grant_waiting_reservations.
  [[nodiscard]] Handle reserve_bytes(uint64_t size, std::function<void()> handle_grant) {
    const std::shared_ptr<Queue>& queue = get_queue(size);
    auto reservation = std::make_shared<Reservation>(queue, size);
    if (!queue->waiting_reservations.empty() || !reservation->try_grant()) {
      reservation->handle_grant_ = std::move(handle_grant);
      queue->waiting_reservations.push_back(reservation);
    }
    return reservation;
  }

  // Passes the waiting reservations. Returns null if size does not fit.
  [[nodiscard]] Handle try_reserve_bytes(uint64_t size) {
    auto reservation = std::make_shared<Reservation>(get_queue(size), size);
    return reservation->try_grant() ? reservation : nullptr;
  }

  void grant_waiting_reservations() {
    for (Queue* queue : {small_queue_.get(), large_queue_.get()}) {
      while (!queue->waiting_reservations.empty()) {
        const std::shared_ptr<Reservation> reservation = queue->waiting_reservations.front().lock();
        if (reservation && !reservation->try_grant()) break;
        queue->waiting_reservations.pop_front();
        if (reservation) std::exchange(reservation->handle_grant_, nullptr)();
      }
    }
  }

 private:
  struct Queue {
    uint64_t max_bytes = 0;
    uint64_t granted_bytes = 0;
    std::deque<std::weak_ptr<Reservation>> waiting_reservations;
  };

  const std::shared_ptr<Queue>& get_queue(uint64_t size) const {
    return size <= max_small_size_ ? small_queue_ : large_queue_;
  }

  uint64_t max_small_size_;
  std::shared_ptr<Queue> small_queue_ = std::make_shared<Queue>();
  std::shared_ptr<Queue> large_queue_ = std::make_shared<Queue>();
};

}  // namespace coblob
