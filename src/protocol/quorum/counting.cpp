#include "protocol/quorum/counting.h"

#include <algorithm>
#include <string_view>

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
ConfirmedIndexes find_proxy_indexes(const RecordLog& log, const ConfirmedIndexes& confirmed_indexes) {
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
      proxy_indexes[voter] =
          std::max({get_confirmed_index(proxy_indexes, voter), get_confirmed_index(confirmed_indexes, later->id),
                    get_confirmed_index(proxy_indexes, later->id)});
    }
    later_records[record->name].push_back(record);
  }
  return proxy_indexes;
}

}  // namespace

uint64_t find_quorum_index(const RecordLog& log, const ConfirmedIndexes& confirmed_indexes) {
  std::optional<ConfirmedIndexes> proxy_indexes;
  uint64_t quorum_index = log.get_effective_position().index;
  for (uint64_t index = quorum_index + 1; index <= log.get_newest_position().index; ++index) {
    const VoterSet& voters = log.get_deciding_voters(index);
    Tally tally{select_confirmers(confirmed_indexes, index)};
    if (!has_quorum(voters, tally)) {
      const NodeSet forced_voters = find_forced_voters(log, index);
      // Each daemon stands for at most one voter. This saves the search while a restarted cluster waits.
      if (2 * (tally.by_voter.size() + forced_voters.size()) <= voters.size()) break;
      if (!proxy_indexes) proxy_indexes = find_proxy_indexes(log, confirmed_indexes);
      tally.by_proxy = select_confirmers(*proxy_indexes, index) | forced_voters;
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
  return voters.get_nodes() - daemons - select_confirmers(find_proxy_indexes(log, indexes), index) -
         find_forced_voters(log, index);
}

}  // namespace coblob::protocol
