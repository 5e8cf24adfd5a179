#pragma once

#include <array>
#include <map>
#include <memory>

#include "congestion/rate_limit.h"
#include "congestion/send_window.h"
#include "congestion/token_bucket.h"

namespace coblob::congestion {

// The messages that can wait. The node must serve them in this order, which is their priority.
enum class Traffic : uint8_t {
  kReplication,  // Ordering a write as its owner, which causes appends and then refills.
  kWrite,        // Sending a write of this node's workers.
  kRepair,
};

// Cumulative byte counts of one node.
struct TrafficTotals {
  uint64_t sent_message_bytes = 0;
  uint64_t sent_transfer_bytes = 0;
  uint64_t received_transfer_bytes = 0;
};

// The congestion controller of one node: divides the RateLimit of its link among its traffic. Messages that cannot
// wait, such as leases and fetch replies, use the rate first, and large values last. Each kind has a minimum share.
class Controller {
 public:
  Controller();

  void record_heartbeat(NodeId peer, RoundTrip round_trip, Time now);
  void record_round_trip(Time send_time, Time now) { limit_.record_round_trip({send_time, now - send_time}, now); }
  void set_cpu_loss(double cpu_loss, Time now) { limit_.set_cpu_loss(cpu_loss, now); }
  void record_answer(Time send_time, Time now) { limit_.record_answer(send_time, now); }
  // Call it after each event. Returns when traffic that may_send has refused since the last call can continue.
  Time update_rates(TrafficTotals totals, Time now);

  bool may_send(Traffic traffic, Time now);
  // Charges byte_count at once, before it appears in the totals.
  void record_send(Traffic traffic, uint64_t byte_count, Time now);
  // Repair is requested by its receiver, which therefore charges it too.
  void record_received_repair(uint64_t byte_count, Time now);

  bool is_limiting() const { return transfer_limit_ != kUnlimitedRate; }
  // Returns the bytes per second for large values in each direction, or kUnlimitedRate.
  uint64_t get_transfer_rate() const { return transfer_limit_; }
  Time get_empty_queue_time() const { return limit_.get_empty_queue_time(); }

  // What all shards that replicate to one peer share.
  struct Path {
    SendWindow window;
    RoundTrip heartbeat{kDistantPast};  // The last one.
  };
  std::shared_ptr<Path> get_path(NodeId peer);
  // Reports the oldest unanswered message on path.
  void record_unanswered_message(const Path& path, Time send_time, Time now);

 private:
  void charge_shared_bucket(uint64_t byte_count, Time now);
  void measure_rates(Time now);
  void divide_rate(std::optional<double> rate, Time now);

  RateLimit limit_;
  TokenBucket shared_bucket_;
  std::array<TokenBucket, 3> reserved_buckets_;  // By Traffic.
  uint64_t transfer_limit_ = kUnlimitedRate;
  uint64_t charged_bytes_ = 0;  // By record_send in this event.
  Time resume_time_ = kDistantFuture;

  uint64_t received_repair_bytes_ = 0;
  TrafficTotals totals_;
  TrafficTotals measured_totals_;  // At measurement_time_.
  Time measurement_time_ = kDistantPast;
  uint64_t link_bytes_ = 0;  // Until measurement_time_, each time in the busier direction.
  double message_rate_ = 0;
  double sent_transfer_rate_ = 0;
  double received_transfer_rate_ = 0;

  std::map<NodeId, std::weak_ptr<Path>> paths_;
};

}  // namespace coblob::congestion
