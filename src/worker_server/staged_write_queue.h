#pragma once

#include <asio/steady_timer.hpp>
#include <list>

#include "base/byte_budget.h"
#include "base/operations.h"
#include "platform/lifetime.h"

namespace coblob::worker_server {

// Writes to unavailable shards have a budget of their own, so that they do not block those to the other shards.
struct StalledWrites {
  const OperationService& service;
  ByteBudget budget;
  Time next_check_time;
  bool is_check_needed = false;  // A write has waited for a budget since the last check.
};

// Leaves the staged values of one channel in the worker's memory until both the channel and the node have room.
class StagedWriteQueue {
 public:
  // Gets the write's part of the budgets, which it must keep until it ends, or null if the write has waited too long.
  using StartWrite = std::function<void(std::shared_ptr<const void> reservation)>;

  StagedWriteQueue(asio::io_context& io_context, ByteBudget& node_budget, StalledWrites* stalled_writes = nullptr)
      : io_context_(io_context), node_budget_(node_budget), stalled_writes_(stalled_writes) {}

  // start_write runs in this call or in a later handler of io_context, unless the queue is destroyed first.
  void queue_write(uint64_t size, Duration max_wait, StartWrite start_write, std::string key = {});
  // Call it after a write of this channel may have ended.
  void reserve_next_writes() { reserve_writes(/*is_after_check=*/false); }
  // These two follow the changes of the shards' availability, and require stalled_writes.
  void move_started_writes();
  void move_waiting_writes();

 private:
  struct Charge {
    uint64_t size = 0;
    std::string key;
    ByteBudget::Handle reservation;
    bool is_stalled = false;  // reservation is of StalledWrites::budget.
  };

  struct Write {
    std::shared_ptr<Charge> charge;
    StartWrite start_write;
    asio::steady_timer timer;  // Expires at the end of the wait, or is cancelled by the grant.
  };

  bool is_stalled(const Charge& charge) const {
    return stalled_writes_ != nullptr && !stalled_writes_->service.is_shard_available(charge.key);
  }
  // Without is_after_check, a stalled write only requests a check, in which started writes reserve before it.
  void reserve_writes(bool is_after_check);
  void finish_wait(std::list<Write>::iterator position);

  asio::io_context& io_context_;
  ByteBudget& node_budget_;
  StalledWrites* stalled_writes_;
  Lifetime lifetime_;
  std::list<Write> writes_;
  std::vector<std::weak_ptr<Charge>> charges_;  // Those with a reservation.
};

}  // namespace coblob::worker_server
