#include "protocol/detector/node_lease_grantor.h"

#include <algorithm>
#include <utility>

namespace coblob::protocol {

NodeSet find_grantors(const ClusterMap& map, NodeId node, const NodeSet& preferred_nodes, size_t count) {
  const std::vector<NodeId>& cycle = map.get_grantor_cycle();
  const auto get_rank = [](NodeId member) { return hash_node(member, 0); };
  const size_t node_index = std::ranges::lower_bound(cycle, get_rank(node), {}, get_rank) - cycle.begin();
  const DomainRanking& ranking = map.get_domain_ranking();
  const NodeSet& own_domain = map.get_domain_nodes(node);
  NodeSet grantors;
  for (size_t index = 0; index < count; ++index) {
    NodeSet full_domains;
    for (const NodeId grantor : grantors.to_vector()) {
      const NodeSet& domain = ranking.get_domain_nodes(grantor);
      if ((grantors & domain).size() >= std::max(kMaxGrantorsPerDomain, index / 2 + 1)) full_domains |= domain;
    }
    NodeSet candidates = (map.get_roster() & preferred_nodes) - grantors;
    candidates.erase(node);
    if (candidates.empty()) candidates = map.get_roster() - grantors;
    candidates.erase(node);
    if (candidates.empty()) break;
    for (const NodeSet* avoided_nodes : {&std::as_const(full_domains), &own_domain}) {
      if (!avoided_nodes->contains_all(candidates)) candidates -= *avoided_nodes;
    }
    for (size_t distance = 0; grantors.size() == index; ++distance) {
      const NodeId neighbor =
          cycle[(node_index + (index % 2 == 0 ? distance : cycle.size() - 1 - distance)) % cycle.size()];
      if (candidates.contains(neighbor)) grantors.insert(neighbor);
    }
  }
  return grantors;
}

NodeSet exclude_failing_domains(const ClusterMap& map, const NodeSet& candidates, const NodeSet& peers) {
  NodeSet remaining_nodes = candidates;
  for (const NodeId peer : (peers - candidates).to_vector()) {
    const NodeSet& domain = map.get_domain_nodes(peer);
    if ((peers & domain).size() >= kMaxGrantorsPerDomain) remaining_nodes -= domain - peers;
  }
  // One of the candidates is the node itself.
  return remaining_nodes.size() > kGrantorCount ? remaining_nodes : candidates;
}

// The numbers are from journal/read-leases.md.
Duration choose_read_duration(const NodeConfig& config, HolderDelay delay) {
  const Duration read_lease = get_read_lease(config);
  const Duration max_duration = read_lease + read_lease / 6 + 6 * delay.typical_round_trip;
  // The grant would expire before the next one arrives.
  if (delay.round_trip + read_lease / 5 > max_duration) return Duration::zero();
  return std::min(read_lease + 2 * delay.round_trip, max_duration);
}

NodeLeaseGrant NodeLeaseGrantor::grant_lease(NodeId node, Duration send_time, Time echo_time,
                                             const std::optional<NodeLeaseRequest>& request, HolderDelay delay) {
  GrantState& grant = grants_[node];
  if (send_time < grant.send_time) return {};
  grant.send_time = send_time;
  if (!request) grant.attestation_end = kDistantPast;
  if (!request || request->duration == Duration::zero()) return {};

  NodeLeaseGrant result{request->duration};
  if (request->renews_read_lease && now_ >= grant.revocation_end)
    result.read_duration = std::min(choose_read_duration(config_, delay), request->duration);
  // The holder's deadline assumes that a grantor which enters a generation cannot attest before it.
  const bool enters_generation = now_ >= grant.attestation_end || request->generation != grant.generation;
  if (result.read_duration > Duration::zero() || enters_generation) {
    result.read_duration = std::max(result.read_duration, request->read_duration);
    grant.read_expiry = std::max(grant.read_expiry, now_ + add_drift(result.read_duration));
  }
  if (grant.read_attestation_time) result.attestation_age = now_ - *grant.read_attestation_time;

  grant.grant_expiry = std::max(grant.grant_expiry, now_ + add_drift(request->duration));
  grant.proof_size = request->proof_size;
  grant.generation = request->generation;
  if (echo_time > cancellation_time_) {
    grant.attestation_end =
        std::max(grant.attestation_end,
                 echo_time + subtract_drift(get_attestation_duration(request->duration, config_.cluster)));
  }
  return result;
}

void NodeLeaseGrantor::revoke_read_leases(const NodeSet& nodes, Duration min_duration) {
  // After a lapse of a whole cache lease, the holder would have to revalidate its copies.
  const Duration max_duration = config_.cluster.cache_lease * 3 / 4;
  for (const NodeId node : nodes.to_vector()) {
    const auto found = grants_.find(node);
    if (found == grants_.end()) continue;
    GrantState& grant = found->second;
    if (now_ >= grant.revocation_end + config_.cluster.cache_lease) grant.revocation_duration = {};
    if (now_ >= grant.revocation_end)
      grant.revocation_duration = std::max(min_duration, std::min(2 * grant.revocation_duration, max_duration));
    grant.revocation_end = now_ + grant.revocation_duration;
  }
}

std::optional<ExpiryAttestation> NodeLeaseGrantor::get_read_attestation(NodeId node) const {
  const auto found = grants_.find(node);
  if (found == grants_.end() || now_ >= found->second.attestation_end) return std::nullopt;
  const GrantState& grant = found->second;
  return ExpiryAttestation{node, config_.id, grant.read_expiry - now_, grant.proof_size, grant.generation};
}

std::vector<ExpiryAttestation> NodeLeaseGrantor::attest_read_expiries(Time max_expiry) {
  std::vector<ExpiryAttestation> attestations;
  for (auto& [node, grant] : grants_) {
    const std::optional<ExpiryAttestation> attestation =
        grant.read_expiry < max_expiry ? get_read_attestation(node) : std::nullopt;
    if (!attestation) continue;
    attestations.push_back(*attestation);
    if (grant.read_expiry <= now_) grant.read_attestation_time = now_;
  }
  return attestations;
}

std::optional<LapseAnswer> NodeLeaseGrantor::answer_query(const LapseQuery& query) const {
  const auto found = grants_.find(query.node);
  if (found == grants_.end() || now_ >= found->second.attestation_end) return std::nullopt;
  return LapseAnswer{query, found->second.grant_expiry - now_, found->second.proof_size, found->second.generation};
}

void NodeLeaseGrantor::cancel_attestations() {
  cancellation_time_ = now_;
  for (auto& [node, grant] : grants_) grant.attestation_end = kDistantPast;
}

void NodeLeaseGrantor::forget_nodes(const NodeSet& nodes) {
  std::erase_if(grants_,
                [&](const auto& entry) { return nodes.contains(entry.first) && entry.second.attestation_end <= now_; });
}

}  // namespace coblob::protocol
