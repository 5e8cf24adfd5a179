// The components of this directory, with their messages and timers.
#pragma once

#include "protocol/persistence/flush_responder.h"

namespace coblob::protocol {

struct PersistenceSubsystem {
  PersistenceSubsystem(Context& context, Router& router, ShardTable& shard_table, const DiskLogContents& contents)
      : table(shard_table), log(context, table, contents), responder(context, router, table, log) {}

  void handle_message(NodeId sender, FlushRequest& message) { responder.handle_request(sender, message); }
  void handle_message(NodeId sender, FlushReport& message) {
    if (const OwnerHandle owner = table.activate_owner(message.shard))
      owner->get_flush_tracker().handle_report(sender, message);
  }

  void run_timers() {
    log.run_timers();
    responder.send_changed_reports();
  }

  ShardTable& table;
  DiskLog log;
  FlushResponder responder;
};

}  // namespace coblob::protocol
