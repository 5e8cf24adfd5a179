#pragma once

#include "protocol/leases/lease_tree.h"
#include "protocol/metadata/metadata_sync.h"

namespace coblob::protocol {

// Forgets the incarnations that have ended, or have been silent without a vote, for
// NodeConfig::departed_node_retention. A root deletes their records, and each node erases them from its cluster map.
// A root also voids the proposals in flight before a node record forgets an earlier incarnation.
class DepartedNodeCleaner {
 public:
  DepartedNodeCleaner(Context& context, MetadataSync& sync, const LeaseTree& tree)
      : context_(context), sync_(sync), tree_(tree) {}

  // Call it in each tick of a node that has joined.
  void run_timers();

 private:
  // Measures for how long each node has been in a set without interruption.
  class MembershipTimer {
   public:
    void set_nodes(NodeSet nodes, Time now);
    // max_start_time must not decrease.
    NodeSet find_nodes_since(Time max_start_time);

   private:
    NodeSet nodes_;
    NodeTimes start_times_;  // Only those after the last max_start_time.
  };

  void fence_late_proposals();
  void erase_ended_nodes(const NodeSet& nodes);
  void propose_deletion(const NodeSet& nodes);

  Context& context_;
  MetadataSync& sync_;
  const LeaseTree& tree_;
  MembershipTimer silence_timer_;
  MembershipTimer end_timer_;
  Time next_check_time_ = kDistantPast;
  Time next_fence_time_ = kDistantPast;
};

}  // namespace coblob::protocol
