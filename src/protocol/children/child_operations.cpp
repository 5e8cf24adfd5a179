#include "protocol/children/child_operations.h"

namespace coblob::protocol {
namespace {

// The node's state for an unfinished request, apart from the copies of its key and its page.
constexpr uint64_t kRequestOverheadBytes = 1024;
constexpr uint64_t kPageBytesPerKey = 192;
// Of a page that has no memory for all its keys, or would join a long backlog.
constexpr uint32_t kShortPageLimit = 64;

}  // namespace

void ChildOperations::start_service(ChildIndex child) { services_[child] = {.start_id = context_.allocate_id()}; }

void ChildOperations::end_service(ChildIndex child) {
  auto service = services_.extract(child);
  if (!service) return;
  service.mapped().stop_source.request_stop();
  for (const auto& [id, subscription] : service.mapped().subscriptions) node_.end_subscription(subscription.id);
}

void ChildOperations::send_reply(StreamId stream, NodeId limiting_node, const ParentItem& reply) {
  const std::optional<ChildIndex> child = streams_.find_child(stream);
  if (!child) return;
  streams_.announce_history(*child);
  if (limiting_node != kNoNode)
    streams_.send_item(*child, LimitingNodeName{limiting_node, context_.map.get_node_name(limiting_node)});
  streams_.send_item(*child, reply);
}

ByteBudget::Handle ChildOperations::reserve_request(ChildIndex child, uint64_t variable_bytes, bool may_wait) {
  const uint64_t byte_count = kRequestOverheadBytes + variable_bytes;
  ByteBudget::Handle reservation = request_budget_.try_reserve_bytes(byte_count);
  return reservation || may_wait ? reservation : services_.at(child).reserve_budget.try_reserve_bytes(byte_count);
}

bool ChildOperations::handle_item(ChildIndex child, ChildRead& read) {
  if (!is_valid_key(read.operation.key)) return false;
  const ByteBudget::Handle reservation =
      reserve_request(child, 3 * read.operation.key.size(), /*may_wait=*/read.operation.min_version != 0);
  if (!reservation) {
    // The child repeats the request after a delay.
    send_reply(streams_.get_stream(child), context_.config.id,
               ChildReadReply{read.id, Status::kTimeout, context_.config.id});
    return true;
  }
  const Service& service = services_.at(child);
  const bool needs_fetch = !directory_.has_fetched_since(read.operation.key, service.start_id);
  const uint64_t fetch_id = needs_fetch ? context_.allocate_id() : 0;
  const std::stop_token stop_token = service.stop_source.get_token();
  auto send_outcome = [this, child, read, fetch_id, stop_token, reservation](const ReadOutcome& outcome) {
    if (stop_token.stop_requested()) return;
    ChildReadReply reply{read.id, outcome.status, outcome.limiting_node, outcome.version};
    if (outcome.status == Status::kOk && outcome.version != read.known_version)
      reply.payload = values_.share_value(outcome.value);
    if ((outcome.status == Status::kOk || outcome.status == Status::kNotFound) && !read.operation.bypasses_cache) {
      const std::optional<CacheEntry> copy =
          directory_.add_holder(child, read.operation.key, outcome.version, fetch_id);
      reply.is_cacheable = copy.has_value();
      reply.is_settled = read.operation.is_linearizable || (copy && copy->is_settled);
    }
    send_reply(streams_.get_stream(child), outcome.limiting_node, std::move(reply));
  };
  ++context_.counters.child_reads;
  sharer_.start_read(std::move(read.operation), std::move(send_outcome), stop_token, needs_fetch);
  return true;
}

Status ChildOperations::check_write_budget() const {
  uint64_t byte_count = pending_write_bytes_;
  for (const auto& [child, service] : services_) {
    if (service.upload && service.upload->value) byte_count += service.upload->size;
  }
  return byte_count < context_.config.staging_bytes ? Status::kOk : Status::kResourceExhausted;
}

bool ChildOperations::handle_item(ChildIndex child, UploadChunk& chunk) {
  std::optional<Upload>& upload = services_.at(child).upload;
  if (chunk.offset == 0) {
    upload.reset();
    if (chunk.value_size == 0) return true;
    if (chunk.value_size > kMaxValueSize) return false;
    Status status = check_write_budget();
    if (status == Status::kOk) status = context_.environment.make_room(chunk.value_size);
    upload = {status == Status::kOk ? allocator_.allocate_value(chunk.value_size) : nullptr, status, chunk.value_size};
  }
  if (!upload || chunk.offset != upload->received_size || chunk.bytes.size() > upload->size - chunk.offset)
    return false;
  if (upload->value) std::ranges::copy(as_byte_span(chunk.bytes), upload->value->data() + chunk.offset);
  upload->received_size += chunk.bytes.size();
  streams_.request_flush(child);
  return true;
}

bool ChildOperations::handle_item(ChildIndex child, ChildWrite& write) {
  WriteOperation& operation = write.operation;
  Status status = Status::kOk;
  if (write.is_uploaded) {
    const std::optional<Upload> upload = std::exchange(services_.at(child).upload, std::nullopt);
    if (!upload || upload->received_size != upload->size) return false;
    operation.value = upload->value;
    status = upload->status;
  } else {
    status = check_write_budget();
  }
  const StreamId stream = streams_.get_stream(child);
  const ByteBudget::Handle reservation = reserve_request(child, 2 * operation.key.size(), /*may_wait=*/false);
  if (status == Status::kOk && !reservation) status = Status::kResourceExhausted;
  if (status != Status::kOk) {
    send_reply(stream, context_.config.id, ChildWriteReply{write.id, {status, 0, context_.config.id}});
    return true;
  }
  const uint64_t size = operation.value ? operation.value->size() : 0;
  ++context_.counters.child_writes;
  ++pending_write_count_;
  pending_write_bytes_ += size;
  node_.start_write(std::move(operation), context_.now,
                    [this, stream, id = write.id, size, reservation](const WriteOutcome& outcome) {
                      --pending_write_count_;
                      pending_write_bytes_ -= size;
                      send_reply(stream, outcome.limiting_node, ChildWriteReply{id, outcome});
                    });
  return true;
}

bool ChildOperations::handle_item(ChildIndex child, ChildList& list) {
  ListOperation& operation = list.operation;
  const bool has_page = !operation.is_exact && !operation.is_sync.value && !operation.lists_policies.value;
  const auto reserve_listing = [&](bool may_wait) {
    const uint64_t page_bytes = has_page ? kPageBytesPerKey * operation.limit : 0;
    return reserve_request(child, 2 * (operation.prefix.size() + operation.start_after.size()) + page_bytes, may_wait);
  };
  ByteBudget::Handle reservation = streams_.is_congested(child) ? nullptr : reserve_listing(/*may_wait=*/true);
  if (!reservation) {
    if (has_page) operation.limit = std::min(operation.limit, kShortPageLimit);
    reservation = reserve_listing(/*may_wait=*/false);
  }
  const auto send_outcome = [this, stream = streams_.get_stream(child), id = list.id,
                             reservation](const LocalListOutcome& outcome) {
    send_reply(stream, outcome.limiting_node,
               ChildListReply{id, outcome.limiting_node, static_cast<const ListOutcome&>(outcome)});
  };
  if (reservation) {
    node_.start_list(std::move(operation), context_.now, send_outcome, services_.at(child).stop_source.get_token());
  } else {
    send_outcome({{Status::kTimeout}, context_.config.id});
  }
  return true;
}

bool ChildOperations::handle_item(ChildIndex child, ChildSubscription& subscription) {
  if (!is_valid_key(subscription.operation.prefix)) return false;
  const auto [position, is_new] =
      services_.at(child).subscriptions.try_emplace(subscription.id, Subscription{subscription.operation.prefix});
  if (!is_new) return false;
  const uint64_t id = subscription.id;
  position->second.id = node_.start_subscription(
      std::move(subscription.operation), context_.now,
      [this, stream = streams_.get_stream(child), id](Status status) {
        send_reply(stream, kNoNode, ChildSubscriptionReply{id, status});
      },
      std::bind_front(&ChildOperations::forward_event, this, child, id));
  return true;
}

void ChildOperations::forward_event(ChildIndex child, uint64_t id, const ChangeEvent& event) {
  Service& service = services_.at(child);
  Subscription& subscription = service.subscriptions.at(id);
  if (subscription.has_omitted_events || streams_.is_congested(child)) {
    subscription.has_omitted_events = service.has_omitted_events = true;
  } else {
    streams_.queue_item(make_child_set(child), ChildEvent{id, event});
  }
}

void ChildOperations::send_gaps() {
  for (auto& [child, service] : services_) {
    if (!service.has_omitted_events || streams_.is_congested(child)) continue;
    service.has_omitted_events = false;
    for (auto& [id, subscription] : service.subscriptions) {
      if (std::exchange(subscription.has_omitted_events, false))
        streams_.queue_item(make_child_set(child), ChildEvent{id});
    }
  }
}

bool ChildOperations::handle_item(ChildIndex child, ChildSubscriptionEnd& end) {
  if (const auto subscription = services_.at(child).subscriptions.extract(end.id))
    node_.end_subscription(subscription.mapped().id);
  return true;
}

bool ChildOperations::handle_item(ChildIndex child, CopyDropRequest& request) {
  directory_.remove_holder(child, request.key);
  return true;
}

bool ChildOperations::handle_item(ChildIndex child, ChildPreloadReply& reply) {
  values_.handle_preload_reply(child, reply.id);
  return true;
}

ChildSet ChildOperations::find_subscribers(std::string_view key) const {
  ChildSet children = 0;
  for (const auto& [child, service] : services_) {
    if (std::ranges::any_of(service.subscriptions,
                            [key](const auto& entry) { return key.starts_with(entry.second.prefix); }))
      children |= make_child_set(child);
  }
  return children;
}

ChildSet ChildOperations::find_push_targets(const Invalidation& invalidation) const {
  if (!invalidation.successor || !invalidation.successor->is_present()) return 0;
  ChildSet children = 0;
  visit_children(find_subscribers(invalidation.key), [&](ChildIndex child) {
    const auto& min_rounds = services_.at(child).min_rounds;
    const auto min_round = min_rounds.find(invalidation.owner);
    if (min_round != min_rounds.end() && invalidation.round >= min_round->second &&
        invalidation.term == context_.map.get_record(invalidation.shard).term)
      children |= make_child_set(child);
  });
  return children;
}

void ChildOperations::handle_registration_reply(NodeId owner, const PrefixRegistrationReply& reply) {
  for (auto& [child, service] : services_) {
    if (reply.id > service.start_id && service.min_rounds.try_emplace(owner, reply.min_round).second &&
        service.min_rounds.size() > context_.map.get_node_count())
      absl::erase_if(service.min_rounds, [this](const auto& entry) { return context_.map.has_ended(entry.first); });
  }
}

}  // namespace coblob::protocol
