#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/prefetch.h"
#include "base/value.h"

namespace coblob {

struct CacheEntry {
  Version version = 0;
  Value value;                   // Null for a cached absence.
  bool is_settled = false;       // A linearizable read may return the entry.
  Time expiry = kDistantFuture;  // The end of its time to live. Workers do not check it.
  bool is_pushed = false;        // No worker has read it, so it is evicted first. A replaced entry keeps its flag.
  bool is_delegated = false;     // Only cache-only nodes below this one have the copy, so value is null.
  bool starts_marked = false;    // For store_entry: if the key has no entry, the new one is marked.
  bool keeps_value = false;      // For store_entry: the replaced entry has the same value.
};

struct KeyedEntry {
  std::string key;
  CacheEntry entry;
};

// The copies and lease deadlines that workers read: the mirror in the daemon, a map in the simulator.
// Control thread only. Each change is visible to all workers when the call returns. The store may evict any entry.
class CacheStore {
 public:
  virtual ~CacheStore() = default;

  virtual std::optional<CacheEntry> find_entry(std::string_view key) = 0;
  // Starts to load the memory that a search or an insertion of key needs.
  virtual void prefetch_entry(std::string_view /*key*/, PrefetchStep /*step*/) const {}

  // Inserts the entry or replaces it atomically. Returns false if it does not fit; key then has no entry.
  virtual bool store_entry(std::string_view key, const CacheEntry& entry) = 0;

  virtual void erase_entry(std::string_view key) = 0;

  // Returns kDistantFuture if no entry has a time to live.
  virtual Time get_earliest_expiry() const = 0;
  // Erases one entry with that expiry. Requires an entry with a time to live.
  virtual void erase_earliest_entry() = 0;

  // Marks the present entries of shard, in constant time. A replaced entry keeps its mark.
  virtual void mark_shard_entries(ShardId shard) = 0;
  // Unmarks and returns up to limit entries of shard. Returns fewer only if no marked entry remains.
  virtual std::vector<KeyedEntry> take_marked_entries(ShardId shard, size_t limit) = 0;

  // Called once before each refill of the existing entry of key. Returns false when workers have stopped reading it.
  virtual bool should_refill(std::string_view key) = 0;

  // A worker may use an entry while its clock is before the highest deadline given for the entry's shard by either
  // call. In a healthy cluster only extend_all_leases is called, a few dozen times a second.
  virtual void extend_all_leases(Time deadline) = 0;
  virtual void extend_shard_lease(ShardId shard, Time deadline) = 0;
  // Lowers each deadline that is after max_deadline to it.
  virtual void shorten_leases(Time max_deadline) = 0;
  // Forgets all deadlines.
  virtual void cancel_leases() = 0;
};

}  // namespace coblob
