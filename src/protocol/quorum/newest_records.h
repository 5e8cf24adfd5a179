// Questions about the newest position of a record log, for nodes that have not joined and for an operator's commands.
#pragma once

#include "protocol/cluster/cluster_map.h"
#include "protocol/quorum/record_log.h"

namespace coblob::protocol {

// Returns the map that results if all pending entries take effect. Takes time proportional to the number of records.
ClusterMap build_newest_map(const RecordLog& log);

// Returns the incarnations that the shards of map name, with their recorded predecessors.
NodeSet get_shard_nodes(const ClusterMap& map);

// Returns the incarnations that any record of map names.
NodeSet get_recorded_nodes(const ClusterMap& map);

UsedNumbers get_used_numbers(const ClusterMap& map);

// Returns the last retained entry of a repair, or null.
const RecordEntry* find_last_repair(const RecordLog& log);

bool has_pending_repair(const RecordLog& log);

// Only a repair with --force changes records.
inline bool is_forced_repair(const RecordEntry& entry) {
  return entry.kind == EntryKind::kRepair && !entry.changes.empty();
}

// Returns the sorted and distinct names of nodes, for which RecordLog::find_node must have a record.
std::vector<std::string> get_node_names(const RecordLog& log, const NodeSet& nodes);

// Joins the first names with spaces, and counts the others.
std::string format_node_names(const std::vector<std::string>& names);

}  // namespace coblob::protocol
