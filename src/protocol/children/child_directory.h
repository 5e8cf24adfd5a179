#pragma once

#include <absl/container/node_hash_map.h>

#include <boost/intrusive/list.hpp>

#include "base/cache_store.h"
#include "protocol/children/child_values.h"

namespace coblob::protocol {

// Presents the mirror and the copies of all children as one cache, which the sharer keeps coherent without knowing of
// them. Each change of a key that children hold, and each change of the leases, goes into their streams in order.
//
// It keeps the version of such a key but not its value, so the mirror can evict a copy that children still have.
// Invariant: a key has one version and one expiry in both.
class ChildDirectory final : public CacheStore {
 public:
  ChildDirectory(Context& context, CacheStore& mirror, ChildStreams& streams, ChildValues& values)
      : context_(context),
        mirror_(mirror),
        streams_(streams),
        values_(values),
        shards_(context.config.cluster.shard_count) {}

  // Returns the cached entry of key if it has version, and then tracks a copy on child.
  // Unless fetch_id is 0, the version comes from a request that followed the allocation of that ID.
  std::optional<CacheEntry> add_holder(ChildIndex child, const std::string& key, Version version, uint64_t fetch_id);
  void remove_holder(ChildIndex child, const std::string& key);
  ChildSet get_holders(const std::string& key) const;
  // True if the cached version of key is at least the one that was published when id was allocated.
  bool has_fetched_since(const std::string& key, uint64_t id) const;
  // If the next store_entry has key and version, it also creates copies on children.
  void set_push_targets(const std::string& key, Version version, ChildSet children) {
    push_ = {key, version, children};
  }
  void clear_push_targets() { push_.children = 0; }
  size_t get_entry_count() const { return entries_.size(); }
  // Evicts a bounded number of entries if there are too many, or no children.
  void evict_entries();

  std::optional<CacheEntry> find_entry(std::string_view key) override;
  bool store_entry(std::string_view key, const CacheEntry& copy) override;
  void erase_entry(std::string_view key) override;
  Time get_earliest_expiry() const override;
  void erase_earliest_entry() override;
  void mark_shard_entries(ShardId shard) override;
  std::vector<KeyedEntry> take_marked_entries(ShardId shard, size_t limit) override;
  bool should_refill(std::string_view key) override;
  void extend_all_leases(Time deadline) override;
  void extend_shard_lease(ShardId shard, Time deadline) override;
  void shorten_leases(Time max_deadline) override;
  void cancel_leases() override;

 private:
  using ListHook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  struct Entry {
    std::string_view key;
    Version version = 0;
    // A bit can remain from an earlier child with the same index, which costs one ignored update.
    ChildSet holders = 0;
    uint64_t fetch_id = 0;
    bool is_pushed = true;  // No child has asked for it.
    std::optional<std::multimap<Time, Entry*>::iterator> expiry;
    ListHook shard_hook;
    ListHook age_hook;
  };
  template <ListHook Entry::*kHook>
  using EntryList = boost::intrusive::list<Entry, boost::intrusive::member_hook<Entry, ListHook, kHook>,
                                           boost::intrusive::constant_time_size<false>>;
  struct Shard {
    EntryList<&Entry::shard_hook> marked_entries;
    EntryList<&Entry::shard_hook> unmarked_entries;
    bool has_marks = false;  // Here or in the mirror.
  };
  struct Push {
    std::string key;
    Version version = 0;
    ChildSet children = 0;
  };

  static CacheEntry make_delegated_entry(const Entry& entry);
  Entry* find_held_entry(std::string_view key);
  Entry& insert_entry(std::string_view key);
  void set_expiry(Entry& entry, Time expiry);
  // Erases entry if no holder remains, and then returns false.
  bool drop_copies(Entry& entry, ChildSet children);
  bool update_copies(Entry& entry, const CacheEntry& copy, ChildSet push_targets);

  Context& context_;
  CacheStore& mirror_;
  ChildStreams& streams_;
  ChildValues& values_;
  std::vector<Shard> shards_;
  EntryList<&Entry::age_hook> entries_by_age_;  // By the last read of a child, oldest first.
  std::multimap<Time, Entry*> expiries_;
  absl::node_hash_map<std::string, Entry> entries_;
  uint64_t key_bytes_ = 0;
  Push push_;
};

}  // namespace coblob::protocol
