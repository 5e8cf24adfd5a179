#include "protocol/cache_node/copy_table.h"

namespace coblob::protocol {
namespace {

// Withdrawn copies take memory beside the budget of the cache.
constexpr Duration kWithdrawnCopyRetention = 10s;
// The parent repeats a ChildPreload as long as the owner repeats its request.
constexpr Duration kChildPreloadRetention = 4s;

}  // namespace

std::optional<CacheEntry> CopyTable::find_readable_entry(const std::string& key) {
  return context_.now < deadlines_.get_deadline(context_.get_shard(key)) ? cache_.find_entry(key) : std::nullopt;
}

CacheEntry CopyTable::find_known_entry(const std::string& key) {
  if (std::optional<CacheEntry> entry = cache_.find_entry(key)) return std::move(*entry);
  const auto withdrawn = withdrawn_copies_.find(key);
  return withdrawn != withdrawn_copies_.end() ? withdrawn->second : CacheEntry();
}

ReadWaitCause CopyTable::find_wait_cause(const std::string& key) {
  if (find_readable_entry(key)) return ReadWaitCause::kConsistency;
  if (cache_.find_entry(key)) return ReadWaitCause::kNoLease;
  if (withdrawn_copies_.contains(key)) return ReadWaitCause::kRevalidation;
  return dropped_keys_.contains(key) ? ReadWaitCause::kDroppedCopy : ReadWaitCause::kNewKey;
}

void CopyTable::store_copy(const std::string& key, CacheEntry entry, Payload payload) {
  const std::optional<CacheEntry> cached = cache_.find_entry(key);
  if (cached && cached->version == entry.version) {
    if (cached->is_settled || !entry.is_settled) return;
    payload = make_payload(cached->value);
  }
  withdrawn_copies_.erase(key);
  if (pulls_.resolve_payload(payload)) {
    incomplete_copies_.erase(key);
    entry.value = std::move(payload.value);
    cache_.store_entry(key, entry);
    return;
  }
  cache_.erase_entry(key);
  incomplete_copies_[key] =
      pulls_.pull_payload(payload, [this, key, entry](const ValuePulls::Outcome& outcome) mutable {
        incomplete_copies_.erase(key);
        entry.value = outcome.value;
        if (entry.value) cache_.store_entry(key, entry);
        if (outcome.status == Status::kResourceExhausted) withdrawn_copy_expiry_ = context_.now;
      });
}

void CopyTable::erase_copy(const std::string& key) {
  incomplete_copies_.erase(key);
  if (!cache_.find_entry(key)) return;
  ++context_.counters.copies_dropped;
  dropped_keys_.insert(key);
  cache_.erase_entry(key);
}

void CopyTable::handle_item(CopyUpdate& update) {
  // The copy that it would replace may be from an earlier parent.
  const std::optional<CacheEntry> cached = is_withdrawing() ? std::nullopt : cache_.find_entry(update.key);
  const bool is_cached = cached.has_value();
  if (cached && cached->value && cached->version == update.value_version) {
    store_copy(update.key, {.version = update.version}, make_payload(cached->value));
  } else if (!update.value_version && (update.is_push || (is_cached && cache_.should_refill(update.key)) ||
                                       incomplete_copies_.contains(update.key))) {
    ++(update.is_push && !is_cached ? context_.counters.pushed_copies : context_.counters.refills);
    context_.counters.refill_bytes += update.payload.size;
    store_copy(update.key,
               {.version = update.version, .is_settled = update.is_settled, .is_pushed = update.is_push && !is_cached},
               update.payload);
  } else {
    erase_copy(update.key);
    link_.send_item(CopyDropRequest{std::move(update.key)});
  }
  if (update.payload.is_large()) preloads_.erase(update.payload.id);
}

void CopyTable::handle_item(CopyDrop& drop) { erase_copy(drop.key); }

void CopyTable::handle_item(LeaseDelegation& delegation) {
  if (is_withdrawing()) return;
  // Far above any lease. It keeps the sums with a deadline from overflowing.
  const Time max_deadline = context_.now + std::chrono::hours(1);
  if (const Time deadline(delegation.common_deadline); deadline > context_.now && deadline <= max_deadline) {
    deadlines_.extend_all_leases(deadline);
    cache_.extend_all_leases(deadline);
  }
  for (const auto& [shard, deadline] : delegation.shard_deadlines) {
    if (shard >= context_.config.cluster.shard_count || Time(deadline) <= context_.now) continue;
    if (Time(deadline) > max_deadline) continue;
    deadlines_.extend_shard_lease(shard, Time(deadline));
    cache_.extend_shard_lease(shard, Time(deadline));
  }
}

void CopyTable::handle_item(ChildPreload& preload) {
  if (!preload.payload.is_large()) return;
  const auto [position, is_new] = preloads_.try_emplace(preload.payload.id);
  position->second.expiry = context_.now + kChildPreloadRetention;
  if (!is_new) return;
  position->second.pull = pulls_.pull_payload(preload.payload, [this, id = preload.payload.id](const auto& outcome) {
    if (link_.is_serving()) link_.send_item(ChildPreloadReply{id});
    if (!outcome.value) preloads_.erase(id);
  });
}

void CopyTable::cancel_leases() {
  deadlines_.shorten_leases(kDistantPast);
  cache_.cancel_leases();
}

void CopyTable::start_withdrawal() {
  cancel_leases();
  incomplete_copies_.clear();
  preloads_.clear();
  for (ShardId shard{}; shard < context_.config.cluster.shard_count; ++shard) cache_.mark_shard_entries(shard);
  next_withdrawn_shard_ = {};
  withdrawn_copy_expiry_ = context_.now + kWithdrawnCopyRetention;
}

void CopyTable::withdraw_copies() {
  for (size_t limit = kMaxEntriesPerEvent; is_withdrawing(); ++next_withdrawn_shard_) {
    std::vector<KeyedEntry> copies = cache_.take_marked_entries(next_withdrawn_shard_, limit);
    for (auto& [key, entry] : copies) {
      cache_.erase_entry(key);
      if (entry.value) withdrawn_copies_.insert_or_assign(std::move(key), std::move(entry));
    }
    if ((limit -= copies.size()) == 0) return;
  }
}

bool CopyTable::advance() {
  withdraw_copies();
  if (context_.now >= withdrawn_copy_expiry_ && !withdrawn_copies_.empty())
    reclaimer_.discard_container(std::exchange(withdrawn_copies_, {}));
  std::erase_if(preloads_, [this](const auto& entry) { return context_.now >= entry.second.expiry; });
  return reclaimer_.free_next_entries() || is_withdrawing();
}

uint32_t CopyTable::count_leased_shards() const {
  uint32_t count = 0;
  for (ShardId shard{}; shard < context_.config.cluster.shard_count; ++shard)
    count += context_.now < deadlines_.get_deadline(shard) ? 1 : 0;
  return count;
}

}  // namespace coblob::protocol
