#pragma once

#include <algorithm>
#include <set>

#include "protocol/detector/failure_detector.h"

namespace coblob::protocol {

// What is known about the replica of a node that a shard record names.
enum class HolderState : uint8_t {
  kResponsive,
  kSilent,   // Paused, cut off or destroyed.
  kExited,   // Its port refuses connections. It may have saved its replicas without reaching etcd.
  kSaved,    // On the disk of a node that does not run.
  kDrained,  // It stopped without a replica, which proves that the memberships that name it committed nothing.
  kGone,     // It restarted at its address without its saved file, or an operator declared it destroyed.
};

const char* get_holder_state_name(HolderState state);

struct ShardFaultCounts {
  uint32_t under_replicated_count = 0;
  uint32_t lost_count = 0;
  uint32_t read_only_count = 0;
};

// Decides which holders of a shard's data can still return.
class HolderStates {
 public:
  HolderStates(const ClusterMap& map, const FailureDetector& detector) : map_(map), detector_(detector) {}

  // The only decision that a holder is gone. kDrained and kGone follow from records in etcd, never from the detector.
  HolderState get_holder_state(NodeId holder) const;
  bool may_have_data(NodeId holder) const { return get_holder_state(holder) < HolderState::kDrained; }
  // Returns the holders that may have data, or the successors that have loaded it.
  NodeSet get_possible_sources(const ShardRecord& record) const;
  // Returns those of nodes that are in state.
  NodeSet select_holders(const std::vector<NodeId>& nodes, HolderState state) const;
  // True if the members can never again obtain an ownership lease from each other, and so serve no read.
  // Declarations alone count only if is_loss_accepted.
  bool has_membership_ended(const Membership& membership, bool is_loss_accepted) const;

  // True if a responsive node has been a member since the shard was last fully replicated, and so has all its data.
  bool has_original_member(const ShardRecord& record) const;
  bool is_under_replicated(const ShardRecord& record) const {
    return !record.is_fully_replicated() || !std::ranges::all_of(record.members, [this](const ShardMember& member) {
      return detector_.is_responsive(member.node);
    });
  }
  // True if no holder is left to take over. Otherwise the owner asks them all, and sets ShardRecord::is_lost.
  bool is_orphaned(const ShardRecord& record) const {
    return !may_have_data(record.get_owner()) && get_possible_sources(record).empty() && !may_be_superseded(record);
  }
  bool is_lost(const ShardRecord& record) const { return record.is_lost || is_orphaned(record); }

  // False proves, without a visit of the shards, that all of count_faults are 0.
  bool may_have_faults() const;
  ShardFaultCounts count_faults() const;

  void set_record_readable(ShardId shard, bool is_readable);
  // The newest record of these shards in etcd is unreadable, so the map may have an earlier one.
  const std::set<ShardId>& get_unreadable_shards() const { return unreadable_shards_; }

 private:
  bool may_be_superseded(const ShardRecord& record) const;

  const ClusterMap& map_;
  const FailureDetector& detector_;
  std::set<ShardId> unreadable_shards_;
};

}  // namespace coblob::protocol
