// The entries with which an operator declares nodes destroyed or repairs etcd.
#pragma once

#include <functional>

#include "protocol/quorum/newest_records.h"

namespace coblob::protocol {

// A repair skips this many node IDs, and a forced one as many epochs, which a lost branch of the log can have used.
inline constexpr uint32_t kRestoreMargin = 1 << 14;

struct Declaration {
  std::vector<RecordChange> changes;  // Those that the log lacks.
  NodeSet forced_voters;              // The voters with these names that a pending or the next entry needs.
  NodeSet unconfirmed_nodes;          // The incarnations whose declaration has not taken effect.
};

// Declares each incarnation with one of names that may have data, except running_nodes. newest_map is that of log.
Declaration plan_declaration(const RecordLog& log, const ClusterMap& newest_map, const std::vector<std::string>& names,
                             const NodeSet& running_nodes);

// Returns the highest ID that a repair reserves. New incarnations need higher ones.
inline NodeId get_last_reserved_id(const UsedNumbers& used) { return NodeId{used.node_id + kRestoreMargin}; }

// Returns how many epochs a forced repair skips beside kRestoreMargin, because an earlier one from the same state may
// have left no trace. The count grows with the square root of state_age, so that the later repair gets the higher
// versions and an old backup still fits. It is random if state_age is not positive, or so high that the count would
// exceed a quarter of the epochs from used_epoch to the first whose versions are negative as signed integers.
uint32_t count_skipped_epochs(Epoch used_epoch, Duration state_age, uint64_t random_number);

// Returns the changes that mark each shard as lost, so that only a salvage returns it to service. Returns nullopt if an
// epoch would exceed kMaxEpoch.
std::optional<std::vector<RecordChange>> plan_shard_losses(const RecordLog& log, const ClusterMap& newest_map,
                                                           const UsedNumbers& used);

// Returns log with entries of a repair that make changes in order. draw_id returns a new entry ID.
RecordLogImage append_repair_entries(const RecordLog& log, NodeId proposer, const std::vector<RecordChange>& changes,
                                     const NodeSet& forced_voters, size_t max_changes_per_entry,
                                     const std::function<uint64_t()>& draw_id);

}  // namespace coblob::protocol
