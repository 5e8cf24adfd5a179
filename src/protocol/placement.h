// Chooses the nodes of shards.
#pragma once

#include "protocol/cluster_map.h"

namespace coblob::protocol {

// Returns kReplicaCount members for each shard. Members are close on a ring that alternates between failure domains,
// so each node shares shards, and exchanges heartbeats, with only about four others.
std::vector<NodeId> place_initial_members(const ClusterMap& map, uint32_t shard_count);

// Returns how many of nodes are in the failure domain of candidate.
size_t count_domain_conflicts(const ClusterMap& map, NodeId candidate, const std::vector<NodeId>& nodes);

// Returns the best of candidates to join members in shard. candidates is a non-empty subset of the roster.
NodeId choose_spare(const ClusterMap& map, ShardId shard, const std::vector<NodeId>& members,
                    const NodeSet& candidates);

}  // namespace coblob::protocol
