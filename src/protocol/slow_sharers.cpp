#include "protocol/slow_sharers.h"

namespace coblob::protocol {
namespace {

// With more late targets than one in this many, the cause is probably the owner or overload.
constexpr size_t kMinTargetsPerLateSharer = 8;
constexpr int kProbesPerLease = 4;
constexpr int kLateProbeScore = 4;
// Four late probes make a sharer slow, and then 16 timely ones restore it.
constexpr int kSlowScore = 16;
constexpr size_t kMinNodesPerSlowSharer = 64;
constexpr int kOverloadLeaseCount = 20;

}  // namespace

void SlowSharers::record_late_round(const NodeSet& late_sharers, size_t target_count) {
  if (!context_.config.exclude_slow_sharers || context_.now < overload_end_time_ ||
      late_sharers.size() * kMinTargetsPerLateSharer > target_count) {
    return;
  }
  for (const NodeId node : late_sharers.to_vector()) suspects_.try_emplace(node, Suspect{context_.now});
}

void SlowSharers::handle_probe(NodeId sender, const LatencyProbe& probe) {
  if (!probe.is_reply) return router_.send_message(sender, LatencyProbe{probe.send_time, true});
  const auto found = suspects_.find(sender);
  // Samples do not overlap, so one pause counts once.
  if (found == suspects_.end() || Time(probe.send_time) < found->second.last_sample_time) return;
  Suspect& suspect = found->second;
  suspect.last_sample_time = context_.now;
  const bool is_late = context_.now - Time(probe.send_time) >= get_latency_limit();
  suspect.score = std::min(suspect.score + (is_late ? kLateProbeScore : -1), kSlowScore);
  if (suspect.score <= 0) {
    suspects_.erase(found);
    slow_nodes_.erase(sender);
  } else if (suspect.score == kSlowScore && !slow_nodes_.contains(sender)) {
    mark_slow(sender);
  }
}

void SlowSharers::mark_slow(NodeId node) {
  if (slow_nodes_.size() <= context_.map.get_sorted_roster().size() / kMinNodesPerSlowSharer) {
    slow_nodes_.insert(node);
    ++context_.counters.slow_sharer_exclusions;
    return;
  }
  // Many slow sharers mean overload, which their cache misses would increase.
  suspects_.clear();
  slow_nodes_ = NodeSet();
  overload_end_time_ = context_.now + context_.config.cluster.cache_lease * kOverloadLeaseCount;
}

void SlowSharers::run_timers() {
  if (suspects_.empty() || context_.now < next_probe_time_) return;
  next_probe_time_ = context_.now + context_.config.cluster.cache_lease / kProbesPerLease;
  std::erase_if(suspects_, [this](const auto& entry) { return !context_.detector.is_responsive(entry.first); });
  slow_nodes_ &= context_.detector.get_responsive_nodes();
  for (const auto& [node, suspect] : suspects_)
    router_.send_message(node, LatencyProbe{context_.now.time_since_epoch()});
}

}  // namespace coblob::protocol
