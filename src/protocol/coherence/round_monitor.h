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
  // Follows the latency of recent rounds, which includes that of their relays.
  Duration get_resend_timeout() const;
  // Returns the sharer that has caused nearly all recent write delays, or kNoNode.
  NodeId get_sole_late_sharer() const { return sole_late_sharer_; }
  Duration get_write_delay(NodeId sharer) const;
  // Returns the sharers whose write delay is not zero.
  NodeSet get_late_sharers() const;
  std::vector<HotKey> get_hot_keys() const;
  void run_timers();

 private:
  Context& context_;
  Duration mean_latency_{};

  std::map<NodeId, Duration> write_delays_;
  NodeId sole_late_sharer_ = kNoNode;
  std::unordered_map<std::string, uint64_t> invalidation_counts_;
  Time next_decay_time_ = kDistantPast;
};

}  // namespace coblob::protocol
