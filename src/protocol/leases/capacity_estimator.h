#pragma once

#include <map>

#include "protocol/common/node_times.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Runs on each root. Keeps one strain score for each node, whose integer part is its CapacityLevel. The score rises
// towards what the measurements of a cycle indicate, and otherwise falls slowly. See docs/placement.md.
class CapacityEstimator {
 public:
  explicit CapacityEstimator(Context& context) : context_(context) {}

  // report merges the reports of reporters in one cycle.
  void record_report(const HealthReport& report, const NodeSet& reporters);
  // Takes a report of any cycle, because that of a node without CPU time is often too late for record_report.
  void record_cpu_losses(const HealthReport& report);
  ClusterHealth make_cluster_health() const;
  // Sets the score and the round trip of each node.
  void add_measurements(PlacementTable& table) const;
  // Omits the shards whose load is near the mean or below it.
  const std::map<ShardId, double>& get_shard_weights() const { return shard_weights_; }

 private:
  struct NodeScore {
    double cpu_score = 0;
    double delay_score = 0;                      // From round trips and write waits.
    CapacityLevel level = CapacityLevel::kFull;  // It falls only when the score is half a level below it.
    double failure_count = 0;                    // Its rises to kWeak and to kSlow, which slow down its recovery.
    double cpu_loss = 0;
    double mean_cpu_loss = 0;
    Time cpu_loss_time = kDistantPast;
    Duration path_delay{};  // The round trip that all its peers have recently measured.
    Duration round_trip{};  // A recent peak of what two peers have measured.
    Duration peak_wait{};
    Time ownership_time = kDistantPast;  // When it last owned a shard.
    bool has_saturated_link = false;     // Since no write waited for it.

    double get_score() const { return std::max(cpu_score, delay_score); }
  };

  void adopt_published_levels();
  void record_takeovers();
  void update_shard_weights(const std::vector<ShardWeight>& heavy_shards, Duration elapsed);
  // Returns how long writes may wait for a node that is late or lacks CPU time.
  Duration get_backlog_limit() const;
  void update_score(const NodeDelays& delays, bool has_reported, Duration elapsed, NodeScore& node) const;
  // Returns the score that the waits of writes for the node indicate.
  double rate_backlog(const NodeDelays& delays, Duration elapsed, NodeScore& node) const;
  void log_level_change(const NodeDelays& delays, const NodeScore& node);
  CapacityLevels assign_levels() const;

  Context& context_;
  std::map<NodeId, NodeScore> scores_;
  std::map<ShardId, double> shard_weights_;
  std::vector<NodeId> shard_owners_;  // At the last report.
  NodeTimes takeover_times_;
  Duration typical_write_wait_{};
  Time last_report_time_ = kDistantPast;
  Time last_update_time_ = kDistantPast;  // Of the scores.
  Capacity capacity_;
  std::vector<NodeMemory> node_memory_;
};

}  // namespace coblob::protocol
