#pragma once

#include <map>
#include <string>

#include "protocol/cluster/voters.h"
#include "protocol/format/record_format.h"

namespace coblob::protocol {

// Derives the voters from the records, one change at a time.
class VoterTracker {
 public:
  // Returns true if the voters have changed. Ignores shard records and unreadable ones. An empty value deletes.
  bool apply_record(const std::string& key, const std::string& value);
  // Forgets the record of an incarnation that has been replaced or deleted.
  void forget_node(NodeId node) { nodes_.erase(node); }

  // Empty while there is no cluster record. If the rule of VoterSet leaves no voter, no entry could ever take effect
  // again. The only voter is then the expelled incarnation with the highest ID, or else such a drained one.
  VoterSet get_voters() const;
  const NodeSet& get_roster() const { return roster_; }
  const NodeRecord* find_node(NodeId node) const;
  uint64_t get_cluster_id() const { return cluster_id_; }

 private:
  struct NameState {
    NodeId node = kNoNode;
    NodeId expelled_node = kNoNode;
  };

  void erase_record(const std::string& key);
  void update_name(const std::string& name);
  NodeId find_fallback_voter() const;

  uint64_t cluster_id_ = 0;
  std::map<std::string, NameState> names_;
  std::map<NodeId, NodeRecord> nodes_;
  NodeSet destroyed_nodes_;
  NodeSet roster_;
  NodeSet voters_;
};

}  // namespace coblob::protocol
