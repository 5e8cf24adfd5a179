#pragma once

#include <algorithm>
#include <vector>

#include "protocol/messaging/value_resolver.h"

namespace coblob::protocol {

// The nodes that hold or receive one large value. Each pulls from its parent in a binary heap below the owner.
class PullTree {
 public:
  // Adds sharer to the tree of id, and returns the node from which it should pull.
  NodeId choose_source(const Context& context, ValueId id, NodeId sharer) {
    const NodeId owner = context.config.id;
    // Nodes that pulled long ago may have evicted the value.
    if (id != id_ || context.now - last_pull_time_ > kValueRetention) {
      id_ = id;
      last_pull_time_ = {};
      nodes_ = {owner};
    }
    if (std::ranges::count(nodes_, sharer) != 0) return owner;
    last_pull_time_ = context.now;
    const NodeId parent = nodes_[(nodes_.size() - 1) / kPullFanOut];
    nodes_.push_back(sharer);
    return context.detector.is_responsive(parent) && !context.health.is_weak(parent) ? parent : owner;
  }

  NodeSet get_nodes() const { return NodeSet(nodes_); }

 private:
  ValueId id_;
  Time last_pull_time_;
  std::vector<NodeId> nodes_;
};

}  // namespace coblob::protocol
