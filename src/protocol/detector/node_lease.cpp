#include "protocol/detector/node_lease.h"

#include <algorithm>

#include "protocol/detector/node_lease_grantor.h"

namespace coblob::protocol {

void NodeLease::set_grantors(NodeSet grantors, const NodeSet& stopped_nodes) {
  grantors_ = std::move(grantors);
  const auto has_ended = [&](const auto& entry) {
    return entry.second.attestation_end <= now_ || stopped_nodes.contains(entry.first);
  };
  if (std::erase_if(grantor_states_, has_ended) > 0) {
    provable_gap_time_ = now_;
    extend_deadlines();
  }
  const uint8_t proof_size = grantors_.size() >= kProofSize ? kProofSize : kSmallProofSize;
  // A new generation leaves only those behind that get no request. Otherwise it would just divide the grantors.
  const auto can_attest = [this](const auto& entry) {
    return !entry.second.is_requested && entry.second.newest_generation.number == generation_.number &&
           entry.second.node_grant.attestation_start <= now_;
  };
  // If all grants are about to expire, a new generation would only divide the grantors and prevent the proof.
  const auto keeps_granting = [this](const auto& entry) {
    return entry.second.node_grant.expiry > now_ + config_.node_lease / 2;
  };
  if (proof_size != generation_.proof_size ||
      (std::ranges::any_of(grantor_states_, can_attest) && std::ranges::any_of(grantor_states_, keeps_granting))) {
    generation_ = {generation_.number + 1, now_, proof_size};
  }
}

NodeSet NodeLease::get_peers() const {
  NodeSet peers = grantors_;
  for (const auto& [peer, state] : grantor_states_) peers.insert(peer);
  return peers;
}

std::optional<NodeLeaseRequest> NodeLease::make_request(NodeId peer, Time receive_time, Duration round_trip) {
  const auto found = grantor_states_.find(peer);
  const bool is_grantor = grantors_.contains(peer) || (found != grantor_states_.end() && needs_former_grantors());
  if (found != grantor_states_.end()) {
    found->second.release_time = is_grantor ? kDistantFuture : std::min(found->second.release_time, now_);
    found->second.is_requested = false;
  }
  if (!is_grantor) return std::nullopt;
  // A node that sends but does not receive has no lease, and its grantors must be able to prove that.
  if (!is_renewing_ || now_ > receive_time + config_.node_lease) return NodeLeaseRequest();

  const Duration min_duration = get_min_duration(deadline_, config_.node_lease);
  // A grantor cannot refuse this much, so a node without a read lease asks for none.
  const Duration read_duration = get_min_duration(read_deadline_, Duration::zero());
  // A late node asks for longer grants, so that it keeps its shards.
  const Duration duration =
      std::max(min_duration, config_.node_lease + std::min(3 * round_trip, 4 * config_.node_lease));
  // Whichever request reaches a new grantor first, that one cannot attest sooner.
  const GrantorState first{.node_grant = {now_ + subtract_drift(min_duration)},
                           .read_grant = {now_ + subtract_drift(read_duration)},
                           .oldest_generation = generation_,
                           .min_proof_size = kProofSize};
  GrantorState& state = grantor_states_.try_emplace(peer, first).first->second;
  const Time attestation_end = receive_time + add_drift(get_attestation_duration(duration, config_.cluster));
  state.attestation_end = std::max(state.attestation_end, attestation_end);
  state.newest_generation = generation_;
  state.is_requested = true;
  state.min_proof_size = std::min(state.min_proof_size, generation_.proof_size);
  const bool renews_read_lease = now_ <= receive_time + std::max(read_duration, get_read_lease(config_));
  return NodeLeaseRequest{duration, generation_.proof_size, generation_.number, read_duration, renews_read_lease};
}

// No grant may expire before a deadline that is already in use.
Duration NodeLease::get_min_duration(Time deadline, Duration min_duration) const {
  const Duration remaining_time = std::max(deadline, now_) - now_;
  return std::max(min_duration, remaining_time + remaining_time / (kClockDriftDivisor - 1));
}

bool NodeLease::needs_former_grantors() const {
  return std::ranges::count_if(grantor_states_, [this](const auto& entry) {
           return grantors_.contains(entry.first) && now_ < entry.second.node_grant.expiry;
         }) < kProofSize;
}

void NodeLease::Grant::extend_grant(Time request_time, Duration duration) {
  if (duration <= Duration::zero()) return;
  expiry = std::max(expiry, request_time + subtract_drift(duration));
  attestation_start = std::max(attestation_start, expiry);
}

void NodeLease::record_echo(NodeId peer, Time request_time, const NodeLeaseGrant& grant) {
  const auto found = grantor_states_.find(peer);
  if (found == grantor_states_.end() || request_time <= cancellation_time_) return;
  GrantorState& state = found->second;
  if (request_time > state.release_time) {
    grantor_states_.erase(found);
    provable_gap_time_ = now_;
  } else if (grant.duration > Duration::zero()) {
    state.node_grant.extend_grant(request_time, grant.duration);
    state.read_grant.extend_grant(request_time, grant.read_duration);
    if (grant.attestation_age)
      state.read_attestation_time =
          std::max(state.read_attestation_time, now_ - subtract_drift(subtract_drift(*grant.attestation_age)));
    if (request_time > state.newest_generation.start_time) {
      state.oldest_generation = state.newest_generation;
      if (state.min_proof_size < state.newest_generation.proof_size) provable_gap_time_ = now_;
      state.min_proof_size = state.newest_generation.proof_size;
    }
  }
  extend_deadlines();
}

Time NodeLease::find_proof_time(Grant GrantorState::*lease, uint64_t generation, uint8_t proof_size) const {
  absl::InlinedVector<Time, 2 * kGrantorCount> times;
  for (const auto& [peer, state] : grantor_states_) {
    if (state.oldest_generation.number <= generation && generation <= state.newest_generation.number &&
        state.min_proof_size <= proof_size) {
      times.push_back((state.*lease).attestation_start);
    }
  }
  std::ranges::sort(times);
  return times.size() >= proof_size ? times[proof_size - 1] : kDistantFuture;
}

Time NodeLease::find_deadline(Grant GrantorState::*lease) const {
  // One grant is always needed, so that an isolated node stops reading even where no proof is possible.
  Time deadline = kDistantPast;
  for (const auto& [peer, state] : grantor_states_) deadline = std::max(deadline, (state.*lease).expiry);
  // Ranges of generations that intersect contain the start of one of them.
  for (const auto& [peer, state] : grantor_states_) {
    for (const uint8_t proof_size : {kSmallProofSize, kProofSize})
      deadline = std::min(deadline, find_proof_time(lease, state.oldest_generation.number, proof_size));
  }
  return deadline;
}

bool NodeLease::declare_read_lapse() {
  if (read_deadline_ == kDistantPast || now_ < read_deadline_ + get_read_lease(config_)) return false;
  provable_gap_time_ = now_;
  return true;
}

bool NodeLease::is_read_gap_provable() const {
  if (provable_gap_time_ >= read_deadline_) return true;
  uint8_t proof_size = kProofSize;
  size_t attesting_count = 0;
  for (const auto& [peer, state] : grantor_states_) {
    proof_size = std::min(proof_size, state.min_proof_size);
    if (state.read_grant.expiry <= now_ || state.read_attestation_time >= read_deadline_) ++attesting_count;
  }
  return attesting_count >= proof_size;
}

void NodeLease::extend_deadlines() {
  if (const Time deadline = find_deadline(&GrantorState::node_grant); deadline > std::max(now_, deadline_)) {
    if (!is_valid()) start_time_ = now_;
    deadline_ = deadline;
  }
  if (const Time deadline = find_deadline(&GrantorState::read_grant); deadline > std::max(now_, read_deadline_)) {
    if (read_deadline_ <= now_ && is_read_gap_provable()) read_start_time_ = now_;
    read_deadline_ = deadline;
  }
}

void NodeLease::cancel_lease() {
  cancellation_time_ = now_;
  deadline_ = read_deadline_ = kDistantPast;
  for (auto& [peer, state] : grantor_states_) state.node_grant = state.read_grant = {};
}

}  // namespace coblob::protocol
