#include "protocol/subscriptions/subscription_table.h"

#include "base/event_queue.h"
#include "protocol/common/subscription_limits.h"

namespace coblob::protocol {
namespace {

constexpr size_t kMaxPendingEventBytes = 8 << 20;
constexpr size_t kMaxPendingDeliveryCount = 2'000'000;
// A step compares an event with one prefix, or passes it to one subscription.
constexpr size_t kMaxDeliveryStepCount = 16'384;

bool is_selected(std::string_view prefix, std::string_view key) { return key.empty() || key.starts_with(prefix); }

// Resumed subscriptions can have more prefixes than a registration. Returns the largest size to which they can be cut
// so that they fit. Shorter ones select more events, which this node then discards.
size_t find_max_registered_size(const std::map<std::string, std::set<SubscriptionId>>& prefixes) {
  static_assert(kMaxPrefixesPerNode > UINT8_MAX, "prefixes of one byte must fit");
  if (prefixes.size() <= kMaxPrefixesPerNode) return kMaxKeySize;
  std::vector<size_t> common_sizes;  // Of neighbors, which stay distinct if they keep more bytes than that.
  for (auto previous = prefixes.begin(), next = std::next(previous); next != prefixes.end(); previous = next++)
    common_sizes.push_back(std::ranges::mismatch(previous->first, next->first).in1 - previous->first.begin());
  const auto limit = common_sizes.begin() + kMaxPrefixesPerNode - 1;
  std::ranges::nth_element(common_sizes, limit);
  return *limit;
}

}  // namespace

bool SubscriptionTable::has_room(const SubscribeOperation& operation) const {
  // Each child can bring all its prefixes from another parent.
  const size_t child_prefix_count = context_.config.max_child_count * get_prefix_limit(/*is_resumed=*/true);
  const size_t extra_count = operation.is_resumed ? child_prefix_count : 0;
  return subscriptions_.size() < get_subscription_limit(operation.is_resumed) + extra_count &&
         (prefixes_.size() < get_prefix_limit(operation.is_resumed) + extra_count ||
          prefixes_.contains(operation.prefix));
}

SubscriptionId SubscriptionTable::start_subscription(SubscribeOperation operation,
                                                     OperationService::SubscribeCallback callback,
                                                     OperationService::EventCallback event_callback) {
  if (!has_room(operation)) {
    callback(Status::kResourceExhausted);
    return 0;
  }
  const SubscriptionId id = context_.allocate_id();
  prefixes_[operation.prefix].insert(id);
  Subscription& subscription =
      subscriptions_[id] = {std::move(operation.prefix), context_.get_deadline(operation.timeout), std::move(callback),
                            std::move(event_callback), context_.map.get_owners()};
  register_prefixes();
  if (operation.is_resumed) {
    // An owner that never answers must not withhold the events of the others.
    subscription.owners_with_gaps = subscription.owners_with_backlogs = subscription.awaited_owners;
    std::exchange(subscription.callback, nullptr)(Status::kOk);
  }
  return id;
}

void SubscriptionTable::end_subscription(SubscriptionId id) {
  const auto entry = subscriptions_.extract(id);
  if (!entry) return;
  const Subscription& subscription = entry.mapped();
  const auto prefix = prefixes_.find(subscription.prefix);
  prefix->second.erase(id);
  if (prefix->second.empty()) {
    prefixes_.erase(prefix);
    register_prefixes();
  }
  if (subscription.callback) subscription.callback(Status::kUnavailable);
}

void SubscriptionTable::register_prefixes() {
  const size_t max_size = find_max_registered_size(prefixes_);
  std::vector<PrefixDigest> digests;
  std::string_view previous_prefix;
  for (const auto& [whole_prefix, ids] : prefixes_) {
    const std::string_view prefix = std::string_view(whole_prefix).substr(0, max_size);
    if (std::exchange(previous_prefix, prefix) != prefix) digests.push_back(make_prefix_digest(prefix));
  }
  COBLOB_CHECK(digests.size() <= kMaxPrefixesPerNode, digests.size(), " prefixes of at most ", max_size, " bytes");
  registrar_.set_prefixes(std::move(digests));
}

bool SubscriptionTable::is_subscribed(std::string_view key) const {
  return std::ranges::any_of(prefixes_, [key](const auto& entry) { return key.starts_with(entry.first); });
}

void SubscriptionTable::handle_new_owner(NodeId owner) {
  for (auto& [id, subscription] : subscriptions_) {
    subscription.awaited_owners.insert(owner);
    subscription.owners_with_gaps.insert(owner);
  }
  min_registration_ids_[owner] = context_.allocate_id();
  registrar_.repeat_registration(owner);
}

void SubscriptionTable::handle_registration_reply(NodeId sender, const PrefixRegistrationReply& reply) {
  // An earlier registration does not name the newest term of sender, which may not know that term yet.
  const auto min_id = min_registration_ids_.find(sender);
  if (min_id != min_registration_ids_.end() && reply.id < min_id->second) return;
  const NodeSet owners({sender});
  for (auto& [id, subscription] : subscriptions_) {
    if (id >= reply.id || !subscription.awaited_owners.contains(sender)) continue;
    if (subscription.owners_with_backlogs.contains(sender))
      min_batch_ids_[sender] = std::max(min_batch_ids_[sender], reply.min_round);
    remove_awaited_owners(owners, subscription);
  }
}

void SubscriptionTable::remove_awaited_owners(const NodeSet& owners, Subscription& subscription) {
  subscription.awaited_owners -= owners;
  if (!subscription.awaited_owners.empty()) return;
  subscription.owners_with_gaps = NodeSet();
  if (subscription.callback) return std::exchange(subscription.callback, nullptr)(Status::kOk);
  deliver_gap(subscription);
}

void SubscriptionTable::deliver_gap(Subscription& subscription) {
  // An owner that lacks the registration can still omit events.
  subscription.owners_with_gaps &= subscription.awaited_owners;
  ++context_.counters.subscription_gaps;
  subscription.event_callback(ChangeEvent());
}

void SubscriptionTable::handle_events(NodeId sender, EventBatch batch) {
  router_.send_message(sender, EventBatchReply{batch.id});
  uint64_t& last_id = last_batch_ids_[sender];
  if (batch.id <= last_id) return;
  last_id = batch.id;
  if (batch.events.empty()) return;
  queue_batch(sender, std::move(batch));
  if (pending_byte_count_ > kMaxPendingEventBytes || pending_delivery_count_ > kMaxPendingDeliveryCount)
    replace_pending_events_with_gaps();
}

void SubscriptionTable::queue_batch(NodeId sender, EventBatch batch) {
  PendingBatch pending{sender, std::move(batch)};
  for (const ChangeEvent& event : pending.batch.events) {
    pending.byte_count += EventQueue::get_event_bytes(event);
    pending.delivery_count += count_subscriptions(event.changed_key);
  }
  pending_byte_count_ += pending.byte_count;
  pending_delivery_count_ += pending.delivery_count;
  pending_batches_.push_back(std::move(pending));
}

size_t SubscriptionTable::count_subscriptions(std::string_view key) const {
  size_t subscription_count = 0;
  for (const auto& [prefix, ids] : prefixes_) subscription_count += is_selected(prefix, key) ? ids.size() : 0;
  return subscription_count;
}

void SubscriptionTable::replace_pending_events_with_gaps() {
  NodeSet senders;
  for (const PendingBatch& pending : std::exchange(pending_batches_, {})) senders.insert(pending.sender);
  pending_byte_count_ = pending_delivery_count_ = 0;
  for (const NodeId sender : senders.to_vector()) queue_batch(sender, {.events = {ChangeEvent()}});
}

bool SubscriptionTable::deliver_pending_events() {
  for (size_t step_count = 0; !pending_batches_.empty() && delivery_budget_.has_tokens(context_.now);) {
    if (step_count >= kMaxDeliveryStepCount) return true;
    PendingBatch& pending = pending_batches_.front();
    const ChangeEvent& event = pending.batch.events[pending.next_index++];
    const size_t delivery_count = count_subscriptions(event.changed_key);
    delivery_budget_.take_tokens(delivery_count, context_.now);
    step_count += 1 + prefixes_.size() + delivery_count;
    deliver_event(pending, event.changed_key, is_current(pending, event) ? event : ChangeEvent());
    if (pending.next_index < pending.batch.events.size()) continue;
    pending_byte_count_ -= pending.byte_count;
    pending_delivery_count_ -= pending.delivery_count;
    pending_batches_.pop_front();
  }
  return false;
}

// The event of another term could be repeated or out of order.
bool SubscriptionTable::is_current(const PendingBatch& pending, const ChangeEvent& event) const {
  const ShardId shard = context_.get_shard(event.changed_key);
  const ShardRecord& record = context_.map.get_record(shard);
  // The sender may have lost and regained the shard in terms that this node has missed.
  const bool has_missed_term = std::ranges::any_of(
      pending.batch.terms, [&](const ShardTerm& known) { return known.shard == shard && known.term > record.term; });
  return pending.sender == record.get_owner() && event.version > make_version(record.term, 0) && !has_missed_term;
}

bool SubscriptionTable::precedes_resumption(const PendingBatch& pending, Subscription& subscription) const {
  if (!subscription.owners_with_backlogs.contains(pending.sender)) return false;
  const auto min_id = min_batch_ids_.find(pending.sender);
  if (subscription.awaited_owners.contains(pending.sender) || min_id == min_batch_ids_.end() ||
      pending.batch.id < min_id->second) {
    return true;
  }
  subscription.owners_with_backlogs.erase(pending.sender);
  return false;
}

void SubscriptionTable::deliver_event(const PendingBatch& pending, std::string_view key, const ChangeEvent& event) {
  const NodeId sender = pending.sender;
  for (const auto& [prefix, ids] : prefixes_) {
    if (!is_selected(prefix, key)) continue;
    for (const SubscriptionId id : ids) {
      Subscription& subscription = subscriptions_.at(id);
      if (subscription.callback) continue;
      if (!event.is_gap() && !precedes_resumption(pending, subscription)) {
        if (subscription.owners_with_gaps.contains(sender)) deliver_gap(subscription);
        subscription.event_callback(event);
      } else if (key.empty() || subscription.awaited_owners.empty()) {
        deliver_gap(subscription);
      } else {
        subscription.owners_with_gaps.insert(sender);
      }
    }
  }
}

// The gaps of several owners merge while replies are awaited, but an unresponsive owner may never reply.
bool SubscriptionTable::has_withheld_gap(const Subscription& subscription) const {
  return !subscription.callback && !subscription.awaited_owners.contains_all(subscription.owners_with_gaps) &&
         (subscription.awaited_owners & context_.detector.get_responsive_nodes()).empty();
}

void SubscriptionTable::run_timers() {
  for (auto next = subscriptions_.begin(); next != subscriptions_.end();) {
    auto& [id, subscription] = *next++;
    if (!subscription.awaited_owners.empty()) {
      const NodeSet former_owners = subscription.awaited_owners - context_.map.get_owners();
      subscription.owners_with_backlogs -= former_owners;  // Their events are not current.
      remove_awaited_owners(former_owners, subscription);
    }
    if (has_withheld_gap(subscription)) deliver_gap(subscription);
    if (subscription.callback && context_.now >= subscription.deadline) end_subscription(id);
  }
  for (auto* ids : {&last_batch_ids_, &min_registration_ids_, &min_batch_ids_}) {
    if (ids->size() > 2 * context_.map.get_node_count())
      absl::erase_if(*ids, [this](const auto& entry) { return context_.map.get_ended_nodes().contains(entry.first); });
  }
}

void SubscriptionTable::abort_subscriptions() {
  while (!subscriptions_.empty()) end_subscription(subscriptions_.begin()->first);
}

std::vector<PrefixStatus> SubscriptionTable::get_status() const {
  std::vector<PrefixStatus> status;
  status.reserve(prefixes_.size());
  for (const auto& [prefix, ids] : prefixes_) status.push_back({prefix, ids.size()});
  return status;
}

}  // namespace coblob::protocol
