#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "protocol/common/node_set.h"

namespace coblob::protocol {

// Groups nodes by failure domain, and ranks them so that the first ones are in distinct domains. Only liveness depends
// on it, so nodes need not agree.
class DomainRanking {
 public:
  DomainRanking() = default;
  // Each domain keeps the order that its nodes have in nodes.
  DomainRanking(const std::vector<NodeId>& nodes, absl::FunctionRef<std::string_view(NodeId)> get_domain);

  // The first node of each domain, then the second of each, and so on.
  const std::vector<NodeId>& get_order() const { return order_; }
  // Returns the index of node in get_order, or SIZE_MAX if it is unknown.
  size_t get_rank(NodeId node) const;
  // Returns the rank of the first node in the domain of node, or SIZE_MAX if it is unknown.
  size_t get_domain_index(NodeId node) const;
  // Returns the nodes in the domain of node, or none if it is unknown.
  const NodeSet& get_domain_nodes(NodeId node) const;
  const NodeSet& find_domain_nodes(const std::string& domain) const;

 private:
  struct Indexes {
    size_t rank = 0;
    size_t domain_index = 0;
  };

  std::vector<NodeId> order_;
  std::vector<NodeSet> domains_;
  NodeSet no_nodes_;
  absl::flat_hash_map<std::string, size_t> domain_indexes_;
  absl::flat_hash_map<NodeId, Indexes> indexes_;
};

}  // namespace coblob::protocol
