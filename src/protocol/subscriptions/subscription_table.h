#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <set>

#include "protocol/subscriptions/prefix_registrar.h"

namespace coblob::protocol {

// The subscriptions of this node's workers.
//
// Invariant: each write that commits after a subscription was confirmed yields its event, or precedes a gap. That
// gap comes before any later event of the key.
class SubscriptionTable {
 public:
  SubscriptionTable(Context& context, Router& router, PrefixRegistrar& registrar)
      : context_(context), router_(router), registrar_(registrar) {}

  // See OperationService.
  SubscriptionId start_subscription(SubscribeOperation operation, OperationService::SubscribeCallback callback,
                                    OperationService::EventCallback event_callback);
  void end_subscription(SubscriptionId id);
  bool has_subscriptions() const { return !prefixes_.empty(); }
  bool is_subscribed(std::string_view key) const;

  // Call it when a shard starts a new term, because the events of the previous one may be lost. The gap follows once
  // owner has the prefixes, so that a list after the gap and the later events together omit nothing.
  void handle_new_owner(NodeId owner);
  void handle_registration_reply(NodeId sender, const PrefixRegistrationReply& reply);
  void handle_events(NodeId sender, EventBatch batch);
  // Delivers received events with bounded work. Returns true if more can be delivered at once.
  bool deliver_pending_events();
  void run_timers();
  void abort_subscriptions();
  std::vector<PrefixStatus> get_status() const;

 private:
  struct Subscription {
    std::string prefix;
    Time deadline;
    OperationService::SubscribeCallback callback;  // Null once the subscription is confirmed.
    OperationService::EventCallback event_callback;
    NodeSet awaited_owners;    // Their replies precede the confirmation, or else a gap.
    NodeSet owners_with_gaps;  // A gap must precede their next events, even if other owners are still awaited.
    // These may still send events from before its resumption, which its worker can have got through another node.
    NodeSet owners_with_backlogs;
  };

  struct PendingBatch {
    NodeId sender = kNoNode;
    EventBatch batch;
    size_t next_index = 0;
    size_t byte_count = 0;
    size_t delivery_count = 0;
  };

  void queue_batch(NodeId sender, EventBatch batch);
  size_t count_subscriptions(std::string_view key) const;
  void replace_pending_events_with_gaps();
  bool is_current(const PendingBatch& pending, const ChangeEvent& event) const;
  void remove_awaited_owners(const NodeSet& owners, Subscription& subscription);
  bool has_withheld_gap(const Subscription& subscription) const;
  void deliver_gap(Subscription& subscription);
  // An empty key selects all subscriptions.
  void deliver_event(const PendingBatch& pending, std::string_view key, const ChangeEvent& event);
  bool precedes_resumption(const PendingBatch& pending, Subscription& subscription) const;
  bool has_room(const SubscribeOperation& operation) const;
  void register_prefixes();

  Context& context_;
  Router& router_;
  PrefixRegistrar& registrar_;
  std::map<SubscriptionId, Subscription> subscriptions_;  // The IDs are comparable with those of registrations.
  std::map<std::string, std::set<SubscriptionId>> prefixes_;
  absl::btree_map<NodeId, uint64_t> last_batch_ids_;
  absl::btree_map<NodeId, uint64_t> min_registration_ids_;  // By owner. Lower ones precede its newest term.
  absl::btree_map<NodeId, uint64_t> min_batch_ids_;         // By owner. Lower ones can precede the last resumption.
  std::deque<PendingBatch> pending_batches_;
  size_t pending_byte_count_ = 0;
  size_t pending_delivery_count_ = 0;
  // A delivery is one event for one subscription. The rate leaves most of the control thread to writes and leases.
  congestion::TokenBucket delivery_budget_{500'000, context_.get_heartbeat_interval()};
};

}  // namespace coblob::protocol
