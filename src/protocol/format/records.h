// The records of a cluster. record_format.h defines how etcd stores them.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/metadata.h"
#include "protocol/common/config.h"
#include "protocol/common/node_set.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

inline constexpr size_t kReplicaCount = 3;

// Written once. A shard without a record of its own is in epoch 1 with its initial members.
struct ClusterRecord {
  uint64_t cluster_id = 0;
  ClusterSettings settings;
  std::vector<NodeId> initial_members;  // kReplicaCount for each shard.
};

// It only rises. It is absent until it exceeds kFirstClusterVersion.
struct VersionRecord {
  ClusterVersion cluster_version = kFirstClusterVersion;
};

enum class NodeState : uint8_t { kActive, kDraining, kStopped, kStoppedWithSavedState };

// Unlike the ID alone, this does not repeat after etcd has lost data.
struct Incarnation {
  NodeId id = kNoNode;
  uint64_t token = 0;  // See get_incarnation_token. 0 for a daemon before release 0.4.0.

  friend bool operator==(const Incarnation&, const Incarnation&) = default;
};

// The newest incarnation with this name.
struct NodeRecord {
  NodeId id = kNoNode;
  std::string name;
  std::string address;
  std::string failure_domain;
  NodeState state = NodeState::kActive;
  std::vector<NodeId> predecessors;  // Incarnations whose saved replicas this one has loaded.
  uint64_t token = 0;
  std::vector<Incarnation> ancestors;  // Earlier incarnations with this name, oldest first; see cluster/lineage.h.
  bool has_unused_file = false;        // No daemon has confirmed an entry since its saved file was written.
  // Like predecessors, but from a disk log or a memory snapshot, which does not prove that they have stopped.
  std::vector<NodeId> crashed_predecessors;
  bool is_restarting = false;  // It drains or has stopped for a restart, and its successor will load its replicas.
  ClusterVersion max_cluster_version = kFirstClusterVersion;  // Of its release.
  // Its disk does not show that its registration extends all entries that earlier daemons of its name have confirmed.
  bool has_lost_votes = false;
  // It or an earlier daemon of its name may have confirmed entries without storing them, because the disk had failed.
  bool has_volatile_votes = false;
};

// An incarnation that left the roster without stopping itself: a daemon took its name while it was silent or from
// another address, so it may still have data, or an operator declared it destroyed.
struct RemovalRecord {
  NodeRecord node;
  bool is_destroyed = false;
};

// The last expulsion or readmission of an incarnation with this name. An expelled node is no voter.
struct ExpulsionRecord {
  std::string name;
  NodeId node = kNoNode;
  bool is_expelled = false;
  uint64_t change_count = 0;  // Makes each value of the key unique, so that a late swap fails.
};

// Each entry of kind kDeletion changes this record, and no proposal from before such an entry is stored after it.
struct DeletionRecord {
  NodeId last_node_id = kNoNode;  // No daemon registers with this ID or a lower one any more.
  uint64_t entry_count = 0;
  NodeId newest_node_id = kNoNode;  // The highest in the roster before the last such entry.
};

struct ShardTerm {
  ShardId shard{};
  Epoch term = kNoEpoch;
};

struct ShardMember {
  NodeId node = kNoNode;
  Epoch join_epoch = kNoEpoch;  // The node has been a member in every epoch from this one.

  friend bool operator==(const ShardMember&, const ShardMember&) = default;
};

// A set of members that lasted from first_epoch until the next Membership began.
struct Membership {
  Epoch first_epoch = kNoEpoch;
  std::vector<NodeId> nodes;  // The owner is first. From cluster version 7, see compact_history for kNoNode.
  bool is_fenced = false;     // None of the nodes is running. Only releases before 0.3.0 set this.
};

// successor has loaded the saved replicas of predecessor, so one failure destroys the copies of both.
struct Succession {
  NodeId predecessor = kNoNode;
  NodeId successor = kNoNode;

  friend bool operator==(const Succession&, const Succession&) = default;
};

struct ShardRecord {
  Epoch epoch = kNoEpoch;
  Epoch term = kNoEpoch;              // The epoch in which the owner took over.
  Epoch membership_epoch = kNoEpoch;  // The first epoch of the current set of members.
  Epoch reset_epoch = kNoEpoch;       // The epoch in which the shard was created or a data loss was accepted.
  std::vector<ShardMember> members;   // The owner is first. With two members the shard is read-only.
  // Earlier memberships since the shard last had three complete replicas, oldest first. Their nodes keep their data.
  std::vector<Membership> history;
  bool is_lost = false;  // Every holder is gone, or has told the owner that it lacks the missing data.
  // For the members of read-only memberships. A recovery needs them after a restart has replaced the NodeRecord.
  std::vector<Succession> successions;
  bool is_loss_accepted = false;  // The owner salvages what the holders have, and its backups copy that.
  // The nodes whose replicas were salvaged for the reset in reset_epoch, newest replica first.
  std::vector<NodeId> salvage_sources;
  WallTime salvaged_write_time{};  // Of the last write of the first of them, if that was a disk log.

  NodeId get_owner() const { return members.front().node; }
  std::vector<NodeId> get_nodes() const;
  // Returns 0 if node is not a member.
  Epoch get_join_epoch(NodeId node) const;
  bool has_member(NodeId node) const { return get_join_epoch(node) != 0; }
  // Returns the members, then the nodes of the history from newest to oldest, each once.
  std::vector<NodeId> get_data_holders() const;
  // Returns nodes and their recorded predecessors.
  NodeSet include_predecessors(const std::vector<NodeId>& nodes) const;
  // A replica whose log is from an earlier epoch is obsolete.
  Epoch get_oldest_needed_epoch() const { return history.empty() ? membership_epoch : history.front().first_epoch; }
  bool is_fully_replicated() const { return members.size() == kReplicaCount && history.empty(); }
  // True if the record is fully replicated except for the history entry of make_intent.
  bool is_intent() const;
  // Returns the member that the only change since full replication has replaced, or kNoNode. The others are complete.
  NodeId find_replaced_member() const;
  bool is_valid() const;
  void clear_history();

  // Returns the record of the next epoch; nodes.front() is its owner.
  ShardRecord make_successor(const std::vector<NodeId>& nodes) const;
  // Returns the successor of a fully replicated record that has the same members, but is not fully replicated.
  ShardRecord make_intent() const;
  // Like make_successor, but all replicas except the owner's become obsolete.
  ShardRecord make_reset(const std::vector<NodeId>& nodes) const;
  // Returns the successor in which the backups replace their replicas by the one that the owner has salvaged from
  // sources. The shard stays lost and all holders keep their data, so that another owner can repeat the salvage.
  ShardRecord make_salvage_reset(std::vector<NodeId> sources) const;
};

// A shard record that has taken effect. Nodes build one only from their ClusterMap, so its receiver may apply it before
// its own record log has the entry.
// The highest node ID and epoch that some records name. A repair of etcd continues above those of all nodes.
struct UsedNumbers {
  NodeId node_id = kNoNode;
  Epoch epoch = kNoEpoch;

  void raise_to(const UsedNumbers& other) { *this = {std::max(node_id, other.node_id), std::max(epoch, other.epoch)}; }
  friend bool operator==(const UsedNumbers&, const UsedNumbers&) = default;
};

struct ShardUpdate {
  static constexpr uint8_t kTypeId = 8;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kData;

  ShardId shard{};
  Revision revision = 0;  // As MetadataItem::revision.
  ShardRecord record;
};

}  // namespace coblob::protocol
