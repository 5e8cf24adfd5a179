// The components of this directory, with their messages and timers.
#pragma once

#include "protocol/failover/balancer.h"
#include "protocol/failover/drain.h"
#include "protocol/failover/loss_handler.h"
#include "protocol/failover/reconfigurator.h"
#include "protocol/shards/shard_subsystem.h"

namespace coblob::protocol {

struct FailoverSubsystem {
  void handle_message(NodeId /*sender*/, ShardUpdate& message) { context.map.apply_shard(message); }
  void handle_message(NodeId sender, SpareRequest& message) { reconfigurator.handle_spare_request(sender, message); }
  void handle_message(NodeId sender, SpareReply& message) { reconfigurator.handle_spare_reply(sender, message); }
  void handle_message(NodeId sender, MemoryShortage& message) { reconfigurator.handle_shortage(sender, message); }
  void handle_message(NodeId /*sender*/, MoveProposal& message) { reconfigurator.handle_move(message); }
  void handle_message(NodeId /*sender*/, BackfillProgress& /*message*/) {
    if (drain) drain->record_backfill_progress();
  }

  // Omits the timers of drain, which also run before the node has joined.
  void run_timers() {
    proposer.run_timers();
    reconfigurator.run_timers();
    loss_handler.run_timers();
    balancer.run_timers(tree.is_first_root());
  }

  Context& context;
  Router& router;
  MetadataSync& metadata;
  ShardSubsystem& shards;
  const LeaseTree& tree;

  RecordProposer proposer{context, metadata, tree};
  Reconfigurator reconfigurator{context,  router,          shards.table,       shards.heartbeats,
                                proposer, shards.recovery, shards.spare_memory};
  Balancer balancer{context, router, tree.get_estimator()};
  LossHandler loss_handler{context, router, metadata, reconfigurator};
  std::optional<Drain> drain;
};

}  // namespace coblob::protocol
