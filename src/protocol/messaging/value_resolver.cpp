#include "protocol/messaging/value_resolver.h"

namespace coblob::protocol {

bool ValueResolver::resolve_payload(Payload& payload) {
  if (!payload.is_large()) return true;
  if (!payload.value) payload.value = context_.environment.find_shared_value(payload.id);
  return payload.value != nullptr;
}

Status ValueResolver::make_room(const Payload& payload) {
  return pulls_.contains(payload.id) ? Status::kOk : context_.environment.make_room(payload.size);
}

ValueResolver::PullHandle ValueResolver::pull_payload(const Payload& payload, Sources sources, Callback callback) {
  Pull& pull = pulls_.try_emplace(payload.id, Pull{payload}).first->second;
  auto request = std::make_shared<Request>(Request{payload.id, std::move(callback)});
  pull.requests.push_back(request);
  sources.holders |= NodeSet({sources.first, sources.fallback});
  sources.holders.erase(context_.config.id);
  pull.selector.add_holders(sources.holders);
  // The shard has moved, and probably because of its former owner.
  const bool is_source_replaced =
      pull.fallback_sources.contains(pull.selector.get_source()) && !pull.fallback_sources.contains(sources.fallback);
  pull.fallback_source = sources.fallback;
  pull.fallback_sources.insert(sources.fallback);
  if (!std::exchange(pull.is_active, true) || is_source_replaced) start_transfer(pull, sources.first);
  return request;
}

void ValueResolver::cancel_unused_pull(ValueId id) {
  const auto pull = pulls_.find(id);
  if (pull == pulls_.end()) return;
  std::erase_if(pull->second.requests, [](const auto& request) { return request.expired(); });
  if (!pull->second.requests.empty()) return;
  context_.environment.cancel_pull(id);
  pulls_.erase(pull);
}

void ValueResolver::forward_pull(ForwardedPull request) {
  const Duration retention = kMaxRetryTimeout;
  if (resolve_payload(request.payload)) return retain_value(request.payload.value, retention);
  if (make_room(request.payload) != Status::kOk) return;
  retain_pull(pull_payload(request.payload, {request.source, request.source}, nullptr), retention, [] {});
}

void ValueResolver::retain_pull(const PullHandle& handle, Duration duration, std::function<void()> handle_value) {
  if (handle->value) return retain_value(handle->value, duration);
  const auto pull = pulls_.find(handle->id);
  if (pull == pulls_.end()) return;
  const auto request = std::make_shared<Request>(Request{handle->id});
  request->callback = [this, duration, &request = *request,
                       handle_value = std::move(handle_value)](const Value& value) {
    if (!value) return;
    request.value.reset();  // Otherwise it would keep value outside of the limit.
    retain_value(value, duration);
    handle_value();
  };
  pull->second.requests.push_back(request);
  retained_handles_.emplace(context_.now + duration, request);
}

void ValueResolver::handle_query(NodeId sender, const SourceQuery& query) {
  const TransferState state = context_.environment.get_transfer_state(query.id);
  if (state.received_size < query.min_received_size ||
      state.upload_count + offer_expiries_.count(query.id) >= query.max_upload_count) {
    return;
  }
  offer_expiries_.emplace(query.id, context_.now + kResponseTimeout);
  router_.send_message(sender, SourceOffer{query.id, state.received_size});
}

void ValueResolver::handle_offer(NodeId sender, const SourceOffer& offer) {
  const auto found = pulls_.find(offer.id);
  if (found == pulls_.end() || !found->second.is_active) return;
  Pull& pull = found->second;
  if (pull.selector.accept_offer(sender, offer, get_received_size(pull), context_.now)) start_transfer(pull, sender);
}

void ValueResolver::run_timers() {
  retained_handles_.erase(retained_handles_.begin(), retained_handles_.upper_bound(context_.now));
  retained_values_.release_expired_values(context_.now);
  std::erase_if(offer_expiries_, [this](const auto& offer) { return offer.second <= context_.now; });
  std::vector<ValueId> ids;
  ids.reserve(pulls_.size());
  for (const auto& [id, pull] : pulls_) ids.push_back(id);
  for (const ValueId id : ids) {
    cancel_unused_pull(id);
    if (const auto pull = pulls_.find(id); pull != pulls_.end()) check_pull(pull->second);
  }
}

uint64_t ValueResolver::get_received_size(const Pull& pull) {
  return context_.environment.get_transfer_state(pull.payload.id).received_size;
}

void ValueResolver::start_transfer(Pull& pull, NodeId source) {
  const NodeId forwarder = router_.get_forwarder(source);
  if (forwarder != kNoNode) router_.send_message(forwarder, ForwardedPull{pull.payload, source});
  pull.peer = forwarder != kNoNode ? forwarder : source;
  router_.register_peer(pull.peer);
  pull.selector.set_source(source, get_received_size(pull), context_.now);
  const ValueId id = pull.payload.id;
  context_.environment.pull_value(id, pull.payload.size, pull.peer, [this, id](const Value& value, Time now) {
    context_.now = now;
    if (value) return finish_pull(pulls_.at(id), value);
    handle_failure(pulls_.at(id));
  });
}

void ValueResolver::handle_failure(Pull& pull) {
  const NodeId source = pull.selector.get_source();
  router_.report_late_request(source);
  pull.selector.record_failure(get_received_size(pull), context_.now);
  if (source == pull.fallback_source) pull.fallback_source = kNoNode;
  if (pull.fallback_source != kNoNode) return start_transfer(pull, pull.fallback_source);
  if (!search_source(pull)) finish_pull(pull, nullptr);
}

void ValueResolver::check_pull(Pull& pull) {
  if (!pull.is_active || !pull.selector.is_check_due(context_.now)) return;
  const NodeId source = pull.selector.get_source();
  if (source == kNoNode) return finish_pull(pull, nullptr);
  const NodeId faster_source = pull.selector.record_progress(get_received_size(pull), context_.now);
  if (faster_source != source) return start_transfer(pull, faster_source);
  if (pull.peer != source) router_.send_message(pull.peer, ForwardedPull{pull.payload, source});
  if (pull.selector.needs_search(context_.now) && search_budget_.has_tokens(context_.now) && search_source(pull)) {
    search_budget_.take_tokens(1, context_.now);
  }
}

bool ValueResolver::search_source(Pull& pull) {
  const auto [holders, query] = pull.selector.start_search(context_.detector.get_responsive_nodes(), random_);
  router_.multicast_message(holders, query);
  return !holders.empty();
}

void ValueResolver::finish_pull(Pull& pull, const Value& value) {
  pull.is_active = false;
  const std::vector<std::weak_ptr<Request>> requests = pull.requests;
  if (value) pulls_.erase(pulls_.find(pull.payload.id));
  for (const auto& weak_request : requests) {
    const std::shared_ptr<Request> request = weak_request.lock();
    if (!request || !request->callback) continue;
    request->value = value;
    std::exchange(request->callback, nullptr)(value);
  }
}

}  // namespace coblob::protocol
