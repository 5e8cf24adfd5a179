#include "worker_server/channel_subscriptions.h"

#include <absl/strings/str_cat.h>

#include "worker_server/channel.h"

namespace coblob::worker_server {

void ChannelSubscriptions::start_subscription(uint64_t request_id, ipc::SubscribeRequest request, Time now) {
  const uint64_t handle = request.handle;
  if (!subscriptions_.try_emplace(handle, context_.event_budget).second) return send_status(request_id, Status::kOk);
  const auto complete = [this, request_id, handle](Channel&, Status status) {
    if (status != Status::kOk) subscriptions_.erase(handle);
    if (channel_.remove_waiting_read(request_id)) send_status(request_id, status);
  };
  // A cancellation only frees the request's slot. An UnsubscribeRequest follows it.
  channel_.add_waiting_read(request_id);
  const auto queue = [this, handle](Channel&, const ChangeEvent& event) { queue_event(handle, event); };
  const SubscriptionId id = context_.service.start_subscription(
      {std::move(request.operation.prefix), request.operation.timeout, request.is_resumed}, now,
      bind_to_channel(channel_, complete), bind_to_channel(channel_, queue));
  if (const auto position = subscriptions_.find(handle); position != subscriptions_.end()) position->second.id = id;
}

void ChannelSubscriptions::send_status(uint64_t request_id, Status status) {
  ipc::Reply reply{request_id, status};
  if (status == Status::kResourceExhausted) {
    reply.payload = absl::StrCat("this node has reached its limit of ", kMaxPrefixesPerNode, " subscribed prefixes or ",
                                 kMaxSubscriptionsPerNode, " subscriptions");
  } else if (status != Status::kOk) {
    reply.payload = std::string("not all owners confirmed the subscription before the timeout");
    channel_.describe_local_failure(reply);
  }
  channel_.send_reply(reply);
}

void ChannelSubscriptions::queue_event(uint64_t handle, const ChangeEvent& event) {
  EventQueue& events = subscriptions_.at(handle).events;
  if (events.empty()) handles_with_events_.push_back(handle);
  events.add_event(event);
  channel_.schedule_flush();
}

void ChannelSubscriptions::end_subscription(uint64_t handle) {
  std::erase(handles_with_events_, handle);
  if (const auto entry = subscriptions_.extract(handle)) context_.service.end_subscription(entry.mapped().id);
}

void ChannelSubscriptions::end_all_subscriptions() {
  while (!subscriptions_.empty()) end_subscription(subscriptions_.begin()->first);
}

std::optional<ipc::EventNotice> ChannelSubscriptions::take_notice() {
  if (handles_with_events_.empty()) return std::nullopt;
  const uint64_t handle = handles_with_events_.front();
  handles_with_events_.pop_front();
  return ipc::EventNotice{handle, subscriptions_.at(handle).events.take_all_events()};
}

}  // namespace coblob::worker_server
