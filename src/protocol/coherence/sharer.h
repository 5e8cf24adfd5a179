#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <map>

#include "base/byte_budget.h"
#include "protocol/coherence/fetch_hedger.h"
#include "protocol/coherence/revalidator.h"
#include "protocol/common/linked_hash_map.h"
#include "protocol/leases/lease_holder.h"
#include "protocol/messaging/value_resolver.h"
#include "protocol/subscriptions/push_gate.h"

namespace coblob::protocol {

// Keeps this node's cache coherent and serves the reads that miss it.
//
// Invariant: the owner of a shard's current term tracks each cached entry that is not awaiting revalidation.
class Sharer {
 public:
  // Returns the committed blob of key in a backup replica on this node, or an entry of version 0.
  using FindBackupCopy = std::function<CacheEntry(ShardId shard, const std::string& key)>;

  Sharer(Context& context, Router& router, CacheStore& cache, LeaseHolder& leases, ValueResolver& resolver,
         Revalidator& revalidator, PushGate& push_gate, FindBackupCopy find_backup_copy)
      : context_(context),
        router_(router),
        cache_(cache),
        leases_(leases),
        resolver_(resolver),
        revalidator_(revalidator),
        push_gate_(push_gate),
        find_backup_copy_(std::move(find_backup_copy)),
        min_fetch_ids_(context.config.cluster.shard_count),
        max_round_terms_(context.config.cluster.shard_count) {}

  // With needs_fetch, only the reply to a request that follows this call answers the read.
  void start_read(ReadOperation operation, OperationService::ReadCallback callback, std::stop_token stop_token,
                  bool needs_fetch = false);
  void handle_fetch_reply(NodeId sender, FetchReply reply);
  void prefetch_fetch(const std::string& key, PrefetchStep step) const;
  void handle_backup_reply(const BackupReadReply& reply);

  // True if applying invalidation would leave no copy, although its omitted successor could be cached.
  bool needs_successor(const Invalidation& invalidation);
  // The owner sent invalidation at min_send_time or later.
  InvalidationAnswer apply_invalidation(Invalidation& invalidation, Time min_send_time);
  // Revalidates the copies of shard and restarts its fetches, because its owner may not track them.
  void restart_shard(ShardId shard);

  // Returns true if it has left copies for a later event.
  bool drop_expired_copies();
  void start_waiting_pulls() { pull_budget_.grant_waiting_reservations(); }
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
    bool bypasses_cache = false;
    std::stop_token stop_token;
    bool needs_fetch = false;

    bool accepts(const CacheEntry& entry) const {
      return entry.version >= min_version && (entry.is_settled || !is_linearizable);
    }
  };
  struct Fetch {
    ShardId shard{};
    uint64_t id = 0;  // Of the attempt in flight, or 0.
    bool is_linearizable = false;
    bool bypasses_cache = false;
    Version min_cacheable_version = 0;
    // The cached or backup copy when the attempt started. It is used only if the owner replies with its version.
    CacheEntry known_entry;
    Time first_send_time;
    Time last_send_time;
    NodeId forwarder = kNoNode;                  // Of the request at last_send_time.
    congestion::SendWindow::Range window_range;  // Its part of window_.
    bool is_queued = false;
    Time retry_time = kDistantPast;
    uint32_t retry_count = 0;
    uint32_t refusal_count = 0;
    bool has_reached_owner = false;
    absl::InlinedVector<PendingRead, 1> reads;
    ValueResolver::PullHandle pull;  // Of the large value that a reply named.
    bool has_replaced_pull = false;
    Value successor;                 // From the last invalidation during the pull. The next reply is likely to name it.
    ByteBudget::Handle reservation;  // Granted whenever pull is set.
    Time reservation_expiry = kDistantFuture;  // Set while a granted reservation has no active pull.
    FetchHedger::Hedge hedge;
  };
  using Fetches = LinkedHashMap<std::string, Fetch>;

  std::optional<CacheEntry> find_readable_entry(const std::string& key, ShardId shard);
  void queue_fetch(Fetches::iterator position);
  void send_queued_fetches();
  void send_fetch(Fetches::iterator position);
  void handle_fetch_timeout(Fetches::iterator position);
  void release_window(Fetch& fetch);
  void record_reply(Fetch& fetch, const FetchReply& reply);
  void check_fetch(Fetches::iterator position);
  void hedge_fetch(Fetches::iterator position);
  void delay_fetch(Fetch& fetch);
  // Returns false if the pull must wait. The fetch is then repeated at its turn, because the reply may be outdated.
  bool reserve_pull(Fetches::iterator position, const Payload& payload);
  // Pulls the value of reply once the budget and the memory have room for it.
  void start_fetched_pull(Fetches::iterator position, NodeId sender, FetchReply reply);
  void cancel_pull(Fetch& fetch);
  void abandon_pull(const Fetch& fetch);
  void check_reservation(Fetch& fetch);
  void pull_fetched_value(NodeId sender, Fetch& fetch, FetchReply reply);
  void fill_cache(const std::string& key, const CacheEntry& entry, bool is_cacheable);
  bool store_copy(const std::string& key, const CacheEntry& entry);
  void repeat_overwritten_fetch(Fetch& fetch, Invalidation& invalidation);
  bool store_successor(Invalidation& invalidation, const std::optional<CacheEntry>& cached, Time min_send_time);
  void fail_reads(Fetch& fetch, Status status, Time max_deadline);

  Context& context_;
  Router& router_;
  CacheStore& cache_;
  LeaseHolder& leases_;
  ValueResolver& resolver_;
  Revalidator& revalidator_;
  PushGate& push_gate_;
  FindBackupCopy find_backup_copy_;
  std::vector<uint64_t> min_fetch_ids_;  // By shard. The replies to earlier attempts are discarded.
  std::vector<Epoch> max_round_terms_;   // By shard. The newest term of an applied invalidation.
  ByteBudget pull_budget_{context_.config.staging_bytes};
  std::map<ValueId, std::weak_ptr<const ByteBudget::Reservation>> abandoned_reservations_;
  Fetches fetches_;
  FetchHedger hedger_{context_, router_};
  size_t pending_read_count_ = 0;
  // Limits the replies on their way to this node, whose sizes it can only estimate.
  congestion::SendWindow window_;
  uint64_t mean_reply_bytes_ = 16 << 10;
  std::deque<std::string> queued_keys_;
};

}  // namespace coblob::protocol
