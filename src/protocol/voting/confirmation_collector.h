#pragma once

#include "congestion/token_bucket.h"
#include "protocol/leases/lease_tree.h"
#include "protocol/metadata/metadata_sync.h"

namespace coblob::protocol {

// Makes pending entries take effect. In a round, a collector sends them to all nodes and counts the confirmations.
//
// The roots collect along their lease trees. While entries stay pending and no root asks, as after a restart of all
// nodes, the nodes outside the trees start rounds in rank order. Safety does not depend on who collects.
class ConfirmationCollector {
 public:
  ConfirmationCollector(Context& context, Router& router, MetadataSync& sync, const LeaseTree& tree);
  ConfirmationCollector(const ConfirmationCollector&) = delete;
  ConfirmationCollector& operator=(const ConfirmationCollector&) = delete;

  // Starts a round now, and repeats it until all entries have taken effect or another node collects.
  void start_collecting() { is_round_due_ = true; }
  // Asks only nodes, and each directly.
  void probe_nodes(const NodeSet& nodes);
  // Returns the nodes that have lately answered this node, or the collector that has asked it last.
  NodeSet get_recent_confirmers() const;

  void handle_collection_request(NodeId sender, const CollectionRequest& request);
  // Reports the round of another collector.
  void record_request(const ConfirmationRequest& request);
  // reply is for this collector.
  void handle_reply(const ConfirmationReply& reply);
  // Call it after each event. It is cheap while no entry is pending.
  void run_timers();
  Time get_next_timer_time() const;

 private:
  // One round of 400 nodes in each lease cycle, and eight in a burst.
  static constexpr uint64_t kTargetsPerSecond = 4000;

  // False if the roots collect for this node.
  bool is_collector() const { return tree_.is_root() || !tree_.is_member(); }
  void handle_new_entries();
  void count_confirmations();
  void request_collection();
  Time get_next_round_time() const;
  void start_round();
  ConfirmationRequest make_request();
  NodeSet get_own_confirmers() const;
  NodeSet find_targets() const;
  Duration get_takeover_delay() const;

  Context& context_;
  Router& router_;
  MetadataSync& sync_;
  const LeaseTree& tree_;
  bool has_new_entries_ = false;  // From etcd, or from a CollectionRequest that this node cannot serve.
  bool is_round_due_ = false;
  uint64_t requested_index_ = 0;           // The newest one in the last round of any collector.
  RecordPosition sent_position_;           // The newest one in the last round of this node.
  Time retry_time_ = kDistantFuture;       // While entries are pending.
  Time root_round_time_ = kDistantFuture;  // For the entries that no round has carried yet.
  Time min_round_time_ = kDistantPast;
  uint32_t retry_count_ = 0;
  congestion::TokenBucket budget_{kTargetsPerSecond, 800ms};
  uint64_t last_round_number_ = 0;
  NodeSet notified_nodes_;  // They get a notice when entries take effect.
  NodeTimes answer_times_;
  NodeSet reported_confirmers_;  // By another collector, at report_time_.
  Time report_time_ = kDistantPast;
};

}  // namespace coblob::protocol
