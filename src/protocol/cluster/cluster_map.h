#pragma once

#include <functional>
#include <map>
#include <memory>
#include <unordered_map>

#include "protocol/cluster/domain_ranking.h"
#include "protocol/common/node_set.h"
#include "protocol/format/policy_table.h"
#include "protocol/format/records.h"

namespace coblob::protocol {

struct NodeLoad {
  int owned_shard_count = 0;
  int replica_count = 0;
};

struct NodeDeletions {
  std::vector<std::string> names;  // Of the deleted node records.
  std::vector<NodeId> removals;
  NodeId last_node_id = kNoNode;  // See DeletionRecord.
};

// This node's view of the records that have taken effect. Each record only moves forward.
class ClusterMap {
 public:
  // Called synchronously after a shard record changed, so that no message of an older epoch is handled after it.
  using ShardListener = std::function<void(ShardId shard, const ShardRecord& previous)>;

  void set_shard_listener(ShardListener listener) { shard_listener_ = std::move(listener); }

  void apply_cluster(const ClusterRecord& cluster);
  void apply_nodes(const std::vector<NodeRecord>& records, const std::vector<RemovalRecord>& removals = {},
                   const NodeDeletions& deletions = {});
  // Ignores an update that is invalid or not newer.
  void apply_shard(const ShardUpdate& update);
  void apply_policies(PolicyTable table) { policies_ = std::make_shared<const PolicyTable>(std::move(table)); }
  // Declares that every entry of the record log up to the index revision has been applied.
  void set_revision(Revision revision);

  // 0 until the cluster record is known. Shards may be accessed only after that.
  uint64_t get_cluster_id() const { return cluster_id_; }
  // The map includes every entry of the record log up to this index.
  Revision get_revision() const { return revision_; }
  HistoryId get_history_id() const { return history_id_; }

  // Never null. A change replaces the object.
  const std::shared_ptr<const PolicyTable>& get_policies() const { return policies_; }

  const std::vector<ShardUpdate>& get_shards() const { return shards_; }
  const ShardUpdate& get_update(ShardId shard) const { return shards_[shard]; }
  const ShardRecord& get_record(ShardId shard) const { return shards_[shard].record; }
  // Indexed by shard. A scan of this array is much faster than one of the records.
  const std::vector<NodeId>& get_shard_owners() const { return shard_owners_; }
  const NodeSet& get_owners() const { return owners_; }
  // The nodes that are members of at least one shard.
  const NodeSet& get_members() const { return members_; }
  // True if a record is lost or not fully replicated.
  bool has_degraded_records() const { return degraded_record_count_ != 0; }
  // True if a shard has a substitute for a node that restarts, or whose successor has its replica. Visits all shards.
  bool has_substitutes() const;
  NodeLoad get_load(NodeId node) const;

  // The incarnations that have neither stopped nor been replaced by a restart.
  const NodeSet& get_roster() const { return roster_; }
  size_t get_node_count() const { return sorted_roster_.size(); }

  // The nodes that can have each role. All nodes agree on the order of each list.
  const NodeSet& get_readers() const { return roster_; }
  const NodeSet& get_replica_candidates() const { return roster_; }
  // By ID.
  const std::vector<NodeId>& get_relay_candidates() const { return sorted_roster_; }
  const std::vector<NodeId>& get_lease_tree_members() const { return sorted_roster_; }
  // In a pseudo-random order. The first root candidates are in distinct failure domains.
  const std::vector<NodeId>& get_root_candidates() const { return domain_ranking_.get_order(); }
  const std::vector<NodeId>& get_grantor_cycle() const { return ranked_roster_; }
  const DomainRanking& get_domain_ranking() const { return domain_ranking_; }

  // True if node has left the roster or can never enter it, also long ago.
  bool has_ended(NodeId node) const {
    return ended_nodes_.contains(node) || (node <= last_deleted_id_ && node != kNoNode && !roster_.contains(node));
  }
  NodeId get_last_deleted_id() const { return last_deleted_id_; }
  // Returns those of nodes for which has_ended needs no memory, and that no node or removal record names.
  NodeSet select_unrecorded_nodes(const NodeSet& nodes) const;
  // nodes are a result of select_unrecorded_nodes that no shard names either.
  void erase_ended_nodes(const NodeSet& nodes);
  // The ended incarnations that a record names, or that have ended within NodeConfig::departed_node_retention.
  const NodeSet& get_ended_nodes() const { return ended_nodes_; }
  const NodeSet& get_draining_nodes() const { return draining_nodes_; }
  // See NodeRecord::is_restarting. False once a successor has registered.
  bool is_restarting(NodeId node) const { return find_node(node) != nullptr && find_node(node)->is_restarting; }
  // The ended incarnations that held no data when they stopped, and have not been replaced.
  const NodeSet& get_drained_nodes() const { return drained_nodes_; }
  // The ended incarnations that saved their replicas, and have not been replaced.
  const NodeSet& get_saved_nodes() const { return saved_nodes_; }
  // The ended incarnations that stopped themselves.
  const NodeSet& get_stopped_nodes() const { return stopped_nodes_; }
  const NodeSet& get_destroyed_nodes() const { return destroyed_nodes_; }
  // The ended incarnations that were replaced while silent or from another address, and so may still have data.
  const NodeSet& get_displaced_nodes() const { return displaced_nodes_; }
  const std::map<NodeId, RemovalRecord>& get_removals() const { return removals_; }
  // Returns the incarnation that has loaded the saved replicas of node, or else node.
  NodeId get_successor(NodeId node) const;
  // Returns the running or silent nodes that may have data of shard, in the order of ShardRecord::get_data_holders.
  std::vector<NodeId> get_data_sources(ShardId shard) const;
  // Returns null if node is unknown or has been replaced.
  const NodeRecord* find_node(NodeId node) const;
  // For logs and errors: the printable name of node, also after its restart, or "#ID" if no record has named it.
  std::string get_node_name(NodeId node) const;
  // Returns the newest incarnation with name, or null.
  const NodeRecord* find_node_by_name(const std::string& name) const;
  // Returns the nodes of the roster in the failure domain of the name of node, which may have ended.
  const NodeSet& get_domain_nodes(NodeId node) const;
  // nodes have crashed and hold no shard. Only placement depends on this, so nodes need not agree on it.
  void set_replaced_nodes(const NodeSet& nodes);
  // The roster without the replaced nodes, by failure domain and then by name, with numbers compared by value.
  // Neighbors often share a rack.
  const std::vector<NodeId>& get_name_order() const;

 private:
  void add_load(const ShardRecord& record, int increment);
  void rebuild_roster();

  ShardListener shard_listener_;
  uint64_t cluster_id_ = 0;
  Revision revision_ = 0;
  HistoryId history_id_ = 0;
  std::shared_ptr<const PolicyTable> policies_ = std::make_shared<const PolicyTable>();
  std::vector<ShardUpdate> shards_;
  std::unordered_map<NodeId, NodeLoad> loads_;
  std::vector<NodeId> shard_owners_;
  NodeSet owners_;
  NodeSet members_;
  int degraded_record_count_ = 0;
  std::vector<ShardId> unchecked_shards_;  // Those whose nodes set_revision has yet to compare with the roster.
  std::unordered_map<NodeId, NodeRecord> nodes_;
  std::map<std::string, NodeId> ids_by_name_;
  std::map<NodeId, std::string> names_;  // Of all known incarnations.
  std::map<NodeId, NodeId> successors_;
  NodeSet roster_;
  std::vector<NodeId> sorted_roster_;
  std::vector<NodeId> ranked_roster_;
  DomainRanking domain_ranking_;
  NodeSet ended_nodes_;
  NodeId last_deleted_id_ = kNoNode;
  NodeSet draining_nodes_;
  NodeSet drained_nodes_;
  NodeSet saved_nodes_;
  NodeSet stopped_nodes_;
  NodeSet destroyed_nodes_;
  NodeSet displaced_nodes_;
  NodeSet replaced_nodes_;
  std::map<NodeId, RemovalRecord> removals_;
  mutable std::vector<NodeId> name_order_;  // Computed on demand.
};

// A pseudo-random number that all nodes agree on.
uint64_t hash_node(NodeId node, uint64_t seed);

}  // namespace coblob::protocol
