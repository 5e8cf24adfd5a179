#pragma once

#include <map>
#include <optional>

#include "congestion/token_bucket.h"
#include "protocol/cluster/cluster_map.h"
#include "protocol/format/node_lease_messages.h"
#include "protocol/quorum/quorum_lease.h"

namespace coblob::protocol {

// Combines the answers of grantors into proofs that a node had no node lease at some instant. Safety depends on them.
class LapseProofs {
 public:
  // What waits for a proof, in the order of priority.
  enum class Purpose : uint8_t { kFailover, kSettlement };

  LapseProofs(const NodeConfig& config, const ClusterMap& map, const QuorumLease& quorum_lease, const Time& now)
      : config_(config), map_(map), quorum_lease_(quorum_lease), now_(now) {}

  // Returns a time such that every lease that node requested before it is void, or kDistantPast. The end of the quorum
  // lease of a removed voter needs no grantor.
  Time get_lapse_time(NodeId node) const;
  // Returns true if get_lapse_time is after min_time. Otherwise take_due_queries returns node when an answer can help.
  bool prove_lapse(NodeId node, Time min_time, Purpose purpose = Purpose::kSettlement);
  // Returns the nodes whose grantors should be queried now, within a budget.
  std::vector<NodeId> take_due_queries();
  // Returns the grantors that have answered a query about node.
  NodeSet get_attesting_nodes(NodeId node) const;
  // Returns true if answer completes a proof.
  bool record_answer(NodeId grantor, const LapseAnswer& answer);
  // Reports that the clock stood still, so that the round trips of the pending queries are unknown.
  void cancel_queries() { cancellation_time_ = now_; }

 private:
  // Sustained. One node without a proof takes four.
  static constexpr int kQueriesPerNodeLease = 16;
  // A grantor gets a quarter of a node lease to answer the queries of this many nodes.
  static constexpr int kAskersPerInterval = 250;

  // The grantor could attest at each instant from start_time to end_time.
  struct ExpiryAttestation {
    Time start_time;
    Time end_time = kDistantPast;
    uint64_t generation = 0;
  };
  struct Inquiry {
    std::map<NodeId, ExpiryAttestation> attestations;
    Time lapse_time = kDistantPast;
    Time query_time = kDistantPast;
    Time next_query_time = kDistantPast;
    Time use_time;
    std::optional<Purpose> request;
  };

  const NodeConfig& config_;
  const ClusterMap& map_;
  const QuorumLease& quorum_lease_;
  const Time& now_;
  std::map<NodeId, Inquiry> inquiries_;
  congestion::TokenBucket query_budget_{
      static_cast<uint64_t>(kQueriesPerNodeLease * std::nano::den / config_.node_lease.count()),
      get_fallback_timeout(config_)};
  Time cancellation_time_ = kDistantPast;
};

}  // namespace coblob::protocol
