#pragma once

#include "protocol/common/node_times.h"
#include "protocol/detector/lapse_proofs.h"
#include "protocol/detector/peer_states.h"

namespace coblob::protocol {

// Decides which nodes take part in the cluster, and which members must be replaced. Only liveness depends on that.
class FailureDetector {
 public:
  FailureDetector(const NodeConfig& config, const ClusterMap& map, LapseProofs& proofs, const Time& now)
      : config_(config), map_(map), proofs_(proofs), now_(now) {}

  void record_frame(NodeId peer) {
    if (get_refusing_nodes().contains(peer)) states_.apply_event(PeerEvent::kRefusalDisproved, NodeSet({peer}));
  }
  void forget_peer(NodeId peer) { states_.apply_event(PeerEvent::kForgotten, NodeSet({peer})); }
  void record_refusal(NodeId peer);
  // Returns when a peer last began to refuse connections.
  Time get_last_refusal_time() const { return last_refusal_time_; }
  // nodes are those that requested a cache lease within get_responsiveness_timeout.
  void set_lease_requesters(const NodeSet& nodes);
  // Shorter than a node lease, so that the first query about a silent node precedes its lapse.
  Duration get_responsiveness_timeout() const { return config_.node_lease * 2 / 3; }

  // The nodes with which this one exchanges heartbeats.
  void set_peers(const NodeSet& nodes);
  // Reports that peer has answered the heartbeat that was sent at send_time.
  void record_echo(NodeId peer, Time send_time);
  // Sets the typical round trip from this node to its peers, which lengthens the timeouts of is_suspected.
  void set_round_trip(Duration round_trip) { round_trip_ = round_trip; }
  // Discounts the time for which this node did not run.
  void reset_timeouts() { resume_time_ = now_; }
  // Reports that this node has no node lease. Its own link or an overload is then the likely cause of silence, and it
  // could serve no shard anyway.
  void record_own_lapse() { own_lapse_time_ = now_; }
  Time get_resume_time() const { return resume_time_; }
  // True if node has exited, if its node lease has provably lapsed since its last answer, or if it has left a heartbeat
  // or an append unanswered for the fallback timeout. record is that of a shard which this node shares with it.
  bool is_suspected(NodeId node, const ShardRecord& record, Duration append_age) const;

  // The nodes of the roster that take part in lease cycles.
  const NodeSet& get_responsive_nodes() const { return states_.get_nodes(PeerState::kResponsive); }
  bool is_responsive(NodeId node) const { return get_responsive_nodes().contains(node); }
  // Returns the nodes that were first heard after node, which has recently fallen silent, was last heard.
  NodeSet get_later_joiners(NodeId node) const;
  // The responsive nodes that can take shards.
  NodeSet get_available_nodes() const {
    return (get_responsive_nodes() & map_.get_replica_candidates()) - map_.get_draining_nodes();
  }
  // True if the process of node has exited, as opposed to being silent.
  bool has_exited(NodeId node) const { return get_refusing_nodes().contains(node) || map_.has_ended(node); }
  bool is_presumed_dead(NodeId node) const {
    return has_exited(node) || states_.get_state(node) == PeerState::kPresumedDead;
  }
  // The roster without the silent nodes that have been replaced, which may never return. Only these nodes count when
  // the silence of a share of the cluster is taken for a partition or an overload.
  NodeSet get_expected_nodes() const { return map_.get_roster() - replaced_nodes_; }
  // False on the minority side of a partition.
  bool is_half_responsive() const;
  // Returns how long a silent node stays a grantor. That grows with the share of the silent nodes, up to the fallback
  // timeout, because the more are silent, the likelier a replacement is to fall silent too.
  Duration get_grantor_retention() const;

 private:
  struct Peer {
    Time echo_time;  // When this node sent the newest heartbeat that the peer has answered, or else the first.
    bool has_answered = false;
  };

  const NodeSet& get_refusing_nodes() const { return states_.get_nodes(PeerState::kRefusing); }
  void update_silence_timeouts();

  const NodeConfig& config_;
  const ClusterMap& map_;
  LapseProofs& proofs_;
  const Time& now_;
  std::map<NodeId, Peer> peers_;
  Duration round_trip_{};
  Time resume_time_ = kDistantPast;
  Time own_lapse_time_ = kDistantPast;
  PeerStates states_;
  Time last_refusal_time_ = kDistantPast;
  NodeSet timed_nodes_;       // Not responsive, while at least half of the nodes are.
  NodeTimes silence_starts_;  // Of those whose timeout has not passed.
  NodeSet replaced_nodes_;    // Neither responsive, nor kSilent, nor a member of any shard.
  // Both only for a cache lease, after which nobody needs a proof.
  NodeTimes join_times_;        // When each node first became responsive, or again after it was presumed dead.
  NodeTimes last_heard_times_;  // Of the nodes that have fallen silent.
};

}  // namespace coblob::protocol
