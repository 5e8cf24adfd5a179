#pragma once

#include "coblob/result.h"
#include "protocol/format/saved_state.h"
#include "protocol/metadata/metadata_sync.h"
#include "protocol/runtime/admin_command.h"

namespace coblob::protocol {

// Raises Context::cluster_version to that of the node's files and its effective records, and carries out
// Node::finalize_upgrade.
class ClusterUpgrade {
 public:
  // Must precede the loading of the saved record log.
  ClusterUpgrade(Context& context, MetadataSync& metadata, const SavedState& saved_state);
  ClusterUpgrade(const ClusterUpgrade&) = delete;
  ClusterUpgrade& operator=(const ClusterUpgrade&) = delete;

  Result<CommandProgress> poll_command();

 private:
  void adopt_version();
  void propose_finalization(ClusterVersion version);

  Context& context_;
  MetadataSync& metadata_;
  bool is_proposal_in_flight_ = false;
  bool has_proposal_failed_ = false;
  Time next_proposal_time_ = kDistantPast;
};

}  // namespace coblob::protocol
