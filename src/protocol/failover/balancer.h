#pragma once

#include "protocol/cluster/move_planner.h"
#include "protocol/common/node_times.h"
#include "protocol/health/relapse_backoff.h"
#include "protocol/leases/capacity_estimator.h"
#include "protocol/messaging/router.h"

namespace coblob::protocol {

// Proposes the moves of plan_moves to the members of their shards, and decides how fast each node may gain shards.
// Neither a missing nor a second balancer does harm. See docs/placement.md.
class Balancer {
 public:
  Balancer(Context& context, Router& router, const CapacityEstimator& estimator)
      : context_(context), router_(router), estimator_(estimator) {}

  void run_timers(bool is_elected);

 private:
  // A proposal whose outcome the records do not show yet.
  struct PendingMove {
    Move move;
    Epoch epoch = kNoEpoch;
    Time expiry;
  };

  void record_failures();
  Duration get_move_timeout() const { return 2 * context_.config.node_lease + context_.get_retry_timeout(2); }
  void expire_moves();
  std::map<NodeId, Allowance> compute_allowances(const PlacementTable& table);
  void count_awaited_replicas(PlacementTable& table);
  void record_gain(NodeId node);
  void propose_move(ShardId shard, const Move& move);

  Context& context_;
  std::mt19937_64 random_ = context_.make_random_generator("balancer");
  Router& router_;
  const CapacityEstimator& estimator_;
  std::map<ShardId, PendingMove> pending_moves_;
  std::set<ShardId> refused_shards_;  // Since the last balanced state.
  std::map<NodeId, Time> availability_starts_;
  NodeSet previous_members_;
  std::map<NodeId, RelapseBackoff> backoffs_;  // Of the nodes that have lost all their shards.
  NodeSet formerly_weak_nodes_;
  NodeTimes gain_times_;    // When those last got a shard.
  NodeSet relieved_nodes_;  // The slow nodes of the last run.
  uint64_t run_count_ = 0;
  Time pause_end_time_ = kDistantFuture;  // Is set while a shard has a substitute.
  Time next_run_time_ = kDistantPast;
};

}  // namespace coblob::protocol
