#include "simulator/simulated_cache.h"

namespace coblob::simulator {

SimulatedCache::SimulatedCache(Context& context, const HostClock& clock, EntryObserver observer)
    : context_(context),
      clock_(clock),
      observer_(std::move(observer)),
      entries_(context.get_key_count()),
      lease_deadlines_(context.config.node.cluster.shard_count) {}

const CacheEntry* SimulatedCache::find_readable_entry(KeyIndex key) const {
  const std::unique_ptr<CacheEntry>& entry = entries_[key];
  return entry && has_lease(context_.get_shard(key)) ? &*entry : nullptr;
}

bool SimulatedCache::has_lease(ShardId shard) const {
  return clock_.get_reading(context_.get_time()) < get_deadline(shard);
}

std::optional<CacheEntry> SimulatedCache::find_entry(std::string_view key) {
  const std::unique_ptr<CacheEntry>& entry = entries_[context_.get_key_index(key)];
  return entry ? std::optional(*entry) : std::nullopt;
}

bool SimulatedCache::store_entry(std::string_view key, const CacheEntry& entry) {
  const KeyIndex index = context_.get_key_index(key);
  if (context_.random.draw_bool(context_.rates.cache_refusal_probability)) {
    evict_entry(index);
    return false;
  }
  if (entry.starts_marked && !entries_[index]) marked_keys_.insert(index);
  set_entry(index, entry);
  entries_[index]->starts_marked = false;
  context_.coverage.pushed_copies += entry.is_pushed ? 1 : 0;
  notify_observer(index);
  return true;
}

void SimulatedCache::set_entry(KeyIndex key, std::optional<CacheEntry> entry) {
  if (entries_[key]) expiries_.erase({entries_[key]->expiry, key});
  if (entry && entry->expiry != kDistantFuture) expiries_.emplace(entry->expiry, key);
  revocation_count_ += entries_[key] && !entry ? 1 : 0;
  entries_[key] = entry ? std::make_unique<CacheEntry>(std::move(*entry)) : nullptr;
}

void SimulatedCache::erase_entry(std::string_view key) { evict_entry(context_.get_key_index(key)); }

void SimulatedCache::mark_shard_entries(ShardId shard) {
  if (has_lease(shard)) mark_times_[shard] = context_.get_time();
  for (const KeyIndex key : context_.get_shard_keys(shard)) {
    if (entries_[key]) marked_keys_.insert(key);
  }
}

std::vector<KeyedEntry> SimulatedCache::take_marked_entries(ShardId shard, size_t limit) {
  std::vector<KeyedEntry> taken;
  std::erase_if(marked_keys_, [&](KeyIndex key) {
    if (context_.get_shard(key) != shard || taken.size() == limit) return false;
    taken.push_back({context_.config.keys[key], *entries_[key]});
    return true;
  });
  return taken;
}

bool SimulatedCache::should_refill(std::string_view /*key*/) {
  return !context_.random.draw_bool(context_.rates.refill_refusal_probability);
}

void SimulatedCache::extend_all_leases(Time deadline) {
  raise_deadline(common_deadline_, deadline, ShardId{0}, lease_deadlines_.size());
}

void SimulatedCache::extend_shard_lease(ShardId shard, Time deadline) {
  raise_deadline(lease_deadlines_[shard], deadline, shard, shard + 1);
}

void SimulatedCache::raise_deadline(Time& deadline, Time new_deadline, ShardId first_shard, size_t end_shard) {
  std::vector<KeyIndex> unleased_keys;
  const bool has_expired = deadline <= clock_.get_reading(context_.get_time());
  for (ShardId shard = first_shard; has_expired && shard < end_shard; ++shard) {
    if (!has_lease(shard)) std::ranges::copy(context_.get_shard_keys(shard), std::back_inserter(unleased_keys));
  }
  deadline = std::max(deadline, new_deadline);
  for (const KeyIndex key : unleased_keys) notify_observer(key);
}

void SimulatedCache::shorten_leases(Time max_deadline) {
  ++revocation_count_;
  common_deadline_ = std::min(common_deadline_, max_deadline);
  for (Time& deadline : lease_deadlines_) deadline = std::min(deadline, max_deadline);
}

void SimulatedCache::cancel_leases() {
  ++revocation_count_;
  common_deadline_ = Time();
  std::ranges::fill(lease_deadlines_, Time());
}

void SimulatedCache::notify_observer(KeyIndex key) const {
  if (const CacheEntry* entry = find_readable_entry(key)) observer_(key, *entry);
}

}  // namespace coblob::simulator
