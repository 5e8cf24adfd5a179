#include "quorum_model.h"

#include <fmt/format.h>

#include <bit>

namespace coblob::models {
namespace {

constexpr uint8_t kNoEntry = 255;

// Action::node is an etcd up to kCreate, and then the name of a node.
enum QuorumActionKind : uint8_t {
  kAppendShardRecord,
  kAppendRegistration,
  kAppendRemoval,
  kAppendLastRemoval,
  kAppendRetry,
  kRestore,
  kDuplicate,
  kWipe,
  kRepair,
  kCreate,
  kAdopt,
  kStop,
  kDrain,
  kCrash,
  kRestoreDisk,
  kForce,
  kTick,
  kRequest,
  kGrant,
  kRenew,
  kLearnEffect,
};

constexpr std::array kQuorumActionFormats{
    "etcd {0} stores a shard record",
    "etcd {0} stores the registration of node {1}",
    "etcd {0} stores the removal of node {1}",
    "etcd {0} stores the removal of the last voter, which makes the first incarnation of node {1} the voter",
    "etcd {0} stores a retry with the ID of entry {1}",
    "etcd {0} is restored to entry {1}",
    "etcd 1 starts from a snapshot at entry {1}",
    "etcd {0} is emptied",
    "etcd {0} is repaired from a node at entry {1}",
    "the blank nodes create a cluster in etcd {0}",
    "node {0} adopts entry {1}",
    "node {0} restarts from its saved file, of which {1} copies remain",
    "node {0} drains once its removal in entry {1} has taken effect, and restarts without a log",
    "node {0} crashes and restarts",
    "node {0} restarts from a backup of its disk",
    "an operator or another daemon confirms entry {1} for node {0}, which still runs",
    "one tick passes",
    "node 0 requests a quorum lease",
    "node {0} grants",
    "node 0 renews its lease with grants of age {1}",
    "node 0 learns that entry {1} has taken effect",
};

void add_action(std::vector<Action>& actions, QuorumActionKind kind, int node = 0, int choice = 0) {
  const uint8_t weight = kind == kRenew ? 16 : 1;
  actions.push_back(
      {kind, static_cast<uint8_t>(node), static_cast<uint8_t>(choice), weight, kind == kAdopt || kind == kGrant});
}

int count_bits(int mask) { return std::popcount(static_cast<unsigned>(mask)); }
bool has_bit(int mask, int index) { return (mask >> index & 1) != 0; }

bool is_majority(const QuorumOptions& options, int mask, int voter_mask) {
  const int count = count_bits(mask & voter_mask);
  if (2 * count != count_bits(voter_mask)) return 2 * count > count_bits(voter_mask);
  return !options.reject_other_half || (options.break_tie && (mask & voter_mask & -voter_mask));
}

bool has_file_variant(const QuorumOptions& options) {
  return options.file_counts_in_majority || options.repair_ignores_blank;
}

// Without a restore or a copy of etcd, any number of crashes must be safe.
bool is_crash_a_fault(const QuorumOptions& options) {
  return (options.restores || options.duplicates) && !options.stored_votes;
}

}  // namespace

QuorumOptions parse_quorum_options(std::string_view text) {
#define COBLOB_NAME_OPTION(name, value) {#name, &QuorumOptions::name},
  const auto options = parse_options<QuorumOptions>(text, {COBLOB_QUORUM_OPTIONS(COBLOB_NAME_OPTION)});
#undef COBLOB_NAME_OPTION
  if (options.nodes > QuorumModel::kMaxNodeCount || options.entries >= QuorumModel::kMaxEntryCount ||
      options.stops + options.drains + options.crashes + options.old_disks > 6) {
    throw std::invalid_argument(fmt::format("'{}' has too many nodes, entries or restarts", text));
  }
  return options;
}

QuorumModel::QuorumModel(const QuorumOptions& options) : lease_ticks_(options.lease_ticks) {
  entries_[0].parent = etcd_heads_[1] = kNoEntry;
  entries_[0].is_effective = true;
  for (int name = 0; name < options.nodes; ++name) {
    nodes_[name] = {.incarnation = 1, .is_admitted = true};
    entries_[0].voters[name] = name < options.voters ? 1 : 0;
  }
}

std::string QuorumModel::describe_action(const Action& action) {
  return fmt::format(fmt::runtime(kQuorumActionFormats.at(action.kind)), action.node, action.choice);
}

bool QuorumModel::is_prefix(int prefix, int entry) const {
  while (entry != kNoEntry && entry > prefix) entry = entries_[entry].parent;
  return entry == prefix;
}

bool QuorumModel::appears_to_extend(const QuorumOptions& options, int entry, int position) const {
  if (position == kNoEntry) return true;
  while (entry != kNoEntry && entries_[entry].index > entries_[position].index) entry = entries_[entry].parent;
  return entry != kNoEntry && entries_[entry].index == entries_[position].index &&
         (entries_[entry].id == entries_[position].id || !options.check_branch);
}

bool QuorumModel::has_pending_repair(int entry) const {
  for (; entry != kNoEntry && !entries_[entry].is_effective; entry = entries_[entry].parent) {
    if (entries_[entry].is_repair) return true;
  }
  return false;
}

int QuorumModel::get_voter_mask(int entry) const {
  int mask = 0;
  for (int name = 0; name < kMaxNodeCount; ++name) mask |= entries_[entry].voters[name] != 0 ? 1 << name : 0;
  return mask;
}

int QuorumModel::get_deciding_entry(const QuorumOptions& options, int entry) const {
  return entries_[entry].parent != kNoEntry && options.count_previous_voters ? entries_[entry].parent : entry;
}

bool QuorumModel::has_quorum(const QuorumOptions& options, int entry) const {
  const Entry& candidate = entries_[entry];
  const int voter_mask = get_voter_mask(get_deciding_entry(options, entry));
  if (!options.require_quorum) return candidate.voter_mask != 0;
  if (options.joint_quorum && !is_majority(options, candidate.voter_mask, get_voter_mask(entry))) return false;
  if (is_majority(options, candidate.voter_mask | (options.file_counts_in_majority ? candidate.file_mask : 0),
                  voter_mask))
    return true;
  if (!options.count_successors) return false;
  int mask = candidate.voter_mask | candidate.file_mask;
  if (!candidate.is_repair || !options.repair_ignores_blank) mask |= candidate.blank_mask;
  if (!options.require_three_quarters) return is_majority(options, mask, voter_mask);
  if (!is_majority(options, mask, voter_mask)) return false;
  return 4 * count_bits((mask | candidate.lost_vote_mask) & voter_mask) > 3 * count_bits(voter_mask);
}

bool QuorumModel::is_removal_effective() const {
  return std::ranges::any_of(entries_, [](const Entry& entry) { return entry.is_effective && entry.voters[0] != 1; });
}

bool QuorumModel::has_lease_majority(const QuorumOptions& options, int max_age) const {
  const int position = nodes_[0].position;
  for (int entry = position; entry != kNoEntry; entry = entries_[entry].parent) {
    if (entries_[entry].voters[0] != 1) return false;
    int mask = 1;
    for (int name = 1; name < options.nodes; ++name) {
      const bool is_voter = grantors_[name] == entries_[entry].voters[name] || !options.grant_by_incarnation;
      if (grantors_[name] != 0 && grant_ages_[name] <= max_age && is_voter) mask |= 1 << name;
    }
    const bool is_required = options.lease_from_effective_set
                                 ? entry == known_effective_ || options.lease_from_pending_sets
                                 : entry == position;
    if (is_required && !is_majority(options, mask, get_voter_mask(entry))) return false;
    if (entry == known_effective_) break;
  }
  return true;
}

bool QuorumModel::can_adopt(const QuorumOptions& options, int name, int entry) const {
  const Node& node = nodes_[name];
  if (has_bit(options.late_silent_mask, name) && entries_[entry].index > 2) return false;
  const bool is_head = entry == etcd_heads_[0] || entry == etcd_heads_[1];
  if (node.is_admitted ? entry == node.position : !is_head && options.read_etcd_first) return false;
  if (!is_prefix(node.last_run_position, entry) && node.last_run_position != 0) return false;
  if (node.position == kNoEntry && has_pending_repair(entry) && options.blank_awaits_repair) return false;
  if (appears_to_extend(options, entry, node.position)) return true;
  if (!options.retract || is_prefix(entry, node.position)) return false;
  int first = entry;  // Of the other branch.
  while (entries_[first].parent != kNoEntry && !is_prefix(entries_[first].parent, node.position))
    first = entries_[first].parent;
  return entries_[first].is_effective || !options.retract_only_for_effect;
}

void QuorumModel::list_actions(const QuorumOptions& options, std::vector<Action>& actions) const {
  for (int etcd = 0; etcd <= (duplicate_count_ > 0 ? 1 : 0); ++etcd) list_etcd_actions(options, etcd, actions);
  for (int entry = 0; entry < entry_count_ && duplicate_count_ < options.duplicates; ++entry)
    add_action(actions, kDuplicate, 0, entry);
  for (int name = 0; name < options.nodes; ++name) {
    if (!has_bit(options.silent_mask, name)) list_node_actions(options, name, actions);
  }
  if (options.lease_ticks > 0) list_lease_actions(options, actions);
}

void QuorumModel::list_etcd_actions(const QuorumOptions& options, int etcd, std::vector<Action>& actions) const {
  for (int entry = 0; entry < entry_count_ && restore_count_ < options.restores; ++entry) {
    if (entry != etcd_heads_[etcd]) add_action(actions, kRestore, etcd, entry);
  }
  const bool awaits_restarts =
      options.goal == kGoalRejoin && crash_count_ + stop_count_ < options.crashes + options.stops;
  if (entry_count_ > options.entries || awaits_restarts) return;
  for (int entry = 0; entry < entry_count_ && repair_count_ < options.repairs; ++entry)
    add_action(actions, kRepair, etcd, entry);
  if (etcd_heads_[etcd] != kNoEntry) return list_append_actions(options, etcd, actions);
  if (!options.explicit_creation && std::ranges::count(nodes_, kNoEntry, &Node::position) >= 3)
    add_action(actions, kCreate, etcd);
}

void QuorumModel::list_append_actions(const QuorumOptions& options, int etcd, std::vector<Action>& actions) const {
  const int head = etcd_heads_[etcd];
  if (wipe_count_ < options.wipes) add_action(actions, kWipe, etcd);
  add_action(actions, kAppendShardRecord, etcd);
  for (int entry = 1; entry < entry_count_ && !options.fresh_attempt_id; ++entry) {
    if (entries_[entry].index == entries_[head].index + 1 && entries_[entry].parent != head)
      add_action(actions, kAppendRetry, etcd, entry);
  }
  for (int name = 0; name < options.nodes && voter_change_count_ < options.voter_changes; ++name) {
    const int voter = entries_[head].voters[name];
    const bool is_declared = options.lease_ticks > 0 && name == 0 && nodes_[0].incarnation == 1;
    if (voter != nodes_[name].incarnation && !is_declared) add_action(actions, kAppendRegistration, etcd, name);
    if (voter != 0 && count_bits(get_voter_mask(head)) > options.min_voters)
      add_action(actions, kAppendRemoval, etcd, name);
    // That incarnation can have stopped long ago. The lease invariant treats the removal of node 0 as final.
    if (voter == 0 && count_bits(get_voter_mask(head)) == 1 && (options.lease_ticks == 0 || name != 0))
      add_action(actions, kAppendLastRemoval, etcd, name);
  }
}

void QuorumModel::list_node_actions(const QuorumOptions& options, int name, std::vector<Action>& actions) const {
  const Node& node = nodes_[name];
  for (int entry = 0; entry < entry_count_; ++entry) {
    if (can_adopt(options, name, entry)) add_action(actions, kAdopt, name, entry);
  }
  if (stop_count_ < options.stops && node.position != kNoEntry) {
    add_action(actions, kStop, name, 0);
    if (old_disk_count_ < options.old_disks || !options.consume_file) add_action(actions, kStop, name, 1);
  }
  for (int entry = node.position;
       drain_count_ < options.drains && node.is_admitted && entry != kNoEntry && entries_[entry].voters[name] == 0;
       entry = entries_[entry].parent) {
    if (entries_[entry].is_effective) add_action(actions, kDrain, name, entry);
  }
  const bool can_be_faulty = count_bits(faulty_mask_ | 1 << name) <= options.fault_limit;
  if (crash_count_ < options.crashes && (!is_crash_a_fault(options) || can_be_faulty))
    add_action(actions, kCrash, name);
  if (old_disk_count_ < options.old_disks && node.file_inherited_mask != 0 && can_be_faulty)
    add_action(actions, kRestoreDisk, name);
  if (force_count_ >= options.forces || (!can_be_faulty && options.require_same_address)) return;
  for (const int head : etcd_heads_) {
    if (head != kNoEntry && !entries_[head].is_effective) add_action(actions, kForce, name, head);
  }
}

void QuorumModel::list_lease_actions(const QuorumOptions& options, std::vector<Action>& actions) const {
  add_action(actions, kTick);
  if (nodes_[0].incarnation != 1) return;
  add_action(actions, kRequest);
  for (int entry = known_effective_ + 1; entry < entry_count_; ++entry) {
    if (entries_[entry].is_effective && is_prefix(entry, nodes_[0].position))
      add_action(actions, kLearnEffect, 0, entry);
  }
  for (int age = 0; age < options.lease_ticks - lease_ticks_; ++age) {
    if (has_lease_majority(options, age)) add_action(actions, kRenew, 0, age);
  }
  if (!summary_.has_request) return;
  for (int name = 1; name < options.nodes; ++name) {
    const int position = nodes_[name].position;
    if (summary_.grantors[name] != 0 || !nodes_[name].is_admitted || has_bit(options.silent_mask, name)) continue;
    const bool can_merge = is_prefix(position, summary_.position) || is_prefix(summary_.position, position);
    // Without check_grant_position, a grantor refuses only if it holds the removal of node 0.
    if (options.check_grant_position ? can_merge : entries_[position].voters[0] == 1) add_action(actions, kGrant, name);
  }
}

QuorumModel::Entry& QuorumModel::append_entry(int etcd, int parent) {
  Entry& entry = entries_[entry_count_];
  entry.parent = parent;
  entry.id = entry_count_;
  if (parent != kNoEntry) {
    entry.index = entries_[parent].index + 1;
    entry.voters = entries_[parent].voters;
  }
  etcd_heads_[etcd] = entry_count_++;
  return entry;
}

void QuorumModel::confirm_position(const QuorumOptions& options, int name, int position, bool is_forced) {
  for (int index = position; index != kNoEntry && !entries_[index].is_effective; index = entries_[index].parent) {
    Entry& entry = entries_[index];
    int voter = entries_[get_deciding_entry(options, index)].voters[name];
    if (voter == 0 && options.joint_quorum) voter = entry.voters[name];
    if (voter == 0) continue;
    if (!is_forced && voter == nodes_[name].incarnation) {
      entry.voter_mask |= 1 << name;
    } else if (!is_forced && nodes_[name].has_lost_votes) {
      entry.lost_vote_mask |= 1 << name;
    } else if (!is_forced && has_bit(nodes_[name].inherited_mask, voter) && has_file_variant(options)) {
      entry.file_mask |= 1 << name;
    } else if (is_forced || !options.successor_needs_a_file || nodes_[name].inherited_mask != 0 ||
               nodes_[name].last_run_position != 0) {
      entry.blank_mask |= 1 << name;
    }
  }
  apply_quorums(options);
}

void QuorumModel::apply_quorums(const QuorumOptions& options) {
  for (int entry = 1; entry < entry_count_; ++entry) {
    const int parent = entries_[entry].parent;
    const bool awaits_parent = parent != kNoEntry && !entries_[parent].is_effective && options.count_in_order;
    if (entries_[entry].is_effective || awaits_parent || !has_quorum(options, entry)) continue;
    for (int prefix = entry; prefix != kNoEntry; prefix = entries_[prefix].parent) {
      entries_[prefix].is_effective = true;
      entries_[prefix].voter_mask = entries_[prefix].file_mask = entries_[prefix].blank_mask = 0;
      entries_[prefix].lost_vote_mask = 0;
    }
  }
}

void QuorumModel::restart_node(int name, int position, int inherited_mask) {
  Node& node = nodes_[name];
  ++node.incarnation;
  node.position = position;
  node.inherited_mask = inherited_mask;
  node.is_admitted = false;
  if (name != 0) return;
  // Its workers keep the lease.
  summary_ = {};
  grantors_ = grant_ages_ = {};
}

Outcome QuorumModel::apply_action(const QuorumOptions& options, const Action& action) {
  if (action.kind <= kCreate) {
    apply_etcd_action(options, action);
  } else if (action.kind <= kForce) {
    apply_node_action(options, action);
  } else {
    apply_lease_action(options, action);
  }
  count_grants(options);
  if (options.goal == kGoalRenewal && action.kind == kRenew && known_effective_ != 0) return Outcome::kGoal;
  return check_invariants(options);
}

void QuorumModel::apply_etcd_action(const QuorumOptions& options, const Action& action) {
  const int etcd = action.node;
  const int choice = action.choice;
  switch (action.kind) {
    case kAppendShardRecord:
      append_entry(etcd, etcd_heads_[etcd]);
      break;
    case kAppendRegistration:
    case kAppendRemoval:
      append_entry(etcd, etcd_heads_[etcd]).voters[choice] =
          action.kind == kAppendRemoval ? 0 : nodes_[choice].incarnation;
      if (options.voter_changes < options.entries) ++voter_change_count_;
      break;
    case kAppendLastRemoval: {
      Entry& entry = append_entry(etcd, etcd_heads_[etcd]);
      entry.voters = {};
      entry.voters[choice] = 1;
      break;
    }
    case kAppendRetry:
      append_entry(etcd, etcd_heads_[etcd]).id = entries_[choice].id;
      break;
    case kRestore:
      etcd_heads_[etcd] = choice;
      ++restore_count_;
      break;
    case kDuplicate:
      etcd_heads_[1] = choice;
      ++duplicate_count_;
      break;
    case kWipe:
      etcd_heads_[etcd] = kNoEntry;
      ++wipe_count_;
      break;
    case kRepair:
      append_entry(etcd, choice).is_repair = true;
      ++repair_count_;
      break;
    default:
      std::ranges::transform(nodes_, append_entry(etcd, kNoEntry).voters.begin(),
                             [](const Node& node) { return node.position == kNoEntry ? node.incarnation : 0; });
  }
}

void QuorumModel::apply_node_action(const QuorumOptions& options, const Action& action) {
  const int name = action.node;
  Node& node = nodes_[name];
  switch (action.kind) {
    case kAdopt:
      if (options.goal == kGoalRetraction && !appears_to_extend(options, action.choice, node.position))
        has_retracted_ = true;
      node.position = action.choice;
      node.is_admitted = true;
      if (const Entry& entry = entries_[action.choice]; entry.is_effective && entry.voters[name] == node.incarnation)
        node.has_lost_votes = false;
      confirm_position(options, name, action.choice, false);
      break;
    case kStop: {
      const int inherited_mask = has_file_variant(options) ? node.inherited_mask | 1 << node.incarnation : 1;
      if (action.choice != 0) {
        node.file_position = node.position;
        node.file_inherited_mask = inherited_mask;
      }
      restart_node(name, options.save_position ? node.position : kNoEntry, inherited_mask);
      ++stop_count_;
      break;
    }
    case kDrain:
      node.last_run_position = options.keep_last_run ? action.choice : 0;
      restart_node(name, kNoEntry, 0);
      ++drain_count_;
      break;
    case kCrash:
      node.has_lost_votes = options.stored_votes != 0;
      node.last_run_position = 0;
      if (!options.consume_file && node.file_inherited_mask != 0) {
        restart_node(name, node.file_position, node.file_inherited_mask);
      } else {
        restart_node(name, kNoEntry, 0);
      }
      if (is_crash_a_fault(options)) faulty_mask_ |= 1 << name;
      ++crash_count_;
      break;
    case kRestoreDisk:
      node.has_lost_votes = false;
      node.last_run_position = 0;
      restart_node(name, node.file_position, node.file_inherited_mask);
      faulty_mask_ |= 1 << name;
      ++old_disk_count_;
      break;
    default:
      faulty_mask_ |= 1 << name;
      ++force_count_;
      confirm_position(options, name, action.choice, true);
  }
}

void QuorumModel::apply_lease_action(const QuorumOptions& options, const Action& action) {
  switch (action.kind) {
    case kTick:
      advance_time(options);
      break;
    case kRequest:
      summary_ = {.has_request = true};
      break;
    case kGrant:
      if (options.check_grant_position && (options.merge_to_newest || !summary_.has_grants()))
        summary_.position = std::max(summary_.position, nodes_[action.node].position);
      summary_.grantors[action.node] = nodes_[action.node].incarnation;
      break;
    case kRenew:
      lease_ticks_ = options.lease_ticks - action.choice;
      break;
    default:
      known_effective_ = action.choice;
  }
}

void QuorumModel::count_grants(const QuorumOptions& options) {
  if (!summary_.has_grants() || !is_prefix(summary_.position, nodes_[0].position)) return;
  for (int name = 1; name < options.nodes; ++name) {
    if (summary_.grantors[name] == 0) continue;
    grantors_[name] = summary_.grantors[name];
    grant_ages_[name] = options.count_from_request ? summary_.request_age : 0;
  }
  summary_ = {.has_request = true, .request_age = summary_.request_age};
}

void QuorumModel::advance_time(const QuorumOptions& options) {
  if (lease_ticks_ > 0) --lease_ticks_;
  if (summary_.has_request && options.count_from_request && ++summary_.request_age == options.lease_ticks)
    summary_ = {};
  for (int name = 1; name < options.nodes; ++name) {
    if (grantors_[name] != 0 && ++grant_ages_[name] == options.lease_ticks) grantors_[name] = grant_ages_[name] = 0;
  }
  if (is_removal_effective() && removal_age_ < options.lease_ticks) ++removal_age_;
}

Outcome QuorumModel::check_invariants(const QuorumOptions& options) const {
  int last = 0;
  for (int entry = 1; entry < entry_count_; ++entry) {
    if (!entries_[entry].is_effective) continue;
    if (entries_[entry].parent != last) return Outcome::kFork;
    last = entry;
  }
  if (options.lease_ticks > 0 && is_removal_effective() &&
      (removal_age_ == options.lease_ticks || !options.await_lease)) {
    if (lease_ticks_ > 0 || !options.require_lease) return Outcome::kStaleRead;
    if (options.goal == kGoalAcceptance) return Outcome::kGoal;
  }
  return has_reached_goal(options, entries_[last]) ? Outcome::kGoal : Outcome::kSafe;
}

bool QuorumModel::has_reached_goal(const QuorumOptions& options, const Entry& last_effective) const {
  switch (options.goal) {
    case kGoalRejoin:
      return crash_count_ == options.crashes && stop_count_ == options.stops &&
             std::ranges::equal(nodes_, last_effective.voters, [](const Node& node, uint8_t voter) {
               return node.incarnation == voter && voter <= 2;
             });
    case kGoalEffect:
      return last_effective.index > 0;
    case kGoalThirdEffect:
      return last_effective.index >= 3;
    case kGoalRepair:
      return last_effective.is_repair;
    default:
      return has_retracted_;
  }
}

}  // namespace coblob::models
