#pragma once

#include <functional>

#include "protocol/format/record_entry.h"

namespace coblob::protocol {

// A request to append an entry. It makes all of its changes or none.
struct Proposal {
  EntryKind kind = EntryKind::kEmpty;
  std::vector<RecordChange> changes;  // At most kMaxChangesPerEntry. See RecordLog::make_change.
  std::vector<NodeId> forced_voters;
  // The entry must directly follow the position that is the newest now. Any other entry causes a conflict.
  bool is_exclusive = false;
  // Further conditions on keys of etcd. A proposal that has any is not passed to a peer.
  std::vector<MetadataComparison> comparisons;
  bool awaits_effect = true;  // Otherwise it completes once the node's log holds the entry.
  // If set, this peer gets the first attempt, so that the proposals of many nodes share an entry.
  NodeId batching_peer = kNoNode;
  // The attempt passes through this node, so that those of many nodes share a packet. Optional.
  NodeId relay = kNoNode;
};

enum class ProposalOutcome : uint8_t {
  kStored,    // The log holds an entry with the changes, which has taken effect if Proposal::awaits_effect.
  kConflict,  // The log holds another value of a record, or Proposal::is_exclusive has failed.
  kRefused,   // One of Proposal::comparisons does not hold.
  kUnknown,   // etcd did not answer or lacks this node's position. The entry may still be stored and take effect.
};

// Runs in a later call of MetadataSync::run_timers, and may propose again.
using ProposalCallback = std::function<void(ProposalOutcome)>;

}  // namespace coblob::protocol
