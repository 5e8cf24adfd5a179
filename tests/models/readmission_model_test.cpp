// A model of how an owner stops waiting for an expelled sharer whose cache lease is longer than the quorum lease
// (QuorumLease::get_lapse_time). Invariant: the sharer cannot read a copy that an acknowledged write has replaced.
// It assumes what QuorumModel checks: a quorum lease needs each entry that had taken effect before its request.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "explorer.h"

namespace coblob::models {
namespace {

struct ReadmissionOptions {
  int quorum_ticks = 2;
  int cache_ticks = 6;
  bool has_goal = false;  // A write settles before the cache lease ends.
  bool awaits_lease = true;
  bool cancels_leases = true;  // The sharer, when it learns that its readmission has taken effect.
  bool honors_readmission = true;
  bool renews_before_proof = true;
  bool keeps_later_grants = true;
};

class ReadmissionModel {
 public:
  explicit ReadmissionModel(const ReadmissionOptions& /*options*/) {}

  void list_actions(const ReadmissionOptions& options, std::vector<Action>& actions) const {
    actions.push_back({kTick});
    if (stored_position_ < kReadmitted && positions_[kSharer] == stored_position_) actions.push_back({kAppend});
    if (effective_position_ < stored_position_) actions.push_back({kTakeEffect});
    for (const uint8_t role : {kSharer, kOwner}) {
      if (positions_[role] < stored_position_) actions.push_back({kAdopt, role});
      if (known_effective_[role] < std::min(positions_[role], effective_position_))
        actions.push_back({kLearnEffect, role});
    }
    if (positions_[kSharer] >= effective_position_ &&
        (positions_[kSharer] == kVoter || known_effective_[kSharer] == kReadmitted))
      actions.push_back({kRenew});
    actions.push_back({kRequest});
    if (has_request_ && !has_reply_) actions.push_back({kGrant});
    if (has_reply_) actions.push_back({kReceive});
    if (known_effective_[kOwner] != kVoter && (expulsion_age_ == options.quorum_ticks || !options.awaits_lease))
      actions.push_back({kStartProof});
    if (has_proof_request_ && (positions_[kOwner] >= proof_position_ || !options.renews_before_proof) &&
        (positions_[kOwner] != kReadmitted || !options.honors_readmission)) {
      actions.push_back({kFinishProof});
    }
    // The sharer does not answer the invalidation.
    if (granted_ticks_ == 0) actions.push_back({kWrite});
  }

  Outcome apply_action(const ReadmissionOptions& options, const Action& action) {
    if (options.has_goal && action.kind == kFinishProof && granted_ticks_ > 0) return Outcome::kGoal;
    if (action.kind <= kLearnEffect) {
      apply_log_action(options, action);
    } else {
      apply_lease_action(options, action);
    }
    return is_copy_stale_ && cache_ticks_ > 0 && quorum_ticks_ > 0 ? Outcome::kStaleRead : Outcome::kSafe;
  }

  static std::string describe_action(const Action& action) {
    constexpr std::array kFormats{"etcd stores the next entry",
                                  "the next entry takes effect",
                                  "the {} adopts the next entry",
                                  "the {} learns that the next entry has taken effect",
                                  "one tick passes",
                                  "the sharer renews its quorum lease",
                                  "the sharer requests a cache lease",
                                  "the owner grants",
                                  "the sharer receives the grant",
                                  "the owner requests a quorum lease",
                                  "the owner renews it, and forgets its grants",
                                  "the owner acknowledges a write"};
    return fmt::format(fmt::runtime(kFormats.at(action.kind)), action.node == kOwner ? "owner" : "sharer");
  }

 private:
  enum Position : uint8_t { kVoter, kExpelled, kReadmitted };
  enum Role : uint8_t { kSharer, kOwner };
  enum Kind : uint8_t {
    kAppend,
    kTakeEffect,
    kAdopt,
    kLearnEffect,
    kTick,
    kRenew,
    kRequest,
    kGrant,
    kReceive,
    kStartProof,
    kFinishProof,
    kWrite
  };

  void clear_request() {
    has_request_ = is_revalidation_ = has_reply_ = is_reply_stale_ = false;
    request_age_ = 0;
  }

  void apply_log_action(const ReadmissionOptions& options, const Action& action) {
    if (action.kind == kAppend) ++stored_position_;
    if (action.kind == kTakeEffect) ++effective_position_;
    if (action.kind == kAdopt) ++positions_[action.node];
    if (action.kind != kLearnEffect) return;
    if (++known_effective_[action.node] == kReadmitted && action.node == kSharer && options.cancels_leases) {
      cache_ticks_ = 0;
      clear_request();
    }
  }

  void advance_time(const ReadmissionOptions& options) {
    for (uint8_t* ticks : {&quorum_ticks_, &cache_ticks_, &granted_ticks_}) *ticks -= *ticks > 0 ? 1 : 0;
    if (has_request_ && request_age_ < options.cache_ticks) ++request_age_;
    if (known_effective_[kOwner] != kVoter && expulsion_age_ < options.quorum_ticks) ++expulsion_age_;
  }

  void apply_lease_action(const ReadmissionOptions& options, const Action& action) {
    switch (action.kind) {
      case kTick:
        advance_time(options);
        break;
      case kRenew:
        quorum_ticks_ = options.quorum_ticks;
        break;
      case kRequest:
        clear_request();
        has_request_ = true;
        is_revalidation_ = cache_ticks_ == 0;
        break;
      case kGrant:
        has_reply_ = true;
        granted_ticks_ = options.cache_ticks;
        has_proof_request_ = has_proof_request_ && !options.keeps_later_grants;
        break;
      case kReceive:
        if (is_revalidation_) is_copy_stale_ = is_reply_stale_;
        if (is_revalidation_ || cache_ticks_ > 0)
          cache_ticks_ = std::max<int>(cache_ticks_, options.cache_ticks - request_age_);
        clear_request();
        break;
      case kStartProof:
        has_proof_request_ = true;
        proof_position_ = effective_position_;
        break;
      case kFinishProof:
        granted_ticks_ = 0;
        break;
      default:
        is_copy_stale_ = true;
        is_reply_stale_ = has_reply_;
    }
  }

  uint8_t stored_position_ = kVoter;
  uint8_t effective_position_ = kVoter;
  std::array<uint8_t, 2> positions_{};
  std::array<uint8_t, 2> known_effective_{};

  // The sharer.
  uint8_t quorum_ticks_ = 0;
  uint8_t cache_ticks_ = 0;
  bool is_copy_stale_ = false;
  bool has_request_ = false;
  bool is_revalidation_ = false;
  uint8_t request_age_ = 0;
  bool has_reply_ = false;
  bool is_reply_stale_ = false;

  // The owner.
  uint8_t granted_ticks_ = 0;
  uint8_t expulsion_age_ = 0;
  bool has_proof_request_ = false;
  uint8_t proof_position_ = kVoter;  // It had taken effect at that request.
};

TEST(ReadmissionModelTest, SharerReadsNoReplacedValue) {
  const SearchResult result = search_all_states<ReadmissionModel>(ReadmissionOptions{.cache_ticks = 12});
  EXPECT_EQ(result.outcome, Outcome::kSafe) << result.trace;
  fmt::print("{} states\n", result.count);
}

TEST(ReadmissionModelTest, WaitEndsBeforeTheCacheLease) {
  EXPECT_EQ(search_all_states<ReadmissionModel>(ReadmissionOptions{.has_goal = true}).outcome, Outcome::kGoal);
}

TEST(ReadmissionModelTest, EachRuleIsNeeded) {
  const ReadmissionOptions cases[] = {{.awaits_lease = false},
                                      {.cancels_leases = false},
                                      {.honors_readmission = false},
                                      {.renews_before_proof = false},
                                      {.keeps_later_grants = false}};
  for (const ReadmissionOptions& options : cases)
    EXPECT_EQ(search_all_states<ReadmissionModel>(options).outcome, Outcome::kStaleRead) << "case " << &options - cases;
}

}  // namespace
}  // namespace coblob::models
