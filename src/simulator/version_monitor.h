#pragma once

#include "protocol/format/saved_state.h"
#include "simulator/context.h"

namespace coblob::protocol {
class RecordLog;
}

namespace coblob::simulator {

class Daemon;

// Checks the rules of the cluster version: each node that may get messages supports it, no node uses one before it has
// taken effect, and none encodes a frame or a file below a version that it has received or loaded.
class VersionMonitor {
 public:
  explicit VersionMonitor(Context& context) : context_(context) {}

  // log has the entries that have taken effect on any node, and its last one has just done so.
  void check_effective_entry(const protocol::RecordLog& log);
  // The highest that has taken effect. A forced repair can lose its entry.
  protocol::ClusterVersion get_version() const { return version_; }

  // daemon has decoded a frame or a file with version.
  void record_input(const Daemon& daemon, protocol::ClusterVersion version);
  // daemon encodes a frame or a file with version.
  void check_encoding(const Daemon& daemon, protocol::ClusterVersion version);
  // That frame or file leaves daemon, whose log LogMonitor has observed.
  void check_effect(const Daemon& daemon, protocol::ClusterVersion version);

 private:
  Context& context_;
  protocol::ClusterVersion version_ = protocol::kFirstClusterVersion;
  absl::flat_hash_map<const Daemon*, protocol::ClusterVersion> input_versions_;  // Those above kFirstClusterVersion.
};

}  // namespace coblob::simulator
