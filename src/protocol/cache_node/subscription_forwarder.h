#pragma once

#include "protocol/cache_node/parent_link.h"

namespace coblob::protocol {

// The subscriptions of a child's workers. Those with the same prefix share one subscription at the parent.
class SubscriptionForwarder {
 public:
  SubscriptionForwarder(CacheContext& context, ParentLink& link) : context_(context), link_(link) {}

  // See OperationService.
  SubscriptionId start_subscription(SubscribeOperation operation, OperationService::SubscribeCallback callback,
                                    OperationService::EventCallback event_callback);
  void end_subscription(SubscriptionId id);
  void handle_item(ChildSubscriptionReply& reply);
  void handle_item(ChildEvent& item);
  // Forgets the subscriptions at the previous parent. Their resumption yields a gap.
  void restart_subscriptions();
  // Requires a parent in service.
  void send_requests();
  void run_timers();
  void abort_subscriptions();
  std::vector<PrefixStatus> get_status() const;

 private:
  struct Subscription {
    Time deadline;
    OperationService::SubscribeCallback callback;  // Null once the subscription is confirmed.
    OperationService::EventCallback event_callback;
    bool needs_gap = false;
  };
  struct Prefix {
    uint64_t request_id = 0;  // 0 if the parent does not have the prefix.
    bool is_resumed = false;  // The request says so, and the parent then omits the events from before it.
    bool is_confirmed = false;
    Time retry_time = kDistantPast;
    std::map<SubscriptionId, Subscription> subscriptions;
  };

  Prefix* find_prefix(uint64_t request_id);
  void end_request(Prefix& prefix);
  // Requires a prefix that the parent has confirmed.
  void confirm_subscription(Subscription& subscription);
  void end_subscription(SubscriptionId id, Status status);

  CacheContext& context_;
  ParentLink& link_;
  std::map<std::string, Prefix> prefixes_;
  std::map<SubscriptionId, std::string> subscribed_prefixes_;
  std::vector<uint64_t> ended_request_ids_;
  // By shard: the highest version of an event from any parent, and from those before the current one.
  std::map<ShardId, Version> event_versions_;
  std::map<ShardId, Version> earlier_event_versions_;
};

}  // namespace coblob::protocol
