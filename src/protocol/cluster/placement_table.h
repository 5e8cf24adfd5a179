// What placement knows about each node.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/cluster/cluster_map.h"
#include "protocol/format/health_report.h"

namespace coblob::protocol {

struct PlacementNode {
  NodeId id = kNoNode;
  uint32_t domain_index = 0;
  bool is_available = false;  // Responsive and not draining.
  CapacityLevel level = CapacityLevel::kFull;
  uint64_t limit_bytes = 0;  // Of the replica memory.
  uint64_t used_bytes = 0;
  NodeLoad load;
  // Moves that the balancer has proposed, which load excludes. Any of them can be refused.
  int incoming_count = 0;
  int outgoing_count = 0;
  // Only the balancer knows these.
  double excess_weight = 0;  // By how much the weights of the owned shards exceed their count.
  double score = 0;          // See CapacityEstimator.
  Duration round_trip{};     // Zero unless it is late.
};

// Returns the memory for writes that a node keeps with fit, given its share of the free memory of the cluster.
constexpr uint64_t get_headroom_bytes(MemoryFit fit, uint64_t limit_bytes, uint64_t free_share_bytes) {
  if (fit == MemoryFit::kAmple) return free_share_bytes / 2;
  return fit == MemoryFit::kTight ? std::clamp(limit_bytes / 20, free_share_bytes / 16, free_share_bytes / 4) : 0;
}

// A snapshot of the nodes in ClusterMap::get_name_order. Building it takes O(nodes).
class PlacementTable {
 public:
  // A node that is not in memory gets the mean values, and corrects them in its SpareReply.
  PlacementTable(const ClusterMap& map, size_t shard_count, const MemoryTable& memory, const NodeSet& available_nodes,
                 const CapacityLevels& levels);

  const std::vector<PlacementNode>& get_nodes() const { return nodes_; }
  // Returns null for a node that has ended or been replaced.
  const PlacementNode* find_node(NodeId id) const;
  PlacementNode& get_node(NodeId id) { return nodes_[indexes_.at(id)]; }
  size_t get_shard_count() const { return shard_count_; }
  // Two nodes within an eighth of the name order often share a rack.
  bool are_neighbors(const PlacementNode& first, const PlacementNode& second) const;
  // Returns the free memory that node needs with one more replica, if it is to become full no sooner than the cluster.
  uint64_t get_free_share_bytes(const PlacementNode& node) const;
  MemoryFit estimate_fit(const PlacementNode& node, uint64_t shard_bytes) const;
  // True if any replica on node would limit the cluster to less than a 16th of its memory.
  bool is_undersized(const PlacementNode& node) const { return node.limit_bytes < limit_bytes_per_replica_ / 16; }
  // Returns by how many replicas one more would put node above its share, which is proportional to its memory.
  int count_excess_replicas(const PlacementNode& node) const;
  void lower_replica_shares() { ++share_reduction_; }
  // Returns the mean count of owned shards if the weak nodes own none, for a node with the memory of node.
  double get_ownership_share(const PlacementNode& node) const {
    return owned_shards_per_byte_ * static_cast<double>(node.limit_bytes);
  }
  double get_weak_fraction() const { return weak_fraction_; }

 private:
  std::vector<PlacementNode> nodes_;
  absl::flat_hash_map<NodeId, size_t> indexes_;
  size_t shard_count_;
  // Of the available nodes.
  uint64_t free_bytes_per_replica_ = 0;
  uint64_t limit_bytes_per_replica_ = 0;
  double replicas_per_byte_ = 0;  // Of those with full capacity, once the slow nodes have none.
  int share_reduction_ = 0;
  double owned_shards_per_byte_ = 0;
  double weak_fraction_ = 0;
};

}  // namespace coblob::protocol
