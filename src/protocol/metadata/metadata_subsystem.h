// The components of this directory, with their messages and timers.
#pragma once

#include "protocol/metadata/registration.h"

namespace coblob::protocol {

// Unlike the other subsystems, it also gets messages before the node has joined.
struct MetadataSubsystem {
  MetadataSubsystem(Context& context, Router& router, const SavedState& saved_state,
                    std::map<ShardId, Epoch> log_epochs)
      : sync(context, router), registration(context, sync, saved_state, std::move(log_epochs)) {}

  void handle_message(NodeId /*sender*/, RecordNotice& message) { sync.get_reader().request_index(message.etcd_index); }
  void handle_message(NodeId sender, RecordRequest& message) { sync.get_peers().handle_request(sender, message); }
  void handle_message(NodeId sender, RecordReply& message) {
    sync.get_peers().handle_reply(sender, std::move(message));
  }
  void handle_message(NodeId sender, SwapRequest& message) {
    sync.get_proposer().handle_request(sender, std::move(message));
  }
  void handle_message(NodeId sender, SwapReply& /*message*/) { sync.get_proposer().handle_reply(sender); }

  void run_timers() {
    registration.run_timers();
    sync.run_timers();
  }

  MetadataSync sync;
  Registration registration;
};

}  // namespace coblob::protocol
