// The components of this directory, with their messages and timers.
#pragma once

#include "protocol/leases/lease_grantor.h"
#include "protocol/leases/lease_tree.h"

namespace coblob::protocol {

struct LeaseSubsystem {
  void handle_message(NodeId sender, LeaseAnnouncement& message) {
    tree.handle_announcement(sender, std::move(message));
  }
  void handle_message(NodeId /*sender*/, LeaseReport& message) { tree.handle_report(message); }
  void handle_message(NodeId sender, LapseQuery& message) {
    if (const auto answer = context.node_lease_grantor.answer_query(message)) router.send_message(sender, *answer);
  }

  // Returns when a message has made run_timers due.
  Time get_next_tick_time() const { return grantor.has_new_lapse() ? context.now : tree.get_next_cycle_time(); }

  void run_timers() {
    if (!context.node_lease.is_valid()) context.detector.record_own_lapse();
    context.quorum_lease.renew_lease();
    grantor.run_timers();
    holder.publish_deadlines();
    tree.run_timers();
  }

  Context& context;
  Router& router;
  CacheStore& cache;
  const std::function<void(ShardId)> revalidate_shard;
  const LeaseTree::ReportFactory make_report;

  LeaseGrantor grantor{context};
  LeaseHolder holder{context, cache, revalidate_shard};
  LeaseTree tree{context, router, grantor, holder, make_report};
};

}  // namespace coblob::protocol
