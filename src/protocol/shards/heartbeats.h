#pragma once

#include "protocol/shards/shard_table.h"

namespace coblob::protocol {

// Exchanges one periodic message with each node that shares a shard with this one, or grants or holds a node lease of
// it. The message renews ownership leases and node leases.
class Heartbeats {
 public:
  Heartbeats(Context& context, Router& router, ShardTable& table, LeaseGrantor& grantor)
      : context_(context), router_(router), table_(table), grantor_(grantor) {}

  void handle_heartbeat(NodeId sender, const Heartbeat& heartbeat);
  // Sends heartbeats if they are due, or if a lease waits for their answers.
  void send_due_heartbeats();
  Time get_next_send_time() const { return next_send_time_; }
  // Asks the grantors of the nodes that LapseProofs needs answers about.
  void send_lapse_queries();

  // See FailureDetector::is_suspected.
  bool is_suspected(NodeId node, const ShardRecord& record) const {
    return context_.detector.is_suspected(node, record, context_.health.get_append_age(node)) ||
           (record.get_owner() == context_.config.id && context_.health.ignores_appends(node));
  }

 private:
  struct Peer {
    Time start_time;
    std::optional<Duration> peer_send_time;
    // About the heartbeat with peer_send_time.
    Time receive_time = kDistantPast;
    std::vector<ShardTerm> grants;
    NodeLeaseGrant node_lease_grant;

    Time grantor_role_end = kDistantPast;  // Until then the peer needs heartbeats as a holder of a node lease.
    Duration round_trip{};
    Duration previous_round_trip{};  // The last one before sample_time.
    Time sample_time = kDistantPast;
    Time send_time = kDistantPast;  // Of the last heartbeat that was not a reply.

    // Ignores the first answer after a pause of the peer.
    Duration get_round_trip() const { return std::min(round_trip, previous_round_trip); }
  };

  // True if the sender has received a heartbeat that this node, by its memory or its clock, has yet to send.
  bool reveals_rollback(const Heartbeat& heartbeat) const;
  void handle_echo(NodeId sender, Peer& peer, const Heartbeat& heartbeat);
  // True if the grantors should answer at once instead of in their next heartbeats.
  bool is_read_lease_ending() const;
  Duration get_peer_interval(const Peer& peer) const;
  void update_peers();
  void log_suspicion(NodeId node);
  void send_heartbeat(NodeId node, const Peer& peer, bool needs_reply);

  Context& context_;
  Router& router_;
  ShardTable& table_;
  LeaseGrantor& grantor_;
  std::map<NodeId, Peer> peers_;
  uint64_t sent_count_ = 0;
  std::map<NodeId, uint64_t> received_numbers_;  // Also of former peers, until they end.
  NodeSet suspected_nodes_;                      // Only for the log.

  // The changes of records, of the listed sharers and of the node lease that the last heartbeats reflected.
  std::tuple<uint64_t, uint64_t, Time> sent_state_;
  // In an overload, most announcements list another sharer.
  congestion::TokenBucket early_send_budget_{8, 2 * kMaxRetryTimeout};
  Time min_send_time_ = kDistantPast;
  Time next_send_time_ = kDistantPast;
};

}  // namespace coblob::protocol
