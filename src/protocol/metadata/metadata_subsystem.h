// The components of this directory, with their messages and timers.
#pragma once

#include "protocol/metadata/registration.h"

namespace coblob::protocol {

// Unlike the other subsystems, it also gets messages before the node has joined.
struct MetadataSubsystem {
  MetadataSubsystem(Context& context, Router& router, const SavedState& saved_state,
                    std::map<ShardId, Epoch> log_epochs)
      : sync(context, router), registration(context, sync, saved_state, std::move(log_epochs)) {}

  void handle_message(NodeId sender, MetadataRequest& message) { sync.handle_request(sender, message); }
  void handle_message(NodeId /*sender*/, MetadataReply& message) { sync.handle_reply(std::move(message)); }
  // Its only field is sender_revision, which the dispatcher records for all messages.
  void handle_message(NodeId /*sender*/, RevisionNotice& /*message*/) {}

  void run_timers() {
    registration.run_timers();
    sync.run_timers();
  }

  MetadataSync sync;
  Registration registration;
};

}  // namespace coblob::protocol
