#include "protocol/node.h"

#include "protocol/coherence/preloaded_values.h"
#include "protocol/coherence/read_monitor.h"
#include "protocol/coherence/sharer.h"
#include "protocol/failover/balancer.h"
#include "protocol/failover/drain.h"
#include "protocol/failover/loss_handler.h"
#include "protocol/failover/reconfigurator.h"
#include "protocol/failover/stop_assessment.h"
#include "protocol/gateway/list_gateway.h"
#include "protocol/gateway/write_gateway.h"
#include "protocol/metadata/registration.h"
#include "protocol/shards/backfill.h"
#include "protocol/shards/backup_reader.h"
#include "protocol/shards/log_recovery.h"
#include "protocol/shards/write_admission.h"
#include "protocol/status_report.h"
#include "protocol/subscriptions/event_sender.h"

namespace coblob::protocol {
namespace {

constexpr int kMaxLocalPasses = 4;

}  // namespace

// Constructs the components and passes each message and timer tick to the one that handles it.
class Node::Components {
 public:
  Components(NodeConfig config, Environment& environment, CacheStore& cache_store, ValueAllocator& allocator,
             SavedState& saved_state, Time now)
      : context(std::move(config), environment, now),
        cache(cache_store),
        router(context, allocator),
        registration(context, metadata, saved_state, load_replicas(saved_state)),
        next_tick_time_(now) {
    context.map.set_shard_listener([this](ShardId shard, const ShardRecord& previous) {
      if (previous.epoch != 0 && previous.term != context.map.get_record(shard).term) {
        holder.change_owner(shard, previous.get_owner());
        sharer.restart_shard(shard);
      }
      if (const ShardRecord& record = context.map.get_record(shard); record.term != previous.term)
        subscriptions.handle_new_owner(record.get_owner());
      metadata.record_shard_change(shard);
      table.apply_record(shard, previous);
    });
  }

  // Takes the contents of the replicas, and returns their log epochs.
  std::map<ShardId, Epoch> load_replicas(SavedState& saved_state) {
    if (!saved_state.replicas.empty()) context.wall_clock.record_load(saved_state.save_time);
    table.set_rolled_back_incarnations(NodeSet(saved_state.rolled_back_incarnations));
    for (SavedReplica& replica : saved_state.replicas) {
      if (!table.load_replica(std::move(replica)))
        context.report_failure("a saved replica is malformed or its shard does not exist");
    }
    return table.get_log_epochs();
  }

  bool is_running() const { return !stop_time && context.failure_reason.empty(); }

  void handle_local_messages() {
    while (std::optional<Envelope> envelope = router.take_local_message()) {
      const NodeId sender = envelope->sender;
      if (!is_running()) continue;
      if (context.map.get_ended_nodes().contains(sender)) continue;
      std::visit([&](auto& message) { dispatch_message(sender, message); }, envelope->message);
    }
  }

  // Returns the time of the next call.
  Time advance() {
    const Duration tick_interval = kResponseTimeout / 8;
    if (context.now - next_tick_time_ > 2 * tick_interval) {
      if (context.now - next_tick_time_ > kResponseTimeout / 2)
        context.write_log(LogLevel::kWarning, "the control thread did not run for ",
                          (context.now - next_tick_time_) / 1ms, " ms");
      context.detector.reset_timeouts();
      context.health.forget_delays();
      lease_tree.reset_timeouts();
    }
    // Retries of operations are more urgent than ticks, but do not wake the node.
    if (context.now >= next_retry_time_) {
      next_retry_time_ = context.now + tick_interval / 4;
      run_operation_timers();
    }
    const bool is_tick_due = context.now >= next_tick_time_;
    if (is_tick_due) run_timers();
    registration.run_timers();
    metadata.run_timers();
    bool has_more_work = context.reclaimer.free_next_entries();
    has_more_work = sharer.drop_expired_copies() || has_more_work;
    // Local messages can cause more, so their number is limited like that of a peer's.
    for (int pass = 0; pass == 0 || (router.has_local_messages() && pass < kMaxLocalPasses); ++pass) {
      handle_local_messages();
      if (context.has_joined) has_more_work = send_batches() || has_more_work;
    }
    if (is_tick_due) schedule_tick(tick_interval);
    const Time resume_time = update_send_rates();
    has_more_work = subscriptions.deliver_pending_events() || has_more_work;
    return has_more_work || router.has_local_messages() ? context.now : std::min(next_tick_time_, resume_time);
  }

  // Returns when paced messages can continue.
  Time update_send_rates() {
    const TransferTotals transfers = context.environment.get_transfer_totals();
    const uint64_t previous_rate = context.congestion.get_transfer_rate();
    const Time resume_time = context.congestion.update_rates(
        {context.counters.message_bytes_sent, transfers.sent_bytes, transfers.received_bytes}, context.now);
    if (const uint64_t rate = context.congestion.get_transfer_rate(); rate != previous_rate)
      context.environment.set_transfer_rate(rate);
    return resume_time;
  }

  // Returns true if it has left work for a later event.
  bool send_batches() {
    sharer.start_waiting_pulls();
    list_gateway.start_waiting_lists();
    // In the order of congestion::Traffic.
    admission.order_queued_writes();
    write_gateway.send_queued_writes();
    backfill.send_paced_messages();
    table.send_batches();
    backup_reader.answer_committed_requests();
    const bool has_more_revalidations = revalidator.send_batches();
    registrar.send_registrations();
    event_sender.send_batches();
    heartbeats.send_due_heartbeats();
    return has_more_revalidations;
  }

  void schedule_tick(Duration tick_interval) {
    update_activity_time();
    next_tick_time_ = context.now + (is_idle() ? 2 : 1) * tick_interval;
    if (context.has_joined) {
      next_tick_time_ = std::min({next_tick_time_, heartbeats.get_next_send_time(), lease_tree.get_next_cycle_time()});
    }
  }

  Context context;
  CacheStore& cache;
  Router router;
  MetadataSync metadata{context, router};
  ValueResolver resolver{context, router};
  LeaseGrantor grantor{context};
  LeaseHolder holder{context, cache, [this](ShardId shard) { sharer.restart_shard(shard); }};
  InvalidationRelay relay{context, router};
  RoundMonitor monitor{context};
  Revalidator revalidator{context, router, cache, holder};
  SubscriberIndex subscribers{context, router};
  EventSender event_sender{context, router};
  PrefixRegistrar registrar{context, router};
  SubscriptionTable subscriptions{context, router, registrar};
  PushGate push_gate{context, registrar, subscriptions};
  ShardTable table{{context, router, grantor, relay, monitor, resolver, subscribers}};
  LeaseTree lease_tree{context, router, holder, std::bind_front(&ShardTable::grant_cache_leases, &table)};
  Heartbeats heartbeats{context, router, table, grantor};
  StagedValues staged_values{context, router, resolver, table};
  PreloadedValues preloaded_values{context, router, resolver};
  WriteAdmission admission{context, router, table, staged_values, grantor};
  SpareMemory spare_memory{context, router, table};
  BackupReader backup_reader{context, router, table};
  Backfill backfill{context, router, table, resolver, spare_memory};
  LogRecovery recovery{context, router, table, backfill};
  RecordProposer proposer{context, router, metadata};
  Reconfigurator reconfigurator{context, router, table, heartbeats, proposer, recovery, spare_memory};
  Balancer balancer{context, router};
  Sharer sharer{
      context,   router,
      cache,     holder,
      resolver,  revalidator,
      push_gate, [this](ShardId shard, const std::string& key) {
                  return table.find_backup_copy(shard, key); }};
  ReadMonitor read_monitor{context, cache, holder, revalidator};
  WriteGateway write_gateway{context, router};
  ListGateway list_gateway{context, router};
  LossHandler loss_handler{context, router, metadata, reconfigurator};
  Registration registration;
  std::optional<Drain> drain;
  std::optional<Time> stop_time;

 private:
  void update_activity_time() {
    const uint64_t message_count = context.counters.messages_sent - context.counters.lease_messages_sent;
    if (std::exchange(non_lease_message_count_, message_count) != message_count) last_activity_time_ = context.now;
  }

  // Pending work repeats a message within the longest retry timeout, and a late heartbeat causes a link probe.
  bool is_idle() const {
    return context.has_joined && !drain && context.now - last_activity_time_ > 2 * kMaxRetryTimeout;
  }

  void run_operation_timers() {
    sharer.run_timers();
    write_gateway.run_timers();
    list_gateway.run_timers();
  }

  void run_timers() {
    handle_local_messages();
    router.run_timers();
    resolver.run_timers();
    if (drain) drain->run_timers();
    subscriptions.run_timers();
    if (!context.has_joined) return;
    if (!context.node_lease.is_valid()) context.detector.record_own_lapse();
    grantor.run_timers();
    holder.publish_deadlines();
    lease_tree.run_timers();
    relay.run_timers();
    monitor.run_timers();
    subscribers.run_timers();
    event_sender.run_timers();
    registrar.run_timers();
    table.run_timers();
    backup_reader.run_timers();
    staged_values.run_timers();
    preloaded_values.run_timers();
    admission.run_timers();
    recovery.run_timers();
    spare_memory.run_timers();
    backfill.run_timers();
    context.health.run_timers();
    proposer.run_timers();
    reconfigurator.run_timers();
    loss_handler.run_timers();
    balancer.run_timers(lease_tree.is_first_root());
    heartbeats.send_lapse_queries();
  }

  template <typename MessageType>
  void dispatch_message(NodeId sender, MessageType& message) {
    if constexpr (requires { message.sender_revision; }) metadata.record_peer_revision(sender, message.sender_revision);
    if constexpr (requires { message.sender_wall_time; }) {
      if (sender != context.config.id) context.wall_clock.record_peer_time(sender, message.sender_wall_time);
    }
    if constexpr (std::is_same_v<MessageType, MetadataRequest>) {
      metadata.handle_request(sender, message);
    } else if constexpr (std::is_same_v<MessageType, MetadataReply>) {
      metadata.handle_reply(std::move(message));
    } else if (context.has_joined) {
      handle_message(sender, message);
    }
  }

  // The router consumes the first three, and dispatch_message the fourth.
  void handle_message(NodeId /*sender*/, Forwarded& /*message*/) {}
  void handle_message(NodeId /*sender*/, LinkProbe& /*message*/) {}
  void handle_message(NodeId /*sender*/, DataProbe& /*message*/) {}
  void handle_message(NodeId /*sender*/, RevisionNotice& /*message*/) {}
  void handle_message(NodeId sender, ShardUpdate& message) {
    proposer.record_update(sender, message);
    context.map.apply_shard(message);
  }
  void handle_message(NodeId sender, LeaseAnnouncement& message) {
    lease_tree.handle_announcement(sender, std::move(message));
  }
  void handle_message(NodeId /*sender*/, LeaseReport& message) {
    last_activity_time_ = context.now;  // Aggregation deadlines need the short tick interval.
    lease_tree.handle_report(message);
  }
  void handle_message(NodeId sender, LapseQuery& message) {
    if (const auto answer = context.guardian.answer_query(message)) router.send_message(sender, *answer);
  }
  void handle_message(NodeId sender, LapseAnswer& message) {
    if (context.proofs.record_answer(sender, message)) next_tick_time_ = std::min(next_tick_time_, context.now);
  }
  void handle_message(NodeId sender, Heartbeat& message) {
    spare_memory.record_shard_sizes(message.requests);
    heartbeats.handle_heartbeat(sender, message);
  }
  void handle_message(NodeId sender, FetchReply& message) { sharer.handle_fetch_reply(sender, std::move(message)); }
  void handle_message(NodeId /*sender*/, ListReply& message) { list_gateway.handle_reply(std::move(message)); }
  void handle_message(NodeId /*sender*/, WriteRequest& message) { admission.handle_request(std::move(message)); }
  void handle_message(NodeId /*sender*/, WriteReply& message) { write_gateway.handle_reply(message); }
  void handle_message(NodeId /*sender*/, WriteRefusal& message) { write_gateway.handle_refusal(message); }
  void handle_message(NodeId /*sender*/, PayloadRequest& message) { write_gateway.handle_payload_request(message); }
  void handle_message(NodeId /*sender*/, RevalidationReply& message) {
    revalidator.handle_reply(message, [this](Invalidation& refill) { sharer.apply_invalidation(refill, context.now); });
  }
  void handle_message(NodeId sender, StageRequest& message) {
    staged_values.handle_request(sender, std::move(message));
  }
  void handle_message(NodeId sender, PreloadRequest& message) {
    preloaded_values.handle_request(sender, std::move(message));
  }
  void handle_message(NodeId /*sender*/, ForwardedPull& message) { resolver.forward_pull(std::move(message)); }
  void handle_message(NodeId sender, StageReply& message) { admission.handle_stage_reply(sender, message); }
  void handle_message(NodeId /*sender*/, StageCancellation& message) {
    staged_values.release_value(message.id);
    staged_values.release_reservation(message.id);
    preloaded_values.release_value(message.id);
  }
  void handle_message(NodeId sender, SourceQuery& message) { resolver.handle_query(sender, message); }
  void handle_message(NodeId sender, SourceOffer& message) { resolver.handle_offer(sender, message); }
  void handle_message(NodeId sender, SpareRequest& message) { reconfigurator.handle_spare_request(sender, message); }
  void handle_message(NodeId sender, SpareReply& message) { reconfigurator.handle_spare_reply(sender, message); }
  void handle_message(NodeId sender, MemoryShortage& message) { reconfigurator.handle_shortage(sender, message); }
  void handle_message(NodeId /*sender*/, MoveProposal& message) { reconfigurator.handle_move(message); }
  void handle_message(NodeId sender, SwapRequest& message) { proposer.handle_request(sender, message); }
  void handle_message(NodeId sender, TermNotice& message) { revalidator.handle_term_notice(sender, message); }
  void handle_message(NodeId sender, LogRequest& message) { recovery.handle_request(sender, message); }
  void handle_message(NodeId sender, BackupReadRequest& message) { backup_reader.handle_request(sender, message); }
  void handle_message(NodeId /*sender*/, BackupReadReply& message) { sharer.handle_backup_reply(message); }
  void handle_message(NodeId sender, RemovalNotice& message) { backup_reader.handle_removal(sender, message); }
  void handle_message(NodeId sender, BackfillRequest& message) { backfill.handle_request(sender, message); }
  void handle_message(NodeId sender, BackfillPage& message) { backfill.handle_page(sender, std::move(message)); }
  void handle_message(NodeId /*sender*/, BackfillProgress& /*message*/) {
    if (drain) drain->record_backfill_progress();
  }

  void handle_message(NodeId /*sender*/, SettledChange& message) { event_sender.queue_event(message); }
  void handle_message(NodeId sender, EventBatch& message) { subscriptions.handle_events(sender, std::move(message)); }
  void handle_message(NodeId sender, EventBatchReply& message) { event_sender.handle_reply(sender, message); }
  void handle_message(NodeId sender, PrefixRegistration& message) {
    subscribers.handle_registration(sender, std::move(message));
  }
  void handle_message(NodeId sender, PrefixRegistrationReply& message) {
    registrar.handle_reply(sender, message);
    push_gate.handle_registration_reply(sender, message);
    subscriptions.handle_registration_reply(sender, message);
  }

  void handle_message(NodeId sender, FetchRequest& message) {
    const OwnerHandle owner = table.activate_owner(message.shard, message.term);
    if (owner && owner->can_serve_reads()) {
      return owner->serve_fetch(
          sender, message,
          message.needs_lease ? table.grant_direct_leases(sender, message.shard) : std::vector<ShardTerm>());
    }
    const Status status = table.redirect_request(sender, message.shard);
    router.send_message(sender, FetchReply{message.id, std::move(message.key), status});
  }

  void handle_message(NodeId sender, RevalidationRequest& message) {
    const OwnerHandle owner = table.activate_owner(message.shard, message.term);
    if (owner && owner->can_serve_reads()) {
      return owner->serve_revalidation(sender, message, table.grant_direct_leases(sender, message.shard));
    }
    table.redirect_request(sender, message.shard);
    router.send_message(sender, RevalidationReply{message.shard, message.id});
  }

  void handle_message(NodeId sender, ListRequest& message) {
    const OwnerHandle owner = table.activate_owner(message.shard, message.term);
    if (owner && owner->can_serve_reads()) return owner->serve_list(sender, message);
    const Status status = table.redirect_request(sender, message.shard);
    router.send_message(sender, ListReply{message.shard, message.id, {status}});
  }

  void handle_message(NodeId sender, Invalidation& message) {
    if (sharer.needs_successor(message))
      return router.send_message(sender, RefillRequest{message.shard, message.round});
    const Time min_send_time = message.send_cycle ? lease_tree.get_time_before(*message.send_cycle) : context.now;
    InvalidationAnswer answer = sharer.apply_invalidation(message, min_send_time);
    preloaded_values.handle_invalidation(message);
    relay.relay_invalidation(sender, std::move(message), std::move(answer));
  }

  void handle_message(NodeId /*sender*/, InvalidationAnswer& message) {
    relay.record_round_trips(message.round_trips);
    if (message.owner != context.config.id) return relay.handle_answer(message);
    if (const OwnerHandle owner = table.activate_owner(message.shard)) owner->get_directory().handle_answer(message);
  }

  void handle_message(NodeId sender, RefillRequest& message) {
    if (const OwnerHandle owner = table.activate_owner(message.shard))
      owner->get_directory().handle_refill_request(sender, message);
  }

  void handle_message(NodeId sender, Append& message) {
    if (message.synchronization) context.map.apply_shard(*message.synchronization);
    if (!resolver.resolve_or_redeliver(sender, message, message.entries)) return;
    std::vector<Value> values;
    std::vector<Value> entry_values;
    std::vector<ValueId> reserved_ids;
    for (const LogEntry& entry : message.entries) {
      if (Value value = staged_values.release_value(entry.payload.id)) values.push_back(std::move(value));
      if (entry.payload.is_large()) entry_values.push_back(entry.payload.value);
      if (const ValueId id = get_stage_id(entry.request); staged_values.has_reservation(id)) reserved_ids.push_back(id);
    }
    if (table.handle_append(sender, std::move(message))) {
      for (const ValueId id : reserved_ids) staged_values.release_reservation(id);
      for (const Value& value : entry_values) resolver.end_retention(value);
      return;
    }
    // The owner will repeat these entries, and a second pull would hold up the appends that follow them in turn.
    for (const Value& value : values) resolver.retain_value(value, kValueRetention);
  }

  void handle_message(NodeId sender, AppendReply& message) {
    if (const OwnerHandle owner = table.activate_owner(message.shard)) owner->handle_append_reply(sender, message);
  }

  void handle_message(NodeId sender, RemovalAnswer& message) {
    if (const OwnerHandle owner = table.activate_owner(message.shard)) owner->handle_removal_answer(sender, message);
  }

  void handle_message(NodeId sender, AppendRefusal& message) {
    if (const OwnerHandle owner = table.activate_owner(message.shard)) owner->get_replicator().handle_refusal(sender);
  }

  void handle_message(NodeId sender, TermNoticeAnswer& message) {
    if (const OwnerHandle owner = table.activate_owner(message.shard, message.term))
      owner->get_directory().handle_term_answer(sender);
  }

  void handle_message(NodeId sender, LogReply& message) {
    if (resolver.resolve_or_redeliver(sender, message, message.tail.entries))
      recovery.handle_reply(sender, std::move(message));
  }

  Time next_tick_time_;
  Time next_retry_time_ = kDistantPast;
  Time last_activity_time_ = context.now;
  uint64_t non_lease_message_count_ = 0;
};

Node::Node(NodeConfig config, Environment& environment, CacheStore& cache, ValueAllocator& allocator,
           SavedState saved_state, Time now)
    : components_(std::make_unique<Components>(std::move(config), environment, cache, allocator, saved_state, now)) {}

Node::~Node() = default;

Time Node::advance(Time now) {
  components_->context.now = now;
  if (components_->is_running()) return components_->advance();
  if (get_phase() == NodePhase::kDraining) components_->registration.run_timers();
  return now + kMaxRetryTimeout / 20;
}

bool Node::receive_frame(NodeId sender, ByteSpan frame, Time now) {
  components_->context.now = now;
  if (!components_->is_running()) return true;
  if (!components_->router.receive_frame(sender, frame)) return false;
  components_->handle_local_messages();
  return true;
}

void Node::report_peer_refused(NodeId peer, Time now) {
  components_->context.now = now;
  if (peer != components_->context.config.id) components_->context.detector.record_refusal(peer);
}

void Node::report_clock_disruption(Time now) {
  components_->context.now = now;
  components_->context.guardian.cancel_testimonies();
  components_->context.proofs.cancel_queries();
  components_->holder.cancel_leases();
}

void Node::start_read(ReadOperation operation, Time now, ReadCallback callback, std::stop_token stop_token) {
  components_->context.now = now;
  if (!is_valid_key(operation.key)) return callback({Status::kInvalidArgument});
  if (!components_->is_running()) return callback({Status::kUnavailable});
  callback = components_->read_monitor.track_read(operation, std::move(callback));
  components_->sharer.start_read(std::move(operation), std::move(callback), std::move(stop_token));
}

void Node::start_write(WriteOperation operation, Time now, WriteCallback callback) {
  components_->context.now = now;
  if (!is_valid_key(operation.key) || (operation.value && operation.value->size() > kMaxValueSize) ||
      !is_valid_time_to_live(operation.time_to_live, operation.value != nullptr)) {
    return callback({Status::kInvalidArgument});
  }
  if (!components_->is_running()) return callback({Status::kUnavailable});
  components_->write_gateway.start_write(std::move(operation), std::move(callback));
}

void Node::start_list(ListOperation operation, Time now, ListCallback callback, std::stop_token stop_token) {
  components_->context.now = now;
  if (operation.limit == 0 || operation.limit > kMaxListLimit || operation.prefix.size() > kMaxKeySize ||
      operation.start_after.size() > kMaxKeySize) {
    return callback({{Status::kInvalidArgument}});
  }
  if (!components_->is_running()) return callback({{Status::kUnavailable}});
  components_->list_gateway.start_list(std::move(operation), std::move(callback), std::move(stop_token));
}

SubscriptionId Node::start_subscription(SubscribeOperation operation, Time now, SubscribeCallback callback,
                                        EventCallback event_callback) {
  components_->context.now = now;
  if (!is_valid_key(operation.prefix) || !components_->is_running()) {
    callback(components_->is_running() ? Status::kInvalidArgument : Status::kUnavailable);
    return 0;
  }
  return components_->subscriptions.start_subscription(std::move(operation), std::move(callback),
                                                       std::move(event_callback));
}

void Node::end_subscription(SubscriptionId id) { components_->subscriptions.end_subscription(id); }

void Node::start_drain(Time now) {
  Components& components = *components_;
  components.context.now = now;
  if (components.drain || components.stop_time) return;
  components.drain.emplace(components.context, components.table, components.lease_tree);
  components.reconfigurator.start_drain();
  components.registration.set_node_state(NodeState::kDraining);
}

bool Node::is_drain_finished() const { return components_->drain && components_->drain->is_finished(); }

void Node::stop(Time now) {
  Components& components = *components_;
  components.context.now = now;
  if (components.stop_time) return;
  components.stop_time = now;
  components.holder.cancel_leases();
  if (components.drain) components.drain->log_remaining_shards();
  const bool has_state = !components.table.get_needed_incarnations().empty();
  components.registration.set_node_state(has_state ? NodeState::kStoppedWithSavedState : NodeState::kStopped);
  components.sharer.abort_reads();
  components.write_gateway.abort_writes();
  components.list_gateway.abort_lists();
  components.subscriptions.abort_subscriptions();
}

SavedState Node::export_state(Time now) {
  SavedState state = export_state_without_replicas(now);
  if (state.incarnations.empty()) return state;
  for (const ReplicaSource& source : make_replica_sources()) state.replicas.push_back(source.copy_replica());
  return state;
}

std::vector<ReplicaSource> Node::make_replica_sources() const { return components_->table.make_replica_sources(); }

SavedState Node::export_state_without_replicas(Time now) {
  components_->context.now = now;
  components_->holder.cancel_leases();
  // A node that wrote no record has changed nothing, and its ID may come from an etcd that has lost data.
  if (!components_->registration.has_proposed_record()) return {};
  SavedState state{.incarnations = components_->table.get_needed_incarnations().to_vector(),
                   .save_time = components_->context.wall_clock.get_save_time()};
  components_->registration.complete_saved_state(state);
  state.rolled_back_incarnations =
      (components_->table.get_rolled_back_incarnations() & NodeSet(state.incarnations)).to_vector();
  return state;
}

bool Node::is_saved_state_needed() const {
  NodeSet predecessors = components_->table.get_needed_incarnations();
  predecessors.erase(components_->context.config.id);
  return !components_->context.has_joined || !predecessors.empty() || has_loaded_unreplaced_blobs();
}

bool Node::has_loaded_unreplaced_blobs() const { return components_->table.has_loaded_unreplaced_blobs(); }

bool Node::has_loaded_lost_blobs() const { return components_->table.has_loaded_lost_blobs(); }

Result<uint32_t> Node::declare_destroyed(const std::vector<std::string>& names, Time now) {
  components_->context.now = now;
  return components_->loss_handler.declare_destroyed(names);
}

Result<uint32_t> Node::accept_data_loss(Time now) {
  components_->context.now = now;
  return components_->loss_handler.accept_data_loss();
}

Result<KeyLocation> Node::locate_key(std::string_view key) const {
  const Context& context = components_->context;
  if (!context.has_joined) return Outcome(Status::kUnavailable, "this node has not joined the cluster");
  const ShardId shard = context.get_shard(key);
  return KeyLocation{shard, context.map.get_record(shard).get_nodes(), components_->cache.find_entry(key).has_value()};
}

bool Node::is_half_responsive() const { return components_->context.detector.is_half_responsive(); }

bool Node::has_many_silent_nodes() const { return components_->context.detector.has_many_silent_nodes(); }

std::string Node::get_node_name(NodeId node) const { return components_->context.map.get_node_name(node); }

std::string Node::get_greeting() const {
  return encode_object(make_greeting(components_->context, components_->metadata));
}

std::string Node::find_peer_fault(NodeId peer, ByteSpan greeting) {
  return check_greeting(components_->context, components_->metadata, peer, greeting);
}

uint64_t Node::get_cluster_id() const { return components_->context.map.get_cluster_id(); }

const MetadataItem& Node::get_stored_record() const { return components_->registration.get_stored_item(); }

NodePhase Node::get_phase() const {
  const Components& components = *components_;
  if (!get_failure_reason().empty()) return NodePhase::kFailed;
  if (components.stop_time &&
      (components.registration.is_node_state_stored() || components.context.has_etcd_regressed ||
       components.context.now >= *components.stop_time + kMaxRetryTimeout)) {
    return NodePhase::kStopped;
  }
  if (components.drain || components.stop_time) return NodePhase::kDraining;
  return components.context.has_joined ? NodePhase::kServing : NodePhase::kStarting;
}

const std::string& Node::get_failure_reason() const { return components_->context.failure_reason; }

bool Node::is_rolled_back() const { return components_->context.is_rolled_back; }

const Context& Node::get_context() const { return components_->context; }

NodeStatus Node::get_status(Time now, StatusDetail detail) {
  Components& components = *components_;
  components.context.now = now;
  NodeStatus status =
      build_status_report(components.context, components.table, components.holder, components.monitor, detail);
  status.phase = get_phase();
  status.read_waits = components.read_monitor.get_waits();
  status.subscriptions = components.subscriptions.get_status();
  status.registered_prefix_count = components.subscribers.get_prefix_count();
  status.record_problem = components.metadata.describe_problem();
  assess_stop(components.context, components.table, status);
  status.has_etcd_regressed = components.context.has_etcd_regressed;
  status.staging_bytes = components.write_gateway.get_pending_bytes();
  status.pending_operation_count = components.write_gateway.get_pending_count() + components.sharer.get_pending_count();
  return status;
}

}  // namespace coblob::protocol
