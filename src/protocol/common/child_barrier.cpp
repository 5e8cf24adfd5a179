#include "protocol/common/child_barrier.h"

#include <algorithm>

#include "base/key_hash.h"

namespace coblob::protocol {

bool ChildBarrier::has_pending_change(std::string_view key) const {
  return !last_changes_.empty() && last_changes_.contains(hash_key(key));
}

bool ChildBarrier::has_pending_changes() const { return !last_changes_.empty(); }

void ChildBarrier::run_after_key_changes(std::string_view key, Action action) {
  const auto last_change = last_changes_.find(hash_key(key));
  if (last_change == last_changes_.end()) return action();
  last_change->second->actions.push_back(std::move(action));
}

void ChildBarrier::run_after_all_changes(Action action) {
  if (!has_pending_changes()) return action();
  const auto change = std::make_shared<Change>(Change{.actions = {std::move(action)}});
  for (Child& child : children_) {
    if (child.changes.empty()) continue;
    child.changes.push_back({child.changes.back().number, child.changes.back().deadline, change});
    ++change->awaited_count;
  }
}

void ChildBarrier::run_after_preload(ValueId id, Action action) {
  const auto preload = preload_actions_.find(id);
  if (preload == preload_actions_.end()) return action();
  preload->second = std::move(action);
}

void ChildBarrier::finish_preload(ValueId id) {
  if (const auto preload = preload_actions_.extract(id); preload && preload.mapped()) preload.mapped()();
}

void ChildBarrier::record_grant(ChildIndex child, Time deadline) {
  if (child >= children_.size()) children_.resize(child + 1);
  children_[child].deadline = std::max(children_[child].deadline, deadline);
}

void ChildBarrier::record_change(std::string_view key, ChildSet children) {
  const uint64_t number = allocate_number();
  const auto change = std::make_shared<Change>(Change{hash_key(key)});
  visit_children(children, [&](ChildIndex child) {
    if (get_deadline(child) <= now_) return;
    children_[child].changes.push_back({number, get_deadline(child), change});
    ++change->awaited_count;
  });
  if (change->awaited_count == 0) return;
  if (const std::shared_ptr<Change> previous = std::exchange(last_changes_[change->key_hash], change)) {
    previous->next_change = change;
    ++change->awaited_count;
  }
}

void ChildBarrier::record_acknowledgement(ChildIndex child, uint64_t number) {
  if (child >= children_.size()) return;
  Child& state = children_[child];
  while (!state.changes.empty() && state.changes.front().number < number) finish_first_change(state);
}

void ChildBarrier::record_release(ChildIndex child) {
  record_acknowledgement(child, allocate_number());
  if (child < children_.size()) children_[child].deadline = kDistantPast;
}

Time ChildBarrier::finish_expired_changes() {
  Time next_time = kDistantFuture;
  for (Child& child : children_) {
    while (!child.changes.empty() && child.changes.front().deadline <= now_) finish_first_change(child);
    if (!child.changes.empty()) next_time = std::min(next_time, child.changes.front().deadline);
  }
  return next_time;
}

void ChildBarrier::finish_first_change(Child& child) {
  std::shared_ptr<Change> change = std::move(child.changes.front().change);
  child.changes.pop_front();
  for (; change && --change->awaited_count == 0; change = std::exchange(change->next_change, nullptr)) {
    const auto last_change = last_changes_.find(change->key_hash);
    if (last_change != last_changes_.end() && last_change->second == change) last_changes_.erase(last_change);
    for (const Action& action : change->actions) action();
  }
}

}  // namespace coblob::protocol
