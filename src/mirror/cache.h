#pragma once

#include <absl/container/btree_set.h>

#include "base/cache_store.h"
#include "mirror/arena.h"
#include "mirror/hot_zone.h"
#include "mirror/memory_limiter.h"
#include "mirror/read_rate_estimator.h"

namespace coblob::mirror {

// Owns the entries, and keeps the index, the hot zone and the eviction policy consistent with them. See CacheStore for
// the methods of the same names.
class Cache {
 public:
  Cache(const MirrorConfig& config, MirrorFile& file, Arena& arena, Reclaimer& reclaimer, WorkerRegistry& workers,
        const MemoryLimiter& limiter);

  std::optional<CacheEntry> find_entry(std::string_view key) const;
  void prefetch_entry(std::string_view key, PrefetchStep step) const;
  bool store_entry(std::string_view key, const CacheEntry& contents);
  void erase_entry(std::string_view key);
  Time get_earliest_expiry() const { return expiries_.empty() ? kDistantFuture : expiries_.begin()->first; }
  void erase_earliest_entry() { remove_entry(*expiries_.begin()->second); }
  void mark_shard_entries(ShardId shard);
  std::vector<KeyedEntry> take_marked_entries(ShardId shard, size_t limit);
  bool should_refill(std::string_view key);

  HotZone& get_hot_zone() { return hot_zone_; }
  void republish_block(const Block& block);
  // Returns 0 if block is not the value of an entry.
  size_t count_value_references(const Block& block) const;
  // block must be the value of an entry.
  void evict_value(const Block& block);
  // Returns how many bytes the cache gives up for the daemon's private memory.
  uint64_t get_evictable_bytes() const;
  uint64_t get_charged_bytes() const { return policy_.get_charged_bytes(); }
  // Evicts a bounded number of entries. Returns true if more must follow.
  bool evict_entries();
  // Collects the reads of the workers. Call it often enough that their read logs rarely wrap around.
  void run_periodic_work(Time now);
  // Call it between two batches of events.
  void finish_batch() { has_drained_for_refill_ = false; }
  // A WorkerRegistry::ReadVisitor.
  void record_reads(std::span<const uint32_t> slots, float weight);
  void collect_statistics(MirrorStatistics& statistics);

 private:
  struct ShardEntries {
    std::vector<std::unique_ptr<Entry>> entries;
    size_t marked_count = 0;  // The marked entries are first.
  };

  std::shared_ptr<Block> import_value(const Value& value, const Entry& entry);
  bool insert_entry(std::unique_ptr<Entry> entry, std::string_view key, bool is_pushed);
  void remove_entry(Entry& entry);
  void move_entry(Entry& entry, size_t index);
  void set_expiry(Entry& entry, Time expiry);
  ShardEntries& get_shard_entries(const Entry& entry);
  void drain_read_logs();
  bool has_too_many_entries() const;
  bool is_value_shared(const EvictionItem& item) const;

  uint64_t budget_;
  Duration min_refill_duration_;
  Time period_start_;  // Of the last run_periodic_work.
  Arena& arena_;
  WorkerRegistry& workers_;
  const MemoryLimiter& limiter_;
  IndexWriter index_;
  HotZone hot_zone_;
  EvictionPolicy policy_;
  ReadRateEstimator read_rates_;
  std::vector<ShardEntries> entries_by_shard_;
  absl::btree_set<std::pair<Time, Entry*>> expiries_;  // The entries that have a time to live.
  const Block* incoming_block_ = nullptr;  // During store_entry: a block whose other references prove nothing.
  uint64_t inserted_bytes_since_drain_ = 0;
  uint64_t eviction_count_ = 0;
  bool has_drained_for_refill_ = false;  // Once per batch, because a drain visits every worker.
};

}  // namespace coblob::mirror
