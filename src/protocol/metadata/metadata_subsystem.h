// The components of this directory, with their messages and timers.
#pragma once

#include "protocol/metadata/cluster_creation.h"
#include "protocol/metadata/cluster_upgrade.h"
#include "protocol/metadata/etcd_repair.h"
#include "protocol/metadata/node_declaration.h"

namespace coblob::protocol {

// Unlike the other subsystems, it also gets messages before the node has joined.
struct MetadataSubsystem {
  MetadataSubsystem(Context& context, Router& router, const SavedState& saved_state,
                    const std::map<ShardId, Epoch>& log_epochs)
      : sync(context, router),
        upgrade(context, sync, saved_state),
        registration(context, sync, saved_state, log_epochs),
        creation(context, sync, registration),
        declaration(context, sync),
        repair(context, sync, saved_state.save_time) {}

  void handle_message(NodeId /*sender*/, RecordNotice& message) { sync.get_peers().handle_notice(message); }
  void handle_message(NodeId sender, RecordRequest& message) { sync.get_peers().handle_request(sender, message); }
  void handle_message(NodeId sender, RecordReply& message) {
    sync.get_peers().handle_reply(sender, std::move(message));
  }
  void handle_message(NodeId sender, SwapRequest& message) {
    sync.get_proposer().handle_request(sender, std::move(message));
  }
  void handle_message(NodeId sender, SwapReply& message) { sync.get_proposer().handle_reply(sender, message); }

  void run_timers() {
    registration.run_timers();
    sync.run_timers();
  }

  MetadataSync sync;
  ClusterUpgrade upgrade;
  Registration registration;
  ClusterCreation creation;
  NodeDeclaration declaration;
  EtcdRepair repair;
};

}  // namespace coblob::protocol
