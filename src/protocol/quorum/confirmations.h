// How confirmations are merged on their way through a tree, and counted at its root.
#pragma once

#include "protocol/format/confirmation_messages.h"
#include "protocol/quorum/record_log.h"

namespace coblob::protocol {

// Keeps every position. An earlier one would grant a quorum lease wrongly, and a later one would confirm wrongly.
void merge_confirmations(std::vector<Confirmation>& target, const std::vector<Confirmation>& source);

// Returns a short form that is valid only for QuorumLease::record_grants: the positions that log contains become their
// newest one, and of the others only the few with the most nodes remain.
std::vector<Confirmation> summarize_grants(const RecordLog& log, std::vector<Confirmation> confirmations);

// Collects the confirmations of pending entries. They never expire: a node leaves a branch only if that can no longer
// take effect.
class ConfirmationTally {
 public:
  explicit ConfirmationTally(const RecordLog& log) : log_(log) {}

  void record_confirmations(const std::vector<Confirmation>& confirmations);
  // Returns the last entry that has a quorum, as have all before it. Returns nullopt if that is no pending entry, or if
  // neither the confirmations nor the log have changed since the previous call.
  std::optional<RecordPosition> find_confirmed_position();

 private:
  using Key = std::pair<uint64_t, uint64_t>;  // The index and the ID of a position.

  const RecordLog& log_;
  std::map<Key, NodeSet> nodes_by_position_;  // Also the positions that the log may contain later.
  bool has_new_confirmations_ = false;
  RecordPositions counted_positions_;
};

}  // namespace coblob::protocol
