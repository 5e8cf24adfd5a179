#include "protocol/children/child_values.h"

namespace coblob::protocol {
namespace {

// From when the parent has the value. The owner waits twice as long for its last sharers.
constexpr Duration kMaxChildPreloadWait = kValueRetention / 2;

}  // namespace

Payload ChildValues::share_value(const Value& value) {
  if (!value || value->size() <= context_.config.max_inline_value_size) return make_payload(value);
  resolver_.retain_value(value, kValueRetention);
  const ValueId id = find_id(value);
  ids_[value.get()] = id;
  if (ids_.size() > next_sweep_size_) {
    absl::erase_if(ids_, [this](const auto& entry) { return !context_.environment.find_shared_value(entry.second); });
    next_sweep_size_ = 2 * ids_.size();
  }
  return make_payload(value, id);
}

ValueId ChildValues::find_id(const Value& value) {
  Environment& environment = context_.environment;
  for (const auto& [id, preload] : preloads_) {
    if (environment.find_shared_value(id) == value) return id;
  }
  const auto known = ids_.find(value.get());
  if (known != ids_.end() && environment.find_shared_value(known->second) == value) return known->second;
  const ValueId id{context_.config.id, context_.allocate_id()};
  environment.share_value(id, value);
  return id;
}

void ChildValues::start_preload(const Payload& payload, ChildSet children) {
  if (children == 0 || !payload.is_large()) return;
  const auto [position, is_new] = preloads_.try_emplace(payload.id);
  Preload& preload = position->second;
  preload.expiry = context_.now + kValueRetention;
  if (is_new) {
    preload.awaited_children = children;
    context_.child_barrier.start_preload(payload.id);
  }
  visit_children(children, [&](ChildIndex child) { streams_.send_item(child, ChildPreload{payload}); });
}

void ChildValues::handle_preload_reply(ChildIndex child, ValueId id) {
  if (const auto preload = preloads_.find(id); preload != preloads_.end())
    remove_awaited_children(id, preload->second, make_child_set(child));
}

void ChildValues::remove_awaited_children(ValueId id, Preload& preload, ChildSet children) {
  preload.awaited_children &= ~children;
  if (preload.awaited_children == 0) context_.child_barrier.finish_preload(id);
}

void ChildValues::run_timers() {
  for (auto next = preloads_.begin(); next != preloads_.end();) {
    const auto current = next++;
    auto& [id, preload] = *current;
    if (preload.wait_deadline == kDistantFuture && context_.environment.find_shared_value(id))
      preload.wait_deadline = context_.now + kMaxChildPreloadWait;
    const bool is_late = context_.now >= std::min(preload.wait_deadline, preload.expiry);
    visit_children(preload.awaited_children, [&, &id = id, &preload = preload](ChildIndex child) {
      if (is_late || context_.child_barrier.get_deadline(child) <= context_.now)
        remove_awaited_children(id, preload, make_child_set(child));
    });
    if (context_.now >= preload.expiry) preloads_.erase(current);
  }
}

}  // namespace coblob::protocol
