#pragma once

#include <deque>
#include <functional>
#include <map>

#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Decides when each large write of this node may be sent. The transport paces the bytes, and these windows limit how
// many values compete, so that each finishes in time. A write needs room in the window of its shard, and in one that
// all shards share. The first write of a shard has a shared window of its own, which the further writes to slow shards
// cannot fill. Shards take turns.
class LargeWriteScheduler {
 public:
  // The ranges are empty until the write is admitted.
  struct Ticket {
    congestion::SendWindow::Range shard_range;
    congestion::SendWindow::Range shared_range;
    bool is_first = false;  // shared_range is in the window of the first writes.
  };
  // Returns the ticket of a write that is still to be sent, or null.
  using TicketFinder = std::function<Ticket*(uint64_t sequence)>;
  using Sender = std::function<void(uint64_t sequence)>;

  LargeWriteScheduler(Context& context, TicketFinder find_ticket, Sender send_write)
      : context_(context), find_ticket_(std::move(find_ticket)), send_write_(std::move(send_write)) {}

  // send_queued_writes passes it to the Sender.
  void queue_write(ShardId shard, uint64_t sequence);
  void send_queued_writes();
  void record_answer(ShardId shard, const Ticket& ticket);
  // Call it for a write that does not use this node's link.
  void release_shared_window(const Ticket& ticket) { get_shared_window(ticket).release_range(ticket.shared_range); }
  // Call it once for each write.
  void release_ticket(ShardId shard, const Ticket& ticket);

 private:
  // Exists while its shard has a queued or an admitted write.
  struct Lane {
    congestion::SendWindow window;
    std::deque<uint64_t> sequences;
    size_t admitted_count = 0;
  };

  congestion::SendWindow& get_shared_window(const Ticket& ticket) {
    return ticket.is_first ? first_write_window_ : further_write_window_;
  }
  // Returns false if the next write of lane must wait.
  bool send_next_write(Lane& lane);

  Context& context_;
  TicketFinder find_ticket_;
  Sender send_write_;
  std::map<ShardId, Lane> lanes_;
  std::deque<ShardId> waiting_shards_;  // Those with a queued write, in the order of their turns.
  congestion::SendWindow first_write_window_;
  congestion::SendWindow further_write_window_;
};

}  // namespace coblob::protocol
