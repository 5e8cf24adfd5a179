// A model of a partition in which both sides reach one intact etcd (docs/records.md), with two invariants:
//   1. The side that was a majority of the voters remains one.
//   2. That side keeps a replica of a shard, so a crash of the other side loses nothing.
// The quorum alone ensures neither, because the majority confirms any entry that it reads. The partition starts at tick
// 0, and a node may propose at any time that the rules allow.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <bit>

#include "explorer.h"

namespace coblob::models {
namespace {

struct IsolationOptions {
  int entries = 7;
  int voter_mask = 0b0011'1111;  // The other nodes start during the partition.
  int member_mask = 0b0000'0111;
  int isolated_mask = 0b1001'0100;
  int silence_ticks = 2;   // After which a member is replaced or a voter expelled.
  int majority_ticks = 1;  // For which the answers of a majority count as recent.
  int refusals = 0;        // 1: a firewall rejects connections, so members are replaced without a silence.
  int goal = 0;            // 1: the majority has all replicas and all voters, and a new node is one of them.
  // A rule is removed by 0.
  int register_as_expelled = 1;
  int readmission_needs_majority = 1;
  int expulsion_needs_majority = 1;
  int shard_record_needs_majority = 1;
  int refusals_void_answers = 1;
};

class IsolationModel {
 public:
  explicit IsolationModel(const IsolationOptions& options) {
    const auto voter_mask = static_cast<uint8_t>(options.voter_mask);
    const auto member_mask = static_cast<uint8_t>(options.member_mask);
    entries_[0] = {voter_mask, voter_mask, member_mask, member_mask};
  }

  void list_actions(const IsolationOptions& options, std::vector<Action>& actions) const {
    if (tick_ < std::max(options.silence_ticks, options.majority_ticks)) actions.push_back({kTick});
    for (uint8_t node = 0; node < kNodeCount; ++node) {
      const bool is_majority_side = is_majority(get_side(options, node), entries_[effective_index_].voter_mask);
      if (effective_index_ < newest_index_ && is_majority_side) actions.push_back({kConfirm, node});
      if (newest_index_ < options.entries) list_proposals(options, node, actions);
    }
  }

  Outcome apply_action(const IsolationOptions& options, const Action& action) {
    if (action.kind == kTick) {
      ++tick_;
    } else if (action.kind == kConfirm) {
      ++effective_index_;
    } else {
      append_entry(options, action);
    }
    const auto& [registered_mask, voter_mask, member_mask, holder_mask] = entries_[effective_index_];
    if (!is_majority(~options.isolated_mask, voter_mask)) return Outcome::kLostQuorum;
    if ((holder_mask & ~options.isolated_mask) == 0) return Outcome::kDataLoss;
    const bool has_recovered =
        ((voter_mask | holder_mask) & options.isolated_mask) == 0 && (voter_mask & ~options.voter_mask) != 0;
    return options.goal != 0 && has_recovered ? Outcome::kGoal : Outcome::kSafe;
  }

  static std::string describe_action(const Action& action) {
    constexpr std::array kFormats{"one tick passes",
                                  "the side of node {0} confirms the next entry",
                                  "node {0} registers",
                                  "node {0} proposes its readmission",
                                  "node {0} expels node {1}",
                                  "node {0} replaces the members that it does not hear",
                                  "node {0} retires the former members"};
    return fmt::format(fmt::runtime(kFormats.at(action.kind)), action.node, action.choice);
  }

 private:
  static constexpr int kNodeCount = 8;
  static constexpr int kMinNodeCount = 3;  // Of the voters, and of the members.
  enum ActionKind : uint8_t { kTick, kConfirm, kRegister, kReadmit, kExpel, kReplaceMembers, kRetireMembers };

  // The records after an entry.
  struct Entry {
    uint8_t registered_mask = 0;
    uint8_t voter_mask = 0;
    uint8_t member_mask = 0;
    uint8_t holder_mask = 0;  // The members, and the former ones that keep their replicas.
  };

  static int count_nodes(int mask) { return std::popcount(static_cast<uint8_t>(mask)); }
  static bool has_node(int mask, int node) { return (mask >> node & 1) != 0; }
  static int get_side(const IsolationOptions& options, int node) {
    return has_node(options.isolated_mask, node) ? options.isolated_mask : ~options.isolated_mask;
  }
  static bool is_majority(int mask, int voter_mask) {
    const int surplus = 2 * count_nodes(mask & voter_mask) - count_nodes(voter_mask);
    return surplus > 0 || (surplus == 0 && (mask & voter_mask & -voter_mask) != 0);
  }

  bool has_recent_majority(const IsolationOptions& options, int node, bool counts_earlier_answers = true) const {
    const bool has_earlier_answers =
        counts_earlier_answers && tick_ < options.majority_ticks && has_node(options.voter_mask, node);
    const int heard_mask = get_side(options, node) | (has_earlier_answers ? options.voter_mask : 0);
    return std::all_of(entries_.begin() + effective_index_, entries_.begin() + newest_index_ + 1,
                       [&](const Entry& entry) { return is_majority(heard_mask, entry.voter_mask); });
  }

  void list_proposals(const IsolationOptions& options, uint8_t node, std::vector<Action>& actions) const {
    const Entry& newest = entries_[newest_index_];
    const Entry& effective = entries_[effective_index_];
    if (!has_node(newest.registered_mask, node)) return actions.push_back({kRegister, node});
    if (!has_node(effective.registered_mask, node)) return;
    const bool has_majority = has_recent_majority(options, node);
    if (!has_node(newest.voter_mask, node) && (has_majority || !options.readmission_needs_majority))
      actions.push_back({kReadmit, node});

    const int side = get_side(options, node);
    const int silent_mask = tick_ >= options.silence_ticks ? ~side : 0;
    for (uint8_t voter = 0; voter < kNodeCount && (has_majority || !options.expulsion_needs_majority); ++voter) {
      if (has_node(newest.voter_mask & silent_mask, voter) && count_nodes(newest.voter_mask) > kMinNodeCount)
        actions.push_back({kExpel, node, voter});
    }

    const bool is_settled = newest.member_mask == effective.member_mask && newest.holder_mask == effective.holder_mask;
    const bool can_propose = !options.shard_record_needs_majority ||
                             has_recent_majority(options, node, !options.refusals || !options.refusals_void_answers);
    if (!is_settled || !has_node(newest.member_mask, node) || !can_propose) return;
    const int suspected_mask = options.refusals ? ~side : silent_mask;
    if ((newest.member_mask & suspected_mask) != 0 && count_nodes(effective.registered_mask & side) >= kMinNodeCount)
      actions.push_back({kReplaceMembers, node});
    if (newest.holder_mask != newest.member_mask) actions.push_back({kRetireMembers, node});
  }

  void append_entry(const IsolationOptions& options, const Action& action) {
    Entry entry = entries_[newest_index_];
    const int side = get_side(options, action.node);
    switch (action.kind) {
      case kRegister:
        entry.registered_mask |= 1 << action.node;
        if (!options.register_as_expelled) entry.voter_mask |= 1 << action.node;
        break;
      case kReadmit:
        entry.voter_mask |= 1 << action.node;
        break;
      case kExpel:
        entry.voter_mask &= ~(1 << action.choice);
        break;
      case kReplaceMembers:
        entry.member_mask &= side;
        for (int spare = 0; count_nodes(entry.member_mask) < kMinNodeCount; ++spare)
          entry.member_mask |= entry.registered_mask & side & 1 << spare;
        entry.holder_mask |= entry.member_mask;
        break;
      default:
        entry.holder_mask = entry.member_mask;
    }
    entries_.at(++newest_index_) = entry;
  }

  std::array<Entry, 10> entries_{};
  uint8_t newest_index_ = 0;
  uint8_t effective_index_ = 0;
  uint8_t tick_ = 0;
};

void expect_isolation_outcome(Outcome expected_outcome, const IsolationOptions& options) {
  const SearchResult result = search_all_states<IsolationModel>(options);
  EXPECT_EQ(result.outcome, expected_outcome) << result.trace;
  fmt::print("{} states\n", result.count);
}

// Three nodes run, and the five new ones reach only etcd and each other.
constexpr IsolationOptions kNewNodes{
    .voter_mask = 0b1110'0000, .member_mask = 0b1110'0000, .isolated_mask = 0b0001'1111};

TEST(IsolationModelTest, MajorityKeepsItsQuorumAndAReplica) {
  expect_isolation_outcome(Outcome::kSafe, {});
  expect_isolation_outcome(Outcome::kSafe, {.member_mask = 0b0001'0101});
  expect_isolation_outcome(Outcome::kSafe, {.isolated_mask = 0b1011'0100});
  expect_isolation_outcome(Outcome::kSafe, {.refusals = 1});
  expect_isolation_outcome(Outcome::kSafe, kNewNodes);
}

TEST(IsolationModelTest, EachRuleIsNeeded) {
  expect_isolation_outcome(Outcome::kDataLoss, {.shard_record_needs_majority = 0});
  expect_isolation_outcome(Outcome::kDataLoss, {.refusals = 1, .refusals_void_answers = 0});
  expect_isolation_outcome(Outcome::kLostQuorum, {.expulsion_needs_majority = 0});
  for (const auto rule : {&IsolationOptions::register_as_expelled, &IsolationOptions::readmission_needs_majority}) {
    IsolationOptions options = kNewNodes;
    options.*rule = 0;
    expect_isolation_outcome(Outcome::kLostQuorum, options);
  }
}

TEST(IsolationModelTest, MajorityMustBeMoreRecentThanTheSilenceOfANode) {
  expect_isolation_outcome(Outcome::kDataLoss, {.majority_ticks = 3});
}

TEST(IsolationModelTest, MajorityRecoversAndGrows) { expect_isolation_outcome(Outcome::kGoal, {.goal = 1}); }

}  // namespace
}  // namespace coblob::models
