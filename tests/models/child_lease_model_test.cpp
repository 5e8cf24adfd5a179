// A model of one key on a cache-only node that moves between two parents (protocol/children, protocol/cache_node).
// Invariant: its workers read no version below a settled one (P2), or below one that they have seen (P3).
// It assumes the protocol of the parents: a write settles once each has answered it or has no lease.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "explorer.h"

namespace coblob::models {
namespace {

struct ChildLeaseOptions {
  int lease_ticks = 2;
  int max_version = 3;
  bool has_goal = false;  // A write settles while the child keeps reading.
  bool limits_grant_to_own_lease = true;
  bool counts_grant_from_request = true;
  bool orders_grant_after_changes = true;
  bool withholds_answer = true;
  bool withholds_term_answer = true;
  bool sends_cancellation = true;
  bool awaits_closed_stream = true;
  bool tracks_closed_stream = true;
  bool tracks_copy_until_drop = true;
  bool awaits_dropped_copy = true;
  bool cancels_leases_before_release = true;
  bool withdraws_copies = true;
  bool fetches_after_start = true;
  bool starts_with_current_records = true;
};

class ChildLeaseModel {
 public:
  explicit ChildLeaseModel(const ChildLeaseOptions& /*options*/) {}

  void list_actions(const ChildLeaseOptions& options, std::vector<Action>& actions) const {
    actions.push_back({kTick});
    if (published_version_ < options.max_version) {
      actions.push_back({kPublish});
      if (new_term_version_ == 0) actions.push_back({kPublishInNewTerm});
    }
    if (settled_version_ < published_version_ && std::ranges::all_of(parents_, [this](const Parent& parent) {
          return parent.answered_version == published_version_ || (parent.lease_ticks == 0 && !parent.owes_term_answer);
        })) {
      actions.push_back({kSettle});
    }
    for (uint8_t index = 0; index < 2; ++index) list_parent_actions(options, index, actions);
    list_stream_actions(options, actions);
    // Each of these ends what a long random run has built up.
    for (Action& action : actions) {
      const bool is_disruptive = action.kind == kClose || action.kind == kChangeParent || action.kind == kDropCopy;
      action.weight = is_disruptive ? 1 : 8;
    }
  }

  Outcome apply_action(const ChildLeaseOptions& options, const Action& action) {
    if (action.kind == kSettle) {
      settled_version_ = published_version_;
      if (options.has_goal && has_copy_ && child_lease_ticks_ > 0) return Outcome::kGoal;
    } else if (action.kind < kRenew) {
      apply_cluster_action(action);
    } else if (action.kind < kStartService) {
      apply_parent_action(options, action);
    } else if (!apply_stream_action(options, action)) {
      return Outcome::kStaleRead;
    }
    if (!has_copy_ || child_lease_ticks_ == 0) return Outcome::kSafe;
    if (copy_version_ < std::max(settled_version_, seen_version_)) return Outcome::kStaleRead;
    seen_version_ = copy_version_;
    return Outcome::kSafe;
  }

  static std::string describe_action(const Action& action) {
    constexpr std::array kNames = {"tick",        "publish",       "publish in a new term",
                                   "settle",      "renew",         "learn the term",
                                   "invalidate",  "answer",        "cancel leases",
                                   "answer term", "drop the copy", "start service",
                                   "grant",       "read",          "apply item",
                                   "acknowledge", "evict",         "take drop request",
                                   "close",       "change parent"};
    return fmt::format("{} (parent {}, choice {})", kNames.at(action.kind), action.node, action.choice);
  }

 private:
  enum Kind : uint8_t {
    kTick,
    kPublish,
    kPublishInNewTerm,
    kSettle,
    kRenew,
    kLearnTerm,
    kInvalidate,
    kAnswer,
    kCancel,
    kAnswerTerm,
    kDropCopy,
    kStartService,
    kGrant,
    kRead,
    kApply,
    kAcknowledge,
    kEvict,
    kTakeDropRequest,
    kClose,
    kChangeParent,
  };
  enum ItemKind : uint8_t { kNoItem, kFill, kUpdate, kDrop, kLease, kCancellation };
  static constexpr uint8_t kMaxItemCount = 3;

  struct Item {
    uint8_t kind = kNoItem;
    uint8_t value = 0;      // A version, or the remaining ticks of a lease.
    uint8_t min_value = 0;  // For kFill: the lowest version that its read may return.
  };
  struct Parent {
    uint8_t lease_ticks = 0;
    uint8_t cached_version = 0;
    uint8_t answered_version = 0;
    bool knows_term = false;
    bool owes_term_answer = false;  // It has cancelled a lease that the owner still awaits.
    bool is_holder = false;
    uint8_t granted_ticks = 0;
    uint8_t wait_ticks = 0;  // Until the last change is no longer pending.
  };

  bool has_room(uint8_t index) const { return index != parent_index_ || item_count_ < kMaxItemCount; }

  void list_parent_actions(const ChildLeaseOptions& options, uint8_t index, std::vector<Action>& actions) const {
    const Parent& parent = parents_[index];
    if (parent.cached_version >= settled_version_ && !parent.owes_term_answer) actions.push_back({kRenew, index});
    if (new_term_version_ != 0 && !parent.knows_term) actions.push_back({kLearnTerm, index});
    if (parent.answered_version < parent.cached_version && (parent.wait_ticks == 0 || !options.withholds_answer))
      actions.push_back({kAnswer, index});
    if (parent.owes_term_answer && (parent.wait_ticks == 0 || !options.withholds_term_answer))
      actions.push_back({kAnswerTerm, index});
    if (!has_room(index)) return;
    if (parent.cached_version < get_owner_version(parent)) actions.push_back({kInvalidate, index});
    if (parent.lease_ticks > 0) actions.push_back({kCancel, index});
    if (parent.is_holder) actions.push_back({kDropCopy, index});
  }

  void list_stream_actions(const ChildLeaseOptions& options, std::vector<Action>& actions) const {
    const Parent& parent = parents_[parent_index_];
    if (has_copy_) actions.push_back({kEvict});
    if (parent_index_ == 0) {
      for (const uint8_t is_release_delivered : {0, 1}) actions.push_back({kChangeParent, 0, is_release_delivered});
    }
    if (is_closed_) return;
    if (!is_serving_) {
      if (parent.knows_term || !has_started_in_new_term_ || !options.starts_with_current_records)
        actions.push_back({kStartService});
      return;
    }
    actions.push_back({kClose});
    if (item_count_ > 0) actions.push_back({kApply});
    if (item_count_ > 1 && items_[1].kind == kLease && !options.orders_grant_after_changes)
      actions.push_back({kApply, 0, 1});
    if (unapplied_count_ == 0 && parent.wait_ticks > 0) actions.push_back({kAcknowledge});
    if (item_count_ == kMaxItemCount) return;
    if (parent.lease_ticks > 0) actions.push_back({kGrant});
    if (has_drop_request_) actions.push_back({kTakeDropRequest});
    // The update that a fetch can cause is a separate kInvalidate.
    if (parent.cached_version >= get_owner_version(parent) &&
        (parent.knows_term || settled_version_ < new_term_version_ || new_term_version_ == 0))
      actions.push_back({kRead, 0, 1});
    if (parent.lease_ticks > 0 && (has_fetched_ || !options.fetches_after_start)) actions.push_back({kRead});
  }

  // A deposed owner still serves the last version of its term, until a later one has settled.
  uint8_t get_owner_version(const Parent& parent) const {
    return new_term_version_ != 0 && !parent.knows_term ? new_term_version_ - 1 : published_version_;
  }

  void apply_cluster_action(const Action& action) {
    if (action.kind != kTick) {
      ++published_version_;
      if (action.kind == kPublishInNewTerm) new_term_version_ = published_version_;
      return;
    }
    const auto count_down = [](uint8_t& ticks) { ticks -= ticks > 0 ? 1 : 0; };
    count_down(child_lease_ticks_);
    for (Parent& parent : parents_) {
      for (uint8_t* ticks : {&parent.lease_ticks, &parent.granted_ticks, &parent.wait_ticks}) count_down(*ticks);
    }
    for (Item& item : items_) {
      if (item.kind == kLease && item.min_value == 0) count_down(item.value);
    }
  }

  void send_change(uint8_t index, Item item, bool is_awaited = true) {
    if (is_awaited) parents_[index].wait_ticks = parents_[index].granted_ticks;
    if (index != parent_index_ || is_closed_ || !is_serving_) return;
    items_.at(item_count_++) = item;
    unapplied_count_ = item_count_;
  }

  void drop_copy(uint8_t index, bool is_awaited) {
    if (std::exchange(parents_[index].is_holder, false)) send_change(index, {kDrop}, is_awaited);
  }

  void apply_parent_action(const ChildLeaseOptions& options, const Action& action) {
    Parent& parent = parents_[action.node];
    switch (action.kind) {
      case kRenew:
        parent.lease_ticks = options.lease_ticks;
        return;
      case kLearnTerm:
        parent.knows_term = true;
        return;
      case kInvalidate:
        ++parent.cached_version;
        if (parent.is_holder) send_change(action.node, {kUpdate, parent.cached_version});
        return;
      case kAnswer:
        parent.answered_version = parent.cached_version;
        return;
      case kCancel:
        parent.lease_ticks = 0;
        parent.owes_term_answer = true;
        if (options.sends_cancellation) send_change(action.node, {kCancellation});
        return;
      case kAnswerTerm:
        parent.owes_term_answer = false;
        return;
      default:
        drop_copy(action.node, options.awaits_dropped_copy);
    }
  }

  // Returns false if a read returns an outdated version.
  bool apply_stream_action(const ChildLeaseOptions& options, const Action& action) {
    Parent& parent = parents_[parent_index_];
    switch (action.kind) {
      case kStartService:
        is_serving_ = true;
        break;
      case kGrant: {
        const uint8_t ticks = options.limits_grant_to_own_lease ? parent.lease_ticks : options.lease_ticks;
        parent.granted_ticks = std::max(parent.granted_ticks, ticks);
        items_.at(item_count_++) = {kLease, ticks, static_cast<uint8_t>(options.counts_grant_from_request ? 0 : 1)};
        break;
      }
      case kRead:
        has_fetched_ = has_fetched_ || action.choice == 1;
        parent.is_holder = true;
        items_.at(item_count_++) = {kFill, parent.cached_version, std::max(settled_version_, seen_version_)};
        break;
      case kApply:
        return apply_item(action.choice);
      case kAcknowledge:
        parent.wait_ticks = 0;
        break;
      case kEvict:
        has_copy_ = false;
        copy_version_ = 0;
        break;
      case kTakeDropRequest:
        has_drop_request_ = false;
        if (!options.tracks_copy_until_drop) parent.is_holder = false;
        drop_copy(parent_index_, true);
        break;
      case kClose:
        clear_stream();
        is_closed_ = true;
        if (!options.awaits_closed_stream) parent.wait_ticks = 0;
        if (!options.tracks_closed_stream) parent.is_holder = false;
        break;
      default:
        change_parent(options, action.choice == 1 && !is_closed_);
    }
    return true;
  }

  bool apply_item(uint8_t index) {
    const Item item = items_[index];
    std::shift_left(items_.begin() + index, items_.end(), 1);
    items_.back() = {};
    --item_count_;
    if (unapplied_count_ > index) --unapplied_count_;
    if (item.kind == kLease) child_lease_ticks_ = std::max(child_lease_ticks_, item.value);
    if (item.kind == kCancellation) child_lease_ticks_ = 0;
    if (item.kind == kUpdate && !has_copy_) has_drop_request_ = true;
    if (item.kind == kFill || item.kind == kDrop) has_copy_ = item.kind == kFill;
    if (item.kind == kFill || item.kind == kDrop || item.kind == kUpdate) copy_version_ = has_copy_ ? item.value : 0;
    if (item.kind != kFill) return true;
    seen_version_ = std::max(seen_version_, item.value);
    return item.value >= item.min_value;
  }

  void clear_stream() {
    items_ = {};
    item_count_ = unapplied_count_ = 0;
    has_drop_request_ = false;
  }

  void change_parent(const ChildLeaseOptions& options, bool is_release_delivered) {
    Parent& parent = parents_[0];
    if (is_release_delivered) parent.granted_ticks = parent.wait_ticks = 0;
    if (options.cancels_leases_before_release) child_lease_ticks_ = 0;
    if (options.withdraws_copies) {
      has_copy_ = false;
      copy_version_ = 0;
    }
    clear_stream();
    parent_index_ = 1;
    is_closed_ = is_serving_ = has_fetched_ = false;
    has_started_in_new_term_ = new_term_version_ != 0;
  }

  uint8_t published_version_ = 0;
  uint8_t settled_version_ = 0;
  uint8_t new_term_version_ = 0;  // The first version of a second owner, if there is one.
  std::array<Parent, 2> parents_{};

  // The stream to the current parent.
  uint8_t parent_index_ = 0;
  bool is_serving_ = false;
  bool is_closed_ = false;
  bool has_started_in_new_term_ = false;
  bool has_fetched_ = false;
  std::array<Item, kMaxItemCount> items_{};
  uint8_t item_count_ = 0;
  uint8_t unapplied_count_ = 0;  // The items up to the last change.
  bool has_drop_request_ = false;

  // The child.
  bool has_copy_ = false;
  uint8_t copy_version_ = 0;
  uint8_t seen_version_ = 0;
  uint8_t child_lease_ticks_ = 0;
};

SearchResult search_runs(const ChildLeaseOptions& options) {
  return search_random_runs<ChildLeaseModel>(options, 100'000, 80);
}

TEST(ChildLeaseModelTest, ChildReadsNoOutdatedVersionOfOneWrite) {
  const SearchResult result = search_all_states<ChildLeaseModel>(ChildLeaseOptions{.lease_ticks = 1, .max_version = 1});
  EXPECT_EQ(result.outcome, Outcome::kSafe) << result.trace;
  fmt::print("{} states\n", result.count);
}

TEST(ChildLeaseModelTest, ChildReadsNoOutdatedVersionOfThreeWrites) {
  const SearchResult result = search_runs({});
  EXPECT_EQ(result.outcome, Outcome::kSafe) << result.trace;
}

TEST(ChildLeaseModelTest, WriteSettlesWhileTheChildReads) {
  EXPECT_EQ(search_runs({.has_goal = true}).outcome, Outcome::kGoal);
}

TEST(ChildLeaseModelTest, EachRuleIsNeeded) {
  const ChildLeaseOptions cases[] = {{.limits_grant_to_own_lease = false},     {.counts_grant_from_request = false},
                                     {.orders_grant_after_changes = false},    {.withholds_answer = false},
                                     {.withholds_term_answer = false},         {.sends_cancellation = false},
                                     {.awaits_closed_stream = false},          {.tracks_closed_stream = false},
                                     {.tracks_copy_until_drop = false},        {.awaits_dropped_copy = false},
                                     {.cancels_leases_before_release = false}, {.withdraws_copies = false},
                                     {.fetches_after_start = false},           {.starts_with_current_records = false}};
  for (const ChildLeaseOptions& options : cases)
    EXPECT_EQ(search_runs(options).outcome, Outcome::kStaleRead) << "case " << &options - cases;
}

}  // namespace
}  // namespace coblob::models
