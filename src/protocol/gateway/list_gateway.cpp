#include "protocol/gateway/list_gateway.h"

namespace coblob::protocol {

void ListGateway::start_list(ListOperation operation, OperationService::ListCallback callback,
                             std::stop_token stop_token) {
  if (lists_.size() >= context_.config.max_pending_operations) return callback({{Status::kResourceExhausted}});
  if (has_history_changed(operation)) return callback({{Status::kDataLost}});
  const bool lacks_persistence = operation.is_sync.value && !context_.config.persistence.is_enabled;
  if (lacks_persistence && context_.has_joined &&
      context_.health.get_disk_logs().get_disabled_nodes().contains_all(context_.map.get_roster()))
    return callback({{Status::kInvalidArgument}, context_.config.id});
  const uint64_t id = context_.allocate_id();
  PendingList& list = lists_[id];
  list.deadline = context_.get_deadline(operation.timeout);
  list.operation = std::move(operation);
  list.callback = std::move(callback);
  list.stop_token = std::move(stop_token);
  if (lacks_persistence) list.node_without_persistence = context_.config.id;
  if (list.operation.is_exact) {
    list.awaited_shards = {context_.get_shard(list.operation.prefix)};
    return send_requests(id, list);
  }
  if (list.operation.is_sync.value) return ask_all_shards(id);
  const uint64_t max_reply_bytes =
      (sizeof(ListedKey) + kListBytesPerKey) * get_shard_limit(list.operation) + kMinListReplyLength * kMaxKeySize;
  const uint64_t max_bytes = max_reply_bytes * context_.config.cluster.shard_count;
  list.reservation = budget_.reserve_bytes(max_bytes, [this, id] { ask_all_shards(id); });
  if (list.reservation->is_granted()) ask_all_shards(id);
}

// Keys are spread evenly, so twice a shard's share of the page is rarely too few.
uint32_t ListGateway::get_shard_limit(const ListOperation& operation) const {
  return std::min(operation.limit, 2 * operation.limit / context_.config.cluster.shard_count + kMinListReplyLength);
}

bool ListGateway::has_history_changed(const ListOperation& operation) const {
  const HistoryId history_id = operation.history_id.value;
  return operation.is_sync.value && context_.has_joined && history_id != 0 &&
         history_id != context_.map.get_history_id();
}

void ListGateway::ask_all_shards(uint64_t id) {
  PendingList& list = lists_.at(id);
  for (ShardId shard{}; shard < context_.config.cluster.shard_count; ++shard) {
    list.awaited_shards.insert(list.awaited_shards.end(), shard);
  }
  send_requests(id, list);
}

void ListGateway::send_requests(uint64_t id, PendingList& list) {
  list.retry_time = context_.now + context_.get_retry_timeout(list.retry_count++);
  if (!context_.has_joined) return;
  ListOperation& operation = list.operation;
  if (operation.history_id.value == 0) operation.history_id.value = context_.map.get_history_id();
  const uint32_t shard_limit = get_shard_limit(operation);
  for (const ShardId shard : list.awaited_shards) {
    const ShardRecord& record = context_.map.get_record(shard);
    Message request = operation.is_sync.value
                          ? Message(SyncRequest{shard, record.term, id})
                          : ListRequest{shard,       record.term,       id, operation.prefix, operation.start_after,
                                        shard_limit, operation.is_exact};
    router_.send_request(record.get_owner(), std::move(request), list.retry_count - 1);
  }
}

void ListGateway::handle_reply(ListReply reply) {
  const auto found = lists_.find(reply.id);
  if (found == lists_.end()) return;
  PendingList& list = found->second;
  ListOutcome& outcome = reply.outcome;
  if (outcome.status == Status::kDataLost) return finish_list(reply.id, outcome.status);
  if (outcome.status == Status::kInvalidArgument && list.operation.is_sync.value) {
    if (list.node_without_persistence == kNoNode)
      list.node_without_persistence = context_.map.get_record(reply.shard).get_owner();
    outcome.status = Status::kOk;
  }
  if (outcome.status == Status::kInvalidArgument || outcome.status == Status::kResourceExhausted)
    return finish_list(reply.id, outcome.status, context_.map.get_record(reply.shard).get_owner());
  if (outcome.status != Status::kOk) list.has_refusal = true;
  if (outcome.status != Status::kOk || list.awaited_shards.erase(reply.shard) == 0) return;
  if (outcome.has_more && !outcome.keys.empty()) {
    const std::string& last_key = outcome.keys.back().key;
    list.last_complete_key = std::min(list.last_complete_key.value_or(last_key), last_key);
  }
  std::ranges::move(outcome.keys, std::back_inserter(list.keys));
  if (list.awaited_shards.empty()) finish_list(reply.id, Status::kOk);
}

void ListGateway::run_timers() {
  const auto is_orphaned = [this](ShardId shard) {
    return context_.holders.is_orphaned(context_.map.get_record(shard));
  };
  std::erase_if(lists_, [](const auto& entry) { return entry.second.stop_token.stop_requested(); });
  for (auto next = lists_.begin(); next != lists_.end();) {
    auto& [id, list] = *next++;
    if (context_.now >= list.deadline) {
      const bool is_owner_awaited = context_.has_joined && !list.awaited_shards.empty();
      finish_list(id, list.has_refusal || list.operation.is_exact ? Status::kUnavailable : Status::kTimeout,
                  is_owner_awaited ? context_.map.get_record(*list.awaited_shards.begin()).get_owner() : kNoNode);
    } else if (context_.now < list.retry_time) {
      continue;
    } else if (context_.has_joined && std::ranges::any_of(list.awaited_shards, is_orphaned)) {
      finish_list(id, Status::kDataLost);
    } else {
      send_requests(id, list);
    }
  }
}

void ListGateway::abort_lists() {
  while (!lists_.empty()) finish_list(lists_.begin()->first, Status::kUnavailable);
}

void ListGateway::finish_list(uint64_t id, Status status, NodeId limiting_node) {
  PendingList list = std::move(lists_.extract(id).mapped());
  // An owner answers only in the term of the request, and each reset starts a term. So the map has every reset that
  // precedes an answer.
  if (has_history_changed(list.operation)) return list.callback({{Status::kDataLost}});
  if (status != Status::kOk) return list.callback({{status}, limiting_node});
  if (list.node_without_persistence != kNoNode)
    return list.callback({{Status::kInvalidArgument}, list.node_without_persistence});
  if (list.last_complete_key) {
    std::erase_if(list.keys, [&](const ListedKey& listed) { return listed.key > *list.last_complete_key; });
  }
  std::ranges::sort(list.keys, {}, &ListedKey::key);
  const bool has_more = list.last_complete_key || list.keys.size() > list.operation.limit;
  list.keys.resize(std::min<size_t>(list.keys.size(), list.operation.limit));
  list.callback({{Status::kOk, std::move(list.keys), has_more}});
}

}  // namespace coblob::protocol
