#pragma once

#include <map>
#include <unordered_map>

#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Statistics over the invalidation rounds of all owned shards, and the resend policy that follows from them.
class RoundMonitor {
 public:
  explicit RoundMonitor(Context& context) : context_(context) {}

  void record_round(const std::string& key, size_t target_count);
  void record_latency(Duration latency);
  void record_late_sharer(NodeId sharer, Duration delay);
  void record_late_round(const NodeSet& awaited_nodes, Duration age);
  // Follows the latency of recent rounds, which includes that of their relays.
  Duration get_resend_timeout() const;
  // Returns the sharers that get no refills at present: those with a backlog that were late within kMaxRetryTimeout.
  NodeSet get_unrefilled_sharers() const;
  // Returns when get_unrefilled_sharers last gained a node.
  Time get_refill_stop_time() const { return refill_stop_time_; }
  // Returns when writes last had long waited for more nodes than can be slow.
  Time get_last_widespread_wait_time() const { return last_widespread_wait_time_; }
  Duration get_write_delay(NodeId sharer) const;
  // Returns the sharers whose write delay is not zero.
  NodeSet get_late_sharers() const;
  std::vector<HotKey> get_hot_keys() const;
  void run_timers();

 private:
  Context& context_;
  Duration mean_latency_{};

  std::map<NodeId, Duration> write_delays_;
  std::map<NodeId, Time> refill_resume_times_;
  Time refill_stop_time_ = kDistantPast;
  Time last_widespread_wait_time_ = kDistantPast;
  std::unordered_map<std::string, uint64_t> invalidation_counts_;
  Time next_decay_time_ = kDistantPast;
};

}  // namespace coblob::protocol
