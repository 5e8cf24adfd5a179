#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "protocol/format/log_entry.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Decides when each small write of this node may be sent. It needs room in the window of its shard and in that of the
// node, and the consent of the congestion controller. Writes that wait are served by size class, each class with an
// equal share of the bytes, so that small writes pass big ones of any shard and none starves.
class WriteScheduler {
 public:
  // The parts of the windows that one write holds. The ranges are empty until it is admitted.
  struct Ticket {
    uint32_t lane = 0;
    uint32_t cost = 0;
    congestion::SendWindow::Range lane_range;
    congestion::SendWindow::Range node_range;
  };
  // Returns the ticket of a write that is still to be sent, or null.
  using TicketFinder = std::function<Ticket*(uint64_t sequence)>;
  using Sender = std::function<void(uint64_t sequence)>;

  WriteScheduler(Context& context, TicketFinder find_ticket, Sender send_write);

  static Ticket make_ticket(ShardId shard, const std::string& key, const Payload& payload);
  // Returns true if the write may be sent now. Otherwise send_queued_writes passes it to the Sender later.
  bool admit_write(uint64_t sequence, Ticket& ticket);
  void send_queued_writes();
  void record_answer(const Ticket& ticket);
  // Gives up the window that all shards share, so that a write which is stuck delays only its own shard.
  void release_shared_window(const Ticket& ticket);
  void release_ticket(const Ticket& ticket);

 private:
  static constexpr size_t kSizeClassCount = 4;

  struct SizeClass {
    std::deque<uint32_t> ready_lanes;  // Those of shards that have waiting writes of this class, and had room for one.
    uint64_t served_bytes = 0;
  };
  using Queues = std::array<std::deque<uint64_t>, kSizeClassCount>;  // Sequences, by size class.
  struct Lane {
    congestion::SendWindow window;
    std::unique_ptr<Queues> queues;                // Null while no write waits.
    std::array<bool, kSizeClassCount> is_ready{};  // It is in the ready_lanes of that class.
  };

  static size_t get_size_class(uint32_t cost);
  bool may_send_small_write();
  void take_windows(Ticket& ticket);
  void mark_ready(uint32_t lane);
  // Returns kSizeClassCount if no lane is ready.
  size_t choose_size_class() const;
  // Returns the cost of the write, or 0 if it is no longer to be sent.
  uint32_t send_next_write(Lane& lane, size_t class_index);

  Context& context_;
  TicketFinder find_ticket_;
  Sender send_write_;
  std::vector<Lane> lanes_;  // One per shard.
  congestion::SendWindow node_window_;
  std::array<SizeClass, kSizeClassCount> size_classes_;
};

}  // namespace coblob::protocol
