#include "protocol/quorum/voter_departure.h"

#include <algorithm>

#include "protocol/quorum/expulsion_planner.h"

namespace coblob::protocol {
namespace {

// Returns the index of the last entry that changes the record of node, or that of the last trimmed entry.
uint64_t find_last_change_index(const RecordLog& log, const NodeRecord& node) {
  const std::string key = get_node_key(node.name);
  uint64_t index = log.get_newest_position().index;
  while (index >= log.get_first_index() &&
         std::ranges::count(log.find_entry(index)->changes, key, &RecordChange::key) == 0) {
    --index;
  }
  return index;
}

}  // namespace

NodeSet find_draining_voters(const RecordLog& log) {
  NodeSet nodes;
  for (const NodeId voter : log.get_voters_after(log.get_newest_position().index).get_nodes().to_vector()) {
    if (log.find_node(voter)->state == NodeState::kDraining) nodes.insert(voter);
  }
  return nodes;
}

bool can_leave_voters(const RecordLog& log, const NodeRecord& node) {
  const uint64_t newest_index = log.get_newest_position().index;
  NodeSet earlier_nodes = find_draining_voters(log);
  for (uint64_t index = find_last_change_index(log, node) + 1; index <= newest_index; ++index) {
    for (const RecordChange& change : log.find_entry(index)->changes) {
      if (const std::optional<NodeRecord> record = decode_node_record({change.key, change.value}))
        earlier_nodes.erase(record->id);
    }
  }
  return (log.get_voters_after(newest_index).get_nodes() - earlier_nodes).size() >= kMinVoterCount;
}

bool has_unrecorded_effect(const RecordLog& log, const NodeRecord& node) {
  const uint64_t index = find_last_change_index(log, node);
  return log.get_recorded_effective_index() < index && index <= log.get_effective_position().index;
}

}  // namespace coblob::protocol
