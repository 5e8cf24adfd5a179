#pragma once

#include "protocol/cluster/domain_ranking.h"

namespace coblob::protocol {

inline constexpr size_t kRootCount = 3;

// Divides the candidates of one group among the kRootCount lease trees, and returns those of the tree with tree_rank.
// Each domain goes to as few trees as possible, and that of a root to its own, so that the loss of a node or of a
// domain interrupts few trees.
NodeSet reserve_leaders(const DomainRanking& ranking, std::vector<NodeId> candidates, size_t tree_rank);

}  // namespace coblob::protocol
