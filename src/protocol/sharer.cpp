#include "protocol/sharer.h"

namespace coblob::protocol {
namespace {

// How long a large value stays in memory for a fetch or an invalidation that is expected to name it.
constexpr Duration kLargeValueRetention = 5s;

ReadOutcome make_outcome(const CacheEntry& entry) {
  return {entry.value ? Status::kOk : Status::kNotFound, entry.version, entry.value};
}

}  // namespace

void Sharer::start_read(ReadOperation operation, OperationService::ReadCallback callback) {
  const ShardId shard = context_.get_shard(operation.key);
  PendingRead read{context_.allocate_id(), operation.is_linearizable, operation.min_version,
                   context_.get_deadline(operation.timeout), std::move(callback)};
  if (const auto entry = find_readable_entry(operation.key, shard); entry && read.accepts(*entry)) {
    return read.callback(make_outcome(*entry));
  }
  if (pending_read_count_ >= context_.config.max_pending_operations) return read.callback({Status::kResourceExhausted});

  const auto [position, is_new] = fetches_.try_emplace(std::move(operation.key));
  position->second.shard = shard;
  position->second.reads.push_back(std::move(read));
  ++pending_read_count_;
  if (is_new) send_fetch(position);
}

std::optional<CacheEntry> Sharer::find_readable_entry(const std::string& key, ShardId shard) {
  return leases_.has_lease(shard) ? cache_.find_entry(key) : std::nullopt;
}

void Sharer::send_fetch(Fetches::iterator position) {
  if (!context_.has_joined) return;
  auto& [key, fetch] = *position;
  const ShardRecord& record = context_.map.get_record(fetch.shard);
  fetch.retry_count = fetch.id == 0 ? 0 : fetch.retry_count + 1;
  if (fetch.id == 0) {
    fetch.id = context_.allocate_id();
    fetch.is_linearizable = std::ranges::any_of(fetch.reads, &PendingRead::is_linearizable);
    fetch.min_cacheable_version = 0;
    fetch.known_entry = cache_.find_entry(key).value_or(CacheEntry());
  } else {
    // The same attempt is repeated, so that a reply which is only slow still counts.
    router_.report_late_answer(record.get_owner());
  }
  fetch.retry_time = context_.now + context_.get_retry_timeout(fetch.retry_count);
  ++context_.counters.fetches;
  router_.send_message(record.get_owner(), FetchRequest{fetch.shard, record.term, fetch.id, key, fetch.is_linearizable,
                                                        fetch.known_entry.version});
}

void Sharer::delay_fetch(Fetch& fetch) {
  fetch.id = 0;
  fetch.retry_time = context_.now + context_.get_backoff(fetch.refusal_count++);
}

void Sharer::handle_fetch_reply(NodeId sender, FetchReply reply) {
  const auto position = fetches_.find(reply.key);
  if (position == fetches_.end() || position->second.id != reply.id) return;
  Fetch& fetch = position->second;
  if (reply.status == Status::kDataLost) fail_reads(fetch, reply.status, kDistantFuture);
  if (reply.status != Status::kOk) return delay_fetch(fetch);
  fetch.has_reached_owner = true;
  if (reply.version == fetch.known_entry.version) reply.payload = make_payload(fetch.known_entry.value);
  if (!resolver_.resolve_payload(reply.payload)) {
    fetch.retry_time = kDistantFuture;
    return pull_fetched_value(sender, std::move(reply));
  }

  const CacheEntry fetched{reply.version, std::move(reply.payload.value), reply.is_settled};
  fill_cache(reply.key, fetched, reply.is_cacheable && reply.version >= fetch.min_cacheable_version);
  // A repeated request has several replies, and an older one can arrive after this one.
  fetch.min_cacheable_version = std::max(fetch.min_cacheable_version, reply.version);
  // A read that started after the fetch was sent may follow an acknowledged write that the reply does not include.
  const bool has_later_reads = !fetch.reads.empty() && fetch.reads.back().id > fetch.id;
  const std::optional<CacheEntry> cached = has_later_reads ? find_readable_entry(reply.key, fetch.shard) : std::nullopt;
  pending_read_count_ -= std::erase_if(fetch.reads, [&](const PendingRead& read) {
    if (read.id > fetch.id && !cached) return false;
    const CacheEntry& entry = read.id < fetch.id ? fetched : *cached;
    if (!read.accepts(entry)) return false;
    read.callback(make_outcome(entry));
    return true;
  });

  if (fetch.reads.empty()) {
    fetches_.erase(position);
  } else if (fetch.is_linearizable && !reply.is_settled) {
    fetch.retry_time = context_.now + context_.get_retry_timeout(fetch.retry_count + 2);
  } else if (std::ranges::all_of(fetch.reads, [&](const PendingRead& read) {
               return read.id < fetch.id && read.min_version > reply.version;
             })) {
    delay_fetch(fetch);
  } else {
    fetch.id = 0;
    send_fetch(position);
  }
}

void Sharer::pull_fetched_value(NodeId sender, FetchReply reply) {
  const Payload payload = reply.payload;
  const NodeId source = reply.source;
  resolver_.pull_payload(payload, source, sender, [this, sender, reply = std::move(reply)](const Value& value) mutable {
    reply.payload.value = value;
    if (!value) reply.status = Status::kUnavailable;
    router_.post_message(sender, std::move(reply));
  });
}

void Sharer::fill_cache(const std::string& key, const CacheEntry& entry, bool is_cacheable) {
  const std::optional<CacheEntry> cached = cache_.find_entry(key);
  if (cached && std::pair(cached->version, cached->is_settled) >= std::pair(entry.version, entry.is_settled)) return;
  if (is_cacheable) {
    cache_.store_entry(key, entry);
  } else if (cached) {
    cache_.erase_entry(key);
  }
}

InvalidationAnswer Sharer::apply_invalidation(Invalidation& invalidation) {
  const std::optional<CacheEntry> cached = cache_.find_entry(invalidation.key);
  const bool is_kept = cached && (cached->version >= invalidation.version || refill_entry(invalidation));
  if (cached && !is_kept) {
    cache_.erase_entry(invalidation.key);
    ++context_.counters.copies_dropped;
  }
  // A fetch that passes this floor was served after the round started, and so has registered this node again.
  if (const auto position = fetches_.find(invalidation.key); position != fetches_.end()) {
    Version& min_cacheable_version = position->second.min_cacheable_version;
    min_cacheable_version = std::max(min_cacheable_version, invalidation.version);
  }
  preloaded_values_.erase(invalidation.key);

  InvalidationAnswer answer{invalidation.owner, invalidation.shard, invalidation.round};
  answer.answered.insert(context_.config.id);
  if (is_kept) answer.kept = answer.answered;
  return answer;
}

bool Sharer::refill_entry(Invalidation& invalidation) {
  std::optional<Payload>& successor = invalidation.successor;
  if (!successor || invalidation.term != context_.map.get_record(invalidation.shard).term ||
      !refill_budget_.has_tokens(context_.now) || !resolver_.resolve_payload(*successor) ||
      !cache_.should_refill(invalidation.key)) {
    return false;
  }
  refill_budget_.take_tokens(successor->size, context_.now);
  ++context_.counters.refills;
  context_.counters.refill_bytes += successor->size;
  return cache_.store_entry(invalidation.key, {invalidation.version, successor->value});
}

void Sharer::handle_preload(NodeId sender, PreloadRequest request) {
  const auto finish_preload = [this, sender, key = request.key, id = request.payload.id](const Value& value) {
    preloaded_values_[key] = {value, context_.now + kLargeValueRetention};
    router_.send_message(sender, StageReply{id, value ? Status::kOk : Status::kUnavailable});
  };
  if (resolver_.resolve_payload(request.payload)) return finish_preload(request.payload.value);
  resolver_.pull_payload(request.payload, request.source, sender, finish_preload);
}

void Sharer::handle_revocation(NodeId sender, const Revocation& revocation) {
  for (const std::string& key : revocation.keys) {
    cache_.erase_entry(key);
    const auto position = fetches_.find(key);
    if (position != fetches_.end()) position->second.min_cacheable_version = std::numeric_limits<Version>::max();
  }
  for (const ShardId shard : revocation.shards) {
    if (shard < context_.config.cluster.shard_count) drop_shard(shard);
  }
  router_.send_message(sender, RevocationAnswer{revocation.id});
}

void Sharer::drop_shard(ShardId shard) {
  for (Value& value : cache_.erase_shard(shard)) {
    if (value->size() > context_.config.max_inline_value_size)
      resolver_.retain_value(std::move(value), kLargeValueRetention);
  }
  for (auto& [key, fetch] : fetches_) {
    if (fetch.shard != shard) continue;
    fetch.id = 0;
    fetch.retry_time = kDistantPast;
  }
}

void Sharer::run_timers() {
  for (auto next = fetches_.begin(); next != fetches_.end();) {
    const auto position = next++;
    Fetch& fetch = position->second;
    if (context_.has_joined && context_.detector.is_orphaned(context_.map.get_record(fetch.shard))) {
      fail_reads(fetch, Status::kDataLost, kDistantFuture);
    }
    fail_reads(fetch, fetch.has_reached_owner ? Status::kTimeout : Status::kUnavailable, context_.now);
    if (fetch.reads.empty()) {
      fetches_.erase(position);
    } else if (context_.now >= fetch.retry_time) {
      send_fetch(position);
    }
  }
  std::erase_if(preloaded_values_, [this](const auto& entry) { return entry.second.expiry <= context_.now; });
}

void Sharer::abort_reads() {
  for (auto& [key, fetch] : std::exchange(fetches_, {})) fail_reads(fetch, Status::kUnavailable, kDistantFuture);
}

void Sharer::fail_reads(Fetch& fetch, Status status, Time max_deadline) {
  pending_read_count_ -= std::erase_if(fetch.reads, [&](const PendingRead& read) {
    if (read.deadline > max_deadline) return false;
    read.callback({status});
    return true;
  });
}

}  // namespace coblob::protocol
