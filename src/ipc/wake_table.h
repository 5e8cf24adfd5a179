// Futex words through which a daemon wakes the workers that wait for a reply. Only the daemon writes the table.
//
// A wake-up costs more than all other work for a small request. So when the daemon has replies for many workers, it
// wakes one of each group, which wakes the others. The table is only a hint: a worker that is not woken polls its
// socket after kMaxFutexWait. See journal/worker-signaling.md.
#pragma once

#include <array>
#include <atomic>

#include "base/types.h"
#include "platform/shared_memory.h"

namespace coblob::ipc {

using WakeSlotIndex = uint16_t;

class WakeTable {
 public:
  // Workers that share a slot only get spurious wake-ups.
  static constexpr size_t kSlotCount = 4096;
  static constexpr Duration kMaxFutexWait = std::chrono::milliseconds(5);

  // The functions that create or map a file throw std::system_error.
  static FileDescriptor create_table_file();
  WakeTable(int descriptor, Mapping::Access access);

  // Daemon: call it after the replies are in the sockets.
  void wake_workers(std::span<const WakeSlotIndex> indexes);

  // Worker: get the count, send the request, then wait. The wait may end spuriously.
  uint32_t get_reply_count(WakeSlotIndex index) const { return get_slot(index).reply_count; }
  void wait_for_reply(WakeSlotIndex index, uint32_t reply_count, Duration timeout) const;

 private:
  static constexpr size_t kMaxFollowerCount = 7;

  struct alignas(32) Slot {
    std::atomic<uint32_t> reply_count;
    std::atomic<uint16_t> follower_count;
    std::array<std::atomic<WakeSlotIndex>, kMaxFollowerCount> followers;
  };
  static_assert(sizeof(Slot) == 32);

  Slot& get_slot(WakeSlotIndex index) const { return reinterpret_cast<Slot*>(mapping_.data())[index % kSlotCount]; }

  Mapping mapping_;
};

}  // namespace coblob::ipc
