#pragma once

#include <optional>

#include "protocol/metadata/admission.h"

namespace coblob::protocol {

// Makes this incarnation the voter of its name once it is admitted, and keeps the state in its record current. It is
// the only writer of Context::can_confirm, has_joined and is_blank.
class Registration {
 public:
  // Loads the record log of saved_state.
  Registration(Context& context, MetadataSync& metadata, const SavedState& saved_state,
               const std::map<ShardId, Epoch>& log_epochs);
  Registration(const Registration&) = delete;
  Registration& operator=(const Registration&) = delete;

  void run_timers();
  // True if this node has started with a saved file or a disk log.
  bool has_saved_state() const { return !saved_incarnations_.empty(); }
  bool is_registered() const { return stored_state_.has_value(); }
  // Returns why this daemon cannot confirm entries yet, or an empty string if it only awaits answers.
  std::string describe_obstacle() const;

  void set_node_state(NodeState state);
  // Call it before set_node_state.
  void announce_restart() { own_record_.is_restarting = true; }
  // True once a stopped node may save its state and exit.
  bool is_stop_complete() const;
  bool has_proposed_record() const { return has_proposed_record_; }
  // Adds what the next incarnation needs beside the replicas.
  void complete_saved_state(SavedState& state) const;

 private:
  void load_saved_log(const SavedState& saved_state);
  void advance_registration();
  // Returns NodeRecord::has_lost_votes for a registration after the newest position.
  bool has_lost_votes(const std::optional<NodeRecord>& name_holder) const;
  // Sets NodeRecord::has_volatile_votes while the disk fails. Returns true if the log needs that change.
  bool update_volatile_votes();
  bool may_have_unloaded_file(const NodeRecord& name_holder) const;
  void adopt_predecessors(const Admission::Result& admitted);
  // One of the last three voters keeps its vote and its log, even without replicas.
  void propose_node_state();
  void propose_entry(Proposal proposal);
  // Runs after each change of the log.
  void follow_own_record();
  bool is_own_record_in_log() const;
  void join_cluster();
  // True if the cluster needs nothing more from this stopped node.
  bool is_stop_recorded() const;
  bool needs_entry_after_removal() const;

  Context& context_;
  MetadataSync& metadata_;
  const std::optional<LastRun> last_run_;  // nullopt if it is unreadable.
  LastRunWriter last_run_writer_{context_, last_run_.value_or(LastRun())};
  Admission admission_;
  const uint64_t saved_file_id_;
  const uint64_t saved_cluster_id_;
  std::vector<MetadataItem> saved_records_;  // Until the node joins.
  const NodeSet saved_incarnations_;         // The admission decides which of them count.
  const NodeSet rolled_back_incarnations_;
  bool is_saved_state_in_history_ = true;
  NodeRecord own_record_;
  bool has_proposed_record_ = false;
  RecordPositions followed_positions_;
  std::optional<NodeState> stored_state_;     // At the newest position of the log.
  std::optional<NodeState> effective_state_;  // At its effective position.
  // A copy of the flag in the log, because run_timers compares it in every batch.
  bool stored_has_volatile_votes_ = false;
  Time stop_time_ = kDistantFuture;
  bool is_departure_undecided_ = false;  // The state is kStopped, but the node may have to stay a voter.
  bool is_proposal_in_flight_ = false;
  Time next_proposal_time_ = kDistantPast;
  Time next_read_time_ = kDistantPast;
};

}  // namespace coblob::protocol
