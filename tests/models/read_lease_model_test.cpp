// Two models of how an owner settles writes without a sharer whose read lease has lapsed (docs/leases.md). The second
// assumes what the first checks.
//
// Instead of clocks they have their one guarantee: a lease, also one in flight, expires at its holder before it expires
// at its grantor. Each link holds one message, which can be lost or delayed for any time.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "explorer.h"

namespace coblob::models {
namespace {

struct LapseProofOptions {
  bool has_goal = false;                   // A lease resumes after a gap without a restart.
  bool counts_new_grantors = true;         // From the first request, not from the first grant.
  bool grants_first_request = true;        // Also to a late holder, for as long as that holder assumes.
  bool needs_earlier_expiry = true;        // A root counts only grants that had expired when its cycle began.
  bool reports_attestations = true;        // A grant says whether its grantor has attested during the gap.
  bool counts_removed_grantors = true;     // A grantor that left during the gap may have attested.
  bool restarts_after_declaration = true;  // The holder has reported the gap itself.
};

// One holder, one root and three grantors, of which two prove a lapse. Invariant: if a cycle yields a proof, the holder
// had no read lease when that cycle began, and its next one is a restart. So is the next one after a declaration.
class LapseProofModel {
 public:
  explicit LapseProofModel(const LapseProofOptions& /*options*/) {}

  void list_actions(const LapseProofOptions& options, std::vector<Action>& actions) const {
    for (uint8_t index = 0; index < kGrantorCount; ++index) {
      const Grantor& grantor = grantors_.at(index);
      for (const Kind kind : {kRequest, kExpire}) actions.push_back({kind, index});
      if (grantor.has_request) actions.push_back({kGrant, index});
      if (grantor.has_request && (grantor.is_active || !options.grants_first_request))
        actions.push_back({kRefuse, index});
      if (grantor.has_grant) actions.push_back({kReceiveGrant, index});
      if (!grantor.is_unexpired && grantor.is_active) actions.push_back({kAttest, index});
    }
    if (grantors_.front().is_known) actions.push_back({kRemoveGrantor});
    actions.push_back({kStartCycle});
    if (!has_lease_) actions.push_back({kDeclareLapse});
  }

  Outcome apply_action(const LapseProofOptions& options, const Action& action) {
    apply_step(options, static_cast<Kind>(action.kind), grantors_.at(action.node));
    const bool has_resumed = update_lease();
    if (has_lease_ && std::exchange(is_gap_declared_, false) && has_resumed) return Outcome::kStaleRead;
    if (is_unbroken_since_cycle_start_ && std::ranges::count_if(grantors_, &Grantor::is_counted) >= kProofSize)
      return Outcome::kStaleRead;
    return options.has_goal && has_resumed ? Outcome::kGoal : Outcome::kSafe;
  }

  static std::string describe_action(const Action& action) {
    static constexpr std::array kNames{"request", "grant",          "refuse",        "receive grant", "expire",
                                       "attest",  "remove grantor", "declare lapse", "start cycle"};
    return fmt::format("{} {}", kNames.at(action.kind), action.node);
  }

 private:
  static constexpr uint8_t kGrantorCount = 3;
  static constexpr int kProofSize = 2;

  enum Kind : uint8_t {
    kRequest,
    kGrant,
    kRefuse,
    kReceiveGrant,
    kExpire,
    kAttest,
    kRemoveGrantor,
    kDeclareLapse,
    kStartCycle
  };

  struct Grantor {
    bool has_request = false;  // In flight, like has_grant.
    bool has_grant = false;
    // At the grantor.
    bool is_active = false;
    bool is_unexpired = false;
    bool has_attested_in_gap = false;
    // At the holder.
    bool is_known = false;
    bool is_first_request_unexpired = false;
    bool is_held = false;
    bool is_attestation_reported = false;
    // At the root.
    bool was_expired_at_cycle_start = false;
    bool is_counted = false;
  };

  void apply_step(const LapseProofOptions& options, Kind kind, Grantor& grantor) {
    switch (kind) {
      case kRequest:
        grantor.has_request = true;
        if (!grantor.is_known && options.counts_new_grantors)
          grantor.is_known = grantor.is_first_request_unexpired = true;
        break;
      case kGrant:
        grantor.has_grant = grantor.is_unexpired = true;
        grantor.was_expired_at_cycle_start = false;
        [[fallthrough]];
      case kRefuse:
        grantor.has_request = false;
        grantor.is_active = true;
        break;
      case kReceiveGrant:
        grantor.has_grant = false;
        grantor.is_known = grantor.is_held = true;
        grantor.is_attestation_reported = grantor.has_attested_in_gap && options.reports_attestations;
        break;
      case kExpire:
        grantor.has_grant = grantor.is_held = grantor.is_unexpired = grantor.is_first_request_unexpired = false;
        break;
      case kAttest:
        grantor.has_attested_in_gap = !has_lease_;
        grantor.is_counted |= grantor.was_expired_at_cycle_start || !options.needs_earlier_expiry;
        break;
      case kRemoveGrantor:  // It has been released, or its attestation period has ended.
        is_gap_provable_ |= !has_lease_ && options.counts_removed_grantors;
        grantor = {.was_expired_at_cycle_start = !grantor.is_unexpired, .is_counted = grantor.is_counted};
        break;
      case kDeclareLapse:
        is_gap_declared_ = true;
        is_gap_provable_ |= options.restarts_after_declaration;
        break;
      case kStartCycle:
        for (Grantor& other : grantors_) {
          other.was_expired_at_cycle_start = !other.is_unexpired;
          other.is_counted = false;
        }
        is_unbroken_since_cycle_start_ = has_lease_;
        is_cycle_start_in_gap_ = !has_lease_;
    }
  }

  // Returns true if the lease resumes without a restart.
  bool update_lease() {
    const auto can_attest = [](const Grantor& grantor) {
      return grantor.is_known && !grantor.is_held && !grantor.is_first_request_unexpired;
    };
    const auto may_have_attested = [](const Grantor& grantor) {
      return grantor.is_known && (!grantor.is_held || grantor.is_attestation_reported);
    };
    const bool is_valid =
        std::ranges::any_of(grantors_, &Grantor::is_held) && std::ranges::count_if(grantors_, can_attest) < kProofSize;
    if (std::exchange(has_lease_, is_valid) || !is_valid) return false;
    const bool is_restart = !std::exchange(has_had_lease_, true) || is_gap_provable_ ||
                            std::ranges::count_if(grantors_, may_have_attested) >= kProofSize;
    if (std::exchange(is_cycle_start_in_gap_, false)) is_unbroken_since_cycle_start_ = !is_restart;
    is_gap_provable_ = false;
    for (Grantor& grantor : grantors_) grantor.has_attested_in_gap = grantor.is_attestation_reported = false;
    return !is_restart;
  }

  std::array<Grantor, kGrantorCount> grantors_{};
  bool has_lease_ = false;
  bool has_had_lease_ = false;
  bool is_gap_provable_ = false;
  bool is_gap_declared_ = false;
  bool is_cycle_start_in_gap_ = false;
  bool is_unbroken_since_cycle_start_ = false;
};

struct MissedRoundOptions {
  bool has_goal = false;                  // The sharer misses a round, and reads again without a revalidation.
  bool keeps_later_grants = true;         // A proof ends only the cache leases from before its cycle.
  bool voids_cache_lease = true;          // At a restart of the read lease.
  bool voids_pending_request = true;      // The same for a request that was sent before.
  bool excludes_outdated_sharers = true;  // Until they have answered the missed round.
  bool compares_answered_round = true;    // An answer to an earlier round does not count.
  bool revalidates_after_expiry = true;   // Of the cache lease, after which the owner forgets the missed round.
};

// One key, its owner and one sharer. Invariant: the sharer cannot read a copy that an acknowledged write has replaced.
class MissedRoundModel {
 public:
  explicit MissedRoundModel(const MissedRoundOptions& /*options*/) {}

  void list_actions(const MissedRoundOptions& options, std::vector<Action>& actions) const {
    for (const Kind kind : {kStartCycle, kRequestCacheLease, kExpireCacheLease}) actions.push_back({kind});
    actions.push_back({has_read_lease_ ? kLapse : kRestartReadLease});
    if (is_cycle_start_in_lapse_) actions.push_back({kProve});
    if (has_proof_) actions.push_back({kReceiveProof});
    if (request_ == kAtOwner && (missed_version_ == 0 || !options.excludes_outdated_sharers))
      actions.push_back({kGrantCacheLease});
    if (request_ == kAtSharer) actions.push_back({kReceiveCacheGrant});
    if (version_ < kWriteCount) actions.push_back({kWrite});
    if (answered_version_ == version_ || !is_reader_) actions.push_back({kSettle});
    if (answered_version_ < version_) actions.push_back({kSendInvalidation});
    if (invalidation_version_ != 0) actions.push_back({kApplyInvalidation});
    if (answer_version_ != 0) actions.push_back({kReceiveAnswer});
  }

  Outcome apply_action(const MissedRoundOptions& options, const Action& action) {
    const auto kind = static_cast<Kind>(action.kind);
    kind < kWrite ? apply_lease_step(options, kind) : apply_write_step(options, kind);
    if (!has_read_lease_ || !is_cache_lease_usable_) return Outcome::kSafe;
    if (cached_version_ < settled_version_) return Outcome::kStaleRead;
    return options.has_goal && has_missed_under_lease_ ? Outcome::kGoal : Outcome::kSafe;
  }

  static std::string describe_action(const Action& action) {
    static constexpr std::array kNames{"lapse",
                                       "restart read lease",
                                       "start cycle",
                                       "prove",
                                       "receive proof",
                                       "request cache lease",
                                       "grant cache lease",
                                       "receive cache grant",
                                       "expire cache lease",
                                       "write",
                                       "settle",
                                       "send invalidation",
                                       "apply invalidation",
                                       "receive answer"};
    return kNames.at(action.kind);
  }

 private:
  static constexpr uint8_t kWriteCount = 3;

  enum Kind : uint8_t {
    kLapse,
    kRestartReadLease,
    kStartCycle,
    kProve,
    kReceiveProof,
    kRequestCacheLease,
    kGrantCacheLease,
    kReceiveCacheGrant,
    kExpireCacheLease,
    kWrite,
    kSettle,
    kSendInvalidation,
    kApplyInvalidation,
    kReceiveAnswer,
  };
  enum RequestState : uint8_t { kNoRequest, kAtOwner, kAtSharer };

  void apply_lease_step(const MissedRoundOptions& options, Kind kind) {
    switch (kind) {
      case kLapse:
        has_read_lease_ = false;
        break;
      case kRestartReadLease:
        has_read_lease_ = true;
        is_cache_lease_usable_ &= !options.voids_cache_lease;
        is_request_usable_ &= !options.voids_pending_request;
        break;
      case kStartCycle:
        is_cycle_start_in_lapse_ = !has_read_lease_;
        has_granted_in_cycle_ = false;
        break;
      case kProve:
        has_proof_ = true;
        has_granted_since_proof_ = has_granted_in_cycle_;
        break;
      case kReceiveProof:
        has_proof_ = false;
        is_reader_ &= has_granted_since_proof_ && options.keeps_later_grants;
        break;
      case kRequestCacheLease:
        request_ = kAtOwner;
        is_request_usable_ = true;
        break;
      case kGrantCacheLease:
        request_ = kAtSharer;
        is_holder_ = is_reader_ = has_granted_in_cycle_ = has_granted_since_proof_ = true;
        break;
      case kReceiveCacheGrant:
        request_ = kNoRequest;
        if (!std::exchange(has_cache_lease_, true) && options.revalidates_after_expiry) cached_version_ = version_;
        is_cache_lease_usable_ |= std::exchange(is_request_usable_, false);
        break;
      default:
        request_ = kNoRequest;
        has_cache_lease_ = is_cache_lease_usable_ = is_request_usable_ = false;
        is_holder_ = is_reader_ = has_missed_under_lease_ = false;
        missed_version_ = 0;
    }
  }

  void apply_write_step(const MissedRoundOptions& options, Kind kind) {
    switch (kind) {
      case kWrite:
        ++version_;
        break;
      case kSettle:
        settled_version_ = version_;
        if (answered_version_ == version_ || !is_holder_) break;
        missed_version_ = version_;
        has_missed_under_lease_ = has_cache_lease_;
        break;
      case kSendInvalidation:
        invalidation_version_ = version_;
        break;
      case kApplyInvalidation:
        answer_version_ = std::exchange(invalidation_version_, 0);
        cached_version_ = std::max(cached_version_, answer_version_);
        break;
      default:
        answered_version_ = std::max(answered_version_, std::exchange(answer_version_, 0));
        if (answered_version_ >= missed_version_ || !options.compares_answered_round) missed_version_ = 0;
    }
  }

  // The sharer.
  bool has_read_lease_ = false;
  bool has_cache_lease_ = false;
  bool is_cache_lease_usable_ = false;
  bool is_request_usable_ = false;
  uint8_t cached_version_ = 0;

  // The root, and the messages in flight.
  bool is_cycle_start_in_lapse_ = false;
  bool has_proof_ = false;
  RequestState request_ = kNoRequest;
  uint8_t invalidation_version_ = 0;
  uint8_t answer_version_ = 0;

  // The owner.
  bool is_holder_ = false;
  bool is_reader_ = false;
  bool has_granted_in_cycle_ = false;
  bool has_granted_since_proof_ = false;
  bool has_missed_under_lease_ = false;
  uint8_t version_ = 0;
  uint8_t answered_version_ = 0;
  uint8_t settled_version_ = 0;
  uint8_t missed_version_ = 0;
};

template <typename Model, typename Options>
void check_model(const std::vector<Options>& options_without_one_rule) {
  const SearchResult result = search_all_states<Model>(Options());
  EXPECT_EQ(result.outcome, Outcome::kSafe) << result.trace;
  fmt::print("{} states\n", result.count);
  EXPECT_EQ(search_all_states<Model>(Options{.has_goal = true}).outcome, Outcome::kGoal);
  for (size_t index = 0; index < options_without_one_rule.size(); ++index) {
    EXPECT_EQ(search_all_states<Model>(options_without_one_rule[index]).outcome, Outcome::kStaleRead)
        << "case " << index;
  }
}

TEST(ReadLeaseModelTest, ProofImpliesARestartOnlyWithAllRules) {
  check_model<LapseProofModel, LapseProofOptions>({{.counts_new_grantors = false},
                                                   {.grants_first_request = false},
                                                   {.needs_earlier_expiry = false},
                                                   {.reports_attestations = false},
                                                   {.counts_removed_grantors = false},
                                                   {.restarts_after_declaration = false}});
}

TEST(ReadLeaseModelTest, SharerReadsNoReplacedValueOnlyWithAllRules) {
  check_model<MissedRoundModel, MissedRoundOptions>({{.keeps_later_grants = false},
                                                     {.voids_cache_lease = false},
                                                     {.voids_pending_request = false},
                                                     {.excludes_outdated_sharers = false},
                                                     {.compares_answered_round = false},
                                                     {.revalidates_after_expiry = false}});
}

}  // namespace
}  // namespace coblob::models
