// The components of this directory, with their messages and timers.
#pragma once

#include "protocol/coherence/invalidation_relay.h"
#include "protocol/coherence/preloaded_values.h"
#include "protocol/coherence/read_monitor.h"
#include "protocol/coherence/round_monitor.h"
#include "protocol/coherence/sharer.h"
#include "protocol/leases/lease_subsystem.h"

namespace coblob::protocol {

// The sharer's and the relay's side. ShardSubsystem passes the owner's messages to the Directory of their shard.
struct CoherenceSubsystem {
  void handle_message(NodeId sender, FetchReply& message) { sharer.handle_fetch_reply(sender, std::move(message)); }
  void handle_message(NodeId /*sender*/, BackupReadReply& message) { sharer.handle_backup_reply(message); }
  void handle_message(NodeId sender, TermNotice& message) { revalidator.handle_term_notice(sender, message); }
  void handle_message(NodeId /*sender*/, RevalidationReply& message) {
    revalidator.handle_reply(message, [this](Invalidation& refill) { sharer.apply_invalidation(refill, context.now); });
  }
  void handle_message(NodeId sender, PreloadRequest& message) {
    preloaded_values.handle_request(sender, std::move(message));
  }

  void handle_message(NodeId sender, Invalidation& message) {
    if (sharer.needs_successor(message))
      return router.send_message(sender, RefillRequest{message.shard, message.round});
    const Time min_send_time = message.send_cycle ? leases.tree.get_time_before(*message.send_cycle) : context.now;
    InvalidationAnswer answer = sharer.apply_invalidation(message, min_send_time);
    preloaded_values.handle_invalidation(message);
    relay.relay_invalidation(sender, std::move(message), std::move(answer));
  }

  // Omits the timers of sharer, which run more often.
  void run_timers() {
    relay.run_timers();
    round_monitor.run_timers();
    preloaded_values.run_timers();
  }

  Context& context;
  Router& router;
  CacheStore& cache;
  ValueResolver& resolver;
  LeaseSubsystem& leases;
  PushGate& push_gate;
  const Sharer::FindBackupCopy find_backup_copy;

  InvalidationRelay relay{context, router};
  RoundMonitor round_monitor{context};
  ByteBudget reply_budget{std::max<uint64_t>(context.config.staging_bytes, 1 << 20)};
  Revalidator revalidator{context, router, cache, leases.holder};
  PreloadedValues preloaded_values{context, router, resolver};
  Sharer sharer{context, router, cache, leases.holder, resolver, revalidator, push_gate, find_backup_copy};
  ReadMonitor read_monitor{context, cache, leases.holder, revalidator};
};

}  // namespace coblob::protocol
