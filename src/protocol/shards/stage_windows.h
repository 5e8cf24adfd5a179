#pragma once

#include <absl/container/inlined_vector.h>

#include <map>

#include "protocol/common/node_set.h"
#include "protocol/format/records.h"

namespace coblob::protocol {

// Limits the large values that an owner copies at once. The members pull a value in a chain, so its stage is *blocked*
// by the first of them that lacks it. A stage that a backup blocks counts only against the shards of that backup.
class StageWindows {
 public:
  // The number of stages for each backup that shares its staging memory with too many other owners.
  using Limits = std::map<NodeId, double>;

  StageWindows(NodeId owner, uint64_t staging_bytes, const Limits& limits)
      : owner_(owner), staging_bytes_(staging_bytes), limits_(limits) {}

  // Returns the limit for a backup that has refused one of the stages, or 0 if the others do not wait for it.
  size_t find_reduced_limit(NodeId backup) const;
  // Reports that backup has received a value.
  static void raise_limit(Limits& limits, NodeId backup);

  // chain starts with the owner.
  void add_stage(const std::vector<NodeId>& chain, NodeId blocking_member, uint64_t value_size);
  // Returns a member of record that has no room for another stage, or kNoNode.
  NodeId find_full_member(const ShardRecord& record) const;

 private:
  struct Window {
    NodeId backup = kNoNode;
    uint64_t blocked_cost = 0;  // Of the stages that the backup blocks.
    uint64_t total_cost = 0;    // Also of those that the owner blocks, which will reach the backup next.
    uint64_t total_bytes = 0;
    size_t stage_count = 0;  // Whichever member blocks them.
  };

  NodeId owner_;
  uint64_t staging_bytes_;
  const Limits& limits_;
  size_t owner_stage_count_ = 0;
  absl::InlinedVector<Window, 16> windows_;
};

}  // namespace coblob::protocol
