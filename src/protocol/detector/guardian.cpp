#include "protocol/detector/guardian.h"

#include <algorithm>
#include <utility>

namespace coblob::protocol {

NodeSet find_guardians(const ClusterMap& map, NodeId node, const NodeSet& preferred_nodes, size_t count) {
  const std::vector<NodeId>& cycle = map.get_guardian_cycle();
  const auto get_rank = [](NodeId member) { return hash_node(member, 0); };
  const size_t node_index = std::ranges::lower_bound(cycle, get_rank(node), {}, get_rank) - cycle.begin();
  const DomainRanking& ranking = map.get_domain_ranking();
  const NodeSet& own_domain = map.get_domain_nodes(node);
  NodeSet guardians;
  for (size_t index = 0; index < count; ++index) {
    NodeSet full_domains;
    for (const NodeId guardian : guardians.to_vector()) {
      const NodeSet& domain = ranking.get_domain_nodes(guardian);
      if ((guardians & domain).size() >= std::max(kMaxGuardiansPerDomain, index / 2 + 1)) full_domains |= domain;
    }
    NodeSet candidates = (map.get_roster() & preferred_nodes) - guardians;
    candidates.erase(node);
    if (candidates.empty()) candidates = map.get_roster() - guardians;
    candidates.erase(node);
    if (candidates.empty()) break;
    for (const NodeSet* avoided_nodes : {&std::as_const(full_domains), &own_domain}) {
      if (!avoided_nodes->contains_all(candidates)) candidates -= *avoided_nodes;
    }
    for (size_t distance = 0; guardians.size() == index; ++distance) {
      const NodeId neighbor =
          cycle[(node_index + (index % 2 == 0 ? distance : cycle.size() - 1 - distance)) % cycle.size()];
      if (candidates.contains(neighbor)) guardians.insert(neighbor);
    }
  }
  return guardians;
}

NodeSet exclude_failing_domains(const ClusterMap& map, const NodeSet& candidates, const NodeSet& peers) {
  NodeSet remaining_nodes = candidates;
  for (const NodeId peer : (peers - candidates).to_vector()) {
    const NodeSet& domain = map.get_domain_nodes(peer);
    if ((peers & domain).size() >= kMaxGuardiansPerDomain) remaining_nodes -= domain - peers;
  }
  // One of the candidates is the node itself.
  return remaining_nodes.size() > kGuardianCount ? remaining_nodes : candidates;
}

Duration Guardian::grant_lease(NodeId node, Duration send_time, Time echo_time,
                               const std::optional<NodeLeaseRequest>& request) {
  Ward& ward = wards_[node];
  if (send_time < ward.send_time) return Duration::zero();
  ward.send_time = send_time;
  if (!request) ward.testimony_end = kDistantPast;
  if (!request || request->duration == Duration::zero()) return Duration::zero();
  ward.grant_expiry = std::max(ward.grant_expiry, now_ + add_drift(request->duration));
  ward.proof_size = request->proof_size;
  ward.generation = request->generation;
  if (echo_time > cancellation_time_) {
    ward.testimony_end =
        std::max(ward.testimony_end, echo_time + subtract_drift(get_testimony_duration(request->duration, settings_)));
  }
  return request->duration;
}

std::optional<LapseAnswer> Guardian::answer_query(const LapseQuery& query) const {
  const auto found = wards_.find(query.node);
  if (found == wards_.end() || now_ >= found->second.testimony_end) return std::nullopt;
  return LapseAnswer{query, found->second.grant_expiry - now_, found->second.proof_size, found->second.generation};
}

void Guardian::cancel_testimonies() {
  cancellation_time_ = now_;
  for (auto& [node, ward] : wards_) ward.testimony_end = kDistantPast;
}

void Guardian::forget_nodes(const NodeSet& nodes) {
  std::erase_if(wards_,
                [&](const auto& entry) { return nodes.contains(entry.first) && entry.second.testimony_end <= now_; });
}

}  // namespace coblob::protocol
