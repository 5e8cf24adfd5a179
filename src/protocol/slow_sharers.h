#pragma once

#include "protocol/router.h"

namespace coblob::protocol {

// Finds the few sharers that keep their leases but repeatedly answer late, so that the owner can deny them copies of
// frequently written keys. A late round only starts probes, because the cause can be a relay of the late sharer.
// Only latency depends on the result. See journal/slow-sharers.md.
class SlowSharers {
 public:
  SlowSharers(Context& context, Router& router) : context_(context), router_(router) {}

  // An answer that takes this long is late.
  Duration get_latency_limit() const { return context_.config.cluster.cache_lease / 8; }
  void record_late_round(const NodeSet& late_sharers, size_t target_count);
  void handle_probe(NodeId sender, const LatencyProbe& probe);
  void run_timers();

  const NodeSet& get_nodes() const { return slow_nodes_; }

 private:
  struct Suspect {
    Time last_sample_time;
    int score = 0;  // Rises with each late probe and falls with each timely one.
  };

  void mark_slow(NodeId node);

  Context& context_;
  Router& router_;
  std::map<NodeId, Suspect> suspects_;
  NodeSet slow_nodes_;  // A subset of suspects_.
  Time next_probe_time_ = kDistantPast;
  Time overload_end_time_ = kDistantPast;
};

}  // namespace coblob::protocol
