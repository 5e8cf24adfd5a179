#pragma once

#include <absl/container/btree_map.h>

#include "base/cache_store.h"
#include "protocol/cache_node/parent_link.h"
#include "protocol/cache_node/value_pulls.h"
#include "protocol/common/incremental_work.h"
#include "protocol/common/recent_key_set.h"
#include "protocol/common/shard_deadlines.h"

namespace coblob::protocol {

// Applies the parent's stream to the cache of a child.
//
// Invariant: while a lease is published, the parent tracks each copy with its version, as of the last applied item.
class CopyTable {
 public:
  CopyTable(CacheContext& context, CacheStore& cache, ParentLink& link, ValuePulls& pulls)
      : context_(context), cache_(cache), link_(link), pulls_(pulls) {}

  std::optional<CacheEntry> find_readable_entry(const std::string& key);
  // Returns a copy that a read may use if the parent names its version, or an entry of version 0.
  CacheEntry find_known_entry(const std::string& key);
  // For a read that the cache cannot answer.
  ReadWaitCause find_wait_cause(const std::string& key);
  // The parent tracks this copy from the current item on.
  void store_copy(const std::string& key, CacheEntry entry, Payload payload);

  void handle_item(CopyUpdate& update);
  void handle_item(CopyDrop& drop);
  void handle_item(LeaseDelegation& delegation);
  void handle_item(LeaseCancellation& /*cancellation*/) { cancel_leases(); }
  void handle_item(ChildPreload& preload);

  void cancel_leases();
  // Ends all leases and starts to take all copies out of the cache, because the next parent does not track them. For
  // some seconds they still save the transfer of their values.
  void start_withdrawal();
  bool is_withdrawing() const { return next_withdrawn_shard_ < context_.config.cluster.shard_count; }
  // Returns true if it has left work for a later event.
  bool advance();
  Time get_latest_deadline() const { return deadlines_.get_latest_deadline(); }
  uint32_t count_leased_shards() const;

 private:
  struct Preload {
    ValuePulls::Handle pull;
    Time expiry;
  };

  void erase_copy(const std::string& key);
  void withdraw_copies();

  CacheContext& context_;
  CacheStore& cache_;
  ParentLink& link_;
  ValuePulls& pulls_;
  ShardDeadlines deadlines_{context_.config.cluster.shard_count};
  std::map<std::string, ValuePulls::Handle> incomplete_copies_;  // The cache has no entry of these keys.
  std::map<ValueId, Preload> preloads_;
  ShardId next_withdrawn_shard_{context_.config.cluster.shard_count};
  absl::btree_map<std::string, CacheEntry> withdrawn_copies_;
  Time withdrawn_copy_expiry_ = kDistantFuture;
  Reclaimer reclaimer_;
  RecentKeySet dropped_keys_;
};

}  // namespace coblob::protocol
