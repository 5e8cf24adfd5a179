#include "protocol/quorum/confirmations.h"

#include <algorithm>

#include "protocol/quorum/counting.h"

namespace coblob::protocol {
namespace {

// Other roots may be ahead of the one that summarizes, and each has brought most nodes to one position.
constexpr size_t kMaxUnknownPositionCount = 3;

}  // namespace

void merge_confirmations(std::vector<Confirmation>& target, const std::vector<Confirmation>& source) {
  for (const Confirmation& confirmation : source) {
    const auto found = std::ranges::find(target, confirmation.position, &Confirmation::position);
    if (found != target.end()) {
      found->nodes |= confirmation.nodes;
    } else {
      target.push_back(confirmation);
    }
  }
}

std::vector<Confirmation> summarize_grants(const RecordLog& log, std::vector<Confirmation> confirmations) {
  Confirmation known;
  std::erase_if(confirmations, [&](const Confirmation& confirmation) {
    if (!log.contains(confirmation.position)) return false;
    if (confirmation.position.index > known.position.index) known.position = confirmation.position;
    known.nodes |= confirmation.nodes;
    return true;
  });
  std::ranges::stable_sort(confirmations, std::greater(), [](const Confirmation& other) { return other.nodes.size(); });
  confirmations.resize(std::min(confirmations.size(), kMaxUnknownPositionCount));
  if (!known.nodes.empty()) confirmations.push_back(std::move(known));
  return confirmations;
}

void ConfirmationTally::record_confirmations(const std::vector<Confirmation>& confirmations) {
  for (const auto& [position, nodes] : confirmations) {
    if (position.index <= log_.get_effective_position().index || log_.contradicts(position)) continue;
    NodeSet& known_nodes = nodes_by_position_[{position.index, position.id}];
    if (known_nodes.contains_all(nodes)) continue;
    known_nodes |= nodes;
    has_new_confirmations_ = true;
  }
  // The nodes report again in each lease cycle.
  while (nodes_by_position_.size() > kRetainedEntryCount) nodes_by_position_.erase(std::prev(nodes_by_position_.end()));
}

std::optional<RecordPosition> ConfirmationTally::find_confirmed_position() {
  const bool has_log_changed = std::exchange(counted_positions_, log_.get_positions()) != log_.get_positions();
  if (!std::exchange(has_new_confirmations_, false) && !has_log_changed) return std::nullopt;
  const uint64_t effective_index = log_.get_effective_position().index;
  nodes_by_position_.erase(nodes_by_position_.begin(), nodes_by_position_.lower_bound({effective_index + 1, 0}));

  ConfirmedIndexes indexes;
  for (const auto& [key, nodes] : nodes_by_position_) {
    if (!log_.contains({key.first, key.second})) continue;
    for (const NodeId node : nodes.to_vector()) indexes[node] = key.first;
  }
  const uint64_t index = find_quorum_index(log_, indexes);
  return index > effective_index ? std::optional(log_.find_entry(index)->position) : std::nullopt;
}

}  // namespace coblob::protocol
