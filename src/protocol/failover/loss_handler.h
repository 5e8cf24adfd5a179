#pragma once

#include <set>
#include <string>
#include <vector>

#include "coblob/result.h"
#include "protocol/failover/reconfigurator.h"
#include "protocol/metadata/metadata_sync.h"
#include "protocol/runtime/node_status.h"

namespace coblob::protocol {

// Returns the nodes that may have data of a shard without service, and that are silent or stopped.
std::vector<AwaitedNode> find_awaited_nodes(const Context& context);

// Carries out the decisions that only an operator can make: that a silent node is destroyed, and that a shard continues
// without its missing blobs. See Node for the two methods.
class LossHandler {
 public:
  LossHandler(Context& context, Router& router, MetadataSync& metadata, Reconfigurator& reconfigurator)
      : context_(context), router_(router), metadata_(metadata), reconfigurator_(reconfigurator) {}

  Result<uint32_t> declare_destroyed(const std::vector<std::string>& names);
  Result<uint32_t> accept_data_loss();
  // Contacts awaited nodes, because a refused connection shows that a node has exited.
  void run_timers();

 private:
  Outcome check_etcd() const;
  // Returns the incarnations with name that are not known to be empty or destroyed.
  std::vector<NodeRecord> find_undeclared_incarnations(const std::string& name) const;
  // Lets the owner salvage the shard (log_recovery.h). If no holder is left, resets it on other nodes.
  void accept_shard_loss(ShardId id, const ShardRecord& record);

  Context& context_;
  std::mt19937_64 random_ = context_.make_random_generator("loss_handler");
  Router& router_;
  MetadataSync& metadata_;
  Reconfigurator& reconfigurator_;
  std::set<NodeId> pending_declarations_;
  Time next_probe_time_ = kDistantPast;
};

}  // namespace coblob::protocol
