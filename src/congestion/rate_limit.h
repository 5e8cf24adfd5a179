#pragma once

#include <deque>
#include <optional>

#include "base/types.h"

namespace coblob::congestion {

// A delay is standing if no peer answers faster for this long. Send rates are averages over the same time.
inline constexpr Duration kStandingInterval = std::chrono::milliseconds(100);

struct RoundTrip {
  Time send_time;
  Duration duration{};  // Without the time for which the peer held its answer on purpose.

  Time get_end_time() const { return send_time + duration; }
};

// Finds the rate that a node's link can carry. There is no limit until a standing delay is far above the usual jitter.
// The node then nearly stops sending (a drain). If the delay stays, the drain is undone and the thresholds rise.
// Otherwise a limit starts just below the capacity, and grows until it causes a queue, which starts the next cycle, or
// until it is unused. The capacity is the highest recent delivery rate, as in BBR, so a late answer cannot lower it and
// one early answer raises it. See journal/congestion-control.md.
class RateLimit {
 public:
  // Call it every few milliseconds while the node sends. Returns bytes per second, or nullopt for no limit.
  std::optional<double> update_rate(uint64_t total_sent_bytes, Time now);
  void record_round_trip(RoundTrip round_trip, Time now);
  // Reports an answer that also waited for other nodes. It still shows a backlog in the sockets, which heartbeats pass.
  void record_answer(Time send_time, Time now);
  // Reports that data waits far longer than heartbeats to the same peer, as on a link that drops packets.
  void record_backlog(Time now);
  // Reports the fraction of its CPU time that the node does not get.
  void set_cpu_loss(double cpu_loss, Time now);
  // Returns the last time at which the link had no queue.
  Time get_empty_queue_time() const { return last_short_round_trip_.send_time; }

 private:
  struct Drain {
    Time start_time;
    double initial_rate = 0;
    Duration longest_round_trip{};
    Time backlog_end_time;  // The last arrival of an answer that may have waited behind this node's bytes.
    std::optional<Duration> previous_round_trip;
  };
  // The time since the last reduction.
  struct Cycle {
    Time start_time;
    double initial_capacity = 0;
    Duration growth_time{};
    double delivery_rate = 0;  // The highest so far.
  };
  struct Thresholds {
    Duration queue{};
    Duration overload{};
  };

  double get_sent_bytes(Time start_time, Time end_time) const;
  double get_limit() const;
  double get_capacity() const { return delivery_rates_.front().second; }
  double get_delivery_rate(RoundTrip round_trip) const;
  void record_delivery_rate(double rate, Time now);
  bool has_backlog(Time time) const { return time < backlog_time_ + 4 * kStandingInterval; }
  bool has_full_queue(Time now) const;
  Thresholds get_thresholds(Time now) const;
  void update_threshold(Duration round_trip, Time now);
  void raise_threshold() { threshold_scale_ *= 1.5; }
  void check_drain(RoundTrip round_trip, Time now);
  void finish_drain(RoundTrip round_trip, Time now);
  void undo_drain(Time now);
  bool is_capacity_confirmed() const;
  void check_cycle(RoundTrip round_trip, Thresholds thresholds, Time now);
  void start_cycle(Time now);

  std::deque<std::pair<Time, uint64_t>> totals_;  // The recent arguments of update_rate.
  double send_rate_ = 0;

  Duration mean_standing_delay_{};
  double cpu_loss_ = 0;  // Its recent peak.
  Time cpu_loss_time_{};
  double threshold_scale_ = 1;  // Rises with each delay that this node has not caused, and decays.
  Duration interval_minimum_ = Duration::max();
  Time interval_end_time_ = kDistantPast;
  int interval_count_ = 0;

  Time backlog_start_time_ = kDistantPast;
  Time backlog_time_ = kDistantPast;
  // A round trip is short if it is within Thresholds::overload.
  RoundTrip last_short_round_trip_{kDistantPast};
  Time last_long_end_time_ = kDistantPast;
  Time drain_due_time_ = kDistantFuture;
  std::optional<Drain> drain_;
  std::optional<Cycle> cycle_;                          // Set while there is a limit.
  std::deque<std::pair<Time, double>> delivery_rates_;  // Each exceeds all later ones.
};

}  // namespace coblob::congestion
