#include "protocol/coherence/preloaded_values.h"

namespace coblob::protocol {

// The owner repeats its request until it orders or cancels the write, so neither a lack of room nor a failed pull needs
// an answer.
void PreloadedValues::handle_request(NodeId sender, PreloadRequest request) {
  const ValueId id = request.payload.id;
  if (!request.payload.is_large()) return;
  if (!preloads_.contains(id)) {
    if (!make_room(request.key)) return;
    byte_count_ += request.payload.size;
    preloads_[id] = {std::move(request.key), std::move(request.payload)};
  }
  Preload& preload = preloads_.at(id);
  preload.owner = sender;
  preload.expiry = context_.now + kValueRetention;
  if (resolver_.resolve_payload(preload.payload)) return confirm_value(sender, id);
  if (const Status status = resolver_.make_room(preload.payload); status != Status::kOk) {
    const bool is_blocked =
        status == Status::kOutOfMemory || context_.environment.is_blocked_by_views(preload.payload.size);
    release_value(id);
    // The write must not wait for a node that may never hold its value. The invalidation drops that node's copy.
    if (is_blocked) router_.send_message(sender, StageReply{id});
    return;
  }
  preload.pull = resolver_.pull_payload(preload.payload, {request.source, sender, std::move(request.holders)},
                                        [this, id](const Value& value) { finish_pull(id, value); });
}

bool PreloadedValues::has_room() const { return byte_count_ == 0 || byte_count_ < context_.config.staging_bytes; }

bool PreloadedValues::make_room(const std::string& key) {
  for (auto next = preloads_.begin(); next != preloads_.end() && !has_room();) {
    auto& [id, preload] = *next++;
    if (!preload.payload.value) continue;
    if (preload.key == key || context_.now >= preload.eviction_time) {
      release_value(id);
    } else if (preload.eviction_time == kDistantFuture) {
      preload.eviction_time = context_.now + context_.get_retry_timeout(2);
      router_.send_message(preload.owner, StageReply{id, Status::kResourceExhausted});
    }
  }
  return has_room();
}

void PreloadedValues::finish_pull(ValueId id, const Value& value) {
  if (!value) return;
  Preload& preload = preloads_.at(id);
  preload.payload.value = value;
  confirm_value(preload.owner, id);
}

void PreloadedValues::confirm_value(NodeId owner, ValueId id) {
  context_.child_barrier.run_after_preload(id, [this, owner, id] { router_.send_message(owner, StageReply{id}); });
}

void PreloadedValues::handle_invalidation(const Invalidation& invalidation) {
  if (!invalidation.successor || !invalidation.successor->is_large()) return;
  const auto preload = preloads_.find(invalidation.successor->id);
  if (preload != preloads_.end() && preload->second.payload.value) release_value(preload->first);
}

void PreloadedValues::release_value(ValueId id) {
  const auto preload = preloads_.find(id);
  if (preload == preloads_.end()) return;
  byte_count_ -= preload->second.payload.size;
  preloads_.erase(preload);
  resolver_.cancel_unused_pull(id);
}

void PreloadedValues::run_timers() {
  for (auto next = preloads_.begin(); next != preloads_.end();) {
    const auto current = next++;
    if (context_.now >= current->second.expiry) release_value(current->first);
  }
}

}  // namespace coblob::protocol
