#include "protocol/node_components.h"

#include "protocol/quorum/counting.h"

namespace coblob::protocol {
namespace {

constexpr int kMaxLocalPasses = 4;

template <typename Subsystem, typename MessageType>
concept HandlerOf = requires(Subsystem& subsystem, MessageType& message) {
  subsystem.handle_message(kNoNode, message);
};

template <typename MessageType, typename... Subsystems>
void pass_to_handler(NodeId sender, MessageType& message, Subsystems&... subsystems) {
  static_assert((int{HandlerOf<Subsystems, MessageType>} + ...) == 1, "exactly one subsystem must handle a message");
  const auto pass_message = [&]<typename Subsystem>(Subsystem& subsystem) {
    if constexpr (HandlerOf<Subsystem, MessageType>) subsystem.handle_message(sender, message);
  };
  (pass_message(subsystems), ...);
}

}  // namespace

Node::Components::Components(OperationService& node, NodeConfig config, Environment& environment,
                             CacheStore& cache_store, ValueAllocator& allocator, SavedState& saved_state, Time now)
    : context(std::move(config), environment, now),
      cache(cache_store),
      messaging(context, allocator),
      metadata(context, router, saved_state, load_replicas(saved_state)),
      persistence(context, router, shards.table, saved_state.disk_log),
      children{context, child_caches, allocator, coherence.sharer, node},
      next_tick_time_(now) {
  context.map.set_shard_listener(std::bind_front(&Components::handle_shard_change, this));
  leases.tree.set_summary_listener([this](const LeaseSummary& summary) {
    for (const WideTermNotice& notice : summary.term_notices) coherence.revalidator.handle_wide_notice(notice);
    shards.table.record_term_progress(summary.reporters, summary.term_progress);
  });
  context.quorum_lease.set_admission_listener([this] {
    if (context.has_joined) leases.holder.cancel_leases();
  });
}

std::map<ShardId, Epoch> Node::Components::load_replicas(SavedState& saved_state) {
  if (!saved_state.replicas.empty() || saved_state.has_unloaded_replicas)
    context.wall_clock.record_load(saved_state.save_time);
  shards.table.set_rolled_back_incarnations(NodeSet(saved_state.rolled_back_incarnations));
  std::map<ShardId, Epoch> log_epochs;
  for (const SavedReplica& replica : saved_state.replicas) {
    const std::optional<ReplicaHeader> header = decode_replica_header(replica.header);
    if (header && header->shard < context.config.cluster.shard_count)
      log_epochs[header->shard] = std::max(log_epochs[header->shard], header->tail.log_epoch);
  }
  if (saved_state.has_unloaded_replicas) return log_epochs;
  for (SavedReplica& replica : saved_state.replicas)
    split_into_steps(std::move(replica), std::bind_front(&ReplicaLoader::apply_step, &shards.loader));
  shards.loader.end_load();
  shards.loader.finish_load();
  return log_epochs;
}

LeaseSummary Node::Components::make_lease_report(uint64_t cycle, const NodeSet& requesters) {
  LeaseSummary report = shards.table.grant_cache_leases(cycle, requesters);
  report.term_progress = coherence.revalidator.update_progress();
  return report;
}

void Node::Components::handle_shard_change(ShardId shard, const ShardRecord& previous) {
  if (previous.epoch != 0 && previous.term != context.map.get_record(shard).term) {
    leases.holder.change_owner(shard, previous.get_owner());
    coherence.sharer.restart_shard(shard);
  }
  if (const ShardRecord& record = context.map.get_record(shard); record.term != previous.term)
    subscriptions.table.handle_new_owner(record.get_owner());
  shards.table.apply_record(shard, previous);
}

template <typename MessageType>
void Node::Components::dispatch_message(NodeId sender, MessageType& message) {
  if constexpr (requires { message.sender_positions; })
    metadata.sync.record_peer_positions(sender, message.sender_positions);
  if (metadata.sync.is_contradicting_peer(sender)) return;
  if constexpr (requires { message.sender_wall_time; }) {
    if (sender != context.config.id) context.wall_clock.record_peer_time(sender, message.sender_wall_time);
  }
  if ((!context.has_joined || stop_time) && !HandlerOf<MetadataSubsystem, MessageType> &&
      !HandlerOf<VotingSubsystem, MessageType>)
    return;
  if constexpr (std::is_same_v<MessageType, LapseAnswer>) {
    // Any timer may be waiting for this proof.
    if (context.proofs.record_answer(sender, message)) next_tick_time_ = std::min(next_tick_time_, context.now);
  } else {
    children.observe_message(sender, message);
    pass_to_handler(sender, message, messaging, metadata, voting, leases, subscriptions, coherence, shards, gateway,
                    persistence, policies, failover);
    child_caches.directory.clear_push_targets();
  }
  if constexpr (HandlerOf<LeaseSubsystem, MessageType>)
    next_tick_time_ = std::min(next_tick_time_, leases.get_next_tick_time());
}

void Node::Components::prefetch_blob(ShardId shard, std::string_view key, PrefetchStep step) {
  const LocalShard* local_shard = shards.table.find_shard(shard);
  if (const Replica* replica = local_shard != nullptr ? local_shard->get_replica() : nullptr)
    replica->prefetch_blob(key, step);
}

void Node::Components::prefetch_message(const Message& message, PrefetchStep step) {
  if (const auto* request = std::get_if<FetchRequest>(&message)) {
    prefetch_blob(request->shard, request->key, step);
    const LocalShard* shard = shards.table.find_shard(request->shard);
    if (const OwnerHandle owner = shard != nullptr ? shard->borrow_owner() : OwnerHandle())
      owner->get_directory().prefetch_entry(request->key, step);
  } else if (const auto* reply = std::get_if<FetchReply>(&message)) {
    coherence.sharer.prefetch_fetch(reply->key, step);
    cache.prefetch_entry(reply->key, step);
  } else if (const auto* write_reply = std::get_if<WriteReply>(&message)) {
    gateway.writes.prefetch_write(write_reply->sequence, step);
  }
}

void Node::Components::handle_received_message() {
  const auto& messages = router.get_local_messages();
  const auto has_prefetch = [](const Message& message) {
    return std::holds_alternative<FetchRequest>(message) || std::holds_alternative<FetchReply>(message) ||
           std::holds_alternative<WriteReply>(message);
  };
  has_partial_group =
      !messages.empty() && messages.size() < kMaxPrefetchGroupSize && has_prefetch(messages.back().second);
  if (!has_partial_group) handle_local_messages();
}

void Node::Components::handle_local_messages() {
  has_partial_group = false;
  const auto handle_message = [this](NodeId sender, Message& message) {
    if (!is_running() && !is_stopping()) return;
    // A stopping node can be the only one that knows of the effect of its own stop and of later entries.
    if (context.map.has_ended(sender) && !std::holds_alternative<RecordNotice>(message)) return;
    std::visit([&](auto& body) { dispatch_message(sender, body); }, message);
  };
  for (const auto& messages = router.get_local_messages(); !messages.empty();) {
    const size_t count = std::min(messages.size(), kMaxPrefetchGroupSize);
    for (const PrefetchStep step : kPrefetchSteps) {
      for (size_t index = 0; count >= kMinPrefetchGroupSize && index < count; ++index)
        prefetch_message(messages[index].second, step);
    }
    router.handle_local_messages(count, handle_message);
  }
}

void Node::Components::record_refusal(NodeId peer) {
  // A firewall can refuse for a running peer. After an exit, the refusals outlast the forwarded frames.
  if (router.is_forwarding_from(peer)) return;
  // A failover may be due.
  if (!context.detector.has_exited(peer)) next_tick_time_ = std::min(next_tick_time_, context.now);
  context.detector.record_refusal(peer);
}

Time Node::Components::advance() {
  const Duration tick_interval = kResponseTimeout / 8;
  if (context.now - next_tick_time_ > 2 * tick_interval) {
    if (context.now - next_tick_time_ > kResponseTimeout / 2)
      context.write_log(LogLevel::kWarning, "the control thread did not run for ",
                        (context.now - next_tick_time_) / 1ms, " ms");
    context.detector.reset_timeouts();
    context.health.forget_delays();
    leases.tree.reset_timeouts();
  }
  // Retries of operations are more urgent than ticks, but do not wake the node.
  if (context.now >= next_retry_time_) {
    next_retry_time_ = context.now + tick_interval / 4;
    coherence.sharer.run_timers();
    gateway.run_timers();
  }
  // Reads and commits may be waiting for the quorum lease.
  if (!std::exchange(had_quorum_lease_, context.quorum_lease.is_valid()) && had_quorum_lease_)
    next_tick_time_ = context.now;
  const bool is_tick_due = context.now >= next_tick_time_;
  if (is_tick_due) run_timers();
  voting.run_timers();
  metadata.run_timers();
  bool has_more_work = context.reclaimer.free_next_entries();
  has_more_work = shards.loader.add_next_replicas() || has_more_work;
  has_more_work = coherence.sharer.drop_expired_copies() || has_more_work;
  // Local messages can cause more, so their number is limited like that of a peer's.
  for (int pass = 0; pass == 0 || (router.has_local_messages() && pass < kMaxLocalPasses); ++pass) {
    handle_local_messages();
    if (context.has_joined) has_more_work = send_batches() || has_more_work;
  }
  if (context.has_joined) has_more_work = persistence.log.send_batches() || has_more_work;
  if (policies.editor.has_updates()) policies.editor.continue_updates();
  if (is_tick_due) schedule_tick(tick_interval);
  const Time resume_time = update_send_rates();
  has_more_work = subscriptions.table.deliver_pending_events() || has_more_work;
  const Time child_time = children.advance();
  return has_more_work || router.has_local_messages()
             ? context.now
             : std::min({next_tick_time_, resume_time, child_time, persistence.log.get_next_timer_time(),
                         policies.get_next_timer_time(), voting.get_next_timer_time(),
                         metadata.sync.get_next_timer_time()});
}

Time Node::Components::advance_stop() {
  voting.run_timers();
  metadata.run_timers();
  handle_local_messages();
  const Time child_time = children.advance();
  has_stopped_ = !context.child_barrier.has_pending_changes() && metadata.registration.is_stop_complete();
  return std::min({child_time, voting.get_next_timer_time(), metadata.sync.get_next_timer_time()});
}

NodeSet Node::Components::find_missing_voters() const {
  if (!context.can_confirm) return {};
  NodeSet daemons = context.detector.get_responsive_nodes();
  // The confirmers of a round count for some seconds, so they only replace lease trees that do not work.
  if (!context.has_joined || !context.detector.is_half_responsive())
    daemons |= voting.collector.get_recent_confirmers();
  return protocol::find_missing_voters(context.log, daemons);
}

void Node::Components::run_timers() {
  handle_local_messages();
  messaging.run_timers();
  if (failover.drain) failover.drain->run_timers();
  subscriptions.table.run_timers();
  if (!context.has_joined) return;
  leases.run_timers();
  // The handshakes must not delay the first leases.
  if (!router.has_opened_connections() && leases.holder.count_leased_shards() == context.config.cluster.shard_count)
    router.open_connections();
  voting.maintenance.run_timers();
  voting.cleaner.run_timers();
  coherence.run_timers();
  subscriptions.run_timers();
  shards.run_timers();
  persistence.run_timers();
  policies.run_timers();
  context.health.run_timers();
  context.congestion.set_cpu_loss(context.environment.get_cpu_loss(), context.now);
  failover.run_timers();
  shards.heartbeats.send_lapse_queries();
}

bool Node::Components::send_batches() {
  coherence.sharer.start_waiting_pulls();
  gateway.lists.start_waiting_lists();
  // In the order of congestion::Traffic.
  shards.staged_values.serve_waiting_requests();
  policies.evictor.send_batches();
  shards.admission.order_queued_writes();
  gateway.writes.send_queued_writes();
  shards.backfill.send_paced_messages();
  shards.table.send_batches();
  const bool has_uncounted_blobs = policies.reporter.send_batches();
  shards.backup_reader.answer_committed_requests();
  const bool has_more_revalidations = coherence.revalidator.send_batches();
  const bool has_more_pages = shards.table.get_directory_sender().send_pages();
  subscriptions.send_batches();
  shards.heartbeats.send_due_heartbeats();
  leases.holder.publish_renewal();
  return has_more_revalidations || has_more_pages || has_uncounted_blobs;
}

Time Node::Components::update_send_rates() {
  const TransferTotals transfers = context.environment.get_transfer_totals();
  const uint64_t previous_rate = context.congestion.get_transfer_rate();
  const Time resume_time = context.congestion.update_rates(
      {context.counters.message_bytes_sent, transfers.sent_bytes, transfers.received_bytes}, context.now);
  if (const uint64_t rate = context.congestion.get_transfer_rate(); rate != previous_rate)
    context.environment.set_transfer_rate(rate);
  return resume_time;
}

void Node::Components::schedule_tick(Duration tick_interval) {
  next_tick_time_ = context.now + tick_interval;
  if (context.has_joined) {
    next_tick_time_ =
        std::min({next_tick_time_, shards.heartbeats.get_next_send_time(), leases.tree.get_next_cycle_time()});
  }
}

}  // namespace coblob::protocol
