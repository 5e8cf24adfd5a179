#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/cluster/domain_ranking.h"
#include "protocol/format/messages.h"

namespace coblob::protocol {

NodeRoundTrip make_node_round_trip(NodeId node, Duration round_trip);

// Returns the length of a relay's chains. Each node of a chain adds a hop, so a short row gets shorter chains.
size_t get_chain_length(size_t target_count, size_t max_length);

// Chooses the relays and chains of a wide round from the round trips that the nodes have reported. A round must wait
// for its slowest target once; the plan avoids paths that pass through a slow node twice, or through several.
class RelayPlanner {
 public:
  void record_round_trips(const std::vector<NodeRoundTrip>& round_trips, const NodeSet& roster);

  // Returns one of the max_relay_count fastest candidates, which must not be empty. Owners with consecutive values of
  // owner_index get different ones. A candidate that is up to a quarter slower replaces one whose domain has a relay.
  NodeId choose_relay(const std::vector<NodeId>& candidates, size_t max_relay_count, size_t owner_index,
                      const DomainRanking& ranking) const;
  // Partitions nodes into chains of at most max_length nodes. A node whose round trip is over a quarter above the
  // median is alone in its chain. So at least half of the nodes stay in full chains, which limits the load of a relay.
  std::vector<std::vector<NodeId>> make_chains(const std::vector<NodeId>& nodes, size_t max_length) const;

 private:
  // Returns nodes by ascending round trip, and then by ID.
  std::vector<NodeRoundTrip> sort_nodes(const std::vector<NodeId>& nodes) const;

  absl::flat_hash_map<NodeId, uint16_t> round_trip_milliseconds_;
};

}  // namespace coblob::protocol
