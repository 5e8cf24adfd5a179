// A model of the deletion of a departed node's records (docs/records.md). etcd can apply each proposal after any delay,
// and more than once. Once the deletion is stored, that node
//   1. is no voter, so the voters stay those that the quorum model assumes,
//   2. has no quorum lease, so no owner needs to wait for it,
//   3. is no member of a shard, so the lack of its record is no proof of a loss.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "explorer.h"

namespace coblob::models {
namespace {

struct DeletionOptions {
  int entries = 8;
  int goal = 0;  // 1: the records are deleted after the node has been a voter and a member.
  // A rule is removed by 0.
  int deletion_is_exclusive = 1;
  int deletion_awaits_the_lease = 1;
  int deletion_spares_members = 1;
  int deletion_voids_proposals = 1;
  int registration_needs_a_higher_id = 1;
  int new_member_needs_a_record = 1;
};

class DeletionModel {
 public:
  explicit DeletionModel(const DeletionOptions& /*options*/) {}

  void list_actions(const DeletionOptions& options, std::vector<Action>& actions) const {
    if (has_lease_ != is_voter()) actions.push_back({kChangeLease});
    for (uint8_t kind = 0; kind < kProposalKindCount; ++kind) {
      if (can_propose(options, kind) && proposals_[kind].base != index_) actions.push_back({kPropose, kind});
      if (index_ < options.entries && can_store(options, kind)) actions.push_back({kStore, kind});
    }
  }

  Outcome apply_action(const DeletionOptions& options, const Action& action) {
    if (action.kind == kChangeLease) has_lease_ = has_lease_ == 0;
    if (action.kind == kPropose) proposals_[action.node] = {index_, get_compared_value(action.node)};
    if (action.kind == kStore) store_proposal(action.node);
    if (deletion_index_ == 0) return Outcome::kSafe;
    if (is_member()) return Outcome::kDataLoss;
    if (is_registered_) return Outcome::kFork;
    if (has_lease_) return Outcome::kStaleRead;
    return options.goal != 0 && shard_epoch_ != 0 && proposals_[kReadmit].base != kNoIndex ? Outcome::kGoal
                                                                                           : Outcome::kSafe;
  }

  static std::string describe_action(const Action& action) {
    constexpr std::array kFormats{"the quorum lease starts or ends", "{} is proposed", "{} is stored"};
    constexpr std::array kNames{"the registration", "a readmission", "an expulsion",
                                "a join",           "a replacement", "the deletion"};
    return fmt::format(fmt::runtime(kFormats.at(action.kind)), kNames.at(action.node));
  }

 private:
  static constexpr uint8_t kNoIndex = UINT8_MAX;
  enum ActionKind : uint8_t { kChangeLease, kPropose, kStore };
  enum ProposalKind : uint8_t { kRegister, kReadmit, kExpel, kJoin, kReplace, kDelete, kProposalKindCount };

  struct Proposal {
    uint8_t base = kNoIndex;
    uint8_t previous_value = 0;
  };

  bool is_voter() const { return is_registered_ && expulsion_count_ % 2 == 0; }
  bool is_member() const { return shard_epoch_ % 2 == 1; }

  uint8_t get_compared_value(uint8_t kind) const {
    if (kind == kJoin || kind == kReplace) return shard_epoch_;
    return kind == kReadmit || kind == kExpel ? expulsion_count_ : is_registered_;
  }

  bool can_propose(const DeletionOptions& options, uint8_t kind) const {
    switch (kind) {
      case kRegister:
        return !is_registered_ && (deletion_index_ == 0 || !options.registration_needs_a_higher_id);
      case kReadmit:
        return is_registered_ && !is_voter();
      case kExpel:
        return is_voter();
      case kJoin:
        // The consent of a spare can be older than the deletion.
        return !is_member() && (is_registered_ || (deletion_index_ != 0 && !options.new_member_needs_a_record));
      case kReplace:
        return is_member();
      default:
        return is_registered_ && !is_voter() && (!has_lease_ || !options.deletion_awaits_the_lease) &&
               (!is_member() || !options.deletion_spares_members);
    }
  }

  bool can_store(const DeletionOptions& options, uint8_t kind) const {
    const auto& [base, previous_value] = proposals_[kind];
    if (base == kNoIndex || (base < deletion_index_ && options.deletion_voids_proposals)) return false;
    return kind == kDelete && options.deletion_is_exclusive ? base == index_
                                                            : previous_value == get_compared_value(kind);
  }

  void store_proposal(uint8_t kind) {
    ++index_;
    if (kind == kRegister || kind == kDelete) is_registered_ = expulsion_count_ = kind == kRegister ? 1 : 0;
    if (kind == kReadmit || kind == kExpel) ++expulsion_count_;
    if (kind == kJoin || kind == kReplace) ++shard_epoch_;
    if (kind == kDelete) deletion_index_ = index_;
  }

  std::array<Proposal, kProposalKindCount> proposals_{};  // The last of each kind.
  uint8_t index_ = 0;
  uint8_t deletion_index_ = 0;
  uint8_t is_registered_ = 0;
  uint8_t expulsion_count_ = 0;  // Odd while the node is expelled, and 0 without a record.
  uint8_t shard_epoch_ = 0;      // Odd while the node is a member.
  uint8_t has_lease_ = 0;
};

void expect_deletion_outcome(Outcome expected_outcome, const DeletionOptions& options) {
  const SearchResult result = search_all_states<DeletionModel>(options);
  EXPECT_EQ(result.outcome, expected_outcome) << result.trace;
  fmt::print("{} states\n", result.count);
}

TEST(DeletionModelTest, DeletedNodeHasNoVoteLeaseOrReplica) { expect_deletion_outcome(Outcome::kSafe, {}); }

TEST(DeletionModelTest, EachRuleIsNeeded) {
  for (const auto rule :
       {&DeletionOptions::deletion_is_exclusive, &DeletionOptions::deletion_awaits_the_lease,
        &DeletionOptions::deletion_spares_members, &DeletionOptions::deletion_voids_proposals,
        &DeletionOptions::registration_needs_a_higher_id, &DeletionOptions::new_member_needs_a_record}) {
    DeletionOptions options;
    options.*rule = 0;
    EXPECT_NE(search_all_states<DeletionModel>(options).outcome, Outcome::kSafe);
  }
}

TEST(DeletionModelTest, FormerMemberIsDeleted) { expect_deletion_outcome(Outcome::kGoal, {.goal = 1}); }

}  // namespace
}  // namespace coblob::models
