// The file in which a node that stopped without replicas keeps its last record. An etcd that is restored from before
// that stop lacks the record, and would let the node serve the outdated replicas of others.
#pragma once

#include "daemon/config.h"
#include "daemon/saved_file.h"

namespace coblob::daemon {

// Stores the last of file's records. Only logs a failure, because the node holds no data.
void save_stop_record(const DaemonConfig& config, const SavedFile& file);

// Returns the stored record if it is from config.node.history, and otherwise an empty item.
MetadataItem load_stop_record(const DaemonConfig& config);

}  // namespace coblob::daemon
