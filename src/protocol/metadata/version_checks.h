// Compares the cluster version with the versions that daemons support.
#pragma once

#include "protocol/common/config.h"
#include "protocol/quorum/record_log.h"

namespace coblob::protocol {

ClusterVersion get_effective_version(const RecordLog& log);
ClusterVersion get_newest_version(const RecordLog& log);

// Of the incarnations that may run and get messages: the roster at the newest position, with silent and expelled nodes.
struct SupportedVersions {
  ClusterVersion common_version = kFirstClusterVersion;   // The highest that all support.
  ClusterVersion highest_version = kFirstClusterVersion;  // The highest that any supports.
  NodeSet limiting_nodes;                                 // Those that do not support highest_version.
};

SupportedVersions find_supported_versions(const RecordLog& log);

// For a version above config.max_cluster_version.
std::string describe_later_version(const NodeConfig& config, ClusterVersion version);

// Returns why a daemon with config must not register in log, or an empty string.
std::string find_version_mismatch(const NodeConfig& config, const RecordLog& log);

}  // namespace coblob::protocol
