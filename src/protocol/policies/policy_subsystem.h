// The components of this directory, with their messages and timers. See docs/policies.md.
#pragma once

#include "protocol/policies/coordinator.h"
#include "protocol/policies/evictor.h"
#include "protocol/policies/policy_editor.h"
#include "protocol/policies/usage_reporter.h"

namespace coblob::protocol {

struct PolicySubsystem {
  void handle_message(NodeId sender, UsageReport& message) { coordinator.handle_report(sender, message); }
  void handle_message(NodeId sender, UsageReply& message) { reporter.handle_reply(sender, message); }
  void handle_message(NodeId sender, UsageQuery& message) { reporter.handle_query(sender, message); }
  void handle_message(NodeId /*sender*/, EvictionRequest& message) { evictor.handle_request(message); }

  void run_timers() {
    coordinator.run_timers();
    reporter.run_timers();
  }
  Time get_next_timer_time() const { return std::min(reporter.get_next_timer_time(), evictor.get_next_timer_time()); }

  std::vector<PolicyInfo> describe_policies() {
    admission.get_quotas().update_table();
    return admission.get_quotas().describe_policies();
  }
  // A node that has just started must not report that the policies use nothing.
  bool can_describe_policies() {
    return context.has_joined &&
           (admission.get_quotas().has_usage() || context.map.get_policies()->get_policies().empty());
  }

  Context& context;
  Router& router;
  MetadataSync& metadata;
  const LeaseTree& tree;
  ShardTable& table;
  WriteAdmission& admission;

  PolicyEditor editor{context, metadata, admission.get_quotas()};
  UsageReporter reporter{context, router, tree, table, admission};
  PolicyCoordinator coordinator{context, router};
  Evictor evictor{context, router, table};
};

}  // namespace coblob::protocol
