#pragma once

#include "protocol/lease_holder.h"
#include "protocol/token_bucket.h"
#include "protocol/value_resolver.h"

namespace coblob::protocol {

// Keeps this node's cache coherent and serves the reads that miss it.
//
// Invariant: each cached entry came from the owner of its shard's current term, and that owner tracks it.
class Sharer {
 public:
  Sharer(Context& context, Router& router, CacheStore& cache, const LeaseHolder& leases, ValueResolver& resolver)
      : context_(context), router_(router), cache_(cache), leases_(leases), resolver_(resolver) {}

  void start_read(ReadOperation operation, OperationService::ReadCallback callback);
  void handle_fetch_reply(NodeId sender, FetchReply reply);

  InvalidationAnswer apply_invalidation(Invalidation& invalidation);
  void handle_preload(NodeId sender, PreloadRequest request);
  void handle_revocation(NodeId sender, const Revocation& revocation);
  // Drops the copies of shard and restarts its fetches.
  void drop_shard(ShardId shard);

  void run_timers();
  void abort_reads();
  size_t get_pending_count() const { return pending_read_count_; }

 private:
  struct PendingRead {
    uint64_t id = 0;  // Comparable with Fetch::id.
    bool is_linearizable = false;
    Version min_version = 0;
    Time deadline;
    OperationService::ReadCallback callback;

    bool accepts(const CacheEntry& entry) const {
      return entry.version >= min_version && (entry.is_settled || !is_linearizable);
    }
  };
  struct Fetch {
    ShardId shard = 0;
    uint64_t id = 0;  // Of the attempt in flight, or 0.
    bool is_linearizable = false;
    Version min_cacheable_version = 0;
    CacheEntry known_entry;  // The cached copy when the attempt started, which could not be used.
    Time retry_time = kDistantPast;
    uint32_t retry_count = 0;
    uint32_t refusal_count = 0;
    bool has_reached_owner = false;
    std::vector<PendingRead> reads;
  };
  using Fetches = std::map<std::string, Fetch>;
  struct PreloadedValue {
    Value value;
    Time expiry;
  };

  std::optional<CacheEntry> find_readable_entry(const std::string& key, ShardId shard);
  void send_fetch(Fetches::iterator position);
  void delay_fetch(Fetch& fetch);
  void pull_fetched_value(NodeId sender, FetchReply reply);
  void fill_cache(const std::string& key, const CacheEntry& entry, bool is_cacheable);
  bool refill_entry(Invalidation& invalidation);
  void fail_reads(Fetch& fetch, Status status, Time max_deadline);

  Context& context_;
  Router& router_;
  CacheStore& cache_;
  const LeaseHolder& leases_;
  ValueResolver& resolver_;
  Fetches fetches_;
  size_t pending_read_count_ = 0;
  std::map<std::string, PreloadedValue> preloaded_values_;
  TokenBucket refill_budget_{context_.config.refill_bytes_per_second, 1s};
};

}  // namespace coblob::protocol
