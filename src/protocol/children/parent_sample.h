#pragma once

#include <array>

#include "protocol/format/child_messages.h"
#include "protocol/format/heartbeat_messages.h"

namespace coblob::protocol {

// The load of other parents, from the last heartbeats that this node has received. Weak nodes are not recorded.
class ParentSample {
 public:
  void record_load(NodeId node, const ParentLoad& load) {
    entries_[recorded_count_++ % entries_.size()] = {node, load};
  }

  // True if a node with load answers so much later than the median one that its children would delay hot writes: its
  // delay counts twice in their round trip.
  bool is_slow(const ParentLoad& load) const { return load.round_trip > get_max_round_trip(); }
  // Returns the median over the nodes that are not slow, or 0.
  uint32_t get_typical_child_count() const;
  std::vector<NodeId> find_nodes_with_room() const;

 private:
  struct Entry {
    NodeId node = kNoNode;
    ParentLoad load;
  };

  std::span<const Entry> get_entries() const { return {entries_.data(), std::min(recorded_count_, entries_.size())}; }
  uint32_t get_max_round_trip() const;

  std::array<Entry, 32> entries_;
  size_t recorded_count_ = 0;
};

}  // namespace coblob::protocol
