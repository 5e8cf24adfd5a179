#pragma once

#include <map>

#include "protocol/common/node_times.h"
#include "protocol/health/relapse_backoff.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Decides, on a root, which nodes are slow: two nodes must find that such a node holds up writes and stays far worse
// than the cluster's median. See journal/slow-nodes.md.
class HealthJudge {
 public:
  explicit HealthJudge(Context& context) : context_(context) {}

  // report merges the reports of reporters in one cycle.
  void record_report(const HealthReport& report, const NodeSet& reporters);
  HealthVerdict make_verdict() const;

 private:
  struct Suspect {
    // Each grows while its condition holds, and shrinks as fast otherwise.
    Duration late_time{};
    Duration backlog_time{};
    bool has_held_up_writes = false;  // Since late_time was zero.
    bool has_saturated_link = false;  // Since no write waited for it.
    bool was_late_and_lossy = false;  // Since it became slow.
    Duration tolerated_wait{};
    Time catch_up_end = kDistantPast;  // Until then, it may still have the backlog of a long delay that has ended.
    RelapseBackoff slowness;
    RelapseBackoff backlog;
    RelapseBackoff exclusion;
  };
  struct Medians {
    Duration round_trip{};
    Duration write_wait{};
  };

  void update_new_owners();
  void judge_node(const NodeDelays& delays, Duration elapsed, Suspect& suspect);
  void update_exclusion(const NodeDelays& delays, Suspect& suspect) const;
  bool is_late(const NodeDelays& delays) const;
  // A sign of a saturated link that needs no appends. Unlike full_queue_count, a longer path never causes it.
  bool is_late_and_lossy(const NodeDelays& delays) const;
  // The two rules. Each returns true if the node is slow by it.
  bool update_lateness(const NodeDelays& delays, Duration elapsed, Suspect& suspect) const;
  bool update_backlog(const NodeDelays& delays, Duration elapsed, Suspect& suspect) const;
  // Moves the tolerated wait towards the present wait, and returns the longest wait that is not a backlog.
  Duration update_allowed_wait(const NodeDelays& delays, Duration wait, Duration backlog_limit, Duration elapsed,
                               Suspect& suspect) const;

  Context& context_;
  std::map<NodeId, Suspect> suspects_;
  std::vector<NodeId> shard_owners_;  // At the last report.
  NodeTimes term_start_times_;        // Of the nodes that have recently gained a shard.
  Medians medians_;
  // Until then, waits result from more congested links than there can be slow nodes, so no move would end them.
  Time saturation_end_ = kDistantPast;
  Time last_report_time_ = kDistantPast;
  Capacity capacity_;
  std::vector<NodeMemory> node_memory_;
};

}  // namespace coblob::protocol
