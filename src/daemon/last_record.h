// The file in which a node keeps its own record when it joins, after a declaration and after a complete drain. Without
// a saved file, only this tells the next start that etcd is older, and would let it serve the outdated replicas of
// others.
#pragma once

#include "daemon/config.h"
#include "protocol/cluster/record_restore.h"

namespace coblob::daemon {

// Blocks. Only logs a failure.
void save_last_record(const DaemonConfig& config, const MetadataItem& record, uint64_t cluster_id,
                      const std::vector<Epoch>& epochs, const std::vector<NodeId>& destroyed_nodes);

// Returns nullopt if there is no file. Throws std::runtime_error if it is unreadable.
std::optional<protocol::LastStart> load_last_start(const DaemonConfig& config);

// Sets config.node.last_cluster_id and last_epochs, and last_record if it is from config.node.history.
// Ignores a file with another cluster name.
void load_last_record(DaemonConfig& config);

}  // namespace coblob::daemon
