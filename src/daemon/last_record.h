// The file in which a node keeps its own record when it joins and after a complete drain. Without a saved file, only
// this tells the next start that etcd is older, and would let it serve the outdated replicas of others.
#pragma once

#include "daemon/config.h"

namespace coblob::daemon {

// Blocks. Only logs a failure.
void save_last_record(const DaemonConfig& config, const MetadataItem& record);

// Returns the stored record if it is from config.node.history, and otherwise an empty item.
MetadataItem load_last_record(const DaemonConfig& config);

}  // namespace coblob::daemon
