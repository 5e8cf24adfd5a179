#include "simulator/version_monitor.h"

#include "protocol/metadata/version_checks.h"
#include "protocol/quorum/newest_records.h"
#include "simulator/daemon.h"

namespace coblob::simulator {

void VersionMonitor::check_effective_entry(const protocol::RecordLog& log) {
  const protocol::ClusterVersion version = protocol::get_effective_version(log);
  const protocol::RecordEntry& entry = *log.find_entry(log.get_effective_position().index);
  if (entry.kind == protocol::EntryKind::kFinalization) ++context_.coverage.finalizations;
  version_ = std::max(version_, version);
  // A forced repair keeps the version although its outdated records name daemons of the earlier release.
  if (version == protocol::kFirstClusterVersion || entry.kind == protocol::EntryKind::kRepair) return;
  for (const protocol::RecordChange& change : entry.changes) {
    const std::optional<protocol::NodeRecord> changed_node = protocol::decode_node_record({change.key, change.value});
    for (const NodeId node : log.get_newest_roster().to_vector()) {
      const bool is_affected = change.key == protocol::kVersionKey || (changed_node && changed_node->id == node);
      if (is_affected && log.find_node(node)->max_cluster_version < version)
        context_.report_violation("unsupported_version", "n{} is in the roster at cluster version {}", node, version);
    }
  }
}

void VersionMonitor::record_input(const Daemon& daemon, protocol::ClusterVersion version) {
  if (version > protocol::kFirstClusterVersion) input_versions_[&daemon] = std::max(input_versions_[&daemon], version);
}

void VersionMonitor::check_effect(const Daemon& daemon, protocol::ClusterVersion version) {
  if (version > version_) {
    context_.report_violation("ineffective_version", "n{} uses cluster version {}, which has not taken effect",
                              daemon.get_id(), version);
  }
}

void VersionMonitor::check_encoding(const Daemon& daemon, protocol::ClusterVersion version) {
  if (const auto input = input_versions_.find(&daemon); input != input_versions_.end() && version < input->second) {
    context_.report_violation("lowered_version", "n{} uses cluster version {} after an input with version {}",
                              daemon.get_id(), version, input->second);
  }
}

}  // namespace coblob::simulator
