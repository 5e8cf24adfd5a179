// A model of a directory transfer (docs/failover.md), with one key, one sharer, and any delay of the record and the
// page. Invariant: the sharer cannot read a copy that an acknowledged write has replaced.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "explorer.h"

namespace coblob::models {
namespace {

struct HandoverOptions {
  uint8_t lease_ticks = 3;
  uint8_t max_version = 4;
  bool has_goal = false;  // The sharer keeps a copy from the old owner under a lease from the new one.
  bool exports_awaited_sharers = true;
  bool restarts_unsettled_rounds = true;
  bool restarts_changed_keys = true;
  bool keeps_imported_sharers = true;
  bool inherits_grants = true;
  bool resumes_after_import = true;
  bool resumes_without_gap = true;
};

class HandoverModel {
 public:
  explicit HandoverModel(const HandoverOptions& /*options*/) {}

  void list_actions(const HandoverOptions& options, std::vector<Action>& actions) const {
    actions.push_back({kTick});
    for (const uint8_t role : {kOldOwner, kNewOwner, kSharer}) {
      if (!knows_term_[role]) actions.push_back({kLearnTerm, role});
    }
    // A report grants leases on all shards of its sender, also on one whose record it lacks. choice 1 loses the grant.
    for (const uint8_t choice : {0, 1}) {
      if (!knows_term_[kOldOwner]) actions.push_back({kGrant, kOldOwner, choice});
      actions.push_back({kGrant, kNewOwner, choice});
    }
    for (const uint8_t role : {kOldOwner, kNewOwner}) {
      const Owner& owner = owners_[role];
      if (knows_term_[role] != (role == kNewOwner)) continue;
      // The new owner was a backup, so it has each entry of the old one. One that it commits counts as its own write.
      if (version_ < options.max_version && (role == kNewOwner || !knows_term_[kNewOwner]))
        actions.push_back({kWrite, role});
      if (owner.granted_ticks > 0 && reply_version_ == 0 && knows_term_[kSharer] == (role == kNewOwner))
        actions.push_back({kFetch, role});
      if (owner.awaits_sharer) actions.push_back({kAnswer, role});
      if ((role == kOldOwner || has_imported_) && (!owner.awaits_sharer || owner.granted_ticks == 0))
        actions.push_back({kAcknowledge, role});
    }
    if (reply_version_ != 0) actions.push_back({kReceiveReply});
    if (knows_term_[kOldOwner] && knows_term_[kNewOwner] && !has_imported_) actions.push_back({kImport});
    if (is_suspended_) actions.push_back({kRevalidate});
  }

  Outcome apply_action(const HandoverOptions& options, const Action& action) {
    const bool was_suspended = is_suspended_;
    if (action.kind <= kGrant) {
      apply_lease_action(options, action);
    } else {
      apply_directory_action(options, action);
    }
    if (options.has_goal && was_suspended && !is_suspended_ && copy_version_ != 0) return Outcome::kGoal;
    const bool is_stale = copy_version_ != 0 && copy_version_ < acknowledged_version_;
    return is_stale && has_lease() ? Outcome::kStaleRead : Outcome::kSafe;
  }

  static std::string describe_action(const Action& action) {
    constexpr std::array kNames{"tick",   "learn term",  "grant",         "write",  "fetch",
                                "answer", "acknowledge", "receive reply", "import", "revalidate"};
    return fmt::format("{} node {} choice {}", kNames.at(action.kind), action.node, action.choice);
  }

 private:
  enum Kind : uint8_t {
    kTick,
    kLearnTerm,
    kGrant,
    kWrite,
    kFetch,
    kAnswer,
    kAcknowledge,
    kReceiveReply,
    kImport,
    kRevalidate
  };
  enum Role : uint8_t { kOldOwner, kNewOwner, kSharer };

  struct Owner {
    uint8_t granted_ticks = 0;
    bool tracks_sharer = false;
    bool awaits_sharer = false;
    uint8_t written_version = 0;
  };

  bool has_lease() const {
    return lease_ticks_[kOldOwner] > 0 || (knows_term_[kSharer] && !is_suspended_ && lease_ticks_[kNewOwner] > 0);
  }

  void apply_lease_action(const HandoverOptions& options, const Action& action) {
    if (action.kind == kTick) {
      for (const uint8_t role : {kOldOwner, kNewOwner}) {
        for (uint8_t* ticks : {&lease_ticks_[role], &owners_[role].granted_ticks}) *ticks -= *ticks > 0 ? 1 : 0;
      }
    } else if (action.kind == kLearnTerm) {
      knows_term_[action.node] = true;
      if (action.node != kSharer) return;
      is_suspended_ = true;
      reply_version_ = 0;
    } else {
      owners_[action.node].granted_ticks = options.lease_ticks;
      if (action.choice == 0) receive_grant(options, action.node);
    }
  }

  void receive_grant(const HandoverOptions& options, uint8_t owner) {
    if (owner == kOldOwner && knows_term_[kSharer]) return;
    const bool is_current_owner = knows_term_[kSharer] == (owner == kNewOwner);
    if (is_current_owner && !is_suspended_ && !has_lease()) copy_version_ = reply_version_ = 0;
    if (is_current_owner && (has_imported_ || !options.resumes_after_import) &&
        (has_lease() || !options.resumes_without_gap))
      is_suspended_ = false;
    lease_ticks_[owner] = options.lease_ticks;
  }

  void apply_directory_action(const HandoverOptions& options, const Action& action) {
    Owner& owner = owners_[action.node];
    if (action.kind == kWrite) {
      owner.written_version = ++version_;
      owner.awaits_sharer = std::exchange(owner.tracks_sharer, false) || owner.awaits_sharer;
      has_changed_key_ = action.node == kNewOwner;
    } else if (action.kind == kFetch) {
      // The first fetch of a term counts as a grant, and so does each one here.
      owner = {options.lease_ticks, true, owner.awaits_sharer, owner.written_version};
      reply_version_ = get_committed_version(action.node);
    } else if (action.kind == kAnswer) {
      min_reply_version_ = std::max(min_reply_version_, get_committed_version(action.node));
      if (copy_version_ < get_committed_version(action.node)) copy_version_ = 0;
      owner.awaits_sharer = false;
      owner.tracks_sharer = owner.tracks_sharer || copy_version_ != 0;
    } else if (action.kind == kAcknowledge) {
      acknowledged_version_ = std::max(acknowledged_version_, get_committed_version(action.node));
      owner.awaits_sharer = false;
    } else if (action.kind == kReceiveReply) {
      if (reply_version_ >= min_reply_version_) copy_version_ = std::max(copy_version_, reply_version_);
      reply_version_ = 0;
    } else if (action.kind == kImport) {
      import_row(options);
    } else {
      // The old owner can still grant, so the model omits the barrier of a takeover and only drops the copy.
      copy_version_ = reply_version_ = 0;
      is_suspended_ = false;
    }
  }

  uint8_t get_committed_version(uint8_t role) const {
    return role == kNewOwner ? version_ : std::max<uint8_t>(owners_[kOldOwner].written_version, 1);
  }

  void import_row(const HandoverOptions& options) {
    const Owner& old_owner = owners_[kOldOwner];
    Owner& owner = owners_[kNewOwner];
    const bool is_sharer = old_owner.tracks_sharer || (old_owner.awaits_sharer && options.exports_awaited_sharers);
    const bool needs_round = (old_owner.awaits_sharer && options.restarts_unsettled_rounds) ||
                             (has_changed_key_ && options.restarts_changed_keys);
    if (is_sharer && needs_round) owner.awaits_sharer = true;
    if (is_sharer && (!needs_round || options.keeps_imported_sharers)) owner.tracks_sharer = true;
    if (options.inherits_grants) owner.granted_ticks = std::max(owner.granted_ticks, old_owner.granted_ticks);
    has_imported_ = true;
  }

  uint8_t version_ = 1;
  uint8_t acknowledged_version_ = 1;
  std::array<bool, 3> knows_term_{};  // By Role.
  std::array<Owner, 2> owners_{};     // That of the old owner is the page once it knows the term.
  bool has_changed_key_ = false;
  bool has_imported_ = false;

  // The sharer. Version 0 stands for none.
  std::array<uint8_t, 2> lease_ticks_{};  // By owner.
  bool is_suspended_ = false;
  uint8_t copy_version_ = 0;
  uint8_t reply_version_ = 0;
  uint8_t min_reply_version_ = 0;
};

TEST(HandoverModelTest, SharerReadsNoReplacedValue) {
  const SearchResult result = search_all_states<HandoverModel>(HandoverOptions());
  EXPECT_EQ(result.outcome, Outcome::kSafe) << result.trace;
  fmt::print("{} states\n", result.count);
}

TEST(HandoverModelTest, SharerCanKeepItsCopy) {
  EXPECT_EQ(search_all_states<HandoverModel>(HandoverOptions{.has_goal = true}).outcome, Outcome::kGoal);
}

TEST(HandoverModelTest, EachRuleIsNeeded) {
  const HandoverOptions cases[] = {{.exports_awaited_sharers = false}, {.restarts_unsettled_rounds = false},
                                   {.restarts_changed_keys = false},   {.keeps_imported_sharers = false},
                                   {.inherits_grants = false},         {.resumes_after_import = false},
                                   {.resumes_without_gap = false}};
  for (const HandoverOptions& options : cases)
    EXPECT_EQ(search_all_states<HandoverModel>(options).outcome, Outcome::kStaleRead) << "case " << &options - cases;
}

}  // namespace
}  // namespace coblob::models
