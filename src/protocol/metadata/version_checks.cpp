#include "protocol/metadata/version_checks.h"

#include <absl/strings/str_cat.h>

namespace coblob::protocol {

ClusterVersion get_effective_version(const RecordLog& log) {
  return decode_cluster_version(log.get_effective_value(kVersionKey));
}

ClusterVersion get_newest_version(const RecordLog& log) {
  return decode_cluster_version(log.get_newest_value(kVersionKey));
}

SupportedVersions find_supported_versions(const RecordLog& log) {
  std::map<ClusterVersion, NodeSet> nodes_by_version;
  for (const NodeId node : log.get_newest_roster().to_vector())
    nodes_by_version[log.find_node(node)->max_cluster_version].insert(node);
  if (nodes_by_version.empty()) return {};
  const auto& [highest_version, newest_nodes] = *nodes_by_version.rbegin();
  return {nodes_by_version.begin()->first, highest_version, log.get_newest_roster() - newest_nodes};
}

std::string describe_later_version(const NodeConfig& config, ClusterVersion version) {
  return absl::StrCat("the cluster has been upgraded to cluster version ", version,
                      ", but this daemon supports at most version ", config.max_cluster_version,
                      ". Install the release of the other nodes");
}

std::string find_version_mismatch(const NodeConfig& config, const RecordLog& log) {
  const ClusterVersion version = get_newest_version(log);
  if (version > config.max_cluster_version) return describe_later_version(config, version);
  if (log.get_cluster_id() == 0 || version >= config.min_cluster_version) return "";
  return absl::StrCat("the cluster has cluster version ", version, ", but this daemon needs at least version ",
                      config.min_cluster_version,
                      ". Upgrade all nodes to the previous release first, and run `coblob upgrade finalize`");
}

}  // namespace coblob::protocol
