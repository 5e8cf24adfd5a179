#pragma once

#include "protocol/format/health_report.h"

namespace coblob::protocol {

// The last DiskLogState of each incarnation that has reported one, also after its end.
class DiskLogStates {
 public:
  void record_state(NodeId node, DiskLogState state) {
    if (state == DiskLogState::kUnknown || state == get_state(node)) return;
    for (NodeSet* nodes : {&enabled_nodes_, &disabled_nodes_, &failing_nodes_}) nodes->erase(node);
    (state == DiskLogState::kDisabled ? disabled_nodes_ : enabled_nodes_).insert(node);
    if (state == DiskLogState::kFailing) failing_nodes_.insert(node);
  }

  DiskLogState get_state(NodeId node) const {
    if (enabled_nodes_.contains(node))
      return failing_nodes_.contains(node) ? DiskLogState::kFailing : DiskLogState::kWorking;
    return disabled_nodes_.contains(node) ? DiskLogState::kDisabled : DiskLogState::kUnknown;
  }

  // Includes those whose disk is failing.
  const NodeSet& get_enabled_nodes() const { return enabled_nodes_; }
  const NodeSet& get_disabled_nodes() const { return disabled_nodes_; }
  NodeSet get_nodes_without_working_log() const { return disabled_nodes_ | failing_nodes_; }

  // Returns those of nodes that have no persistence, unless none of nodes has it.
  NodeSet find_mismatched_nodes(const NodeSet& nodes) const {
    return (nodes & enabled_nodes_).empty() ? NodeSet() : nodes & disabled_nodes_;
  }

  // Returns the nodes that would keep a shard on fewer disks than removed_nodes do.
  NodeSet get_inferior_nodes(const NodeSet& removed_nodes) const {
    const NodeSet nodes = removed_nodes & enabled_nodes_;
    if (nodes.empty()) return {};
    return failing_nodes_.contains_all(nodes) ? disabled_nodes_ : get_nodes_without_working_log();
  }

 private:
  NodeSet enabled_nodes_;
  NodeSet disabled_nodes_;
  NodeSet failing_nodes_;
};

}  // namespace coblob::protocol
