#pragma once

#include "protocol/token_bucket.h"

namespace coblob::protocol {

// Statistics over the invalidation rounds of all owned shards, and the resend policy that follows from them.
class RoundMonitor {
 public:
  explicit RoundMonitor(Context& context) : context_(context) {}

  void record_round(const std::string& key, size_t target_count);
  void record_latency(Duration latency);
  void record_late_sharer(NodeId sharer, Duration delay) { write_delays_[sharer] += delay; }

  // Follows the latency of recent rounds, because under overload every sharer is late and a resend only adds load.
  Duration get_resend_timeout() const;
  // True if more sharers are late than two failed relays would explain.
  bool indicates_overload(size_t late_count) const {
    return late_count * late_count > 9 * context_.map.get_sorted_roster().size();
  }
  // Returns false if the resend budget is exhausted.
  bool admit_resends(size_t message_count);

  Duration get_write_delay(NodeId sharer) const;
  // Returns the sharers whose write delay is not zero.
  NodeSet get_late_sharers() const;
  std::vector<HotKey> get_hot_keys() const;
  void run_timers();

 private:
  Context& context_;
  Duration mean_latency_{};
  TokenBucket resend_budget_{2000, 250ms};
  std::map<NodeId, Duration> write_delays_;
  std::unordered_map<std::string, uint64_t> invalidation_counts_;
  Time next_decay_time_ = kDistantPast;
};

}  // namespace coblob::protocol
