#pragma once

#include "coblob/result.h"
#include "protocol/metadata/address_survey.h"
#include "protocol/runtime/admin_command.h"

namespace coblob::protocol {

// Carries out Node::declare_destroyed.
class NodeDeclaration {
 public:
  NodeDeclaration(Context& context, MetadataSync& metadata) : context_(context), metadata_(metadata) {}

  // missing_voters only appear in the progress text.
  Result<CommandProgress> poll_command(const std::vector<std::string>& names, bool is_forced,
                                       const NodeSet& missing_voters);

 private:
  // Starts to probe the nodes about which the lease trees know nothing, or for which the operator confirms.
  void start_survey();
  Result<CommandProgress> advance_command(const NodeSet& missing_voters);
  // Returns the newest incarnations of names_ that answer. Fails if one of them has no earlier one to declare.
  Result<NodeSet> find_running_nodes(const ClusterMap& newest_map) const;
  void propose_declaration(const std::vector<RecordChange>& changes, const NodeSet& forced_voters);

  Context& context_;
  MetadataSync& metadata_;
  AddressSurvey survey_{context_};
  std::vector<std::string> names_;
  bool is_forced_ = false;
  NodeSet
      successors_without_votes_;  // With one of names_. They keep running, and the command is for their predecessors.
  Time last_poll_time_ = kDistantPast;
  bool is_proposal_in_flight_ = false;
  bool has_proposal_failed_ = false;
  Time next_proposal_time_ = kDistantPast;
};

}  // namespace coblob::protocol
