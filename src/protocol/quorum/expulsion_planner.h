#pragma once

#include "protocol/cluster/voters.h"
#include "protocol/common/node_times.h"

namespace coblob::protocol {

// No expulsion or drain leaves fewer voters.
inline constexpr size_t kMinVoterCount = 3;

// Measures for how long each voter has been silent while a majority was not, and chooses those to expel. Only liveness
// depends on it.
class ExpulsionPlanner {
 public:
  // A voter that is not in heard_nodes starts or continues a silence. Without a majority, all silences end.
  void record_heard_nodes(const VoterSet& voters, const NodeSet& heard_nodes, Time now);
  void end_silence(const NodeSet& nodes);
  // Counts the silence of nodes from min_start_time at the earliest.
  void limit_silence(const NodeSet& nodes, Time min_start_time) {
    start_times_.raise_times(nodes & silent_voters_, min_start_time);
  }
  // Returns the voters whose silence started before max_start_time.
  NodeSet find_silent_voters(Time max_start_time) const;
  // Returns at most max_count of them, and as many as leave kMinVoterCount of the voters that are not draining.
  std::vector<NodeId> choose_expelled_voters(const VoterSet& voters, const NodeSet& draining_voters,
                                             Time max_start_time, size_t max_count) const;

 private:
  NodeSet silent_voters_;
  NodeTimes start_times_;
};

}  // namespace coblob::protocol
