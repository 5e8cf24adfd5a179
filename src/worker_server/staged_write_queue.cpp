#include "worker_server/staged_write_queue.h"

namespace coblob::worker_server {
namespace {

// One channel requests no more of the node's budget above this, so that the workers take turns.
constexpr uint64_t kMaxChannelBytes = uint64_t{16} << 20;

}  // namespace

void StagedWriteQueue::queue_write(uint64_t size, Duration max_wait, StartWrite start_write, std::string key) {
  const auto charge = std::make_shared<Charge>(Charge{size, std::move(key)});
  const auto position =
      writes_.insert(writes_.end(), {charge, std::move(start_write), asio::steady_timer(io_context_)});
  reserve_next_writes();
  if (charge->reservation && charge->reservation->is_granted()) return finish_wait(position);
  if (stalled_writes_ != nullptr) stalled_writes_->is_check_needed = true;
  position->timer.expires_after(max_wait);
  position->timer.async_wait(lifetime_.guard([this, position](std::error_code /*error*/) { finish_wait(position); }));
}

void StagedWriteQueue::reserve_writes(bool is_after_check) {
  if (writes_.empty()) return;
  uint64_t healthy_bytes = 0;
  uint64_t stalled_bytes = 0;
  std::erase_if(charges_, [&](const std::weak_ptr<Charge>& weak_charge) {
    const std::shared_ptr<Charge> charge = weak_charge.lock();
    if (!charge || !charge->reservation) return true;
    (charge->is_stalled ? stalled_bytes : healthy_bytes) += charge->size;
    return false;
  });
  for (Write& write : writes_) {
    if (healthy_bytes >= kMaxChannelBytes) return;
    Charge& charge = *write.charge;
    if (charge.reservation) continue;
    charge.is_stalled = is_stalled(charge);
    if (charge.is_stalled && stalled_bytes >= kMaxChannelBytes) continue;
    if (charge.is_stalled && !is_after_check) {
      stalled_writes_->next_check_time = {};
      continue;
    }
    ByteBudget& budget = charge.is_stalled ? stalled_writes_->budget : node_budget_;
    charge.reservation = budget.reserve_bytes(charge.size, [&write] { write.timer.cancel(); });
    if (charge.reservation->is_granted()) write.timer.cancel();
    charges_.push_back(write.charge);
    (charge.is_stalled ? stalled_bytes : healthy_bytes) += charge.size;
  }
}

void StagedWriteQueue::move_started_writes() {
  for (const std::weak_ptr<Charge>& weak_charge : charges_) {
    const std::shared_ptr<Charge> charge = weak_charge.lock();
    if (!charge || charge->is_stalled || !charge->reservation->is_granted() || !is_stalled(*charge)) continue;
    if (ByteBudget::Handle reservation = stalled_writes_->budget.try_reserve_bytes(charge->size)) {
      charge->reservation = std::move(reservation);
      charge->is_stalled = true;
    }
  }
}

void StagedWriteQueue::move_waiting_writes() {
  for (const Write& write : writes_) {
    Charge& charge = *write.charge;
    if (charge.reservation && !charge.reservation->is_granted() && charge.is_stalled != is_stalled(charge))
      charge.reservation.reset();
    stalled_writes_->is_check_needed = true;
  }
  reserve_writes(/*is_after_check=*/true);
}

void StagedWriteQueue::finish_wait(std::list<Write>::iterator position) {
  Write write = std::move(*position);
  writes_.erase(position);
  if (!write.charge->reservation || !write.charge->reservation->is_granted()) write.charge.reset();
  write.start_write(std::move(write.charge));
}

}  // namespace coblob::worker_server
