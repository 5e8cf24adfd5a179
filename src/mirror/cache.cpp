#include "mirror/cache.h"

#include "base/key_hash.h"

namespace coblob::mirror {
namespace {

// The worst case of `mirror_benchmark --benchmark_filter=cached_entries`: four index slots, and in private memory the
// Entry, a Block, their elements in containers, and eight ghosts.
constexpr uint32_t kEntryOverheadBytes = 640;
constexpr int kMaxEvictionsPerCall = 256;
constexpr size_t kSharedReviewCount = 256;
constexpr size_t kRateSamplesPerLog = 16;
constexpr size_t kReportedKeyCount = 10;

// Refills without a read stop when together they have cost about as much as a few misses. A miss of a small value
// costs many refills, because it blocks a worker for two round trips; a miss of a large value costs about one.
// Only their bytes limit recent refills: delayed writes arrive in a burst, and workers may be blocked on another key.
uint16_t get_max_unread_refill_count(uint64_t value_bytes, bool are_all_recent) {
  constexpr uint64_t kUnreadRefillBytes = 4 << 20;
  return std::clamp<uint64_t>(kUnreadRefillBytes / (value_bytes + 1), 2, are_all_recent ? UINT16_MAX : 8);
}

uint32_t get_value_bytes(const Entry& entry) { return entry.value ? get_extent_size(entry.value->size()) : 0; }

}  // namespace

Cache::Cache(const MirrorConfig& config, MirrorFile& file, Arena& arena, Reclaimer& reclaimer, WorkerRegistry& workers,
             const MemoryLimiter& limiter)
    : budget_(config.cache_bytes),
      min_refill_duration_(config.min_refill_duration),
      arena_(arena),
      workers_(workers),
      limiter_(limiter),
      index_(file),
      hot_zone_(file, index_, reclaimer),
      policy_(config.cache_bytes, file.get_max_bucket_count()),
      entries_by_shard_(config.shard_count) {}

std::optional<CacheEntry> Cache::find_entry(std::string_view key) const {
  const uint64_t key_hash = hash_key(key);
  const Entry* entry = index_.find_entry(key, key_hash);
  if (entry == nullptr) {
    policy_.prefetch_ghost(key_hash);  // For the insertion that follows a miss.
    return std::nullopt;
  }
  return CacheEntry{entry->version, entry->value, entry->is_settled, entry->expiry,
                    EvictionPolicy::is_unread_push(*entry)};
}

void Cache::prefetch_entry(std::string_view key, PrefetchStep step) const {
  if (step == PrefetchStep::kValue) return;
  const uint64_t key_hash = hash_key(key);
  if (step == PrefetchStep::kEntry) return index_.prefetch_candidates(key_hash);
  index_.prefetch_home(key_hash);
  policy_.prefetch_ghost(key_hash);
}

bool Cache::store_entry(std::string_view key, const CacheEntry& contents) {
  if (key.empty() || key.size() > kMaxKeySize) return false;
  const uint64_t key_hash = hash_key(key);
  Entry* entry = index_.find_entry(key, key_hash);
  std::unique_ptr<Entry> new_entry;
  if (entry == nullptr) {
    new_entry = std::make_unique<Entry>();
    entry = new_entry.get();
    entry->key_size = key.size();
    entry->key_hash = key_hash;
  }
  // The previous value must stay referenced for as long as the index contains it.
  std::shared_ptr<Block> previous_value = std::exchange(entry->value, import_value(contents.value, *entry));
  if (previous_value) previous_value->slot_index = Block::kNoSlot;
  entry->version = contents.version;
  entry->is_settled = contents.is_settled;
  if (new_entry) {
    if (!insert_entry(std::move(new_entry), key, contents.is_pushed)) return false;
    if (contents.starts_marked) move_entry(*entry, get_shard_entries(*entry).marked_count++);
  } else if (entry->value == previous_value) {
    index_.publish_entry(*entry);
  } else {
    policy_.set_value_bytes(*entry, get_value_bytes(*entry));
    hot_zone_.publish_new_value(*entry);
  }
  previous_value.reset();
  set_expiry(*entry, contents.expiry);

  // A block that is stored a second time has outlived its entry, so it has another owner.
  if (entry->value && !std::exchange(entry->value->was_cached, true)) incoming_block_ = entry->value.get();
  const uint32_t slot_index = entry->slot_index;
  if (entry->metadata_bytes + (is_value_shared(*entry) ? 0 : entry->value_bytes) > budget_) remove_entry(*entry);
  evict_entries();
  incoming_block_ = nullptr;
  if (index_.get_entry_at(slot_index) == nullptr) return false;
  entry->is_announced = true;
  workers_.notify_change(key_hash);
  return true;
}

// Returns a block with the bytes of value that no other entry than `entry` uses.
std::shared_ptr<Block> Cache::import_value(const Value& value, const Entry& entry) {
  constexpr size_t kMaxImmediateCopySize = 1 << 20;
  if (!value) return nullptr;
  std::shared_ptr<Block> block = arena_.find_block(value);
  if (block && (block->slot_index == Block::kNoSlot || block == entry.value)) return block;
  block = value->size() <= kMaxImmediateCopySize ? arena_.copy_bytes(value->get_bytes()) : nullptr;
  return block ? block : arena_.wrap_value(value);
}

bool Cache::insert_entry(std::unique_ptr<Entry> entry, std::string_view key, bool is_pushed) {
  entry->value_bytes = get_value_bytes(*entry);
  entry->metadata_bytes = kEntryOverheadBytes;
  if (key.size() > kMaxInlineKeySize) {
    entry->key_block = arena_.copy_bytes(std::as_bytes(std::span(key)));
    if (!entry->key_block) return false;
    entry->metadata_bytes += kPrivateBytesPerBlock + get_extent_size(key.size());
  }
  if (!index_.insert_entry(*entry, key)) return false;
  hot_zone_.insert_entry(*entry);
  policy_.insert_item(*entry, is_pushed);
  inserted_bytes_since_drain_ += entry->metadata_bytes + entry->value_bytes;
  auto& shard_entries = get_shard_entries(*entry).entries;
  entry->index_in_shard = shard_entries.size();
  shard_entries.push_back(std::move(entry));
  // The policy must know the reads of an entry before the entry leaves its queue of new items.
  if (inserted_bytes_since_drain_ > budget_ / 64) drain_read_logs();
  return true;
}

void Cache::set_expiry(Entry& entry, Time expiry) {
  if (entry.expiry != kDistantFuture) expiries_.erase({entry.expiry, &entry});
  entry.expiry = expiry;
  if (expiry != kDistantFuture) expiries_.emplace(expiry, &entry);
}

void Cache::remove_entry(Entry& entry) {
  set_expiry(entry, kDistantFuture);
  index_.erase_entry(entry);
  hot_zone_.erase_entry(entry);
  policy_.erase_item(entry);
  if (entry.is_announced) workers_.notify_change(entry.key_hash);
  auto& [entries, marked_count] = get_shard_entries(entry);
  if (entry.index_in_shard < marked_count) move_entry(entry, --marked_count);
  move_entry(entry, entries.size() - 1);
  entries.pop_back();
}

// Swaps entry with the one at index among the entries of its shard.
void Cache::move_entry(Entry& entry, size_t index) {
  auto& entries = get_shard_entries(entry).entries;
  std::swap(entries[entry.index_in_shard], entries[index]);
  entries[entry.index_in_shard]->index_in_shard = entry.index_in_shard;
  entry.index_in_shard = index;
}

Cache::ShardEntries& Cache::get_shard_entries(const Entry& entry) {
  return entries_by_shard_[get_shard_of_hash(entry.key_hash, entries_by_shard_.size())];
}

void Cache::erase_entry(std::string_view key) {
  if (Entry* entry = index_.find_entry(key, hash_key(key))) remove_entry(*entry);
}

void Cache::mark_shard_entries(ShardId shard) {
  ShardEntries& shard_entries = entries_by_shard_.at(shard);
  shard_entries.marked_count = shard_entries.entries.size();
}

std::vector<KeyedEntry> Cache::take_marked_entries(ShardId shard, size_t limit) {
  std::vector<KeyedEntry> taken;
  for (auto& [entries, marked_count] = entries_by_shard_.at(shard); marked_count > 0 && taken.size() < limit;) {
    const Entry& entry = *entries[--marked_count];
    taken.push_back({std::string(index_.get_key(entry)), {entry.version, entry.value, entry.is_settled, entry.expiry}});
  }
  return taken;
}

bool Cache::should_refill(std::string_view key) {
  Entry* entry = index_.find_entry(key, hash_key(key));
  if (entry == nullptr) return false;
  const bool are_all_recent = period_start_ < entry->first_unread_refill_time + min_refill_duration_;
  const uint16_t limit = get_max_unread_refill_count(entry->value_bytes, are_all_recent);
  if (entry->unread_refill_count >= limit && !std::exchange(has_drained_for_refill_, true)) drain_read_logs();
  if (entry->unread_refill_count >= limit) return false;
  if (entry->unread_refill_count++ == 0) entry->first_unread_refill_time = period_start_;
  return true;
}

void Cache::republish_block(const Block& block) {
  if (const Entry* entry = index_.get_entry_at(block.slot_index)) index_.publish_entry(*entry);
}

size_t Cache::count_value_references(const Block& block) const {
  const Entry* entry = index_.get_entry_at(block.slot_index);
  return entry != nullptr && entry->value.get() == &block ? entry->value.use_count() : 0;
}

void Cache::evict_value(const Block& block) {
  remove_entry(*index_.get_entry_at(block.slot_index));
  ++eviction_count_;
}

bool Cache::is_value_shared(const EvictionItem& item) const {
  const std::shared_ptr<Block>& value = static_cast<const Entry&>(item).value;
  return item.value_bytes > item.metadata_bytes && value.use_count() > 1 && value.get() != incoming_block_;
}

// Private memory that eviction cannot free, such as the buffers of many connections, must not disable the cache.
uint64_t Cache::get_evictable_bytes() const { return std::max(policy_.get_charged_bytes(), budget_ / 4) - budget_ / 4; }

bool Cache::has_too_many_entries() const {
  return policy_.is_over_budget() || index_.is_overloaded() ||
         (policy_.get_charged_bytes() != 0 && limiter_.needs_eviction()) ||
         (get_evictable_bytes() != 0 && limiter_.get_free_bytes() == 0);
}

bool Cache::evict_entries() {
  for (int count = 0; count < kMaxEvictionsPerCall; ++count) {
    if (index_.get_entry_count() == 0) return false;
    if (!has_too_many_entries() && !arena_.is_overcommitted()) return false;

    EvictionItem* victim = policy_.select_victim([this](const EvictionItem& item) { return is_value_shared(item); });
    if (victim == nullptr) continue;
    // Evicting a shared value frees only its metadata, which is not in the arena.
    if (!has_too_many_entries() && is_value_shared(*victim) && !EvictionPolicy::is_unread_push(*victim)) return false;
    remove_entry(static_cast<Entry&>(*victim));
    ++eviction_count_;
  }
  return true;
}

void Cache::run_periodic_work(Time now) {
  period_start_ = now;
  read_rates_.advance_time(now);
  hot_zone_.start_period(arena_.get_used_bytes());
  drain_read_logs();
  policy_.review_sharing(kSharedReviewCount, [this](const EvictionItem& item) { return is_value_shared(item); });
}

void Cache::drain_read_logs() {
  inserted_bytes_since_drain_ = 0;
  workers_.drain_read_logs(std::bind_front(&Cache::record_reads, this));
}

void Cache::record_reads(std::span<const uint32_t> slots, float weight) {
  // Each pass loads the addresses for the next.
  for (const uint32_t slot_index : slots) index_.prefetch_slot(slot_index);
  for (const uint32_t slot_index : slots) {
    if (const Entry* entry = index_.get_entry_at(slot_index)) entry->prefetch_fields();
  }
  for (const uint32_t slot_index : slots) {
    if (const Entry* entry = index_.get_entry_at(slot_index)) index_.prefetch_hint(entry->key_hash);
  }
  for (const uint32_t slot_index : slots) {
    if (Entry* entry = index_.get_entry_at(slot_index)) {
      entry->unread_refill_count = 0;
      policy_.record_reads(*entry, weight);
      hot_zone_.record_read(*entry);
      index_.claim_value_hint(*entry);
    }
  }
  const auto samples = slots.first(std::min(slots.size(), kRateSamplesPerLog));
  for (const uint32_t slot_index : samples) {
    if (const Entry* entry = index_.get_entry_at(slot_index)) {
      read_rates_.add_sample(index_.get_key(*entry), weight * slots.size() / samples.size());
    }
  }
}

void Cache::collect_statistics(MirrorStatistics& statistics) {
  drain_read_logs();
  statistics.entry_count = index_.get_entry_count();
  statistics.eviction_count = eviction_count_;
  statistics.index_bytes = index_.get_slot_count() * sizeof(IndexSlot);
  statistics.hot_zone_bytes = hot_zone_.get_used_bytes();
  statistics.cache_bytes = policy_.get_charged_bytes();
  statistics.most_read_keys = read_rates_.find_most_read_keys(kReportedKeyCount);
}

}  // namespace coblob::mirror
