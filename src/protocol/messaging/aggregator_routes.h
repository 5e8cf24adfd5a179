#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/format/messages.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Routes the write requests and direct invalidations from and to a weak node through its aggregators: two healthy nodes
// that forward them. The weak node then uses two connections for them instead of one per node, so they share packets.
// See journal/weak-node-aggregators.md.
//
// Only the sender of a request chooses, and a reply takes the route of that peer's last request. Nodes therefore need
// not agree on who is weak, and a direct retry gets a direct reply. Progress never depends on an aggregator.
class AggregatorRoutes {
 public:
  struct Choice {
    NodeId aggregator = kNoNode;
    bool uses_direct_link = aggregator == kNoNode;  // With an aggregator, the message takes both routes.
  };

  explicit AggregatorRoutes(Context& context) : context_(context) {}

  // The caller must send message as the result says.
  Choice route_message(NodeId peer, const Message& message, bool is_retry);
  // Call it for each received message. aggregator is kNoNode unless message has passed through one.
  void record_message(NodeId sender, NodeId aggregator, const Message& message);
  void run_timers();

 private:
  struct Route {
    NodeId aggregator = kNoNode;
    Time time;
    bool has_direct_request = false;  // Only for incoming_routes_: one has arrived since.
  };

  NodeId route_request(NodeId peer);
  Choice route_reply(NodeId peer, bool is_write_reply);
  const std::vector<NodeId>& get_aggregators(NodeId weak_node);

  Context& context_;
  // By peer: its last aggregated request, and this node's first one since the last aggregated reply.
  absl::flat_hash_map<NodeId, Route> incoming_routes_;
  absl::flat_hash_map<NodeId, Route> unanswered_routes_;
  absl::flat_hash_map<NodeId, std::vector<NodeId>> aggregators_;  // By weak node, for the present candidates_.
  NodeSet candidates_;
  NodeSet weak_nodes_;  // Empty unless the cluster aggregates.
};

}  // namespace coblob::protocol
