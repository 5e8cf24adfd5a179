// The components of this directory, with their messages and timers.
#pragma once

#include "protocol/voting/confirmation_responder.h"
#include "protocol/voting/departed_node_cleaner.h"
#include "protocol/voting/voter_maintenance.h"

namespace coblob::protocol {

// It also gets messages before the node has joined.
struct VotingSubsystem {
  void handle_message(NodeId sender, CollectionRequest& message) {
    collector.handle_collection_request(sender, message);
  }
  void handle_message(NodeId sender, ConfirmationRequest& message) {
    if (message.collector == context.config.id) return;
    responder.handle_request(sender, message);
    collector.record_request(message);
  }
  void handle_message(NodeId /*sender*/, ConfirmationReply& message) {
    if (message.collector != context.config.id) return responder.handle_reply(message);
    collector.handle_reply(message);
    for (const Confirmation& confirmation : message.confirmations) maintenance.record_answer(confirmation.nodes);
  }

  // Call it after each event, and the run_timers of maintenance and cleaner in each tick.
  void run_timers() {
    collector.run_timers();
    responder.run_timers();
    maintenance.request_readmission();
  }
  Time get_next_timer_time() const {
    return std::min(collector.get_next_timer_time(), responder.get_next_timer_time());
  }

  Context& context;
  Router& router;
  MetadataSync& sync;
  const LeaseTree& tree;

  ConfirmationCollector collector{context, router, sync, tree};
  ConfirmationResponder responder{context, router, sync};
  VoterMaintenance maintenance{context, sync, tree, collector};
  DepartedNodeCleaner cleaner{context, sync, tree};
};

}  // namespace coblob::protocol
