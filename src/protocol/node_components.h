// The parts of a Node, and the order in which they get messages and timer ticks.
#pragma once

#include "protocol/children/child_subsystem.h"
#include "protocol/failover/failover_subsystem.h"
#include "protocol/gateway/gateway_subsystem.h"
#include "protocol/messaging/messaging_subsystem.h"
#include "protocol/metadata/metadata_subsystem.h"
#include "protocol/node.h"
#include "protocol/persistence/persistence_subsystem.h"
#include "protocol/policies/policy_subsystem.h"
#include "protocol/subscriptions/subscription_subsystem.h"
#include "protocol/voting/voting_subsystem.h"

namespace coblob::protocol {

// Each message type has one handle_message overload, in exactly one subsystem.
class Node::Components {
 public:
  Components(OperationService& node, NodeConfig config, Environment& environment, CacheStore& cache_store,
             ValueAllocator& allocator, SavedState& saved_state, Time now);

  bool is_running() const { return !stop_time && context.failure_reason.empty(); }
  // True from Node::stop until the node may save its state. It confirms nothing afterwards.
  bool is_stopping() const { return stop_time && !has_stopped_ && context.failure_reason.empty(); }
  void handle_received_message();
  void handle_local_messages();
  void prefetch_blob(ShardId shard, std::string_view key, PrefetchStep step);
  void record_refusal(NodeId peer);
  // Returns the time of the next call.
  Time advance();
  // The same while is_stopping.
  Time advance_stop();
  // Returns the voters for which no daemon is known to confirm. It is empty while this node cannot tell.
  NodeSet find_missing_voters() const;

  Context context;
  CacheStore& cache;
  MessagingSubsystem messaging;
  Router& router = messaging.router;
  ChildCaches child_caches{context, cache, messaging.resolver};
  LeaseSubsystem leases{
      context, router, child_caches.directory, [this](ShardId shard) { coherence.sharer.restart_shard(shard); },
      [this](uint64_t cycle, const NodeSet& requesters) { return make_lease_report(cycle, requesters); }};
  SubscriptionSubsystem subscriptions{context, router};
  CoherenceSubsystem coherence{
      context,
      router,
      child_caches.directory,
      messaging.resolver,
      leases,
      subscriptions.push_gate,
      [this](ShardId shard, const std::string& key) { return shards.table.find_backup_copy(shard, key); }};
  ShardSubsystem shards{context, router, messaging.resolver, leases.grantor, coherence, subscriptions.subscribers};
  GatewaySubsystem gateway{context, router};
  MetadataSubsystem metadata;
  PersistenceSubsystem persistence;
  VotingSubsystem voting{context, router, metadata.sync, leases.tree};
  FailoverSubsystem failover{context, router, metadata.sync, shards, leases.tree};
  PolicySubsystem policies{context, router, metadata.sync, leases.tree, shards.table, shards.admission};
  ChildSubsystem children;
  std::optional<Time> stop_time;
  bool has_partial_group = false;  // Received messages wait for more of their kind, or for Node::advance.

 private:
  // Takes the contents of the replicas, and returns their log epochs.
  std::map<ShardId, Epoch> load_replicas(SavedState& saved_state);
  LeaseSummary make_lease_report(uint64_t cycle, const NodeSet& requesters);
  void handle_shard_change(ShardId shard, const ShardRecord& previous);
  void prefetch_message(const Message& message, PrefetchStep step);
  template <typename MessageType>
  void dispatch_message(NodeId sender, MessageType& message);
  void run_timers();
  // Returns true if it has left work for a later event.
  bool send_batches();
  // Returns when paced messages can continue.
  Time update_send_rates();
  void schedule_tick(Duration tick_interval);

  Time next_tick_time_;
  bool had_quorum_lease_ = false;
  Time next_retry_time_ = kDistantPast;
  bool has_stopped_ = false;
};

}  // namespace coblob::protocol
