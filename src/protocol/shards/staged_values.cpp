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

void StagedValues::handle_request(NodeId sender, StageRequest request) {
  const ValueId id = request.payload.id;
  if (!request.payload.is_large()) return;
  if (!values_.contains(id)) {
    // An acknowledged delete may still be uncommitted here.
    if (request.reserved_bytes > context_.get_free_replica_bytes() &&
        request.reserved_bytes > table_.get_settled_free_bytes()) {
      return router_.send_message(sender, StageReply{id, Status::kOutOfMemory});
    }
    if (request.source == kNoNode)
      return router_.send_message(sender, StageReply{id, context_.environment.make_room(request.payload.size)});
    if (!has_room(request.payload)) return router_.send_message(sender, StageReply{id, Status::kResourceExhausted});
    ValueResolver::PullHandle pull;
    if (!resolver_.resolve_payload(request.payload)) {
      if (const Status status = resolver_.make_room(request.payload); status != Status::kOk)
        return router_.send_message(sender, StageReply{id, status});
      pull = resolver_.pull_payload(request.payload, {request.source, id.origin, std::move(request.members)},
                                    [this, id](const Value& value) { finish_pull(id, value); });
    }
    byte_count_ += request.payload.size;
    context_.replica_bytes += request.reserved_bytes;
    values_[id] = {std::move(request.payload), std::move(pull), request.reserved_bytes};
    values_[id].meter = PullMeter(context_.environment.get_transfer_totals().received_bytes, context_.now);
  }
  StagedValue& staged = values_.at(id);
  staged.owner = sender;
  // The owner repeats its request until it orders or cancels the write.
  staged.expiry = context_.now + 2 * kMaxRetryTimeout;
  staged.meter.set_peer_rate(request.peer_bytes_per_second);
  if (staged.payload.value) router_.send_message(sender, StageReply{id, Status::kOk, staged.meter.get_rate()});
}

void StagedValues::finish_pull(ValueId id, const Value& value) {
  StagedValue& staged = values_.at(id);
  staged.payload.value = value;
  staged.meter.record_completion(staged.payload.size, context_.now);
  router_.send_message(staged.owner,
                       StageReply{id, value ? Status::kOk : Status::kUnavailable, staged.meter.get_rate()});
  if (!value) release_value(id);
}

Value StagedValues::release_value(ValueId id) {
  const auto entry = values_.extract(id);
  if (entry.empty()) return nullptr;
  StagedValue& staged = entry.mapped();
  byte_count_ -= staged.payload.size;
  context_.release_replica_bytes(staged.reserved_bytes);
  staged.pull.reset();
  resolver_.cancel_unused_pull(id);
  return staged.payload.value;
}

void StagedValues::run_timers() {
  for (auto next = values_.begin(); next != values_.end();) {
    const auto current = next++;
    if (context_.now < current->second.expiry) continue;
    // The reservation ends, but a late append should not have to pull the value again.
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
