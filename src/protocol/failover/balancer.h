#pragma once

#include "protocol/cluster/placement.h"
#include "protocol/common/node_times.h"
#include "protocol/health/relapse_backoff.h"
#include "protocol/messaging/router.h"

namespace coblob::protocol {

// Takes work from the nodes that lack the capacity for it, returns it one shard at a time, and evens out the rest. It
// only sends proposals to members, so neither a missing nor a second balancer does harm. See docs/placement.md.
class Balancer {
 public:
  Balancer(Context& context, Router& router) : context_(context), router_(router) {}

  void run_timers(bool is_elected);

 private:
  // A proposal whose outcome the records do not show yet. Each plan counts it as done, or it would be made twice.
  struct PendingMove {
    NodeId from = kNoNode;
    NodeId to = kNoNode;  // Not known for the replacement of a weak backup.
    bool moves_owner = false;
    uint64_t shard_bytes = 0;
    Epoch epoch = kNoEpoch;
    Time expiry;
  };
  // How many more shards a node may get in this run.
  struct Allowance {
    int replica_count = 0;
    int handover_count = 0;
  };
  struct Plan {
    PlacementTable table;
    std::map<NodeId, Allowance> allowances;  // Of the nodes that have not been slow or silent for rebalance_delay.
    NodeSet targets;                         // Those that may get another replica.

    void deny_shards(NodeId node) {
      allowances[node] = {};
      targets.erase(node);
    }
  };

  void record_failures();
  Duration get_move_timeout() const { return 2 * context_.config.node_lease + context_.get_retry_timeout(2); }
  void expire_moves();
  // Includes the pending moves.
  PlacementTable make_table() const;
  static void apply_move(const PendingMove& move, PlacementTable& table);
  void record_move(const ShardUpdate& update, PendingMove move, PlacementTable& table);
  void relieve_weak_nodes();
  std::optional<PendingMove> choose_relief(const ShardUpdate& update, const PlacementTable& table) const;
  void balance_shards();
  Plan make_plan();
  void record_new_role(NodeId node, Plan& plan);
  bool move_ownership(const ShardUpdate& update, Plan& plan);
  bool move_backup(const ShardUpdate& update, NodeId source, const std::vector<NodeId>& other_members, Plan& plan);

  Context& context_;
  std::mt19937_64 random_ = context_.make_random_generator("balancer");
  Router& router_;
  std::map<ShardId, PendingMove> pending_moves_;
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
