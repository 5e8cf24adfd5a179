#pragma once

#include <span>

#include "protocol/leases/capacity_estimator.h"
#include "protocol/leases/lease_grantor.h"
#include "protocol/leases/lease_holder.h"
#include "protocol/leases/read_lapse_prover.h"
#include "protocol/messaging/router.h"

namespace coblob::protocol {

// Renews the cache leases between all pairs of nodes, and their quorum leases, with a constant number of messages per
// node on average.
//
// Three roots each run cycles over a two-level tree. In each cycle the root announces who has reported since the
// last, and every node answers with a report. A report is both a request and a grant to the requesters named in the
// announcement, so a node that finds its request in announcement c knows that every report of cycle c was made after
// it. Safety does not depend on who is a root; with three, leases continue through any two failures.
class LeaseTree {
 public:
  using ReportFactory = std::function<LeaseSummary(uint64_t cycle, const NodeSet& requesters)>;
  struct Group {
    NodeId leader = kNoNode;
    NodeSet children;
  };

  LeaseTree(Context& context, Router& router, LeaseGrantor& grantor, LeaseHolder& holder, ReportFactory make_report)
      : context_(context), router_(router), grantor_(grantor), holder_(holder), make_report_(std::move(make_report)) {}

  // listener gets each announced summary, before this node makes its own report.
  void set_summary_listener(std::function<void(const LeaseSummary&)> listener) {
    summary_listener_ = std::move(listener);
  }

  void handle_announcement(NodeId sender, LeaseAnnouncement announcement);
  void handle_report(const LeaseReport& report);
  void run_timers();
  Time get_next_cycle_time() const { return next_cycle_time_; }

  // Returns a time before the start of cycle, or kDistantPast.
  Time get_time_before(const LeaseCycle& cycle) const;

  // Discounts the time for which this node did not run.
  void reset_timeouts() { root_vacancy_start_.reset(); }
  // Stops requesting, granting and forwarding, so that this node's leases expire.
  void leave_trees();

  const CapacityEstimator& get_estimator() const { return estimator_; }
  bool is_member() const { return context_.has_joined && !has_left_; }
  bool is_root() const { return next_cycle_time_ != kDistantFuture; }
  size_t get_root_rank() const { return count_better_roots(0); }
  bool is_first_root() const { return is_root() && get_root_rank() == 0; }
  std::vector<NodeId> get_active_roots() const;
  // Returns kNoNode if no root is active.
  NodeId find_first_root() const;
  // Returns the node from which the last announcement of root came, or root if that node is not responsive.
  NodeId find_parent(NodeId root) const;
  // Returns the groups of this node's last cycle, or none if it is no root.
  std::span<const Group> get_groups() const { return is_root() ? groups_ : std::span<const Group>(); }

 private:
  struct Cycle {
    Time report_time;
    std::optional<Time> request_time;  // When this node sent the newest report that the cycle's announcement named.
    bool is_excluded = false;          // See LeaseAnnouncement::excluded_readers.
  };
  struct Aggregation {
    LeaseSummary summary;
    NodeSet awaited_children;
    Time deadline;
  };
  // This node's part in the tree of one root.
  struct Tree {
    NodeId parent = kNoNode;
    uint64_t last_cycle = 0;
    uint64_t min_report_cycle = 0;  // Earlier cycles began before a stall of this node.
    Time last_announcement_time;
    std::map<uint64_t, Cycle> cycles;
    std::optional<Aggregation> aggregation;
    std::vector<LeaseSummary> late_summaries;  // The reports of children that missed their aggregation, by cycle.
    Time late_deadline = kDistantFuture;
  };

  void apply_summaries(Tree& tree, const LeaseAnnouncement& announcement);
  void apply_read_lapses(const LeaseAnnouncement& announcement);
  LeaseSummary make_own_report(const LeaseAnnouncement& announcement, const NodeSet& requesters);
  void discard_reports_after_stall();
  void finish_aggregation(NodeId root, Tree& tree);
  void send_late_reports(NodeId root, Tree& tree);
  void send_report(NodeId root, const Tree& tree, LeaseSummary summary);

  bool is_active(const Tree& tree) const {
    return context_.now - tree.last_announcement_time < 3 * get_cycle_interval();
  }
  void update_root_role();
  std::pair<bool, size_t> get_rank(NodeId node) const;
  size_t count_better_roots(uint64_t min_cycle) const;
  void start_cycle();
  void announce_cycle(NodeId leader, const std::vector<NodeId>& group, const ClusterHealth& health);
  NodeSet get_reserved_leaders(const std::vector<NodeId>& group) const;
  NodeId choose_group_leader(const std::vector<NodeId>& group, const NodeSet& reserved_leaders) const;
  Duration get_cycle_interval() const;

  Context& context_;
  Router& router_;
  LeaseGrantor& grantor_;
  LeaseHolder& holder_;
  ReportFactory make_report_;
  std::function<void(const LeaseSummary&)> summary_listener_;
  CapacityEstimator estimator_{context_};
  std::map<NodeId, Tree> trees_;
  bool has_left_ = false;
  Time last_event_time_ = context_.now;
  Time forwarding_start_ = kDistantPast;  // An announcement that arrives earlier was queued during a stall.

  std::optional<Time> root_vacancy_start_;
  Time next_cycle_time_ = kDistantFuture;
  uint64_t own_cycle_ = 0;
  ReadLapseProver prover_{context_};
  NodeSet excluded_readers_;  // Of the last cycle.
  // Writes wait for a new lapse to be proved and announced, which takes up to two cycles.
  congestion::TokenBucket early_cycle_budget_{1, 4 * kMaxRetryTimeout};
  std::vector<Group> groups_;
  std::vector<LeaseSummary> own_summaries_;  // Of the last few cycles, oldest first.
  std::vector<LeaseSummary> new_summaries_;  // For the next announcement.
};

}  // namespace coblob::protocol
