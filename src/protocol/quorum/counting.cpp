#include "protocol/quorum/counting.h"

#include <algorithm>
#include <string_view>

#include "protocol/quorum/newest_records.h"

namespace coblob::protocol {
namespace {

uint64_t get_confirmed_index(const ConfirmedIndexes& indexes, NodeId node) {
  const auto found = indexes.find(node);
  return found != indexes.end() ? found->second : 0;
}

NodeSet select_confirmers(const ConfirmedIndexes& indexes, uint64_t entry_index) {
  NodeSet nodes;
  for (const auto& [node, index] : indexes) {
    if (index >= entry_index) nodes.insert(node);
  }
  return nodes;
}

ConfirmedIndexes make_equal_indexes(const NodeSet& nodes, uint64_t index) {
  ConfirmedIndexes indexes;
  for (const NodeId node : nodes.to_vector()) indexes.emplace_hint(indexes.end(), node, index);
  return indexes;
}

// Returns the voters for which an operator has confirmed the entry with first_index.
NodeSet find_forced_voters(const RecordLog& log, uint64_t first_index) {
  NodeSet voters;
  for (uint64_t index = first_index; index <= log.get_newest_position().index; ++index) {
    for (const NodeId voter : log.find_entry(index)->forced_voters) voters.insert(voter);
  }
  return voters;
}

// Returns, for each voter, the last index that a successor has confirmed in its stead.
ConfirmedIndexes find_proxy_indexes(const RecordLog& log, const ConfirmedIndexes& confirmed_indexes,
                                    bool requires_votes) {
  const NodeSet voters = log.get_recent_voters();
  std::vector<NodeId> newest_first = voters.to_vector();
  std::ranges::reverse(newest_first);

  ConfirmedIndexes proxy_indexes;
  std::map<std::string_view, std::vector<const NodeRecord*>> later_records;
  for (const NodeId voter : newest_first) {
    const NodeRecord* record = log.find_node(voter);
    if (record == nullptr) continue;
    // A successor's registration proves that the voter has stopped, also for the successors of that one.
    for (const NodeRecord* later : later_records[record->name]) {
      if (!is_successor(*later, *record)) continue;
      if (requires_votes && later->has_lost_votes) continue;
      proxy_indexes[voter] =
          std::max({get_confirmed_index(proxy_indexes, voter), get_confirmed_index(confirmed_indexes, later->id),
                    get_confirmed_index(proxy_indexes, later->id)});
    }
    later_records[record->name].push_back(record);
  }
  return proxy_indexes;
}

// Counts the confirmations of successors and operators.
class ProxyCounter {
 public:
  ProxyCounter(const RecordLog& log, const ConfirmedIndexes& confirmed_indexes)
      : log_(log),
        informed_indexes_(find_proxy_indexes(log, confirmed_indexes, /*requires_votes=*/true)),
        all_indexes_(find_proxy_indexes(log, confirmed_indexes, /*requires_votes=*/false)) {
    for (uint64_t index = log.get_effective_position().index + 1; index <= log.get_newest_position().index; ++index) {
      if (is_forced_repair(*log.find_entry(index))) forced_repair_index_ = index;
    }
  }

  void add_proxies(uint64_t index, Tally& tally) const {
    // A forced repair gives up all that other branches have stored.
    const ConfirmedIndexes& indexes = index <= forced_repair_index_ ? all_indexes_ : informed_indexes_;
    tally.by_proxy = select_confirmers(indexes, index) | find_forced_voters(log_, index);
    tally.by_successor_without_votes = select_confirmers(all_indexes_, index);
  }

 private:
  const RecordLog& log_;
  ConfirmedIndexes informed_indexes_;
  ConfirmedIndexes all_indexes_;
  uint64_t forced_repair_index_ = 0;
};

}  // namespace

uint64_t find_quorum_index(const RecordLog& log, const ConfirmedIndexes& confirmed_indexes) {
  std::optional<ProxyCounter> proxy_counter;
  uint64_t quorum_index = log.get_effective_position().index;
  for (uint64_t index = quorum_index + 1; index <= log.get_newest_position().index; ++index) {
    const VoterSet& voters = log.get_deciding_voters(index);
    Tally tally{select_confirmers(confirmed_indexes, index)};
    if (!has_quorum(voters, tally)) {
      const NodeSet forced_voters = find_forced_voters(log, index);
      // Each daemon stands for at most one voter. This saves the search while a restarted cluster waits.
      if (2 * (tally.by_voter.size() + forced_voters.size()) <= voters.size()) break;
      if (!proxy_counter) proxy_counter.emplace(log, confirmed_indexes);
      proxy_counter->add_proxies(index, tally);
      if (!has_quorum(voters, tally)) break;
    }
    // The registrations before the creation take effect only with it, because another creation has other voters.
    if (log.get_voters_after(index).size() != 0 || log.get_voters_after(index - 1).size() != 0) quorum_index = index;
  }
  return quorum_index;
}

bool has_quorum(const RecordLog& log, uint64_t index, const NodeSet& holders) {
  return find_quorum_index(log, make_equal_indexes(holders, index)) >= index;
}

NodeSet find_missing_voters(const RecordLog& log, const NodeSet& daemons) {
  const uint64_t newest_index = log.get_newest_position().index;
  if (!log.has_pending_entries()) return log.get_voters_after(newest_index).get_nodes() - daemons;
  const ConfirmedIndexes indexes = make_equal_indexes(daemons, newest_index + 1);
  const uint64_t index = find_quorum_index(log, indexes) + 1;
  const VoterSet& voters = index <= newest_index ? log.get_deciding_voters(index) : log.get_voters_after(newest_index);
  Tally tally{daemons};
  ProxyCounter(log, indexes).add_proxies(index, tally);
  const NodeSet uninformed_voters = voters.get_nodes() - daemons - tally.by_proxy;
  const NodeSet silent_voters = uninformed_voters - tally.by_successor_without_votes;
  const bool lacks_votes = !voters.is_majority(voters.get_nodes() - (uninformed_voters - silent_voters));
  return lacks_votes ? uninformed_voters : silent_voters;
}

}  // namespace coblob::protocol
