#include "protocol/cluster/domain_ranking.h"

#include <algorithm>

namespace coblob::protocol {

DomainRanking::DomainRanking(const std::vector<NodeId>& nodes, absl::FunctionRef<std::string_view(NodeId)> get_domain) {
  std::vector<std::vector<NodeId>> layers;  // Layer i has node i of each domain.
  for (const NodeId node : nodes) {
    const auto [entry, is_new] = domain_indexes_.try_emplace(std::string(get_domain(node)), domains_.size());
    NodeSet& domain = is_new ? domains_.emplace_back() : domains_[entry->second];
    const size_t layer_index = domain.size();
    (layer_index == layers.size() ? layers.emplace_back() : layers[layer_index]).push_back(node);
    domain.insert(node);
    indexes_[node].domain_index = entry->second;
  }
  for (const std::vector<NodeId>& layer : layers) order_.insert(order_.end(), layer.begin(), layer.end());
  for (size_t rank = 0; rank < order_.size(); ++rank) indexes_[order_[rank]].rank = rank;
}

size_t DomainRanking::get_rank(NodeId node) const {
  const auto found = indexes_.find(node);
  return found != indexes_.end() ? found->second.rank : SIZE_MAX;
}

size_t DomainRanking::get_domain_index(NodeId node) const {
  const auto found = indexes_.find(node);
  return found != indexes_.end() ? found->second.domain_index : SIZE_MAX;
}

const NodeSet& DomainRanking::get_domain_nodes(NodeId node) const {
  const size_t index = get_domain_index(node);
  return index != SIZE_MAX ? domains_[index] : no_nodes_;
}

const NodeSet& DomainRanking::find_domain_nodes(const std::string& domain) const {
  const auto found = domain_indexes_.find(domain);
  return found != domain_indexes_.end() ? domains_[found->second] : no_nodes_;
}

}  // namespace coblob::protocol
