// The voters of the record log, and the rules by which their confirmations make an entry take effect.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/format/records.h"

namespace coblob::protocol {

struct Voter {
  std::string name;
  Incarnation incarnation;
  std::string address;
};

// At most one incarnation of each name.
class VoterSet {
 public:
  // Replaces the voter with the same name.
  void set_voter(Voter voter);
  void remove_voter(const std::string& name);

  size_t size() const { return voters_.size(); }
  bool contains(NodeId node) const { return nodes_.contains(node); }
  const NodeSet& get_nodes() const { return nodes_; }
  const std::map<std::string, Voter>& get_voters() const { return voters_; }
  // Returns null if no voter has name.
  const Voter* find_voter(const std::string& name) const;

  // True if nodes include more than half of the voters, or exactly half with the voter whose name is first. Any two
  // such sets intersect. A successor of a voter does not count.
  bool is_majority(const NodeSet& nodes) const;
  // True if nodes include more than three quarters of the voters. Such a set shares more than a quarter of the voters
  // with any majority, so that this many must have forgotten a confirmation before two branches can take effect.
  bool is_supermajority(const NodeSet& nodes) const;

 private:
  std::map<std::string, Voter> voters_;  // By name.
  NodeSet nodes_;
};

// True if the daemon with the later registration record proves that voter has stopped, so that it confirms in its
// stead. A daemon at another address without the saved file proves nothing.
bool is_successor(const NodeRecord& record, const Voter& voter);

// The voters for which an entry has been confirmed.
struct Tally {
  NodeSet by_voter;
  NodeSet by_proxy;  // By a successor, or by an operator with --force.
};

// voters are those before the entry. All earlier entries must have taken effect.
bool has_quorum(const VoterSet& voters, const Tally& tally);

}  // namespace coblob::protocol
