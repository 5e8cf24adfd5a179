#include "protocol/leases/leader_reservation.h"

#include <algorithm>

namespace coblob::protocol {

NodeSet reserve_leaders(const DomainRanking& ranking, std::vector<NodeId> candidates, size_t tree_rank) {
  std::ranges::stable_sort(candidates, {},
                           [&](NodeId node) { return std::min(ranking.get_domain_index(node), kRootCount); });
  std::vector<std::vector<NodeId>> domains;
  absl::flat_hash_map<size_t, size_t> local_indexes;
  for (const NodeId node : candidates) {
    const auto [entry, is_new] = local_indexes.try_emplace(ranking.get_domain_index(node), domains.size());
    (is_new ? domains.emplace_back() : domains[entry->second]).push_back(node);
  }
  NodeSet leaders;
  if (domains.size() >= kRootCount) {
    for (size_t index = tree_rank; index < domains.size(); index += kRootCount) leaders |= NodeSet(domains[index]);
  } else if (!domains.empty()) {
    // The trees that share a domain take turns in it.
    const size_t domain_index = tree_rank % domains.size();
    const size_t tree_count = (kRootCount - domain_index + domains.size() - 1) / domains.size();
    const std::vector<NodeId>& nodes = domains[domain_index];
    for (size_t index = tree_rank / domains.size(); index < nodes.size(); index += tree_count)
      leaders.insert(nodes[index]);
  }
  return leaders;
}

}  // namespace coblob::protocol
