#pragma once

#include <string>
#include <vector>

#include "protocol/format/record_format.h"
#include "protocol/format/saved_state.h"

namespace coblob::protocol {

// Skips the epochs and node IDs that only destroyed nodes can have known.
inline constexpr uint32_t kRestoreMargin = 1 << 14;

// The contents of an empty etcd with which a stopped cluster restarts from its saved states.
struct RestoredRecords {
  NodeId last_node_id = kNoNode;           // Later incarnations need higher IDs.
  std::vector<MetadataItem> items;         // The cluster record is last, and must be stored after all others.
  std::vector<std::string> ignored_names;  // The nodes whose states may be from another history of etcd.
  std::vector<std::string> crashed_names;  // The nodes that may have run after all states were saved.
  std::vector<ShardId> lost_shards;        // Those nodes may have had later writes to these.
  std::vector<std::string> unknown_names;  // Of declared nodes that neither the records nor a last start name.
};

struct NamedState {
  std::string node_name;
  SavedState state;  // Its replicas are not used.
};

// The last incarnation of a node that joined a cluster. The node knows it also after a crash or a complete drain.
struct LastStart {
  uint64_t cluster_id = 0;
  NodeRecord node;
  Epoch max_epoch = kNoEpoch;
  std::vector<NodeId> destroyed_nodes;  // The declared incarnations that it knew. Their shards can have been reset.
};

// Merges the records that the nodes knew when they stopped. A record can have had an effect only if its members knew
// it, so the result is current if each node that did not stop empty is in states or in destroyed_names.
// Ignores the state of a node that knew no cluster, or that is in destroyed_names and whose start no other state knows.
// Throws std::runtime_error, naming the nodes, if that is not so or if two states contradict each other.
// Each of destroyed_names counts as a crash, and so does each of last_starts that no state knows.
RestoredRecords restore_records(std::vector<NamedState> states, const std::vector<std::string>& destroyed_names,
                                const std::vector<LastStart>& last_starts = {}, WallTime rebuild_time = {});

// Returns why a saved state with saved_marks is from another branch of etcd than the files of a rebuild that stored
// items, or an empty string. A salvage takes the longest log of the highest epoch, and so must not find such replicas.
// A state may be older or newer than those files.
std::string find_base_record_fault(const std::vector<MetadataItem>& items, const std::vector<RecordMark>& saved_marks);

}  // namespace coblob::protocol
