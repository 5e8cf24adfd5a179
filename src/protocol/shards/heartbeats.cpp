#include "protocol/shards/heartbeats.h"

namespace coblob::protocol {
namespace {

constexpr int kHeartbeatsPerRoundTrip = 4;
// A peer that answers at this multiple of the heartbeat interval still counts as answering for PeerHealth.
constexpr int kMaxIntervalFactor = 3;

// Requires that heartbeat echoes a time that is not after now.
Duration get_round_trip(const Heartbeat& heartbeat, Time now) {
  const Duration elapsed = now - Time(*heartbeat.echo_time);
  return elapsed - std::clamp(heartbeat.hold_time, Duration::zero(), elapsed);
}

}  // namespace

bool Heartbeats::reveals_rollback(const Heartbeat& heartbeat) const {
  return heartbeat.echo_number > sent_count_ ||
         heartbeat.echo_time > (context_.now + context_.config.node_lease).time_since_epoch();
}

void Heartbeats::handle_heartbeat(NodeId sender, const Heartbeat& heartbeat) {
  if (reveals_rollback(heartbeat)) {
    context_.is_rolled_back = true;
    return context_.report_failure(absl::StrCat("node ", context_.map.get_node_name(sender),
                                                " has received a heartbeat from a later state of this node"));
  }
  received_numbers_[sender] = std::max(received_numbers_[sender], heartbeat.number);
  Peer& peer = peers_.try_emplace(sender, Peer{context_.now}).first->second;
  if (peer.peer_send_time > heartbeat.send_time) return;
  peer.receive_time = context_.now;
  peer.peer_send_time = heartbeat.send_time;
  context_.health.record_link_backlog(sender, heartbeat.link_backlog);
  peer.grants.clear();
  for (const OwnershipRequest& request : heartbeat.requests) {
    if (table_.grant_ownership_lease(sender, request, heartbeat.listed_sharers))
      peer.grants.push_back({request.shard, request.term});
  }
  const bool has_echo =
      heartbeat.echo_time && Time(*heartbeat.echo_time) > kDistantPast && Time(*heartbeat.echo_time) <= context_.now;
  const HolderDelay delay{has_echo ? get_round_trip(heartbeat, context_.now) : Duration::zero(),
                          context_.health.get_typical_round_trip()};
  peer.node_lease_grant = context_.node_lease_grantor.grant_lease(sender, heartbeat.send_time,
                                                                  has_echo ? Time(*heartbeat.echo_time) : kDistantPast,
                                                                  heartbeat.node_lease_request, delay);
  if (heartbeat.node_lease_request)
    peer.grantor_role_end =
        context_.now + get_attestation_duration(context_.config.node_lease, context_.config.cluster);
  if (has_echo) handle_echo(sender, peer, heartbeat);
  if (heartbeat.needs_reply) send_heartbeat(sender, peer, false);
  // Peers converge on one phase, so that a node handles all heartbeats of an interval with warm CPU caches.
  if (next_send_time_ < context_.now + context_.get_heartbeat_interval() / 3)
    next_send_time_ = std::min(next_send_time_, context_.now);
}

void Heartbeats::handle_echo(NodeId sender, Peer& peer, const Heartbeat& heartbeat) {
  const Time request_time(*heartbeat.echo_time);
  context_.detector.record_echo(sender, request_time);
  context_.node_lease.record_echo(sender, request_time, heartbeat.node_lease_grant);
  context_.quorum_lease.record_grants({{heartbeat.sender_positions.newest, NodeSet({sender})}}, request_time);
  // A round trip that includes a stall of this node says nothing about the network.
  if (request_time >= context_.detector.get_resume_time() &&
      context_.now < next_send_time_ + context_.get_heartbeat_interval()) {
    const Duration elapsed = context_.now - request_time;
    // A peer that resumes answers its queued heartbeats in one burst, which counts as one sample.
    if (context_.now >= peer.sample_time + context_.get_heartbeat_interval() / 2) {
      peer.sample_time = context_.now;
      peer.previous_round_trip = peer.round_trip;
    }
    peer.round_trip = get_round_trip(heartbeat, context_.now);
    context_.health.record_round_trip(sender, peer.round_trip, elapsed - peer.round_trip);
    context_.congestion.record_heartbeat(sender, {request_time, peer.round_trip}, context_.now);
  }
  for (const OwnershipRequest& request : heartbeat.requests) {
    LocalShard* shard = request.grants_backup_lease ? table_.find_shard(request.shard) : nullptr;
    if (shard != nullptr) shard->record_backup_lease(request.epoch, request_time);
  }
  for (const ShardTerm& grant : heartbeat.grants) {
    if (const OwnerHandle owner = table_.activate_owner(grant.shard, grant.term)) {
      owner->get_replicator().record_ownership_grant(sender, request_time, heartbeat.write_allowance);
    }
  }
}

void Heartbeats::send_due_heartbeats() {
  const std::tuple state(table_.get_change_count(), grantor_.get_listing_count(), context_.node_lease.get_start_time());
  const bool has_changed = state != sent_state_;
  if (context_.now < next_send_time_ && (!has_changed || context_.now < min_send_time_)) return;
  if (context_.now < next_send_time_ && !early_send_budget_.try_take_tokens(1, context_.now)) return;
  sent_state_ = state;
  // A heartbeat lists all shards, so with many of them one covers several changes.
  min_send_time_ = context_.now + context_.get_heartbeat_interval() / 4 *
                                      static_cast<int>(table_.get_shards().size() / kMaxShardsPerEvent);
  next_send_time_ = context_.now + context_.get_heartbeat_interval();
  update_peers();
  for (auto& [node, peer] : peers_) {
    const Duration interval = get_peer_interval(peer);
    const bool is_late = interval > context_.get_heartbeat_interval();
    if (is_late && context_.now + context_.get_heartbeat_interval() / 2 < peer.send_time + interval) continue;
    peer.send_time = context_.now;
    send_heartbeat(node, peer, !is_late && (has_changed || is_read_lease_ending()));
    if (context_.now - std::max({peer.receive_time, peer.start_time, context_.detector.get_resume_time()}) >
        interval * 3 / 2)
      router_.report_late_answer(node);
  }
}

bool Heartbeats::is_read_lease_ending() const {
  return context_.node_lease.get_read_deadline() < context_.now + get_read_lease(context_.config) / 2;
}

// Heartbeats are the largest part of an overloaded node's messages, and both ends measure its round trip.
Duration Heartbeats::get_peer_interval(const Peer& peer) const {
  const Duration interval = context_.get_heartbeat_interval();
  return std::clamp(peer.get_round_trip() / kHeartbeatsPerRoundTrip, interval, kMaxIntervalFactor * interval);
}

void Heartbeats::update_peers() {
  const ClusterMap& map = context_.map;
  NodeSet candidates = context_.detector.get_available_nodes();
  // In an overload the responsive nodes change all the time, and each former grantor needs heartbeats for seconds.
  const Duration retention = context_.detector.get_grantor_retention();
  for (const auto& [node, peer] : peers_) {
    if (context_.now < peer.receive_time + retention && !context_.detector.is_responsive(node)) candidates.insert(node);
  }
  candidates = exclude_failing_domains(map, candidates, context_.node_lease.get_peers());
  context_.node_lease.set_grantors(find_grantors(map, context_.config.id, candidates, kGrantorCount),
                                   map.get_stopped_nodes());
  context_.node_lease_grantor.forget_nodes(map.get_ended_nodes());
  std::erase_if(received_numbers_, [&](const auto& entry) { return map.get_ended_nodes().contains(entry.first); });
  NodeSet nodes = context_.node_lease.get_peers();
  for (const auto& [node, peer] : peers_) {
    if (context_.now < peer.grantor_role_end) nodes.insert(node);
  }
  context_.detector.set_round_trip(context_.health.get_mean_round_trip());
  NodeSet suspected_nodes;
  for (const auto& [id, shard] : table_.get_shards()) {
    const ShardRecord& record = context_.map.get_record(id);
    if (!record.has_member(context_.config.id)) continue;
    for (const ShardMember& member : record.members) {
      nodes.insert(member.node);
      if (!is_suspected(member.node, record)) continue;
      if (!suspected_nodes_.contains(member.node) && !suspected_nodes.contains(member.node)) log_suspicion(member.node);
      suspected_nodes.insert(member.node);
    }
    // An owner that requests no lease may not know that it is the owner.
    if (!table_.is_owner(id) && record.epoch > 1 &&
        context_.now > shard.get_last_grant_time() + context_.get_retry_timeout(1)) {
      table_.redirect_request(record.get_owner(), id);
    }
  }
  suspected_nodes_ = std::move(suspected_nodes);
  nodes.erase(context_.config.id);
  context_.health.set_peers(nodes);
  context_.detector.set_peers(nodes);
  std::erase_if(peers_, [&](const auto& entry) { return !nodes.contains(entry.first); });
  for (const NodeId node : nodes.to_vector()) peers_.try_emplace(node, Peer{context_.now});
}

void Heartbeats::log_suspicion(NodeId node) {
  const auto found = peers_.find(node);
  if (found == peers_.end() || context_.detector.has_exited(node)) return;
  const Time receive_time = std::max(found->second.receive_time, found->second.start_time);
  context_.write_log(LogLevel::kInfo, "node ", node, " is suspected: its last heartbeat arrived ",
                     (context_.now - receive_time) / 1ms, " ms ago, an append has waited for ",
                     context_.health.get_append_age(node) / 1ms, " ms, and its grantors ",
                     context_.proofs.get_lapse_time(node) != kDistantPast ? "confirm" : "do not confirm",
                     " that its node lease has lapsed");
}

void Heartbeats::send_lapse_queries() {
  for (const NodeId node : context_.proofs.take_due_queries()) {
    // The node may have had another view of who is responsive, so one more neighbor on each side is asked.
    const NodeSet& responsive_nodes = context_.detector.get_responsive_nodes();
    NodeSet grantors = find_grantors(context_.map, node, responsive_nodes, kGrantorCount + 2);
    // Nodes that have started since the node was last heard can be nearer than a grantor.
    if (const NodeSet joiners = context_.detector.get_later_joiners(node); !joiners.empty())
      grantors |= find_grantors(context_.map, node, responsive_nodes - joiners, kGrantorCount + 2);
    // A second silent node shifts that choice, so the grantors from before any failure are asked too.
    for (const NodeSet& nodes : {context_.map.get_roster(), context_.detector.get_expected_nodes()})
      grantors |= find_grantors(context_.map, node, nodes, kGrantorCount) & responsive_nodes;
    grantors |= context_.proofs.get_attesting_nodes(node) & responsive_nodes;
    router_.multicast_message(grantors.to_vector(), LapseQuery{node, context_.now.time_since_epoch()});
  }
}

void Heartbeats::send_heartbeat(NodeId node, const Peer& peer, bool needs_reply) {
  Heartbeat heartbeat{
      .send_time = context_.now.time_since_epoch(),
      .echo_time = peer.peer_send_time,
      .hold_time = peer.peer_send_time ? context_.now - peer.receive_time : Duration::zero(),
      .number = ++sent_count_,
      .echo_number = received_numbers_[node],
      .sender_positions = context_.log.get_positions(),
      .sender_wall_time = context_.environment.read_wall_clock(),
      .write_allowance = context_.get_write_allowance(),
      .grants = peer.grants,
      .node_lease_request = context_.node_lease.make_request(node, peer.receive_time, peer.get_round_trip()),
      .node_lease_grant = peer.node_lease_grant,
      .parent_load = context_.parent_load,
      .link_backlog = context_.health.get_link_backlog()};
  // Each grant postpones the time from which a lapse of node counts, so a node that may be failing gets none.
  const bool may_read = context_.now < peer.receive_time + context_.get_retry_timeout(0) &&
                        context_.detector.is_responsive(node) && !context_.proofs.get_lapsed_readers().contains(node);
  for (const auto& [id, shard] : table_.get_owned_shards()) {
    const ShardRecord& record = context_.map.get_record(id);
    const OwnerHandle owner = record.has_member(node) ? shard->borrow_owner() : OwnerHandle();
    if (!owner) continue;
    const RepairState repair = shard->get_repair_state();
    heartbeat.requests.push_back({id, record.epoch, record.term, shard->get_replica()->get_commit().index,
                                  repair.complete_replica_count, repair.is_backfill_delayed,
                                  owner->get_directory().get_barrier().get_awaited_nodes(),
                                  may_read && owner->grant_backup_lease(node)});
    if (!record.is_fully_replicated() && shard->is_complete())
      heartbeat.requests.back().shard_bytes = shard->get_replica()->get_blob_bytes();
  }
  if (!heartbeat.requests.empty()) {
    heartbeat.listed_sharers = grantor_.get_listed_sharers();
    grantor_.record_sent_list();
  }
  heartbeat.needs_reply = needs_reply && ((context_.node_lease.is_valid() && !heartbeat.requests.empty()) ||
                                          (is_read_lease_ending() && heartbeat.node_lease_request));
  router_.send_message(node, std::move(heartbeat));
}

}  // namespace coblob::protocol
