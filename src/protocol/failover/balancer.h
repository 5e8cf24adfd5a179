#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/health/relapse_backoff.h"
#include "protocol/messaging/router.h"

namespace coblob::protocol {

// Evens out the counts of replicas and of owned shards, and separates replicas that share a failure domain or are
// neighbors in name order. It also takes the shards of slow nodes away, and returns them one at a time. It only sends
// proposals to members, so neither a missing nor a second balancer does harm.
class Balancer {
 public:
  Balancer(Context& context, Router& router) : context_(context), router_(router) {}

  void run_timers(bool is_elected);

 private:
  struct NodePlan {
    NodeLoad load;
    // How many more shards it may get in this run, as a backup and as an owner.
    int replica_allowance = 0;
    int handover_allowance = 0;
    // The proposed moves, which load includes. Any of them can be refused.
    int added_count = 0;
    int removed_count = 0;

    int get_min_replica_count() const { return load.replica_count - added_count; }
    int get_max_replica_count() const { return load.replica_count + removed_count; }
  };
  using Plan = std::map<NodeId, NodePlan>;
  // The nodes with the fewest replicas among those that may get another.
  struct Targets {
    NodeId in_cluster = kNoNode;
    absl::flat_hash_map<std::string_view, NodeId> by_domain{};
  };

  void record_failures();
  void evacuate_slow_nodes();
  NodeId choose_successor(ShardId shard) const;
  void balance_shards();
  Plan make_plan();
  Targets choose_targets(const Plan& plan, uint64_t seed) const;
  void record_new_role(NodeId node, Plan& plan);
  bool move_ownership(const ShardUpdate& update, Plan& plan);
  bool move_backup(const ShardUpdate& update, Plan& plan, const Targets& targets);
  bool separate_neighbors(const ShardUpdate& update, Plan& plan, size_t domain_count);
  void propose_backup_move(const ShardUpdate& update, Plan& plan, NodeId source, NodeId target);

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
