// The components of this directory, with their messages and timers.
#pragma once

#include "protocol/coherence/coherence_subsystem.h"
#include "protocol/shards/backfill.h"
#include "protocol/shards/backup_reader.h"
#include "protocol/shards/heartbeats.h"
#include "protocol/shards/log_recovery.h"
#include "protocol/shards/replica_loader.h"
#include "protocol/shards/write_wait_log.h"

namespace coblob::protocol {

struct ShardSubsystem {
  void handle_message(NodeId sender, Heartbeat& message);
  void handle_message(NodeId sender, StageCancellation& message);
  void handle_message(NodeId sender, FetchRequest& message);
  void handle_message(NodeId sender, RevalidationRequest& message);
  void handle_message(NodeId sender, ListRequest& message);
  void handle_message(NodeId sender, SyncRequest& message);
  void handle_message(NodeId sender, InvalidationAnswer& message);
  void handle_message(NodeId sender, RefillRequest& message);
  void handle_message(NodeId sender, TermNoticeAnswer& message);
  void handle_message(NodeId sender, DirectoryPage& message);
  void handle_message(NodeId /*sender*/, DirectoryPageReply& message) {
    table.get_directory_sender().handle_reply(message);
  }
  void handle_message(NodeId sender, Append& message);
  void handle_message(NodeId sender, AppendReply& message);
  void handle_message(NodeId sender, AppendRefusal& message);
  void handle_message(NodeId sender, RemovalAnswer& message);
  void handle_message(NodeId sender, LogReply& message);
  void handle_message(NodeId /*sender*/, WriteRequest& message) { admission.handle_request(std::move(message)); }
  void handle_message(NodeId sender, StageRequest& message) {
    staged_values.handle_request(sender, std::move(message));
  }
  void handle_message(NodeId sender, StageReply& message) { admission.handle_stage_reply(sender, message); }
  void handle_message(NodeId sender, StageAcceptance& message) { admission.handle_stage_acceptance(sender, message); }
  void handle_message(NodeId sender, LogRequest& message) { recovery.handle_request(sender, message); }
  void handle_message(NodeId sender, BackupReadRequest& message) { backup_reader.handle_request(sender, message); }
  void handle_message(NodeId sender, RemovalNotice& message) { backup_reader.handle_removal(sender, message); }
  void handle_message(NodeId sender, BackfillRequest& message) { backfill.handle_request(sender, message); }
  void handle_message(NodeId sender, BackfillPage& message) { backfill.handle_page(sender, std::move(message)); }

  void run_timers();

  Context& context;
  Router& router;
  ValueResolver& resolver;
  LeaseGrantor& grantor;
  CoherenceSubsystem& coherence;
  SubscriberIndex& subscribers;

  ShardTable table{{context, router, grantor, coherence.relay, coherence.round_monitor, resolver, subscribers,
                    coherence.reply_budget}};
  ReplicaLoader loader{context, table};
  Heartbeats heartbeats{context, router, table, grantor};
  SpareMemory spare_memory{context, router, table};
  StagedValues staged_values{context, router, resolver, table, spare_memory};
  WriteAdmission admission{context, router, table, staged_values, grantor};
  WriteWaitLog write_wait_log{context, table, admission};
  BackupReader backup_reader{context, router, table};
  Backfill backfill{context, router, table, resolver, spare_memory};
  LogRecovery recovery{context, router, table, backfill};
};

}  // namespace coblob::protocol
