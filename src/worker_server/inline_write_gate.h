#pragma once

#include "base/timeouts.h"
#include "worker_server/staged_write_queue.h"

namespace coblob::worker_server {

// Limits the values that arrive inside the write requests of one channel. Such a value cannot wait in the daemon, and
// the channel must keep reading other requests. So the daemon drops it, and the client sends it again at its turn.
class InlineWriteGate {
 public:
  InlineWriteGate(asio::io_context& io_context, ByteBudget& node_budget)
      : node_budget_(node_budget), queue_(io_context, node_budget), expiry_timer_(io_context) {}

  // Returns null if the write must wait.
  std::shared_ptr<const void> reserve_bytes(uint64_t size);
  // handle_turn gets false if max_wait has passed. Otherwise the channel's next write is admitted.
  void wait_for_turn(uint64_t size, Duration max_wait, std::function<void(bool)> handle_turn);

 private:
  ByteBudget& node_budget_;
  StagedWriteQueue queue_;
  std::deque<std::shared_ptr<const void>> unused_reservations_;
  asio::steady_timer expiry_timer_;  // Of unused_reservations_, because the worker may be paused.
  Lifetime lifetime_;
};

}  // namespace coblob::worker_server
