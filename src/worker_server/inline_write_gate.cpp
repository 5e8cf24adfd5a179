#include "worker_server/inline_write_gate.h"

namespace coblob::worker_server {

std::shared_ptr<const void> InlineWriteGate::reserve_bytes(uint64_t size) {
  if (unused_reservations_.empty()) {
    ByteBudget::Handle reservation = node_budget_.reserve_bytes(size, nullptr);
    return reservation->is_granted() ? std::move(reservation) : nullptr;
  }
  std::shared_ptr<const void> reservation = std::move(unused_reservations_.front());
  unused_reservations_.pop_front();
  return reservation;
}

void InlineWriteGate::wait_for_turn(uint64_t size, Duration max_wait, std::function<void(bool)> handle_turn) {
  queue_.queue_write(size, max_wait,
                     [this, handle_turn = std::move(handle_turn)](std::shared_ptr<const void> reservation) {
                       if (!reservation) return handle_turn(false);
                       unused_reservations_.push_back(std::move(reservation));
                       expiry_timer_.expires_after(kResponseTimeout);
                       expiry_timer_.async_wait(lifetime_.guard([this](std::error_code error) {
                         if (!error) unused_reservations_.clear();
                       }));
                       handle_turn(true);
                     });
}

}  // namespace coblob::worker_server
