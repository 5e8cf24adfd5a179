#pragma once

#include <absl/container/flat_hash_map.h>

#include <bit>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/value.h"

namespace coblob::protocol {

// One of the cache-only nodes of a parent. A later child reuses the index.
using ChildIndex = uint32_t;
using ChildSet = uint64_t;  // Bit i stands for ChildIndex i.
inline constexpr uint32_t kMaxChildCount = 64;

constexpr ChildSet make_child_set(ChildIndex child) { return ChildSet{1} << child; }

template <typename Visitor>
void visit_children(ChildSet children, const Visitor& visit) {
  for (; children != 0; children &= children - 1) visit(static_cast<ChildIndex>(std::countr_zero(children)));
}

// Delays each message by which a node reports the state of its cache, until that holds for its children too.
//
// A change of the cache is *pending* until each child that it affects has acknowledged it, or the last deadline that
// this child got before the change has passed. A later grant follows the change in the child's stream.
class ChildBarrier {
 public:
  using Action = std::function<void()>;

  explicit ChildBarrier(const Time& now) : now_(now) {}

  bool has_pending_change(std::string_view key) const;
  bool has_pending_changes() const;
  // Both run action at once if no such change is pending. Later changes do not delay it.
  void run_after_key_changes(std::string_view key, Action action);
  void run_after_all_changes(Action action);
  // The same for the report that this node has a large value. It replaces an earlier action for id.
  void run_after_preload(ValueId id, Action action);

  void start_preload(ValueId id) { preload_actions_.try_emplace(id); }
  void finish_preload(ValueId id);
  // Returns a number above those of all earlier changes.
  uint64_t allocate_number() { return ++last_number_; }
  void record_grant(ChildIndex child, Time deadline);
  Time get_deadline(ChildIndex child) const {
    return child < children_.size() ? children_[child].deadline : kDistantPast;
  }
  // key is empty for a change of the leases.
  void record_change(std::string_view key, ChildSet children);
  // child has applied the changes with numbers below number.
  void record_acknowledgement(ChildIndex child, uint64_t number);
  // child has ended its leases, and uses no further grant.
  void record_release(ChildIndex child);
  // Returns the time of the next call.
  Time finish_expired_changes();

 private:
  struct Change {
    uint64_t key_hash = 0;
    uint32_t awaited_count = 0;  // The children, and the previous change of the key.
    std::vector<Action> actions;
    std::shared_ptr<Change> next_change;  // Of the same key.
  };
  struct AwaitedChange {
    uint64_t number = 0;
    Time deadline;
    std::shared_ptr<Change> change;
  };
  struct Child {
    Time deadline = kDistantPast;
    std::deque<AwaitedChange> changes;  // Their numbers and deadlines ascend.
  };

  void finish_first_change(Child& child);

  const Time& now_;
  std::vector<Child> children_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Change>> last_changes_;  // By key hash. A collision only adds a wait.
  std::map<ValueId, Action> preload_actions_;
  uint64_t last_number_ = 0;
};

}  // namespace coblob::protocol
