// Which records of departed nodes may be deleted. docs/records.md describes the rules.
#pragma once

#include "protocol/cluster/cluster_map.h"
#include "protocol/quorum/record_log.h"

namespace coblob::protocol {

// An incarnation takes up to five of the kMaxTransactionOperationCount operations.
inline constexpr size_t kMaxDeletedNodeCount = 24;
// A swap that etcd applies late can name an incarnation that no record named when it stopped. Each successor answers
// recoveries for this many of them.
inline constexpr size_t kMaxUnnamedIncarnations = 8;

// Returns the changes of an exclusive entry of kind kDeletion, or none. It deletes the records of those departed_nodes
// that no shard needs, and raises DeletionRecord::last_node_id above all that have ended. Requires that map shows the
// newest position of log, and that none of departed_nodes is a voter or has a quorum lease.
std::vector<RecordChange> plan_deletion(const RecordLog& log, const ClusterMap& map, const NodeSet& departed_nodes);

// Returns the change of an entry of kind kDeletion that deletes nothing, if a node has restarted so often since the
// last one that its record will soon omit an incarnation which a proposal in flight can name.
std::optional<RecordChange> plan_proposal_fence(const RecordLog& log, const ClusterMap& map);

// True if record, the successor of current, adds a member whose records may have been deleted.
bool adds_departed_member(const RecordLog& log, const ShardRecord& current, const ShardRecord& record);

}  // namespace coblob::protocol
