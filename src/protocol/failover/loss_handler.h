#pragma once

#include <vector>

#include "coblob/result.h"
#include "protocol/failover/reconfigurator.h"
#include "protocol/metadata/metadata_sync.h"
#include "protocol/runtime/node_status.h"

namespace coblob::protocol {

// Returns the nodes that may have data of a shard without service, and that are silent or stopped.
std::vector<AwaitedNode> find_awaited_nodes(const Context& context);

// Carries out Node::accept_data_loss, the decision that a shard continues without its missing blobs.
class LossHandler {
 public:
  LossHandler(Context& context, Router& router, MetadataSync& metadata, Reconfigurator& reconfigurator)
      : context_(context), router_(router), metadata_(metadata), reconfigurator_(reconfigurator) {}

  Result<uint32_t> accept_data_loss();
  // Contacts awaited nodes, because a refused connection shows that a node has exited.
  void run_timers();

 private:
  Outcome check_record_log() const;
  // True once no node that has left the voters, and that may believe itself a holder of record, can serve a read.
  bool have_leases_ended(const ShardRecord& record) const;
  // Lets the owner salvage the shard (log_recovery.h). If no holder is left, resets it on other nodes.
  void accept_shard_loss(ShardId id, const ShardRecord& record);

  Context& context_;
  std::mt19937_64 random_ = context_.make_random_generator("loss_handler");
  Router& router_;
  MetadataSync& metadata_;
  Reconfigurator& reconfigurator_;
  Time next_probe_time_ = kDistantPast;
};

}  // namespace coblob::protocol
