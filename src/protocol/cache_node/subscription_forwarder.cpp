#include "protocol/cache_node/subscription_forwarder.h"

#include "protocol/common/subscription_limits.h"

namespace coblob::protocol {
namespace {

constexpr Duration kForwardedSubscriptionTimeout = 10s;

}  // namespace

SubscriptionId SubscriptionForwarder::start_subscription(SubscribeOperation operation,
                                                         OperationService::SubscribeCallback callback,
                                                         OperationService::EventCallback event_callback) {
  if (subscribed_prefixes_.size() >= get_subscription_limit(operation.is_resumed) ||
      (prefixes_.size() >= get_prefix_limit(operation.is_resumed) && !prefixes_.contains(operation.prefix))) {
    callback(Status::kResourceExhausted);
    return 0;
  }
  const SubscriptionId id = context_.allocate_id();
  Prefix& prefix = prefixes_[operation.prefix];
  if (operation.is_resumed && prefix.request_id != 0 && !prefix.is_resumed) end_request(prefix);
  subscribed_prefixes_[id] = std::move(operation.prefix);
  Subscription& subscription = prefix.subscriptions[id] = {
      context_.get_deadline(operation.timeout), std::move(callback), std::move(event_callback), operation.is_resumed};
  if (operation.is_resumed || prefix.is_confirmed) std::exchange(subscription.callback, nullptr)(Status::kOk);
  return id;
}

void SubscriptionForwarder::end_subscription(SubscriptionId id) { end_subscription(id, Status::kUnavailable); }

void SubscriptionForwarder::end_subscription(SubscriptionId id, Status status) {
  const auto name = subscribed_prefixes_.extract(id);
  if (!name) return;
  const auto prefix = prefixes_.find(name.mapped());
  const auto subscription = prefix->second.subscriptions.extract(id);
  if (prefix->second.subscriptions.empty()) {
    if (prefix->second.request_id != 0) ended_request_ids_.push_back(prefix->second.request_id);
    prefixes_.erase(prefix);
  }
  if (subscription.mapped().callback) subscription.mapped().callback(status);
}

SubscriptionForwarder::Prefix* SubscriptionForwarder::find_prefix(uint64_t request_id) {
  const auto found =
      std::ranges::find(prefixes_, request_id, [](const auto& entry) { return entry.second.request_id; });
  return request_id == 0 || found == prefixes_.end() ? nullptr : &found->second;
}

void SubscriptionForwarder::end_request(Prefix& prefix) {
  ended_request_ids_.push_back(std::exchange(prefix.request_id, 0));
  prefix.is_confirmed = false;
}

void SubscriptionForwarder::confirm_subscription(Subscription& subscription) {
  if (subscription.callback) std::exchange(subscription.callback, nullptr)(Status::kOk);
  if (!std::exchange(subscription.needs_gap, false)) return;
  ++context_.counters.subscription_gaps;
  subscription.event_callback(ChangeEvent());
}

void SubscriptionForwarder::handle_item(ChildSubscriptionReply& reply) {
  Prefix* prefix = find_prefix(reply.id);
  if (prefix == nullptr) return;
  if (reply.status == Status::kOk) {
    prefix->is_confirmed = true;
    for (auto& [id, subscription] : prefix->subscriptions) confirm_subscription(subscription);
    return;
  }
  end_request(*prefix);
  prefix->retry_time = context_.now + kResponseTimeout;
  if (reply.status != Status::kResourceExhausted) return;
  std::vector<SubscriptionId> refused_ids;
  for (const auto& [id, subscription] : prefix->subscriptions) {
    if (subscription.callback) refused_ids.push_back(id);
  }
  for (const SubscriptionId id : refused_ids) end_subscription(id, reply.status);
}

void SubscriptionForwarder::handle_item(ChildEvent& item) {
  Prefix* prefix = find_prefix(item.subscription_id);
  if (prefix == nullptr || !prefix->is_confirmed) return;
  if (!item.event.is_gap()) {
    const ShardId shard = context_.get_shard(item.event.changed_key);
    event_versions_[shard] = std::max(event_versions_[shard], item.event.version);
    // An earlier parent may have delivered this event or a later one of its key.
    const auto earlier = earlier_event_versions_.find(shard);
    if (earlier != earlier_event_versions_.end() && item.event.version <= earlier->second) item.event = {};
  }
  for (auto& [id, subscription] : prefix->subscriptions) {
    subscription.needs_gap = subscription.needs_gap || item.event.is_gap();
    confirm_subscription(subscription);
    if (!item.event.is_gap()) subscription.event_callback(item.event);
  }
}

void SubscriptionForwarder::restart_subscriptions() {
  ended_request_ids_.clear();
  earlier_event_versions_ = event_versions_;
  for (auto& [name, prefix] : prefixes_) prefix = {.subscriptions = std::move(prefix.subscriptions)};
}

void SubscriptionForwarder::send_requests() {
  for (const uint64_t id : std::exchange(ended_request_ids_, {})) link_.send_item(ChildSubscriptionEnd{id});
  for (auto& [name, prefix] : prefixes_) {
    if (prefix.request_id != 0 || context_.now < prefix.retry_time) continue;
    prefix.request_id = context_.allocate_id();
    prefix.is_resumed =
        std::ranges::any_of(prefix.subscriptions, [](const auto& entry) { return !entry.second.callback; });
    link_.send_item(ChildSubscription{prefix.request_id, {name, kForwardedSubscriptionTimeout, prefix.is_resumed}});
  }
}

void SubscriptionForwarder::run_timers() {
  std::vector<SubscriptionId> expired_ids;
  for (auto& [name, prefix] : prefixes_) {
    for (auto& [id, subscription] : prefix.subscriptions) {
      if (prefix.is_confirmed) confirm_subscription(subscription);
      if (subscription.callback && context_.now >= subscription.deadline) expired_ids.push_back(id);
    }
  }
  for (const SubscriptionId id : expired_ids) end_subscription(id);
}

void SubscriptionForwarder::abort_subscriptions() {
  while (!subscribed_prefixes_.empty()) end_subscription(subscribed_prefixes_.begin()->first);
}

std::vector<PrefixStatus> SubscriptionForwarder::get_status() const {
  std::vector<PrefixStatus> status;
  status.reserve(prefixes_.size());
  for (const auto& [name, prefix] : prefixes_) status.push_back({name, prefix.subscriptions.size()});
  return status;
}

}  // namespace coblob::protocol
