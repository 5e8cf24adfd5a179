#include "protocol/metadata/cluster_upgrade.h"

#include "protocol/metadata/version_checks.h"
#include "protocol/quorum/newest_records.h"

namespace coblob::protocol {

ClusterUpgrade::ClusterUpgrade(Context& context, MetadataSync& metadata, const SavedState& saved_state)
    : context_(context), metadata_(metadata) {
  context.saved_cluster_version = saved_state.cluster_version;
  adopt_version();
  context.cluster_version.add_listener([&context] {
    context.write_log(LogLevel::kInfo, "the cluster version is now ", context.cluster_version.get_value());
  });
  context.log.add_listener([this] { adopt_version(); });
}

void ClusterUpgrade::adopt_version() {
  const ClusterVersion version = std::max(context_.saved_cluster_version, get_effective_version(context_.log));
  // Only a daemon that is starting, has stopped or was replaced can find that.
  if (version > context_.config.max_cluster_version)
    return context_.report_failure(describe_later_version(context_.config, version));
  // The files of a daemon that is not admitted can be from a branch that a forced repair has dropped. Its frames must
  // not raise the version of the others.
  if (context_.log.find_node(context_.config.id) != nullptr) context_.cluster_version.raise_to(version);
}

Result<CommandProgress> ClusterUpgrade::poll_command() {
  const RecordLog& log = context_.log;
  if (context_.has_etcd_regressed) return Outcome(Status::kPermissionDenied, metadata_.describe_problem());
  if (!context_.has_joined) return CommandProgress{false, "Waiting for this node to join the cluster."};
  const ClusterVersion version = get_newest_version(log);
  if (version > get_effective_version(log)) return CommandProgress{false, "Waiting for a quorum to confirm."};

  const auto [common_version, highest_version, limiting_nodes] = find_supported_versions(log);
  if (common_version > version) {
    if (!is_proposal_in_flight_ && context_.now >= next_proposal_time_) propose_finalization(common_version);
    return CommandProgress{false, has_proposal_failed_ ? "Waiting for etcd, which does not answer or refuses writes."
                                                       : "Storing the cluster version."};
  }
  if (highest_version <= version)
    return CommandProgress{true,
                           absl::StrCat("The cluster version is ", version, ", the highest that a node supports.")};
  return Outcome(
      Status::kPermissionDenied,
      absl::StrCat("the cluster version stays ", version, ", because these nodes do not support version ",
                   highest_version, ": ", format_node_names(get_node_names(log, limiting_nodes)),
                   ". Upgrade or stop them. If they will never return, run `coblob declare-destroyed NAME...`"));
}

// A daemon of the earlier release can register at any time, so the entry must directly follow the checked records.
void ClusterUpgrade::propose_finalization(ClusterVersion version) {
  is_proposal_in_flight_ = true;
  metadata_.propose_entry({.kind = EntryKind::kFinalization,
                           .changes = {context_.log.make_change(encode_record(VersionRecord{version}))},
                           .is_exclusive = true,
                           .awaits_effect = false},
                          [this](ProposalOutcome outcome) {
                            is_proposal_in_flight_ = false;
                            has_proposal_failed_ = outcome == ProposalOutcome::kUnknown;
                            if (has_proposal_failed_) next_proposal_time_ = context_.now + kIoRetryDelay;
                          });
}

}  // namespace coblob::protocol
