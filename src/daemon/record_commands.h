// The commands that rebuild etcd's records from the saved files of a stopped cluster.
#pragma once

#include <string>
#include <vector>

#include "daemon/config.h"

namespace coblob::daemon {

// Both throw std::runtime_error, naming the cause.

// Copies the records of the node's saved file and its last start to a new file, which has the same format but no
// replicas. One of the two may be missing.
void export_records(const DaemonConfig& config, const std::string& output_path);
// Merges the records of the files and stores them in etcd, which must have no key of the cluster.
void restore_records(const DaemonConfig& config, const std::vector<std::string>& paths,
                     const std::vector<std::string>& destroyed_names);

}  // namespace coblob::daemon
