#pragma once

#include <optional>

#include "protocol/format/saved_state.h"
#include "protocol/metadata/admission.h"
#include "protocol/metadata/metadata_sync.h"

namespace coblob::protocol {

// Writes this node's record once it is admitted, keeps its state current, and creates the cluster when enough nodes
// have registered.
class Registration {
 public:
  Registration(Context& context, MetadataSync& metadata, const SavedState& saved_state,
               std::map<ShardId, Epoch> log_epochs);

  void run_timers();
  void set_node_state(NodeState state) { own_record_.state = state; }
  // True if etcd has the present state of this node, or needs none because the node never tried to register.
  bool is_node_state_stored() const { return stored_state_ == own_record_.state || !has_proposed_record_; }
  bool has_proposed_record() const { return has_proposed_record_; }
  const MetadataItem& get_stored_item() const { return stored_item_; }
  // Adds what the next incarnation needs beside the replicas.
  void complete_saved_state(SavedState& state) const;

 private:
  void advance_registration();
  bool may_have_unloaded_file(const NodeRecord& name_holder) const;
  void record_displaced_holder();
  void adopt_predecessors();
  void propose_first_record();
  void store_node_state();
  void create_cluster();
  // Runs handle_result unless the outcome is unknown.
  MetadataSync::SwapCallback start_swap(std::function<void(const MetadataItem&)> handle_result);
  void swap_before_registration(MetadataItem proposal, std::function<void(const MetadataItem&)> handle_result);

  Context& context_;
  std::mt19937_64 random_ = context_.make_random_generator("registration");
  MetadataSync& metadata_;
  Admission admission_;
  std::optional<Admission::Result> admitted_;  // From the admission until the registration.
  const uint64_t saved_cluster_id_;
  std::vector<MetadataItem> saved_records_;  // Until the node joins.
  const NodeSet saved_incarnations_;         // The admission decides which of them count.
  NodeRecord own_record_;
  bool has_proposed_record_ = false;
  std::optional<NodeState> stored_state_;
  MetadataItem stored_item_;  // The last known value of this node's key.
  bool is_swap_in_flight_ = false;
  Time next_swap_time_ = kDistantPast;
};

}  // namespace coblob::protocol
