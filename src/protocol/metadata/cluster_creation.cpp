#include "protocol/metadata/cluster_creation.h"

#include "protocol/cluster/placement.h"
#include "protocol/metadata/version_checks.h"
#include "protocol/quorum/newest_records.h"

namespace coblob::protocol {
namespace {

size_t get_required_node_count(const NodeConfig& config) {
  return std::max<size_t>(config.expected_node_count, kReplicaCount);
}

}  // namespace

std::string describe_registrations(const Context& context) {
  return absl::StrCat(context.log.get_newest_roster().size(), " of ", get_required_node_count(context.config),
                      " expected nodes are registered");
}

Result<CommandProgress> ClusterCreation::poll_command() {
  const RecordLog& log = context_.log;
  if (std::string obstacle = registration_.describe_obstacle(); !obstacle.empty())
    return Outcome(Status::kPermissionDenied, std::move(obstacle));
  if (context_.has_etcd_regressed && log.get_cluster_id() != 0)
    return Outcome(Status::kPermissionDenied, metadata_.describe_problem());
  if (!metadata_.get_reader().has_adopted_log()) return CommandProgress{false, "Reading etcd."};
  if (!log.get_effective_value(std::string(kClusterKey)).empty()) {
    if (!std::exchange(has_proposed_cluster_, false))
      return CommandProgress{true, absl::StrCat("Cluster ", log.get_cluster_id(), " already exists.")};
    return CommandProgress{true, absl::StrCat("Created cluster ", log.get_cluster_id(), " with ",
                                              log.get_newest_roster().size(), " nodes.")};
  }
  if (log.get_cluster_id() != 0) return CommandProgress{false, "Waiting for a quorum of the nodes to confirm."};
  if (!is_proposal_in_flight_ && context_.now >= next_attempt_time_) {
    next_attempt_time_ = context_.now + kIoRetryDelay;
    if (registration_.is_registered() && log.get_newest_roster().size() >= get_required_node_count(context_.config)) {
      propose_cluster();
    } else {
      metadata_.get_reader().request_read();
    }
  }
  return CommandProgress{false, describe_registrations(context_) + "."};
}

void ClusterCreation::propose_cluster() {
  const ClusterSettings& settings = context_.config.cluster;
  const ClusterRecord cluster{random_() | 1, settings,
                              place_initial_members(build_newest_map(context_.log), settings.shard_count)};
  is_proposal_in_flight_ = has_proposed_cluster_ = true;
  Proposal proposal{.kind = EntryKind::kCreation,
                    .changes = {context_.log.make_change(encode_record(cluster))},
                    .awaits_effect = false};
  // As in a finalization, no daemon of an earlier release may register first.
  if (const ClusterVersion version = find_supported_versions(context_.log).common_version;
      version > kFirstClusterVersion) {
    proposal.changes.push_back(context_.log.make_change(encode_record(VersionRecord{version})));
    proposal.is_exclusive = true;
  }
  metadata_.propose_entry(std::move(proposal), [this](ProposalOutcome /*outcome*/) { is_proposal_in_flight_ = false; });
}

}  // namespace coblob::protocol
