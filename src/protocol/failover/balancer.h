#pragma once

#include "protocol/cluster/placement.h"
#include "protocol/health/relapse_backoff.h"
#include "protocol/messaging/router.h"

namespace coblob::protocol {

// Proposes the moves of choose_move, and evens out the counts of owned shards. It also takes the shards of slow nodes
// away, and returns them one at a time. It only sends proposals to members, so neither a missing nor a second balancer
// does harm.
class Balancer {
 public:
  Balancer(Context& context, Router& router) : context_(context), router_(router) {}

  void run_timers(bool is_elected);

 private:
  // How many more shards a node may get in this run.
  struct Allowance {
    int replica_count = 0;
    int handover_count = 0;
  };
  struct Plan {
    PlacementTable table;
    std::map<NodeId, Allowance> allowances;  // Of the nodes that have been healthy for rebalance_delay.
    NodeSet targets;                         // Those that may get another replica.
  };

  void record_failures();
  void evacuate_slow_nodes();
  NodeId choose_successor(ShardId shard) const;
  void balance_shards();
  Plan make_plan();
  void record_new_role(NodeId node, Plan& plan);
  bool move_ownership(const ShardUpdate& update, Plan& plan);
  bool move_backup(const ShardUpdate& update, NodeId source, const std::vector<NodeId>& other_members, Plan& plan);

  Context& context_;
  std::mt19937_64 random_ = context_.make_random_generator("balancer");
  Router& router_;
  std::map<NodeId, Time> availability_starts_;
  NodeSet previous_members_;
  std::map<NodeId, RelapseBackoff> backoffs_;  // Of the nodes that have lost all their shards.
  NodeSet formerly_slow_nodes_;
  NodeSet evacuated_nodes_;  // The slow nodes of the last run.
  uint64_t run_count_ = 0;
  Time next_run_time_ = kDistantPast;
};

}  // namespace coblob::protocol
