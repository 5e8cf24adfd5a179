#pragma once

#include "coblob/result.h"
#include "protocol/metadata/registration.h"
#include "protocol/runtime/admin_command.h"

namespace coblob::protocol {

// Carries out Node::create_cluster, the only writer of a new cluster record. Nodes without files cannot tell a first
// start from the loss of etcd, so none creates a cluster by itself.
class ClusterCreation {
 public:
  ClusterCreation(Context& context, MetadataSync& metadata, const Registration& registration)
      : context_(context), metadata_(metadata), registration_(registration) {}

  Result<CommandProgress> poll_command();

 private:
  void propose_cluster();

  Context& context_;
  std::mt19937_64 random_ = context_.make_random_generator("cluster_creation");
  MetadataSync& metadata_;
  const Registration& registration_;
  bool is_proposal_in_flight_ = false;
  bool has_proposed_cluster_ = false;
  Time next_attempt_time_ = kDistantPast;
};

// Says how many nodes have registered for a new cluster.
std::string describe_registrations(const Context& context);

}  // namespace coblob::protocol
