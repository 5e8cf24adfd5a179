#include "protocol/metadata/repair_check.h"

#include <absl/strings/escaping.h>

#include "protocol/quorum/newest_records.h"

namespace coblob::protocol {
namespace {

// A daemon drops the registrations of a cluster that was never created, and copies a log that has trimmed its own.
bool can_follow(const RecordLog& log, const Greeting& greeting, const RecordPosition& position) {
  return greeting.cluster_id == 0 || position.index < log.get_first_index() || log.contains(position);
}

}  // namespace

std::string find_longer_log(const RecordLog& log, const std::vector<SurveyedDaemon>& daemons, bool accepts_pending) {
  const RecordPositions& own = log.get_positions();
  const Greeting* longest = nullptr;
  const auto get_rank = [](const Greeting& greeting) {
    return std::pair(greeting.positions.newest.index, greeting.positions.effective.index);
  };
  for (const auto& [address, greeting] : daemons) {
    const auto& [effective, newest] = greeting.positions;
    const bool has_more_effect = effective.index > own.effective.index && !can_follow(log, greeting, effective);
    // A branch that lacks an effective entry of this log cannot take effect, however long it is.
    const bool has_more_entries = greeting.cluster_id != 0 && newest.index > own.newest.index &&
                                  (!greeting.is_blank || effective.index >= own.effective.index);
    if ((has_more_effect || (accepts_pending && has_more_entries)) &&
        (longest == nullptr || get_rank(greeting) > get_rank(*longest))) {
      longest = &greeting;
    }
  }
  return longest != nullptr ? longest->node_name : "";
}

std::string find_repair_obstacle(const RecordLog& log, const std::vector<SurveyedDaemon>& daemons,
                                 const RepairOptions& options) {
  std::multimap<std::string, const SurveyedDaemon*> daemons_by_name;
  for (const SurveyedDaemon& daemon : daemons) daemons_by_name.emplace(daemon.greeting.node_name, &daemon);
  const VoterSet& voters = log.get_voters_after(log.get_newest_position().index);
  Tally tally;
  NodeSet blank_voters;
  NodeSet diverged_voters;
  for (const NodeId id : voters.get_nodes().to_vector()) {
    const NodeRecord& voter = *log.find_node(id);
    if (std::ranges::count(options.absent_names, voter.name) != 0) tally.by_proxy.insert(id);
    for (auto [next, end] = daemons_by_name.equal_range(voter.name); next != end; ++next) {
      const auto& [address, greeting] = *next->second;
      if (!can_follow(log, greeting, greeting.positions.newest)) {
        diverged_voters.insert(id);
      } else if (greeting.token == voter.token) {
        tally.by_voter.insert(id);
      } else if (!greeting.is_blank || (options.is_forced && address == voter.address)) {
        tally.by_proxy.insert(id);
      } else if (address == voter.address) {
        blank_voters.insert(id);
      }
    }
  }
  const bool is_confirmed = has_quorum(voters, tally);
  if (const std::string name = find_longer_log(log, daemons, !is_confirmed || options.is_forced); !name.empty())
    return absl::StrCat("node '", absl::CHexEscape(name), "' has a longer record log; run `coblob repair-etcd` there");
  if (log.get_cluster_id() == 0 || log.get_newest_position().index == 0) {
    return "neither this node nor one that answers has a record log. Start a node that has a saved file, and run "
           "`coblob repair-etcd` there";
  }
  if (is_confirmed) return "";

  const NodeSet missing_voters = voters.get_nodes() - tally.by_voter - tally.by_proxy;
  std::string text = absl::StrCat("a repair needs a majority of the ", voters.size(),
                                  " voters to be running, or over three quarters of them to have their record logs.");
  const auto append_names = [&](const char* label, const NodeSet& nodes) {
    if (!nodes.empty()) absl::StrAppend(&text, " ", label, ": ", format_node_names(get_node_names(log, nodes)), ".");
  };
  append_names("Not answering", missing_voters - blank_voters - diverged_voters);
  append_names("Without a log", missing_voters & blank_voters);
  append_names("On another branch", missing_voters & diverged_voters);
  return text +
         " Start those that do not answer. Otherwise stop those on another branch, and run `coblob repair-etcd --force "
         "NAME...` with the voters that do not run; every shard then answers data_lost until `coblob accept-data-loss`";
}

}  // namespace coblob::protocol
