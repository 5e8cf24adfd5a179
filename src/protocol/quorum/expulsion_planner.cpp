#include "protocol/quorum/expulsion_planner.h"

#include <algorithm>

namespace coblob::protocol {

void ExpulsionPlanner::record_heard_nodes(const VoterSet& voters, const NodeSet& heard_nodes, Time now) {
  NodeSet silent_voters = voters.is_majority(heard_nodes) ? voters.get_nodes() - heard_nodes : NodeSet();
  end_silence(silent_voters_ - silent_voters);
  start_times_.raise_times(silent_voters - silent_voters_, now);
  silent_voters_ = std::move(silent_voters);
}

void ExpulsionPlanner::end_silence(const NodeSet& nodes) {
  silent_voters_ -= nodes;
  start_times_.erase_nodes(nodes);
}

NodeSet ExpulsionPlanner::find_silent_voters(Time max_start_time) const {
  return silent_voters_ - start_times_.get_nodes_since(max_start_time);
}

std::vector<NodeId> ExpulsionPlanner::choose_expelled_voters(const VoterSet& voters, const NodeSet& draining_voters,
                                                             Time max_start_time, size_t max_count) const {
  NodeSet remaining_voters = voters.get_nodes();
  std::vector<NodeId> nodes;
  for (const NodeId node : (find_silent_voters(max_start_time) & voters.get_nodes()).to_vector()) {
    remaining_voters.erase(node);
    if (nodes.size() < max_count && (remaining_voters - draining_voters).size() >= kMinVoterCount) {
      nodes.push_back(node);
    } else {
      remaining_voters.insert(node);
    }
  }
  return nodes;
}

}  // namespace coblob::protocol
