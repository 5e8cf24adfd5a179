#pragma once

#include <functional>
#include <map>

#include "congestion/token_bucket.h"
#include "protocol/common/node_times.h"
#include "protocol/format/messages.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Finds the peers whose data connection has stalled while their heartbeats pass, and a forwarder for each. A backlog
// on the link of either node delays the forwarded probes too, so it starts no detour. A peer that no path reaches is
// reported as one for which writes wait. See journal/stalled-data-connection.md.
class DataLinkMonitor {
 public:
  // forwarder is kNoNode for the direct connection.
  using ProbeSender = std::function<void(NodeId peer, NodeId forwarder, const DataProbe& probe)>;
  // Returns kNoNode if there is no third node.
  using ForwarderChooser = std::function<NodeId(NodeId peer)>;

  DataLinkMonitor(Context& context, ProbeSender send_probe, ForwarderChooser choose_forwarder)
      : context_(context), send_probe_(std::move(send_probe)), choose_forwarder_(std::move(choose_forwarder)) {}

  // Call it if a request to peer is late, although a LinkProbe has returned promptly. It is ignored above a budget.
  void start_check(NodeId peer);
  void handle_probe(NodeId sender, NodeId forwarder, const DataProbe& probe);
  // Returns the node that forwards the messages for peer that are not urgent, or kNoNode.
  NodeId get_forwarder(NodeId peer) const;
  // Returns the peers for which get_forwarder returns a node.
  NodeSet get_forwarded_peers() const;
  void run_timers();

 private:
  // Lasts until a direct probe returns, or several forwarded ones do not and the fault may be this node's.
  struct Check {
    Time start_time;
    Time probe_time;
    NodeId forwarder = kNoNode;  // Of the probe that was sent at probe_time.
    bool is_answered = false;    // That probe.
    // Of consecutive forwarded probes. One of them is zero.
    int answered_count = 0;
    int unanswered_count = 0;
    bool has_witness = false;  // The last of those forwarders has answered a direct probe.

    bool is_unreachable() const { return unanswered_count > kMaxUnansweredCount; }
    bool has_detour() const { return answered_count >= kAnswersBeforeDetour; }
  };
  // The check of a peer has started it, and that peer renews it.
  struct RequestedDetour {
    NodeId forwarder = kNoNode;
    Time expiry;
  };

  static constexpr int kAnswersBeforeDetour = 2;
  static constexpr int kMaxUnansweredCount = 4;
  // Exceeds a jumbo frame, so that a path that drops only large packets drops the probes too.
  static constexpr size_t kPaddingSize = 9000;

  // Returns false if check has ended.
  bool repeat_probes(NodeId peer, Check& check);
  DataProbe make_probe(bool requests_detour) const;

  Context& context_;
  ProbeSender send_probe_;
  ForwarderChooser choose_forwarder_;
  std::map<NodeId, Check> checks_;
  std::map<NodeId, RequestedDetour> requested_detours_;
  NodeTimes start_times_;  // Of the recent checks.
  congestion::TokenBucket check_budget_{4, 1s};
};

}  // namespace coblob::protocol
