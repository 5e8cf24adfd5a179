#include "protocol/leases/lease_tree.h"

#include <cmath>

#include "protocol/leases/leader_reservation.h"

namespace coblob::protocol {
namespace {

// A root chooses leaders and scores nodes by the reports of this many cycles.
constexpr size_t kLeaseCycleWindow = 3;
// A leader gets this many cycles to connect to a group that no tree reaches.
constexpr uint64_t kCyclesPerLateLeader = 16;

void merge_progress(TermProgress& target, const TermProgress& source) {
  target.revision = std::min(target.revision, source.revision);
  target.unchecked_sharers |= source.unchecked_sharers;
  if (source.unchecked_shards.empty()) return;
  const std::vector<ShardId> shards = std::exchange(target.unchecked_shards, {});
  std::ranges::set_union(shards, source.unchecked_shards, std::back_inserter(target.unchecked_shards));
}

void merge_summary(LeaseSummary& target, const LeaseSummary& source) {
  if (target.reporters.contains_all(source.reporters)) return;
  target.reporters |= source.reporters;
  target.withheld.insert(target.withheld.end(), source.withheld.begin(), source.withheld.end());
  target.exclusions.insert(target.exclusions.end(), source.exclusions.begin(), source.exclusions.end());
  std::ranges::copy(source.inherited_terms, std::back_inserter(target.inherited_terms));
  std::ranges::copy(source.term_notices, std::back_inserter(target.term_notices));
  merge_progress(target.term_progress, source.term_progress);
  merge_confirmations(target.confirmations, source.confirmations);
  target.attestations.insert(target.attestations.end(), source.attestations.begin(), source.attestations.end());
  target.lapsed_readers |= source.lapsed_readers;
  target.revoked_readers |= source.revoked_readers | (target.late_readers & source.late_readers);
  target.late_readers |= source.late_readers;
  if (!target.health) target.health.emplace();
  if (source.health) target.health->merge_report(*source.health);
}

void add_summary(std::vector<LeaseSummary>& summaries, LeaseSummary summary) {
  const auto found = std::ranges::find(summaries, summary.cycle, &LeaseSummary::cycle);
  if (found != summaries.end()) return merge_summary(*found, summary);
  summaries.push_back(std::move(summary));
}

NodeSet get_reporters(const std::vector<LeaseSummary>& summaries) {
  NodeSet reporters;
  for (const LeaseSummary& summary : summaries) reporters |= summary.reporters;
  return reporters;
}

std::vector<LeaseSummary> filter_summaries(std::vector<LeaseSummary> summaries, const NodeSet& recipients) {
  for (LeaseSummary& summary : summaries) {
    summary.health.reset();
    summary.late_readers = {};
    for (LeaseExclusion& exclusion : summary.exclusions) exclusion.sharers &= recipients;
    std::erase_if(summary.exclusions, [](const LeaseExclusion& exclusion) { return exclusion.sharers.empty(); });
  }
  return summaries;
}

}  // namespace

void LeaseTree::handle_announcement(NodeId sender, LeaseAnnouncement announcement) {
  const NodeId root = announcement.root;
  if (has_left_ || context_.map.has_ended(root)) return;
  discard_reports_after_stall();
  Tree& tree = trees_[root];
  if (announcement.cycle <= tree.last_cycle) return;
  finish_aggregation(root, tree);
  tree.parent = sender;
  tree.last_cycle = announcement.cycle;
  tree.last_announcement_time = context_.now;
  context_.health.record_cluster_health(root, announcement.health);
  apply_summaries(tree, announcement);
  apply_read_lapses(announcement);
  if (context_.now < forwarding_start_ && root != context_.config.id) announcement.children = {};
  const NodeSet children = std::exchange(announcement.children, {});
  const NodeSet requesters = get_reporters(announcement.summaries);
  tree.aggregation =
      Aggregation{make_own_report(announcement, requesters), (children & requesters) - announcement.excluded_readers,
                  context_.now + get_cycle_interval() / 3};
  if (tree.aggregation->awaited_children.empty()) finish_aggregation(root, tree);

  if (announcement.cycle > kLeaseCycleWindow) {
    for (const NodeId child : (children - context_.detector.get_responsive_nodes()).to_vector())
      router_.report_late_answer(child);
  }
  announcement.sender_positions = context_.log.get_positions();
  router_.multicast_message(children.to_vector(), std::move(announcement));
}

void LeaseTree::apply_summaries(Tree& tree, const LeaseAnnouncement& announcement) {
  const Time min_report_time =
      context_.now - std::max(context_.config.cluster.cache_lease, context_.config.quorum_lease);
  while (!tree.cycles.empty() && tree.cycles.begin()->second.report_time < min_report_time)
    tree.cycles.erase(tree.cycles.begin());
  std::optional<Time> request_time;
  for (const LeaseSummary& summary : announcement.summaries) {
    summary_listener_(summary);
    const auto found = tree.cycles.find(summary.cycle);
    if (found == tree.cycles.end()) continue;
    const Cycle& cycle = found->second;
    if (summary.reporters.contains(context_.config.id)) request_time = std::max(request_time, {cycle.report_time});
    if (!cycle.request_time) continue;
    if (!cycle.is_excluded) holder_.record_grants(summary, *cycle.request_time);
    context_.quorum_lease.record_grants(summary.confirmations, *cycle.request_time);
  }
  tree.cycles[announcement.cycle] = {context_.now, request_time,
                                     announcement.excluded_readers.contains(context_.config.id)};
  // The first cycles of a tree do not reach all nodes.
  if (announcement.cycle > 2 * kLeaseCycleWindow) context_.last_lease_cycle = {announcement.root, announcement.cycle};
}

void LeaseTree::apply_read_lapses(const LeaseAnnouncement& announcement) {
  for (const LeaseSummary& summary : announcement.summaries) {
    context_.node_lease_grantor.revoke_read_leases(summary.revoked_readers, 2 * get_cycle_interval());
    if (summary.lapsed_readers.empty()) continue;
    const Time lapse_time = get_time_before({announcement.root, summary.cycle});
    context_.proofs.record_read_lapses(summary.lapsed_readers, lapse_time);
    grantor_.remove_readers(summary.lapsed_readers, lapse_time);
  }
}

LeaseSummary LeaseTree::make_own_report(const LeaseAnnouncement& announcement, const NodeSet& requesters) {
  grantor_.record_requesters(requesters);
  LeaseSummary report = make_report_(announcement.cycle, requesters - announcement.excluded_readers);
  // To a node that is late itself, all others seem late. The root times its next cycle by the imminent expiries.
  if (context_.node_lease.has_read_lease())
    report.attestations = context_.node_lease_grantor.attest_read_expiries(context_.now + get_cycle_interval());
  // Its grantors prove nothing while they change, and each request would make it a reader again.
  if (context_.node_lease.declare_read_lapse()) report.lapsed_readers.insert(context_.config.id);
  return report;
}

Time LeaseTree::get_time_before(const LeaseCycle& cycle) const {
  const auto tree = trees_.find(cycle.root);
  if (tree == trees_.end()) return kDistantPast;
  const std::map<uint64_t, Cycle>& cycles = tree->second.cycles;
  for (auto earlier = std::reverse_iterator(cycles.upper_bound(cycle.number)); earlier != cycles.rend(); ++earlier) {
    if (const std::optional<Time> request_time = earlier->second.request_time) return *request_time;
  }
  return kDistantPast;
}

void LeaseTree::handle_report(const LeaseReport& report) {
  discard_reports_after_stall();
  if (const auto found = trees_.find(report.root); found != trees_.end()) {
    Tree& tree = found->second;
    if (report.summary.cycle < tree.min_report_cycle) return;
    if (!tree.aggregation || tree.aggregation->summary.cycle != report.summary.cycle) {
      if (report.root == context_.config.id || has_left_) return send_report(report.root, tree, report.summary);
      // On a slow network all reports are late, and the root could not receive them one by one.
      tree.late_deadline = std::min(tree.late_deadline, context_.now + get_cycle_interval() / 3);
      return add_summary(tree.late_summaries, report.summary);
    }
    merge_summary(tree.aggregation->summary, report.summary);
    tree.aggregation->awaited_children -= report.summary.reporters;
    if (tree.aggregation->awaited_children.empty()) finish_aggregation(report.root, tree);
  }
}

// What this node has collected or queued during a stall can name a node that has failed since. The owners would list
// that node again when its grantors no longer attest, and a successor would wait for the cache lease.
void LeaseTree::discard_reports_after_stall() {
  if (context_.now - std::exchange(last_event_time_, context_.now) <= context_.config.node_lease) return;
  for (auto& [root, tree] : trees_) {
    tree.aggregation.reset();
    tree.late_summaries.clear();
    tree.min_report_cycle = tree.last_cycle + 1;
  }
  new_summaries_.clear();
  forwarding_start_ = context_.now + context_.get_heartbeat_interval();
}

void LeaseTree::finish_aggregation(NodeId root, Tree& tree) {
  if (tree.aggregation) send_report(root, tree, std::move(tree.aggregation->summary));
  tree.aggregation.reset();
  send_late_reports(root, tree);
}

void LeaseTree::send_late_reports(NodeId root, Tree& tree) {
  for (LeaseSummary& summary : std::exchange(tree.late_summaries, {})) send_report(root, tree, std::move(summary));
  tree.late_deadline = kDistantFuture;
}

void LeaseTree::send_report(NodeId root, const Tree& tree, LeaseSummary summary) {
  if (root == context_.config.id) {
    context_.tally.record_confirmations(summary.confirmations);
    if (summary.health) estimator_.record_cpu_losses(*summary.health);
    const Time cycle_time = prover_.prove_lapses(summary);
    if (is_root() && cycle_time < next_cycle_time_ && early_cycle_budget_.try_take_tokens(1, context_.now))
      next_cycle_time_ = cycle_time;
    const auto target = std::ranges::find(own_summaries_, summary.cycle, &LeaseSummary::cycle);
    if (target != own_summaries_.end()) merge_summary(*target, summary);
    if (is_root()) add_summary(new_summaries_, std::move(summary));
    return;
  }
  // The late report of a child goes to the root, because that child can be this node's parent by now.
  const NodeId destination = summary.reporters.contains(context_.config.id) ? tree.parent : root;
  router_.send_message(destination, LeaseReport{root, context_.log.get_positions(), std::move(summary)});
}

void LeaseTree::run_timers() {
  if (has_left_) return;
  discard_reports_after_stall();
  for (auto& [root, tree] : trees_) {
    if (tree.aggregation && context_.now >= tree.aggregation->deadline) finish_aggregation(root, tree);
    if (context_.now >= tree.late_deadline) send_late_reports(root, tree);
  }
  // The entry of a silent root stays: its last_cycle prevents a second, later report for a duplicated announcement.
  std::erase_if(trees_, [this](const auto& entry) { return context_.map.get_ended_nodes().contains(entry.first); });
  update_root_role();
  if (context_.now >= next_cycle_time_) start_cycle();
}

void LeaseTree::leave_trees() {
  for (auto& [root, tree] : trees_) finish_aggregation(root, tree);
  has_left_ = true;
  next_cycle_time_ = kDistantFuture;
}

void LeaseTree::update_root_role() {
  if (is_root()) {
    if (count_better_roots(2 * kLeaseCycleWindow) >= kRootCount) next_cycle_time_ = kDistantFuture;
    return;
  }
  if (count_better_roots(0) >= kRootCount) return root_vacancy_start_.reset();

  // Nodes fill a vacancy one at a time in rank order, so that an overloaded cluster does not start many trees.
  if (!root_vacancy_start_) root_vacancy_start_ = context_.now;
  const Duration step_duration = 2 * get_cycle_interval();
  const int64_t step_count = (context_.now - *root_vacancy_start_) / step_duration;
  // After as many steps as there are roots, the better nodes are more likely late than down.
  int64_t eligible_count = int64_t{kRootCount} + std::min(step_count, int64_t{kRootCount} + step_count / 8);
  const NodeSet expected_nodes = context_.detector.get_expected_nodes();
  for (const NodeId node : context_.map.get_root_candidates()) {
    if (node == context_.config.id) break;
    if (!expected_nodes.contains(node)) continue;
    if (!context_.detector.has_exited(node) && !context_.health.is_weak(node) && --eligible_count == 0) return;
  }
  root_vacancy_start_.reset();
  new_summaries_.clear();  // Those of an earlier period as a root can name a node that has failed since.
  next_cycle_time_ = context_.now;
}

std::vector<NodeId> LeaseTree::get_active_roots() const {
  std::vector<NodeId> roots;
  for (const auto& [root, tree] : trees_) {
    if (is_active(tree)) roots.push_back(root);
  }
  return roots;
}

NodeId LeaseTree::find_parent(NodeId root) const {
  const auto tree = trees_.find(root);
  return tree != trees_.end() && context_.detector.is_responsive(tree->second.parent) ? tree->second.parent : root;
}

NodeId LeaseTree::find_first_root() const {
  std::vector<NodeId> roots = get_active_roots();
  std::erase_if(roots, [this](NodeId root) { return context_.detector.has_exited(root); });
  return roots.empty() ? kNoNode : std::ranges::min(roots, {}, std::bind_front(&LeaseTree::get_rank, this));
}

std::pair<bool, size_t> LeaseTree::get_rank(NodeId node) const {
  return {context_.health.is_weak(node), context_.map.get_domain_ranking().get_rank(node)};
}

size_t LeaseTree::count_better_roots(uint64_t min_cycle) const {
  return std::ranges::count_if(trees_, [&](const auto& entry) {
    const Tree& tree = entry.second;
    return is_active(tree) && tree.last_cycle >= min_cycle && get_rank(entry.first) < get_rank(context_.config.id);
  });
}

void LeaseTree::start_cycle() {
  next_cycle_time_ = context_.now + get_cycle_interval();
  prover_.record_cycle_start(++own_cycle_);
  excluded_readers_ = context_.proofs.get_lapsed_readers();
  for (const LeaseSummary& summary : new_summaries_) excluded_readers_ |= summary.lapsed_readers;
  // On a slow network the newest cycle has no reports yet.
  const auto newest = std::find_if(own_summaries_.rbegin(), own_summaries_.rend(), [this](const LeaseSummary& summary) {
    return 2 * summary.reporters.size() > context_.detector.get_responsive_nodes().size() ||
           &summary == &own_summaries_.front();
  });
  if (newest != own_summaries_.rend() && newest->health) estimator_.record_report(*newest->health, newest->reporters);
  const ClusterHealth health = estimator_.make_cluster_health();

  for (LeaseSummary& summary : new_summaries_)
    summary.confirmations = summarize_grants(context_.log, std::move(summary.confirmations));
  // Its own request would be void. If this node can only send, that request would keep it a lease holder everywhere.
  if (!context_.node_lease.is_valid()) {
    for (LeaseSummary& summary : new_summaries_) summary.reporters.erase(context_.config.id);
  }

  const std::vector<NodeId>& roster = context_.map.get_lease_tree_members();
  const auto node_count = std::ssize(roster);
  const auto group_size = std::lround(std::ceil(std::sqrt(node_count)));
  groups_.clear();
  for (ptrdiff_t start = 0; start < node_count; start += group_size) {
    std::vector<NodeId> group(roster.begin() + start, roster.begin() + std::min(start + group_size, node_count));
    // A root that also led a group would have twice the messages of any other node.
    if (std::erase(group, context_.config.id) == 1) announce_cycle(context_.config.id, {context_.config.id}, health);
    if (group.empty()) continue;
    const NodeSet reserved_leaders = get_reserved_leaders(group);
    const NodeId leader = choose_group_leader(group, reserved_leaders);
    if (reserved_leaders.contains(leader) || group.size() > 2 * kRootCount) {
      announce_cycle(leader, group, health);
    } else {
      for (const NodeId node : group) announce_cycle(node, {node}, health);
    }
  }
  if (own_summaries_.size() == kLeaseCycleWindow) own_summaries_.erase(own_summaries_.begin());
  own_summaries_.push_back({.cycle = own_cycle_});
  new_summaries_.clear();
}

void LeaseTree::announce_cycle(NodeId leader, const std::vector<NodeId>& group, const ClusterHealth& health) {
  LeaseAnnouncement announcement{context_.config.id, own_cycle_, context_.log.get_positions(), NodeSet(group)};
  announcement.summaries = filter_summaries(new_summaries_, announcement.children);
  announcement.health = health;
  announcement.excluded_readers = excluded_readers_;
  announcement.children.erase(leader);
  groups_.push_back({leader, announcement.children});
  const auto has_reported = [leader](const LeaseSummary& summary) { return summary.reporters.contains(leader); };
  if (!own_summaries_.empty() && std::ranges::none_of(own_summaries_, has_reported)) router_.report_late_answer(leader);
  router_.send_message(leader, std::move(announcement));
}

// Returns the nodes of group that no other tree depends on, so that one failure interrupts only one tree.
NodeSet LeaseTree::get_reserved_leaders(const std::vector<NodeId>& group) const {
  std::vector<NodeId> candidates = group;
  std::erase_if(candidates, [this](NodeId node) {
    const auto tree = trees_.find(node);
    return tree != trees_.end() && is_active(tree->second);
  });
  return reserve_leaders(context_.map.get_domain_ranking(), std::move(candidates), count_better_roots(0) % kRootCount);
}

// The leader stays the same while it reports as early as any node of its group. Otherwise each cycle tries another,
// unless no tree reaches the group: then the leader is not the cause, and new ones would only open more connections.
NodeId LeaseTree::choose_group_leader(const std::vector<NodeId>& group, const NodeSet& reserved_leaders) const {
  NodeSet first_reporters;
  for (auto summary = own_summaries_.rbegin(); summary != own_summaries_.rend() && first_reporters.empty(); ++summary)
    first_reporters = summary->reporters & NodeSet(group);
  const bool is_reached = !(NodeSet(group) & context_.detector.get_responsive_nodes()).empty();
  const uint64_t attempt = is_reached ? own_cycle_ : own_cycle_ / kCyclesPerLateLeader;
  return std::ranges::min(group, {}, [&](NodeId node) {
    const bool has_reported = first_reporters.contains(node);
    const bool is_first_choice = has_reported || attempt == 0;
    return std::tuple(context_.health.is_weak(node), !has_reported, !context_.detector.is_responsive(node),
                      is_first_choice && !reserved_leaders.contains(node),
                      hash_node(node, context_.config.id + (is_first_choice ? 0 : attempt)));
  });
}

// Much shorter than a cache lease, because the cycles also tell every node which others are responsive.
Duration LeaseTree::get_cycle_interval() const { return context_.get_heartbeat_interval() * 3 / 2; }

}  // namespace coblob::protocol
