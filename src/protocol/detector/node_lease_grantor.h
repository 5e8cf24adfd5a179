#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "protocol/cluster/cluster_map.h"
#include "protocol/format/node_lease_messages.h"

namespace coblob::protocol {

// A node lease survives the failure of two grantors, and a proof of its lapse that of one.
inline constexpr size_t kGrantorCount = 4;
inline constexpr uint8_t kProofSize = 3;
inline constexpr uint8_t kSmallProofSize = 2;  // For a node that has only two peers.
// So that a node lease survives the loss of a failure domain.
inline constexpr size_t kMaxGrantorsPerDomain = kProofSize - 1;

// A grantor attests for this long after a heartbeat that a request for grant_duration echoed. The limit lets a node
// replace grantors that it can no longer reach, but it has no node lease from the expiry of their grants until then. A
// new owner needs attestations for an ownership lease and a few round trips.
constexpr Duration get_attestation_duration(Duration grant_duration, const ClusterSettings& settings) {
  return grant_duration + std::min(3 * grant_duration, settings.ownership_lease + kResponseTimeout);
}

// Returns the count nodes nearest to node in the cycle of ClusterMap::get_grantor_cycle, half on each side, so that
// the relation is mutual. Unless there are too few others, it skips, in this priority: the nodes outside
// preferred_nodes; the domains that have kMaxGrantorsPerDomain; and the domain of node, whose loss would prevent the
// proof. The result for a higher count includes that for a lower one.
NodeSet find_grantors(const ClusterMap& map, NodeId node, const NodeSet& preferred_nodes, size_t count);

// peers are a node's grantors and the former ones that may still attest. Returns candidates without those that would
// exceed kMaxGrantorsPerDomain together with a peer that is no candidate, unless too few remain. The rest of a failed
// domain can count as responsive for a little longer than its first nodes.
NodeSet exclude_failing_domains(const ClusterMap& map, const NodeSet& candidates, const NodeSet& peers);

// How late a holder is, as its grantor measures it.
struct HolderDelay {
  Duration round_trip{};
  Duration typical_round_trip{};  // To the grantor's median peer.
};

// Returns the read lease for a holder with delay, or zero if writes should not wait for a node that is so late.
Duration choose_read_duration(const NodeConfig& config, HolderDelay delay);

// Grants node leases and read leases, and attests when the grants expire.
class NodeLeaseGrantor {
 public:
  NodeLeaseGrantor(const NodeConfig& config, const Time& now) : config_(config), now_(now) {}

  // Handles a heartbeat that node sent at send_time by its own clock, after it received the one that this node sent at
  // echo_time.
  NodeLeaseGrant grant_lease(NodeId node, Duration send_time, Time echo_time,
                             const std::optional<NodeLeaseRequest>& request, HolderDelay delay);
  // Refuses the read leases of nodes for min_duration, or for twice the last duration after a recent revocation.
  void revoke_read_leases(const NodeSet& nodes, Duration min_duration);
  std::optional<LapseAnswer> answer_query(const LapseQuery& query) const;
  std::optional<ExpiryAttestation> get_read_attestation(NodeId node) const;
  // Returns the attestations about the read leases that expire before max_expiry. Their holders learn of those that
  // have expired with the next grant.
  std::vector<ExpiryAttestation> attest_read_expiries(Time max_expiry);
  // Reports that the clock stood still, so that the time for each attestation may be over.
  void cancel_attestations();
  void forget_nodes(const NodeSet& nodes);

 private:
  struct GrantState {
    Duration send_time = Duration::min();  // Outlasts a release, so that a delayed request has no effect.
    Time grant_expiry = kDistantPast;
    Time read_expiry = kDistantPast;
    std::optional<Time> read_attestation_time;  // When this node last attested that read_expiry had passed.
    Time attestation_end = kDistantPast;
    Time revocation_end = kDistantPast;
    Duration revocation_duration{};
    uint8_t proof_size = kProofSize;
    uint64_t generation = 0;
  };

  const NodeConfig& config_;
  const Time& now_;
  std::map<NodeId, GrantState> grants_;
  Time cancellation_time_ = kDistantPast;
};

}  // namespace coblob::protocol
