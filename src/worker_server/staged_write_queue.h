#pragma once

#include <asio/steady_timer.hpp>
#include <list>

#include "base/byte_budget.h"
#include "base/types.h"
#include "platform/lifetime.h"

namespace coblob::worker_server {

// Leaves the staged values of one channel in the worker's memory until both the channel and the node have room.
class StagedWriteQueue {
 public:
  // Gets the write's part of the budgets, which it must keep until it ends, or null if the write has waited too long.
  using StartWrite = std::function<void(std::shared_ptr<const void> reservation)>;

  StagedWriteQueue(asio::io_context& io_context, ByteBudget& node_budget)
      : io_context_(io_context), node_budget_(node_budget) {}

  // start_write runs in this call or in a later handler of io_context, unless the queue is destroyed first.
  void queue_write(uint64_t size, Duration max_wait, StartWrite start_write);
  // Call it after a write of this channel may have ended.
  void reserve_next_writes();

 private:
  struct Write {
    uint64_t size = 0;
    StartWrite start_write;
    asio::steady_timer timer;  // Expires at the end of the wait, or is cancelled by the grant.
    ByteBudget::Handle reservation;
  };

  void finish_wait(std::list<Write>::iterator position);

  asio::io_context& io_context_;
  ByteBudget& node_budget_;
  Lifetime lifetime_;
  std::list<Write> writes_;
  std::vector<std::weak_ptr<const ByteBudget::Reservation>> reservations_;
};

}  // namespace coblob::worker_server
