#include "protocol/cluster/voters.h"

#include <algorithm>

namespace coblob::protocol {

bool VoterSet::is_majority(const NodeSet& nodes) const {
  const size_t count = (nodes & nodes_).size();
  if (2 * count != size()) return 2 * count > size();
  return count != 0 && nodes.contains(first_node_);
}

bool VoterSet::is_supermajority(const NodeSet& nodes) const { return 4 * (nodes & nodes_).size() > 3 * size(); }

bool is_successor(const NodeRecord& record, const NodeRecord& voter) {
  const NodeId id = voter.id;
  const bool has_file = record.has_unused_file && std::ranges::count(record.predecessors, id) != 0;
  return record.name == voter.name && record.id > id && (has_file || record.address == voter.address);
}

bool has_quorum(const VoterSet& voters, const Tally& tally) {
  const NodeSet informed_voters = tally.by_voter | tally.by_proxy;
  return voters.is_majority(tally.by_voter) ||
         (voters.is_majority(informed_voters) &&
          voters.is_supermajority(informed_voters | tally.by_successor_without_votes));
}

}  // namespace coblob::protocol
