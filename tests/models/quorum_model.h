// A model of the record log and the quorum lease (docs/records.md), with two invariants:
//   1. The entries that have taken effect form one sequence.
//   2. The first incarnation of node 0 has no quorum lease once its removal has been in effect for lease_ticks.
// A node may adopt any existing entry at any time, or never, which covers gossip, stale reads, delays and partitions.
// Confirmations never expire, and an entry takes effect as soon as they suffice. All clocks run at the same rate.
#pragma once

#include "explorer.h"

namespace coblob::models {

// Each bound or rule, with its default. A rule is removed by 0, and a rejected variant is added by 1.
// stored_votes=1 stands for cluster version 7: a crash that keeps its disk is then a stop, and the others are no
// faults.
// clang-format off
#define COBLOB_QUORUM_BOUNDS(X) \
  X(nodes, 3) X(voters, 3) X(entries, 3) X(voter_changes, 9) X(min_voters, 3) X(restores, 0) X(duplicates, 0) \
  X(wipes, 0) X(repairs, 0) X(stops, 0) X(drains, 0) X(crashes, 0) X(old_disks, 0) X(forces, 0) \
  X(fault_limit, 1) X(lease_ticks, 0) X(silent_mask, 0) X(late_silent_mask, 0) X(goal, 0) X(stored_votes, 0)
#define COBLOB_QUORUM_RULES(X) \
  X(check_branch, 1) X(fresh_attempt_id, 1) X(require_quorum, 1) X(reject_other_half, 1) X(break_tie, 1) \
  X(count_in_order, 1) X(count_previous_voters, 1) X(retract, 1) X(retract_only_for_effect, 1) \
  X(count_successors, 1) X(require_three_quarters, 1) X(save_position, 1) X(require_same_address, 1) \
  X(read_etcd_first, 1) X(blank_awaits_repair, 1) X(consume_file, 1) X(explicit_creation, 1) X(require_lease, 1) \
  X(count_from_request, 1) X(await_lease, 1) X(check_grant_position, 1) X(merge_to_newest, 1) \
  X(lease_from_effective_set, 1) X(lease_from_pending_sets, 1) X(grant_by_incarnation, 1) X(keep_last_run, 1)
#define COBLOB_QUORUM_VARIANTS(X) \
  X(joint_quorum, 0) X(file_counts_in_majority, 0) X(repair_ignores_blank, 0) X(successor_needs_a_file, 0)
// clang-format on
#define COBLOB_QUORUM_OPTIONS(X) COBLOB_QUORUM_BOUNDS(X) COBLOB_QUORUM_RULES(X) COBLOB_QUORUM_VARIANTS(X)

struct QuorumOptions {
#define COBLOB_DECLARE_OPTION(name, value) int name = value;
  COBLOB_QUORUM_OPTIONS(COBLOB_DECLARE_OPTION)
#undef COBLOB_DECLARE_OPTION
};

QuorumOptions parse_quorum_options(std::string_view text);

// The values of the option `goal`.
enum QuorumGoal : uint8_t {
  kGoalRejoin = 1,  // All restarted nodes are voters.
  kGoalEffect,
  kGoalRetraction,  // A node leaves a branch that cannot take effect.
  kGoalRepair,
  kGoalAcceptance,  // The loss of node 0 is accepted.
  kGoalRenewal,     // After an entry has taken effect.
  kGoalThirdEffect,
};

class QuorumModel {
 public:
  static constexpr int kMaxNodeCount = 8;
  static constexpr int kMaxEntryCount = 13;

  explicit QuorumModel(const QuorumOptions& options);

  void list_actions(const QuorumOptions& options, std::vector<Action>& actions) const;
  Outcome apply_action(const QuorumOptions& options, const Action& action);
  static std::string describe_action(const Action& action);

 private:
  using PerNode = std::array<uint8_t, kMaxNodeCount>;

  struct Entry {
    uint8_t parent = 0;
    uint8_t id = 0;
    uint8_t index = 0;
    bool is_repair = false;
    bool is_effective = false;
    PerNode voters{};  // The voting incarnation of each name after this entry, or 0.
    // The names that have confirmed: by the voter, by a successor with its saved file, by another successor or an
    // operator. Only the variants distinguish the last two.
    uint8_t voter_mask = 0;
    uint8_t file_mask = 0;
    uint8_t blank_mask = 0;
    uint8_t lost_vote_mask = 0;  // By a successor that has lost the votes.
  };
  struct Node {
    uint8_t incarnation = 0;
    uint8_t position = 0;
    bool is_admitted = false;
    bool has_lost_votes = false;
    uint8_t inherited_mask = 0;  // The earlier incarnations whose saved position this one continues.
    // A saved file that can come back. The mask is 0 without one.
    uint8_t file_position = 0;
    uint8_t file_inherited_mask = 0;
    uint8_t last_run_position = 0;  // In last-record.bin after a drain. A crash loses that file too.
  };
  // The grants that a lease tree has merged for the last request of node 0.
  struct Summary {
    bool has_request = false;
    uint8_t request_age = 0;
    uint8_t position = 0;
    PerNode grantors{};  // Their incarnations.

    bool has_grants() const { return std::ranges::max(grantors) != 0; }
  };

  bool is_prefix(int prefix, int entry) const;
  // The test that a node can make: the log of entry has the ID of position at the index of position.
  bool appears_to_extend(const QuorumOptions& options, int entry, int position) const;
  bool has_pending_repair(int entry) const;
  int get_voter_mask(int entry) const;
  int get_deciding_entry(const QuorumOptions& options, int entry) const;
  bool has_quorum(const QuorumOptions& options, int entry) const;
  bool is_removal_effective() const;
  // True if the grants for requests of at most max_age suffice.
  bool has_lease_majority(const QuorumOptions& options, int max_age) const;
  bool can_adopt(const QuorumOptions& options, int name, int entry) const;

  void list_etcd_actions(const QuorumOptions& options, int etcd, std::vector<Action>& actions) const;
  void list_append_actions(const QuorumOptions& options, int etcd, std::vector<Action>& actions) const;
  void list_node_actions(const QuorumOptions& options, int name, std::vector<Action>& actions) const;
  void list_lease_actions(const QuorumOptions& options, std::vector<Action>& actions) const;

  Entry& append_entry(int etcd, int parent);
  void confirm_position(const QuorumOptions& options, int name, int position, bool is_forced);
  void apply_quorums(const QuorumOptions& options);
  void restart_node(int name, int position, int inherited_mask);
  void apply_etcd_action(const QuorumOptions& options, const Action& action);
  void apply_node_action(const QuorumOptions& options, const Action& action);
  void apply_lease_action(const QuorumOptions& options, const Action& action);
  // Counts the summary as soon as node 0 holds its position.
  void count_grants(const QuorumOptions& options);
  void advance_time(const QuorumOptions& options);
  Outcome check_invariants(const QuorumOptions& options) const;
  bool has_reached_goal(const QuorumOptions& options, const Entry& last_effective) const;

  std::array<Entry, kMaxEntryCount> entries_{};
  std::array<Node, kMaxNodeCount> nodes_{};
  uint8_t entry_count_ = 1;
  std::array<uint8_t, 2> etcd_heads_{};
  uint8_t faulty_mask_ = 0;
  bool has_retracted_ = false;
  uint8_t voter_change_count_ = 0;
  uint8_t restore_count_ = 0;
  uint8_t duplicate_count_ = 0;
  uint8_t wipe_count_ = 0;
  uint8_t repair_count_ = 0;
  uint8_t stop_count_ = 0;
  uint8_t drain_count_ = 0;
  uint8_t crash_count_ = 0;
  uint8_t old_disk_count_ = 0;
  uint8_t force_count_ = 0;

  // The lease of node 0. Its counted grants can be for different requests, and outlast a change of its branch.
  uint8_t known_effective_ = 0;
  uint8_t lease_ticks_ = 0;
  Summary summary_;
  PerNode grantors_{};
  PerNode grant_ages_{};
  uint8_t removal_age_ = 0;
};

}  // namespace coblob::models
