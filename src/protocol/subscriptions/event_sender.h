#pragma once

#include "base/event_queue.h"
#include "protocol/messaging/router.h"

namespace coblob::protocol {

// Delivers the events of the shards that this node owns to each subscriber, in order, or else a gap. No write waits
// for that.
class EventSender {
 public:
  EventSender(Context& context, Router& router) : context_(context), router_(router) {}

  void queue_event(const SettledChange& change);
  void handle_reply(NodeId sender, const EventBatchReply& reply);
  void send_batches();
  void run_timers();

 private:
  // Exists while it has queued or unacknowledged events.
  struct Stream {
    explicit Stream(EventBudget& budget) : queue(budget) {}

    EventQueue queue;
    // From when the first event entered queue, so a batch with a higher ID than a registration's reply has only later
    // ones.
    uint64_t next_batch_id = 0;
    EventBatch batch;  // Its ID is 0 unless it is in flight.
    Time retry_time = kDistantFuture;
    uint32_t retry_count = 0;
  };

  void send_batch(NodeId subscriber, Stream& stream);

  Context& context_;
  Router& router_;
  EventBudget event_budget_{.max_queue_bytes = 512 << 10};
  std::map<NodeId, Stream> streams_;
  std::deque<NodeId> ready_subscribers_;  // Those with events and without a batch in flight.
  // A hot key with many subscribers makes the batches larger instead of more.
  congestion::TokenBucket batch_budget_{8192, context_.get_heartbeat_interval()};
};

}  // namespace coblob::protocol
