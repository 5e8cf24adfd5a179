#include "protocol/subscriptions/event_sender.h"

namespace coblob::protocol {

void EventSender::queue_event(const SettledChange& change) {
  // run_timers discards the stream of an ended node, which may still run. A new stream would omit events without a gap.
  for (const NodeId subscriber : (change.subscribers - context_.map.get_ended_nodes()).to_vector()) {
    const auto [position, is_new] = streams_.try_emplace(subscriber, event_budget_);
    if (is_new) ready_subscribers_.push_back(subscriber);
    Stream& stream = position->second;
    if (stream.queue.empty()) stream.next_batch_id = context_.allocate_id();
    stream.queue.add_event(change.event);
  }
}

void EventSender::send_batches() {
  for (; !ready_subscribers_.empty() && batch_budget_.has_tokens(context_.now); ready_subscribers_.pop_front()) {
    const auto position = streams_.find(ready_subscribers_.front());
    if (position == streams_.end()) continue;
    auto& [subscriber, stream] = *position;
    batch_budget_.take_tokens(1, context_.now);
    stream.batch = {stream.next_batch_id, stream.queue.take_all_events()};
    for (const ChangeEvent& event : stream.batch.events) {
      const ShardId shard = context_.get_shard(event.changed_key);
      if (std::ranges::count(stream.batch.terms, shard, &ShardTerm::shard) == 0)
        stream.batch.terms.push_back({shard, context_.map.get_record(shard).term});
    }
    stream.retry_count = 0;
    send_batch(subscriber, stream);
  }
}

void EventSender::send_batch(NodeId subscriber, Stream& stream) {
  router_.send_request(subscriber, stream.batch, stream.retry_count);
  stream.retry_time = context_.now + context_.get_retry_timeout(stream.retry_count++);
}

void EventSender::handle_reply(NodeId sender, const EventBatchReply& reply) {
  const auto position = streams_.find(sender);
  if (position == streams_.end() || position->second.batch.id != reply.id || reply.id == 0) return;
  Stream& stream = position->second;
  stream.batch = {};
  stream.retry_time = kDistantFuture;
  if (stream.queue.empty()) {
    streams_.erase(position);
  } else {
    ready_subscribers_.push_back(sender);
  }
}

void EventSender::run_timers() {
  for (auto next = streams_.begin(); next != streams_.end();) {
    const auto current = next++;
    auto& [subscriber, stream] = *current;
    if (context_.map.get_ended_nodes().contains(subscriber)) {
      streams_.erase(current);
    } else if (context_.now >= stream.retry_time && context_.detector.is_responsive(subscriber)) {
      send_batch(subscriber, stream);
    }
  }
}

}  // namespace coblob::protocol
