// The components of this directory, with their messages and timers.
#pragma once

#include "protocol/persistence/flush_responder.h"

namespace coblob::protocol {

struct PersistenceSubsystem {
  PersistenceSubsystem(Context& node_context, Router& router, ShardTable& shard_table, const DiskLogContents& contents)
      : context(node_context),
        table(shard_table),
        log(context, table, contents),
        responder(context, router, table, log) {}

  void handle_message(NodeId sender, FlushRequest& message) { responder.handle_request(sender, message); }
  void handle_message(NodeId sender, FlushReport& message) {
    if (const OwnerHandle owner = table.activate_owner(message.shard))
      owner->get_flush_tracker().handle_report(sender, message);
  }

  void run_timers() {
    log.run_timers();
    responder.send_changed_reports();
    responder.send_checkpoint_progress();
    update_health();
    log_mismatch();
  }

  void update_health() {
    if (!context.config.persistence.is_enabled) return context.health.record_own_disk_log(DiskLogState::kDisabled, 0);
    uint32_t unlogged_shard_count = 0;
    for (const auto& [id, shard] : table.get_owned_shards()) {
      const OwnerHandle owner = shard->borrow_owner();
      // An owner that still recovers its log counts, so that the other nodes know of the shard before its first lease.
      if (!context.map.get_record(id).is_lost && (!owner || owner->get_flush_tracker().lacks_checkpoint()))
        ++unlogged_shard_count;
    }
    context.health.record_own_disk_log(log.is_failing() ? DiskLogState::kFailing : DiskLogState::kWorking,
                                       unlogged_shard_count);
  }

  void log_mismatch() {
    const NodeSet nodes = context.health.get_disk_logs().find_mismatched_nodes(context.map.get_roster());
    if (std::exchange(has_logged_mismatch, !nodes.empty()) || nodes.empty()) return;
    context.write_log(LogLevel::kWarning, "persistence.enabled differs between the nodes: it is false on node ",
                      nodes.to_vector().front(), " and ", nodes.size() - 1, " others");
  }

  Context& context;
  ShardTable& table;
  DiskLog log;
  FlushResponder responder;
  bool has_logged_mismatch = false;
};

}  // namespace coblob::protocol
