#include "protocol/shards/staged_values.h"

namespace coblob::protocol {

bool StagedValues::has_room(const Payload& payload) const {
  if (values_.empty() || values_.contains(payload.id)) return true;
  const NodeId origin = payload.id.origin;
  uint64_t origin_bytes = 0;
  for (auto entry = values_.lower_bound({origin, 0}); entry != values_.end() && entry->first.origin == origin;
       ++entry) {
    origin_bytes += entry->second.payload.size;
  }
  const uint64_t max_bytes = context_.config.staging_bytes;
  return values_.size() < kMaxValueCount && byte_count_ < max_bytes && 2 * origin_bytes < max_bytes;
}

// An acknowledged overwrite may still be uncommitted here.
uint64_t StagedValues::count_used_bytes() const { return context_.replica_bytes - table_.count_replaced_bytes(); }

Status StagedValues::reserve_memory(ValueId id, uint64_t byte_count, Time expiry) {
  if (byte_count == 0) return Status::kOk;
  Reservation& reservation = reservations_[id];
  reservation.expiry = expiry;
  const uint64_t missing_bytes = byte_count - std::min(byte_count, reservation.byte_count);
  if (missing_bytes > context_.get_free_replica_bytes()) {
    const uint64_t used_bytes = count_used_bytes();
    if (byte_count > get_reservable_bytes(used_bytes)) return Status::kOutOfMemory;
    // Another member may refuse the writes that have reserved the memory, so the origin must try again.
    if (missing_bytes > context_.get_free_replica_bytes(used_bytes)) return Status::kResourceExhausted;
    // This write can commit before the entries of other shards that free its memory.
    if (context_.replica_bytes - table_.count_overwrite_bytes() + missing_bytes >
        get_repair_limit_bytes(context_.config.replica_bytes))
      return Status::kResourceExhausted;
  }
  reservation.byte_count += missing_bytes;
  reserved_bytes_ += missing_bytes;
  context_.replica_bytes += missing_bytes;
  return Status::kOk;
}

void StagedValues::release_reservation(ValueId id) {
  const auto entry = reservations_.extract(id);
  if (entry.empty()) return;
  reserved_bytes_ -= entry.mapped().byte_count;
  context_.release_replica_bytes(entry.mapped().byte_count);
}

Status StagedValues::start_pull(StageRequest& request) {
  const ValueId id = request.payload.id;
  if (!has_room(request.payload)) return Status::kResourceExhausted;
  ValueResolver::PullHandle pull;
  if (!resolver_.resolve_payload(request.payload)) {
    if (const Status status = resolver_.make_room(request.payload); status != Status::kOk) return status;
    pull = resolver_.pull_payload(request.payload, {request.source, id.origin, std::move(request.members)},
                                  [this, id](const Value& value) { finish_pull(id, value); });
  }
  byte_count_ += request.payload.size;
  values_[id] = {std::move(request.payload), std::move(pull)};
  values_[id].meter = PullMeter(context_.environment.get_transfer_totals().received_bytes, context_.now);
  return Status::kOk;
}

void StagedValues::handle_request(NodeId sender, StageRequest request) {
  const ValueId id = request.payload.id;
  if (!request.payload.is_large()) return;
  // The owner repeats its request until it orders or cancels the write.
  const Time expiry = context_.now + 2 * kMaxRetryTimeout;
  const bool has_consented = has_reservation(id);
  Status status = reserve_memory(id, request.reserved_bytes, expiry);
  if (status == Status::kOk && !values_.contains(id))
    status = request.source == kNoNode ? context_.environment.make_room(request.payload.size) : start_pull(request);
  if (status != Status::kOk && !has_consented) release_reservation(id);
  if (status == Status::kOutOfMemory) {
    return router_.send_message(
        sender, StageReply{.id = id, .status = status, .reservable_bytes = get_reservable_bytes(count_used_bytes())});
  }
  if (status != Status::kOk || !values_.contains(id)) return router_.send_message(sender, StageReply{id, status});
  StagedValue& staged = values_.at(id);
  staged.owner = sender;
  staged.expiry = expiry;
  staged.meter.set_peer_rate(request.peer_bytes_per_second);
  if (staged.payload.value) confirm_value(id);
}

void StagedValues::confirm_value(ValueId id) {
  context_.child_barrier.run_after_preload(id, [this, id] {
    if (const auto staged = values_.find(id); staged != values_.end() && staged->second.payload.value)
      router_.send_message(staged->second.owner, StageReply{id, Status::kOk, staged->second.meter.get_rate()});
  });
}

void StagedValues::finish_pull(ValueId id, const Value& value) {
  StagedValue& staged = values_.at(id);
  staged.payload.value = value;
  staged.meter.record_completion(staged.payload.size, context_.now);
  if (value) return confirm_value(id);
  router_.send_message(staged.owner, StageReply{id, Status::kUnavailable, staged.meter.get_rate()});
  release_value(id);
  release_reservation(id);
}

Value StagedValues::release_value(ValueId id) {
  const auto entry = values_.extract(id);
  if (entry.empty()) return nullptr;
  StagedValue& staged = entry.mapped();
  byte_count_ -= staged.payload.size;
  staged.pull.reset();
  resolver_.cancel_unused_pull(id);
  return staged.payload.value;
}

void StagedValues::run_timers() {
  for (auto next = reservations_.begin(); next != reservations_.end();) {
    const auto current = next++;
    if (context_.now >= current->second.expiry) release_reservation(current->first);
  }
  for (auto next = values_.begin(); next != values_.end();) {
    const auto current = next++;
    if (context_.now < current->second.expiry) continue;
    // A late append should not have to pull the value again.
    if (const Value value = release_value(current->first)) resolver_.retain_value(value, kValueRetention / 2);
  }
  Duration backlog{};
  const uint64_t received_bytes = context_.environment.get_transfer_totals().received_bytes;
  // A pull first gets the time to leave a bad source.
  for (const auto& [id, staged] : values_) {
    if (!staged.payload.value)
      backlog = std::max(backlog, staged.meter.get_lag(received_bytes, context_.now) - kMaxRetryTimeout);
  }
  context_.health.record_link_backlog(context_.config.id, backlog);
}

}  // namespace coblob::protocol
