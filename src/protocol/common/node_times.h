#pragma once

#include <vector>

#include "protocol/common/node_set.h"

namespace coblob::protocol {

// Maps nodes to times that only rise. Nodes with equal times share a bitmap, so a call takes time proportional to the
// number of distinct times.
class NodeTimes {
 public:
  struct Group {
    Time time;
    NodeSet nodes;
  };

  const std::vector<Group>& get_groups() const { return groups_; }
  void raise_times(NodeSet nodes, Time time);
  // Returns kDistantPast if node has no time.
  Time get_time(NodeId node) const;
  // Returns the minimum of get_time over nodes, or kDistantFuture if nodes is empty.
  Time get_earliest_time(NodeSet nodes) const;
  // Returns the nodes whose time is min_time or later.
  NodeSet get_nodes_since(Time min_time) const;
  // Returns the latest min_time for which get_nodes_since satisfies predicate, or kDistantPast.
  template <typename Predicate>
  Time find_latest_time(const Predicate& predicate) const {
    NodeSet nodes;
    for (const Group& group : groups_) {
      if (predicate(nodes |= group.nodes)) return group.time;
    }
    return kDistantPast;
  }
  void erase_nodes(const NodeSet& nodes);
  void erase_times_before(Time min_time);

 private:
  std::vector<Group> groups_;  // Disjoint, not empty, latest first.
};

}  // namespace coblob::protocol
