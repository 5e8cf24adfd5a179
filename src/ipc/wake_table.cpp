#include "ipc/wake_table.h"

#include "platform/futex.h"

namespace coblob::ipc {

FileDescriptor WakeTable::create_table_file() { return create_memory_file("coblob-wake", kSlotCount * sizeof(Slot)); }

WakeTable::WakeTable(int descriptor, Mapping::Access access)
    : mapping_(Mapping::map_file(descriptor, kSlotCount * sizeof(Slot), access)) {
  if (access == Mapping::Access::kReadWrite) seal_future_writes(descriptor);
}

void WakeTable::wake_workers(std::span<const WakeSlotIndex> indexes) {
  for (const WakeSlotIndex index : indexes) {
    get_slot(index).follower_count.store(0, std::memory_order_relaxed);
    ++get_slot(index).reply_count;
  }
  while (!indexes.empty()) {
    Slot& slot = get_slot(indexes.front());
    indexes = indexes.subspan(1);
    const size_t follower_count = std::min(indexes.size(), kMaxFollowerCount);
    for (size_t index = 0; index < follower_count; ++index) {
      slot.followers[index].store(indexes[index], std::memory_order_relaxed);
    }
    slot.follower_count = follower_count;
    // A worker that is stopped, dead or polling is not on the futex, so the next one takes its followers.
    if (wake_futex_waiters(slot.reply_count)) {
      indexes = indexes.subspan(follower_count);
    } else {
      slot.follower_count = 0;
    }
  }
}

void WakeTable::wait_for_reply(WakeSlotIndex index, uint32_t reply_count, Duration timeout) const {
  const Slot& slot = get_slot(index);
  wait_on_futex(slot.reply_count, reply_count, std::min(timeout, kMaxFutexWait));
  for (const WakeSlotIndex follower : std::span(slot.followers).first(slot.follower_count)) {
    wake_futex_waiters(get_slot(follower).reply_count);
  }
}

}  // namespace coblob::ipc
