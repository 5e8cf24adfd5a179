// Decides what the next record of a shard should be. Any valid successor is safe, so a wrong suspicion costs only time.
#pragma once

#include "protocol/format/messages.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// A removed member that is expected to return with its replica: it restarts, or the shard is large and it may only be
// paused, or have crashed with a disk log.
struct AwaitedReplica {
  NodeId node = kNoNode;
  Time removal_time;
};

// The members of a shard's last full replication that have been slow since, or that had to leave because they were
// weak. One that was removed keeps its replica, so it copies only the changes if it rejoins.
struct SlowHolders {
  Epoch first_epoch = kNoEpoch;  // Of that Membership.
  NodeSet nodes;
  Time start_time;  // When the first of them was found.
};

// What this node knows about one of its shards, besides the record.
struct ShardObservation {
  ShardId shard{};
  bool is_draining = false;
  NodeSet suspected_members;
  uint8_t complete_replica_count = 0;
  Duration change_age{};  // How long the plans for this epoch have needed a change.
  SlowHolders slow_holders;

  // This node's active replica.
  bool has_replica = false;
  bool is_complete = false;
  uint64_t byte_count = 0;
  Version commit_version = 0;

  // Only an owner knows these.
  NodeSet complete_members;
  bool has_exhausted_sources = false;  // See LogRecovery.
  bool is_querying_sources = false;    // See LogRecovery. Only set if the record says that the shard is lost.
  std::vector<NodeId> salvage_sources;
  WallTime salvaged_write_time{};
  bool have_members_flushed = true;  // See FlushTracker, also for the next two.
  NodeSet checkpointed_members;
  NodeSet pending_members;
  NodeId member_without_memory = kNoNode;
  std::optional<AwaitedReplica> awaited_replica;
  std::optional<MoveProposal> move;
  bool can_release_term = false;  // See ShardTable::can_release_term.
};

// Asks spares for their consent, until they and kept_members are kReplicaCount nodes.
struct SpareSearch {
  std::vector<NodeId> kept_members;  // The next owner is first.
  NodeSet candidates;
  // What to propose when all candidates have answered and too few have accepted.
  bool accepts_two_members = false;
  bool is_for_substitute = false;  // The spare stands in for a restarting member, and reserves no memory.
  NodeSet excluded_nodes;          // They are no candidates, and no reason to pass one over.
  bool is_for_holder = false;      // The candidates have kept a replica, so they need no free memory.
};

struct RecordPlan {
  bool is_delayed = false;  // Another node should act first.
  std::optional<SpareSearch> search;
  std::optional<ShardRecord> record;  // To propose unless search has just ended in a proposal.
  NodeId new_awaited_node = kNoNode;
  bool ends_replica_wait = false;
  bool delays_backfill = false;

  bool needs_change() const { return is_delayed || search || record; }
};

// Reads only the configuration, the time, the map and the health estimates of context.
RecordPlan plan_next_record(const Context& context, const ShardObservation& observation);

}  // namespace coblob::protocol
