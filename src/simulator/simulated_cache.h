#pragma once

#include <map>
#include <set>

#include "base/cache_store.h"
#include "simulator/context.h"

namespace coblob::simulator {

// The model of one daemon's mirror. It stays readable after the daemon ends.
class SimulatedCache final : public CacheStore {
 public:
  // Called at the instant at which an entry becomes readable, which may be in the middle of an event of the Node.
  using EntryObserver = std::function<void(KeyIndex, const CacheEntry&)>;

  SimulatedCache(Context& context, const HostClock& clock, EntryObserver observer);

  // Returns what a worker reads now: null if key has no entry or its lease has expired.
  const CacheEntry* find_readable_entry(KeyIndex key) const;
  bool has_entry(KeyIndex key) const { return entries_[key] != nullptr; }
  Time get_deadline(ShardId shard) const { return std::max(common_deadline_, lease_deadlines_.at(shard)); }
  // Counts the evictions, and the calls that end leases early.
  uint64_t get_revocation_count() const { return revocation_count_; }
  bool has_common_lease() const { return clock_.get_reading(context_.get_time()) < common_deadline_; }
  bool has_lease(ShardId shard) const;
  // True if the entries of shard were marked under a lease after start, as when the daemon learns of a new owner.
  bool has_inherited_lease_since(ShardId shard, TrueTime start) const {
    const auto found = mark_times_.find(shard);
    return found != mark_times_.end() && found->second > start;
  }
  void evict_entry(KeyIndex key) {
    set_entry(key, std::nullopt);
    marked_keys_.erase(key);
  }

  std::optional<CacheEntry> find_entry(std::string_view key) override;
  bool store_entry(std::string_view key, const CacheEntry& entry) override;
  void erase_entry(std::string_view key) override;
  Time get_earliest_expiry() const override { return expiries_.empty() ? kDistantFuture : expiries_.begin()->first; }
  void erase_earliest_entry() override { evict_entry(expiries_.begin()->second); }
  void mark_shard_entries(ShardId shard) override;
  std::vector<KeyedEntry> take_marked_entries(ShardId shard, size_t limit) override;
  bool should_refill(std::string_view key) override;
  void extend_all_leases(Time deadline) override;
  void extend_shard_lease(ShardId shard, Time deadline) override;
  void shorten_leases(Time max_deadline) override;
  void cancel_leases() override;

 private:
  void set_entry(KeyIndex key, std::optional<CacheEntry> entry);
  // deadline applies to the shards from first_shard to before end_shard.
  void raise_deadline(Time& deadline, Time new_deadline, ShardId first_shard, size_t end_shard);
  void notify_observer(KeyIndex key) const;

  Context& context_;
  const HostClock& clock_;
  EntryObserver observer_;
  std::vector<std::unique_ptr<CacheEntry>> entries_;
  std::set<KeyIndex> marked_keys_;
  std::set<std::pair<Time, KeyIndex>> expiries_;
  std::map<ShardId, TrueTime> mark_times_;
  uint64_t revocation_count_ = 0;
  Time common_deadline_;
  std::vector<Time> lease_deadlines_;
};

}  // namespace coblob::simulator
