#include "protocol/metadata/repair_check.h"

#include <absl/strings/escaping.h>

#include "protocol/format/record_format.h"
#include "protocol/quorum/newest_records.h"

namespace coblob::protocol {
namespace {

// A daemon drops the registrations of a cluster that was never created, and copies a log that has trimmed its own.
bool can_follow(const RecordLog& log, const Greeting& greeting, const RecordPosition& position) {
  return greeting.cluster_id == 0 || position.index < log.get_first_index() || log.contains(position);
}

// What the daemons would do for each incarnation that is a voter at the effective position or later.
struct Forecast {
  Tally tally;
  NodeSet blank_voters;
  NodeSet diverged_voters;
};

// True if the daemon of greeting would register with NodeRecord::has_lost_votes, whatever its saved file holds.
bool inherits_lost_votes(const RecordLog& log, const Greeting& greeting) {
  const std::string key = get_node_key(greeting.node_name);
  const std::optional<NodeRecord> newest = decode_node_record({key, log.get_newest_value(key)});
  const std::optional<NodeRecord> effective = decode_node_record({key, log.get_effective_value(key)});
  if (!newest) return false;
  const bool may_have_taken_effect = (effective && effective->id == newest->id) ||
                                     greeting.positions.effective.index > log.get_effective_position().index;
  return newest->has_volatile_votes || (newest->has_lost_votes && !may_have_taken_effect);
}

Forecast make_forecast(const RecordLog& log, const std::vector<SurveyedDaemon>& daemons, const RepairOptions& options) {
  std::multimap<std::string, const SurveyedDaemon*> daemons_by_name;
  for (const SurveyedDaemon& daemon : daemons) daemons_by_name.emplace(daemon.greeting.node_name, &daemon);
  const NodeSet voters = log.get_recent_voters();
  Forecast forecast;
  for (const NodeId id : voters.to_vector()) {
    const NodeRecord& voter = *log.find_node(id);
    if (std::ranges::count(options.absent_names, voter.name) != 0) forecast.tally.by_proxy.insert(id);
    for (auto [next, end] = daemons_by_name.equal_range(voter.name); next != end; ++next) {
      const auto& [address, greeting] = *next->second;
      const NodeRecord* record = log.find_node(greeting.node_id);
      const bool is_registered = record != nullptr && record->token == greeting.token;
      const bool lacks_votes = is_registered ? is_successor(*record, voter) && record->has_lost_votes
                                             : !greeting.is_blank && inherits_lost_votes(log, greeting);
      if (!can_follow(log, greeting, greeting.positions.newest)) {
        forecast.diverged_voters.insert(id);
      } else if (greeting.token == voter.token) {
        forecast.tally.by_voter.insert(id);
      } else if (lacks_votes && !options.is_forced) {
        forecast.tally.by_successor_without_votes.insert(id);
        forecast.blank_voters.insert(id);
      } else if (is_registered ? is_successor(*record, voter) : !greeting.is_blank) {
        forecast.tally.by_proxy.insert(id);
      } else if (!is_registered && address == voter.address) {
        (options.is_forced ? forecast.tally.by_proxy : forecast.blank_voters).insert(id);
      }
    }
  }
  return forecast;
}

// Returns the oldest voters of a pending entry or of the next one that lack a quorum, or null. Adds the voters for
// which an operator has confirmed all of their entries to tally.
const VoterSet* find_voters_without_quorum(const RecordLog& log, Tally& tally) {
  const VoterSet* oldest_voters = nullptr;
  Tally running_tally = tally;
  const VoterSet& newest_voters = log.get_voters_after(log.get_newest_position().index);
  if (!has_quorum(newest_voters, tally)) oldest_voters = &newest_voters;
  for (uint64_t index = log.get_newest_position().index; index > log.get_effective_position().index; --index) {
    running_tally.by_proxy |= NodeSet(log.find_entry(index)->forced_voters);
    if (has_quorum(log.get_deciding_voters(index), running_tally)) continue;
    oldest_voters = &log.get_deciding_voters(index);
    tally = running_tally;
  }
  return oldest_voters;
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
  auto [tally, blank_voters, diverged_voters] = make_forecast(log, daemons, options);
  const VoterSet* voters = find_voters_without_quorum(log, tally);
  const bool is_confirmed = voters == nullptr;
  if (const std::string name = find_longer_log(log, daemons, !is_confirmed || options.is_forced); !name.empty())
    return absl::StrCat("node '", absl::CHexEscape(name), "' has a longer record log; run `coblob repair-etcd` there");
  if (log.get_cluster_id() == 0 || log.get_newest_position().index == 0) {
    return "this node has no record log; run `coblob repair-etcd` on a node that is serving or has loaded a saved file";
  }
  if (is_confirmed) return "";

  const NodeSet missing_voters = voters->get_nodes() - tally.by_voter - tally.by_proxy;
  std::string text = absl::StrCat("a repair needs a majority of the ", voters->size(),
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
