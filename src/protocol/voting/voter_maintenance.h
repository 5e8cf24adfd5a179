#pragma once

#include "protocol/quorum/expulsion_planner.h"
#include "protocol/voting/confirmation_collector.h"

namespace coblob::protocol {

// Keeps the voters close to the nodes that run. A root expels silent voters, and appends an empty entry after each
// change of the voters. An expelled node proposes its own readmission.
class VoterMaintenance {
 public:
  VoterMaintenance(Context& context, MetadataSync& sync, const LeaseTree& tree, ConfirmationCollector& collector)
      : context_(context), sync_(sync), tree_(tree), collector_(collector) {}

  // Reports that nodes have answered this node.
  void record_answer(const NodeSet& nodes) { planner_.end_silence(nodes); }
  // Call it in each tick of a node that has joined.
  void run_timers();
  // Call it after each event.
  void request_readmission();

 private:
  void expel_silent_voters(const VoterSet& voters);
  void record_effect();
  bool can_propose() const { return !is_proposing_ && context_.now >= min_proposal_time_; }
  void propose_entry(EntryKind kind, std::vector<RecordChange> changes);

  Context& context_;
  MetadataSync& sync_;
  const LeaseTree& tree_;
  ConfirmationCollector& collector_;
  ExpulsionPlanner planner_;
  NodeSet probed_voters_;  // In their present silence.
  std::optional<Time> unrecorded_effect_time_;
  uint64_t unrecorded_index_ = 0;
  std::optional<Time> expulsion_time_;  // When this node adopted its own.
  bool is_proposing_ = false;
  Time min_proposal_time_ = kDistantPast;
};

}  // namespace coblob::protocol
