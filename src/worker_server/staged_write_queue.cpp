#include "worker_server/staged_write_queue.h"

namespace coblob::worker_server {
namespace {

// One channel requests no more of the node's budget above this, so that the workers take turns.
constexpr uint64_t kMaxChannelBytes = uint64_t{16} << 20;

}  // namespace

void StagedWriteQueue::queue_write(uint64_t size, Duration max_wait, StartWrite start_write) {
  const auto position = writes_.insert(writes_.end(), {size, std::move(start_write), asio::steady_timer(io_context_)});
  reserve_next_writes();
  if (position->reservation && position->reservation->is_granted()) return finish_wait(position);
  position->timer.expires_after(max_wait);
  position->timer.async_wait(lifetime_.guard([this, position](std::error_code /*error*/) { finish_wait(position); }));
}

void StagedWriteQueue::reserve_next_writes() {
  if (writes_.empty()) return;
  std::erase_if(reservations_, [](const auto& reservation) { return reservation.expired(); });
  uint64_t byte_count = 0;
  for (const auto& reservation : reservations_) byte_count += reservation.lock()->get_size();
  for (Write& write : writes_) {
    if (byte_count >= kMaxChannelBytes) return;
    if (write.reservation) continue;
    write.reservation = node_budget_.reserve_bytes(write.size, [&write] { write.timer.cancel(); });
    if (write.reservation->is_granted()) write.timer.cancel();
    reservations_.push_back(write.reservation);
    byte_count += write.size;
  }
}

void StagedWriteQueue::finish_wait(std::list<Write>::iterator position) {
  Write write = std::move(*position);
  writes_.erase(position);
  if (write.reservation && !write.reservation->is_granted()) write.reservation.reset();
  write.start_write(std::move(write.reservation));
}

}  // namespace coblob::worker_server
