#include "protocol/detector/node_lease.h"

#include <algorithm>

#include "protocol/detector/guardian.h"

namespace coblob::protocol {

void NodeLease::set_guardians(NodeSet guardians, const NodeSet& stopped_nodes) {
  guardians_ = std::move(guardians);
  const auto has_ended = [&](const auto& entry) {
    return entry.second.testimony_end <= now_ || stopped_nodes.contains(entry.first);
  };
  if (std::erase_if(obligations_, has_ended) > 0) extend_deadline();
  const uint8_t proof_size = guardians_.size() >= kProofSize ? kProofSize : kSmallProofSize;
  const auto can_testify = [this](const auto& entry) {
    return entry.second.newest_generation.number == generation_.number && entry.second.testimony_start <= now_;
  };
  // If all grants are about to expire, a new generation would only divide the guardians and prevent the proof.
  const auto keeps_granting = [this](const auto& entry) {
    return entry.second.grant_expiry > now_ + config_.node_lease / 2;
  };
  if (proof_size != generation_.proof_size ||
      (std::ranges::any_of(obligations_, can_testify) && std::ranges::any_of(obligations_, keeps_granting))) {
    generation_ = {generation_.number + 1, now_, proof_size};
  }
}

NodeSet NodeLease::get_peers() const {
  NodeSet peers = guardians_;
  for (const auto& [peer, obligation] : obligations_) peers.insert(peer);
  return peers;
}

std::optional<NodeLeaseRequest> NodeLease::make_request(NodeId peer, Time receive_time, Duration round_trip) {
  const auto found = obligations_.find(peer);
  const bool is_guardian = guardians_.contains(peer) || (found != obligations_.end() && needs_former_guardians());
  if (found != obligations_.end())
    found->second.release_time = is_guardian ? kDistantFuture : std::min(found->second.release_time, now_);
  if (!is_guardian) return std::nullopt;
  // A node that sends but does not receive has no lease, and its guardians must be able to prove that.
  if (!is_renewing_ || now_ > receive_time + config_.node_lease) return NodeLeaseRequest();

  // No grant may expire before the deadline that workers already use.
  const Duration remaining_time = std::max(deadline_, now_) - now_;
  const Duration min_duration =
      std::max(config_.node_lease, remaining_time + remaining_time / (kClockDriftDivisor - 1));
  // A late node asks for longer grants, so that it keeps its leases.
  const Duration duration =
      std::max(min_duration, config_.node_lease + std::min(3 * round_trip, 4 * config_.node_lease));
  // Whichever request reaches a new guardian first, that one cannot testify sooner.
  const Obligation first{.testimony_start = now_ + subtract_drift(min_duration),
                         .oldest_generation = generation_,
                         .min_proof_size = kProofSize};
  Obligation& obligation = obligations_.try_emplace(peer, first).first->second;
  const Time testimony_end = receive_time + add_drift(get_testimony_duration(duration, config_.cluster));
  obligation.testimony_end = std::max(obligation.testimony_end, testimony_end);
  obligation.newest_generation = generation_;
  obligation.min_proof_size = std::min(obligation.min_proof_size, generation_.proof_size);
  return NodeLeaseRequest{duration, generation_.proof_size, generation_.number};
}

bool NodeLease::needs_former_guardians() const {
  return std::ranges::count_if(obligations_, [this](const auto& entry) {
           return guardians_.contains(entry.first) && now_ < entry.second.grant_expiry;
         }) < kProofSize;
}

void NodeLease::record_echo(NodeId peer, Time request_time, Duration duration) {
  const auto found = obligations_.find(peer);
  if (found == obligations_.end() || request_time <= cancellation_time_) return;
  Obligation& obligation = found->second;
  if (request_time > obligation.release_time) {
    obligations_.erase(found);
  } else if (duration > Duration::zero()) {
    obligation.grant_expiry = std::max(obligation.grant_expiry, request_time + subtract_drift(duration));
    obligation.testimony_start = std::max(obligation.testimony_start, obligation.grant_expiry);
    if (request_time > obligation.newest_generation.start_time) {
      obligation.oldest_generation = obligation.newest_generation;
      obligation.min_proof_size = obligation.newest_generation.proof_size;
    }
  }
  extend_deadline();
}

Time NodeLease::find_proof_time(uint64_t generation, uint8_t proof_size) const {
  absl::InlinedVector<Time, 2 * kGuardianCount> times;
  for (const auto& [peer, obligation] : obligations_) {
    if (obligation.oldest_generation.number <= generation && generation <= obligation.newest_generation.number &&
        obligation.min_proof_size <= proof_size) {
      times.push_back(obligation.testimony_start);
    }
  }
  std::ranges::sort(times);
  return times.size() >= proof_size ? times[proof_size - 1] : kDistantFuture;
}

void NodeLease::extend_deadline() {
  // One grant is always needed, so that an isolated node stops reading even where no proof is possible.
  Time deadline = kDistantPast;
  for (const auto& [peer, obligation] : obligations_) deadline = std::max(deadline, obligation.grant_expiry);
  // Ranges of generations that intersect contain the start of one of them.
  for (const auto& [peer, obligation] : obligations_) {
    for (const uint8_t proof_size : {kSmallProofSize, kProofSize})
      deadline = std::min(deadline, find_proof_time(obligation.oldest_generation.number, proof_size));
  }
  if (deadline <= std::max(now_, deadline_)) return;
  if (!is_valid()) start_time_ = now_;
  deadline_ = deadline;
}

void NodeLease::cancel_lease() {
  cancellation_time_ = now_;
  deadline_ = kDistantPast;
  for (auto& [peer, obligation] : obligations_) obligation.testimony_start = obligation.grant_expiry = kDistantPast;
}

}  // namespace coblob::protocol
