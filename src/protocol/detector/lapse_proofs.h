#pragma once

#include <map>
#include <optional>

#include "congestion/token_bucket.h"
#include "protocol/cluster/cluster_map.h"
#include "protocol/common/node_times.h"
#include "protocol/detector/attestation_set.h"
#include "protocol/quorum/quorum_lease.h"

namespace coblob::protocol {

// Knows at which instants other nodes had no node lease or no read lease. Safety depends on it. It asks the grantors
// about node leases, and learns of read leases from the lease trees (leases/read_lapse_prover.h).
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
  bool is_query_valid(Time query_time) const { return cancellation_time_ < query_time && query_time <= now_; }

  // Reports that nodes had no read lease at an instant that is not before lapse_time.
  void record_read_lapses(const NodeSet& nodes, Time lapse_time);
  // Returns a time such that node can use no cache lease that it requested before it, or kDistantPast.
  Time get_read_lapse_time(NodeId node) const {
    return std::max(read_lapse_times_.get_time(node), get_lapse_time(node));
  }
  // Returns the nodes with a proof in the last lease cycle. No message should wait for them.
  NodeSet get_lapsed_readers() const {
    return read_proof_times_.get_nodes_since(now_ - get_read_lease(config_) * 2 / 5);
  }

 private:
  // Sustained. One node without a proof takes four.
  static constexpr int kQueriesPerNodeLease = 16;

  struct Inquiry {
    AttestationSet attestations;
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
  NodeTimes read_lapse_times_;
  NodeTimes read_proof_times_;  // When the last proof arrived.
};

}  // namespace coblob::protocol
