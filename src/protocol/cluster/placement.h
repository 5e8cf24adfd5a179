// Chooses the nodes of shards. All functions are pure. See journal/placement-table.md.
#pragma once

#include "protocol/cluster/placement_table.h"

namespace coblob::protocol {

// Returns kReplicaCount members for each shard, a third of the name order apart. The distances are the same for all
// shards, so each node shares shards, and exchanges heartbeats, with only about four others.
std::vector<NodeId> place_initial_members(const ClusterMap& map, uint32_t shard_count);

struct MemberRequest {
  ShardId shard{};
  uint64_t shard_bytes = 0;
  std::vector<NodeId> members;  // The chosen node joins them, unless they are three.
  NodeSet candidates;
  NodeSet alternatives;  // These cannot be chosen now, but the rules count them.
  MemoryFit max_fit = MemoryFit::kLastResort;
  std::map<NodeId, MemoryFit> known_fits;  // They replace the estimates of the table.
  NodeSet reserved_nodes;                  // They have reserved memory for the shard.
  NodeSet data_sources;                    // They may have its data.
  NodeSet fellow_members;                  // They exchange heartbeats with all members already.
  int min_excess_count = 0;                // Lower values of PlacementTable::count_excess_replicas are no better.
};

struct MemberChoice {
  NodeId node = kNoNode;
  MemoryFit fit = MemoryFit::kAmple;
};

// Returns the best candidate for a failover, a drain or a move, or nullopt if each would break one of the rules:
// 1. A node without room gets no replica while another has room.
// 2. The three replicas are not in one failure domain while a node of another has room.
std::optional<MemberChoice> choose_member(const PlacementTable& table, const MemberRequest& request);

// Returns a node of request.candidates to which the backup source should give its replica, and the worst fit that is
// worth the move. request.members are the other two members. Each such move improves the same order of placements, so
// moves cannot form a cycle.
std::optional<MemberChoice> choose_move(const PlacementTable& table, NodeId source, MemberRequest request);

// Returns the one of backups, which must not be empty, that has the most capacity left for owning shard, whose load is
// weight times the mean.
NodeId choose_successor(const PlacementTable& table, ShardId shard, double weight, const std::vector<NodeId>& backups);
bool evens_out_ownership(const PlacementTable& table, const PlacementNode& owner, const PlacementNode& successor,
                         double weight);

// A test in O(1) that is true if choose_move can return a node. emptiest has the lowest get_count_per_byte.
bool may_need_move(const PlacementTable& table, const PlacementNode& source, const std::vector<NodeId>& members,
                   const PlacementNode& emptiest);

// Compares the counts of replicas or owned shards of nodes with different memory, before and after a move. With equal
// memory, the value of the source is higher if the counts differ by two.
inline double get_count_per_byte(const PlacementNode& node, int count, bool is_source) {
  return (count + (is_source ? -0.75 : 0.75)) / static_cast<double>(node.limit_bytes);
}

}  // namespace coblob::protocol
