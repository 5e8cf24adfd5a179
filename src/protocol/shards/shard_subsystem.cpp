#include "protocol/shards/shard_subsystem.h"

namespace coblob::protocol {

void ShardSubsystem::handle_message(NodeId sender, Heartbeat& message) {
  spare_memory.record_shard_sizes(message.requests);
  heartbeats.handle_heartbeat(sender, message);
}

void ShardSubsystem::handle_message(NodeId /*sender*/, StageCancellation& message) {
  staged_values.release_value(message.id);
  staged_values.release_reservation(message.id);
  coherence.preloaded_values.release_value(message.id);
}

void ShardSubsystem::handle_message(NodeId sender, FetchRequest& message) {
  const OwnerHandle owner = table.activate_owner(message.shard, message.term);
  if (owner && owner->can_serve_reads()) {
    return owner->serve_fetch(
        sender, message,
        message.needs_lease ? table.grant_direct_leases(sender, message.shard) : std::vector<ShardTerm>());
  }
  // A new term waits for both backups, and after a handover one of them is the weak former owner.
  if (owner && table.find_shard(message.shard)->has_backup_lease())
    backup_reader.handle_request(sender, {message.shard, message.term, message.id, message.key});
  const Status status = table.redirect_request(sender, message.shard);
  router.send_message(sender, FetchReply{message.id, std::move(message.key), status});
}

void ShardSubsystem::handle_message(NodeId sender, RevalidationRequest& message) {
  const OwnerHandle owner = table.activate_owner(message.shard, message.term);
  if (owner && owner->can_serve_reads()) {
    return owner->serve_revalidation(sender, message, table.grant_direct_leases(sender, message.shard));
  }
  table.redirect_request(sender, message.shard);
  router.send_message(sender, RevalidationReply{message.shard, message.id});
}

void ShardSubsystem::handle_message(NodeId sender, ListRequest& message) {
  const OwnerHandle owner = table.activate_owner(message.shard, message.term);
  if (owner && owner->can_serve_reads()) return owner->serve_list(sender, message);
  const Status status = table.redirect_request(sender, message.shard);
  router.send_message(sender, ListReply{message.shard, message.id, {status}});
}

void ShardSubsystem::handle_message(NodeId sender, SyncRequest& message) {
  const OwnerHandle owner = table.activate_owner(message.shard, message.term);
  if (owner && owner->can_serve_reads()) return owner->serve_sync(sender, message);
  const Status status = table.redirect_request(sender, message.shard);
  router.send_message(sender, ListReply{message.shard, message.id, {status}});
}

void ShardSubsystem::handle_message(NodeId /*sender*/, InvalidationAnswer& message) {
  coherence.relay.record_round_trips(message.round_trips);
  if (message.owner != context.config.id) return coherence.relay.handle_answer(message);
  if (const OwnerHandle owner = table.activate_owner(message.shard)) owner->get_directory().handle_answer(message);
}

void ShardSubsystem::handle_message(NodeId sender, RefillRequest& message) {
  if (const OwnerHandle owner = table.activate_owner(message.shard))
    owner->get_directory().handle_refill_request(sender, message);
}

void ShardSubsystem::handle_message(NodeId sender, TermNoticeAnswer& message) {
  if (const OwnerHandle owner = table.activate_owner(message.shard, message.term))
    owner->get_directory().handle_term_answer(sender);
}

void ShardSubsystem::handle_message(NodeId sender, DirectoryPage& message) {
  context.map.apply_shard(message.update);
  if (const OwnerHandle owner = table.activate_owner(message.update.shard, message.update.record.term))
    owner->get_directory_receiver().handle_page(sender, std::move(message));
}

void ShardSubsystem::handle_message(NodeId sender, Append& message) {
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

void ShardSubsystem::handle_message(NodeId sender, AppendReply& message) {
  if (const OwnerHandle owner = table.activate_owner(message.shard)) owner->handle_append_reply(sender, message);
}

void ShardSubsystem::handle_message(NodeId sender, AppendRefusal& message) {
  if (const OwnerHandle owner = table.activate_owner(message.shard)) owner->get_replicator().handle_refusal(sender);
}

void ShardSubsystem::handle_message(NodeId sender, RemovalAnswer& message) {
  if (const OwnerHandle owner = table.activate_owner(message.shard)) owner->handle_removal_answer(sender, message);
}

void ShardSubsystem::handle_message(NodeId sender, LogReply& message) {
  if (resolver.resolve_or_redeliver(sender, message, message.tail.entries))
    recovery.handle_reply(sender, std::move(message));
}

void ShardSubsystem::run_timers() {
  table.run_timers();
  backup_reader.run_timers();
  staged_values.run_timers();
  admission.run_timers();
  write_wait_log.run_timers();
  recovery.run_timers();
  spare_memory.run_timers();
  backfill.run_timers();
}

}  // namespace coblob::protocol
