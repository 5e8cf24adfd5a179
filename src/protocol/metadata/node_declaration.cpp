#include "protocol/metadata/node_declaration.h"

#include <absl/strings/escaping.h>

#include "protocol/quorum/operator_entries.h"

namespace coblob::protocol {
namespace {

// True if the last pending entry that an operator has confirmed for one of voters is confirmed for all of them.
bool has_forced_entry(const RecordLog& log, const NodeSet& voters) {
  for (uint64_t index = log.get_newest_position().index; index > log.get_effective_position().index; --index) {
    const NodeSet forced_voters(log.find_entry(index)->forced_voters);
    if (!(forced_voters & voters).empty()) return forced_voters.contains_all(voters);
  }
  return false;
}

}  // namespace

Result<CommandProgress> NodeDeclaration::poll_command(const std::vector<std::string>& names, bool is_forced,
                                                      const NodeSet& missing_voters) {
  if (context_.has_etcd_regressed) return Outcome(Status::kPermissionDenied, metadata_.describe_problem());
  if (!metadata_.get_reader().has_adopted_log()) return CommandProgress{false, "Reading etcd."};
  if (context_.log.get_cluster_id() == 0) return Outcome(Status::kPermissionDenied, "etcd holds no cluster");
  if (context_.log.get_newest_position().index == 0) return CommandProgress{false, "Waiting for the upgrade of etcd."};
  if (names != names_ || is_forced != is_forced_ || context_.now > last_poll_time_ + kMaxRetryTimeout) {
    names_ = names;
    is_forced_ = is_forced;
    successors_without_votes_ = {};
    start_survey();
  }
  last_poll_time_ = context_.now;
  if (!survey_.is_complete()) return CommandProgress{false, "Checking that the nodes do not answer."};
  Result<CommandProgress> progress = advance_command(missing_voters);
  if (!progress || progress->is_done) last_poll_time_ = kDistantPast;
  return progress;
}

void NodeDeclaration::start_survey() {
  std::set<std::string> addresses;
  for (const std::string& name : names_) {
    const Record record = context_.log.get_newest_record(get_node_key(name));
    const auto* node = std::get_if<NodeRecord>(&record);
    if (node != nullptr && node->state < NodeState::kStopped &&
        (is_forced_ || !context_.map.get_roster().contains(node->id))) {
      addresses.insert(node->address);
    }
  }
  survey_.start_survey(addresses);
}

Result<CommandProgress> NodeDeclaration::advance_command(const NodeSet& missing_voters) {
  const RecordLog& log = context_.log;
  const ClusterMap map = build_newest_map(log);
  for (const std::string& name : is_forced_ ? names_ : std::vector<std::string>()) {
    const NodeRecord* newest = map.find_node_by_name(name);
    const std::string key = get_node_key(name);
    const std::optional<NodeRecord> effective = decode_node_record({key, log.get_effective_value(key)});
    if (newest != nullptr && newest->has_lost_votes && !(effective && effective->id == newest->id))
      successors_without_votes_.insert(newest->id);
  }
  const Result<NodeSet> running_nodes = find_running_nodes(map);
  if (!running_nodes) return running_nodes.get_outcome();
  const Declaration declaration = plan_declaration(log, map, names_, *running_nodes);
  const NodeSet forced_voters = is_forced_ ? declaration.forced_voters : NodeSet();
  if (declaration.unconfirmed_nodes.empty() && forced_voters.empty())
    return CommandProgress{true, absl::StrCat("Declared destroyed: ", format_node_names(names_), ".")};

  const VoterSet& voters = log.get_voters_after(log.get_effective_position().index);
  if (!is_forced_ && !(context_.has_joined && voters.is_majority(context_.detector.get_responsive_nodes()))) {
    return Outcome(
        Status::kPermissionDenied,
        absl::StrCat("this node does not hear a majority of the ", voters.size(),
                     " voters. Start the others. If they will never return, make sure that they are off, and "
                     "run `coblob declare-destroyed NAME... --force`"));
  }
  if (!is_proposal_in_flight_ && context_.now >= next_proposal_time_ &&
      (!declaration.changes.empty() || (!forced_voters.empty() && !has_forced_entry(log, forced_voters)))) {
    propose_declaration(declaration.changes, forced_voters);
  }
  if (has_proposal_failed_ && !declaration.changes.empty())
    return CommandProgress{false, "Waiting for etcd, which does not answer or refuses writes."};
  const NodeSet awaited_voters = missing_voters - declaration.forced_voters;
  return CommandProgress{false, !is_forced_ || awaited_voters.empty()
                                    ? "Waiting for a quorum to confirm."
                                    : absl::StrCat("Waiting for a quorum to confirm. Missing voters: ",
                                                   format_node_names(get_node_names(log, awaited_voters)), ".")};
}

Result<NodeSet> NodeDeclaration::find_running_nodes(const ClusterMap& newest_map) const {
  NodeSet running_nodes;
  for (const std::string& name : names_) {
    const NodeRecord* newest = newest_map.find_node_by_name(name);
    if (newest == nullptr) {
      return Outcome(Status::kInvalidArgument,
                     "the cluster has no node with the name '" + absl::CHexEscape(name) +
                         "'. A departed node without data is forgotten after protocol.departed_node_retention");
    }
    if (!context_.detector.is_responsive(newest->id) && !survey_.has_answered(*newest) &&
        newest->id != context_.config.id) {
      continue;
    }
    if (!successors_without_votes_.contains(newest->id) &&
        std::ranges::none_of(newest_map.get_removals(),
                             [&](const auto& entry) { return entry.second.node.name == name; })) {
      return Outcome(Status::kInvalidArgument,
                     absl::StrCat("node '", name, "' at ", newest->address, " is responsive"));
    }
    running_nodes.insert(newest->id);
  }
  return running_nodes;
}

// A forced confirmation covers only the entries up to its own, so each entry has one.
void NodeDeclaration::propose_declaration(const std::vector<RecordChange>& changes, const NodeSet& forced_voters) {
  const auto change_count = static_cast<ptrdiff_t>(std::min(changes.size(), kMaxChangesPerEntry));
  is_proposal_in_flight_ = true;
  metadata_.propose_entry({.kind = EntryKind::kDeclaration,
                           .changes = {changes.begin(), changes.begin() + change_count},
                           .forced_voters = forced_voters.to_vector(),
                           .awaits_effect = false},
                          [this](ProposalOutcome outcome) {
                            is_proposal_in_flight_ = false;
                            has_proposal_failed_ = outcome == ProposalOutcome::kUnknown;
                            if (outcome != ProposalOutcome::kStored) next_proposal_time_ = context_.now + kIoRetryDelay;
                          });
}

}  // namespace coblob::protocol
