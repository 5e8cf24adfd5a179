// The voters of the record log, and the rules by which their confirmations make an entry take effect.
#pragma once

#include "protocol/format/records.h"

namespace coblob::protocol {

// The newest incarnation of each name, unless it has drained completely or has been declared destroyed or expelled. A
// log holds one set for each pending registration, so the names and addresses are only in RecordLog::find_node.
class VoterSet {
 public:
  VoterSet() = default;
  // first_node has the lowest name in byte order.
  VoterSet(NodeSet nodes, NodeId first_node) : nodes_(std::move(nodes)), first_node_(first_node) {}

  size_t size() const { return nodes_.size(); }
  bool contains(NodeId node) const { return nodes_.contains(node); }
  const NodeSet& get_nodes() const { return nodes_; }

  // True if nodes include more than half of the voters, or exactly half with the voter whose name is first. Any two
  // such sets intersect. A successor of a voter does not count.
  bool is_majority(const NodeSet& nodes) const;
  // True if nodes include more than three quarters of the voters. Such a set shares more than a quarter of the voters
  // with any majority, so that this many must have forgotten a confirmation before two branches can take effect.
  bool is_supermajority(const NodeSet& nodes) const;

 private:
  NodeSet nodes_;
  NodeId first_node_ = kNoNode;
};

// True if the daemon with the later registration record proves that voter has stopped, so that it confirms in its
// stead. A daemon at another address without the saved file proves nothing.
bool is_successor(const NodeRecord& record, const NodeRecord& voter);

// The voters for which an entry has been confirmed.
struct Tally {
  NodeSet by_voter;
  NodeSet by_proxy;                    // By a successor, or by an operator with --force.
  NodeSet by_successor_without_votes;  // See NodeRecord::has_lost_votes.
};

// voters are those before the entry. All earlier entries must have taken effect. A successor that has lost the votes
// counts toward the supermajority, but the others must be a majority, so that one of them remembers any other branch.
bool has_quorum(const VoterSet& voters, const Tally& tally);

}  // namespace coblob::protocol
