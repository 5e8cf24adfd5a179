#include "protocol/cache_node/value_pulls.h"

namespace coblob::protocol {

bool ValuePulls::resolve_payload(Payload& payload) const {
  if (!payload.is_large()) return true;
  if (const auto pull = pulls_.find(payload.id); pull != pulls_.end()) payload.value = pull->second.value;
  return payload.value != nullptr;
}

ValuePulls::Handle ValuePulls::pull_payload(const Payload& payload, Callback callback) {
  Pull& pull = pulls_[payload.id];
  if (!pull.reservation) pull = {.size = payload.size, .reservation = budget_.reserve_bytes(payload.size, [] {})};
  auto handle = std::make_shared<Callback>(std::move(callback));
  pull.handles.push_back(handle);
  return handle;
}

void ValuePulls::advance_pulls() {
  std::erase_if(pulls_, [this](const auto& entry) {
    const auto& [id, pull] = entry;
    if (!std::ranges::all_of(pull.handles, &std::weak_ptr<Callback>::expired)) return false;
    if (pull.is_started && !pull.value) context_.environment.cancel_pull(id);
    return true;
  });
  budget_.grant_waiting_reservations();
  for (auto next = pulls_.begin(); next != pulls_.end();) {
    const ValueId id = next->first;
    Pull& pull = next++->second;
    if (pull.is_started || !pull.reservation->is_granted()) continue;
    if (const Status status = context_.environment.make_room(pull.size); status != Status::kOk) {
      finish_pull(id, {status});
      continue;
    }
    pull.is_started = true;
    context_.environment.pull_value(id, pull.size, [this, id](const Value& value, Time now) {
      context_.now = now;
      if (!value) context_.environment.cancel_pull(id);
      finish_pull(id, {value ? Status::kOk : Status::kUnavailable, value});
    });
  }
}

void ValuePulls::finish_pull(ValueId id, Outcome outcome) {
  Pull& pull = pulls_.at(id);
  pull.value = outcome.value;
  outcome.reservation = pull.reservation;
  const std::vector<std::weak_ptr<Callback>> handles = pull.handles;
  if (!outcome.value) pulls_.erase(id);
  for (const std::weak_ptr<Callback>& handle : handles) {
    if (const Handle callback = handle.lock()) (*callback)(outcome);
  }
}

void ValuePulls::cancel_pulls() {
  for (const auto& [id, pull] : std::exchange(pulls_, {})) {
    if (pull.is_started && !pull.value) context_.environment.cancel_pull(id);
  }
}

}  // namespace coblob::protocol
