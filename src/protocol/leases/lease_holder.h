#pragma once

#include "base/cache_store.h"
#include "protocol/common/node_times.h"
#include "protocol/format/messages.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// The sharer's side of cache leases: turns grants, the read lease and the quorum lease into the deadlines that workers
// check.
//
// A grant only extends a lease. If the lease of a shard has ended, the owner may have stopped tracking this node's
// copies or may have been replaced, so the next grant first causes a revalidation. A restart of the read
// lease only makes the earlier grants unusable: an owner grants again once it has invalidated the outdated copies.
//
// One common deadline covers all shards. Deadlines per shard cost time proportional to the shard count, so they are
// published only while the common one is about to expire. See journal/lease-renewal.md.
class LeaseHolder {
 public:
  // revalidate_shard must call suspend_shard.
  LeaseHolder(Context& context, CacheStore& cache, std::function<void(ShardId)> revalidate_shard)
      : context_(context),
        cache_(cache),
        revalidate_shard_(std::move(revalidate_shard)),
        shard_expiries_(context.config.cluster.shard_count, kDistantPast) {}

  // listener gets each shard whose owner has inherited the directory, and has extended the lease without a gap.
  void set_inheritance_listener(std::function<void(ShardId)> listener) { inheritance_listener_ = std::move(listener); }

  // Every reporter of summary made its grant after it saw the request that this node sent at request_time.
  void record_grants(const LeaseSummary& summary, Time request_time);
  // The owners of these terms made their grants after they received a request that was first sent at request_time.
  void record_direct_grants(const std::vector<ShardTerm>& terms, Time request_time);
  // Suspends shard, whose record has just started a new term. The lease from previous_owner stays valid.
  void change_owner(ShardId shard, NodeId previous_owner);
  // While a shard is suspended, workers read it only under the lease that it had before.
  void suspend_shard(ShardId shard) { suspended_shards_.try_emplace(shard, get_expiry(shard)); }
  void resume_shard(ShardId shard);
  // Returns the expiry of that lease, or kDistantPast if shard is not suspended.
  Time get_suspended_expiry(ShardId shard) const;
  // Ends that earlier lease now, if shard is suspended.
  void cancel_suspended_lease(ShardId shard);
  // Ends the node lease, and with it all others.
  void cancel_leases();
  void publish_deadlines();
  // Calls publish_deadlines if the read lease has been renewed, because it is too short to wait for a tick.
  void publish_renewal();
  // Shortens the published deadlines that would outlast a copy with expiry. Call it before storing the copy.
  void limit_published_deadlines(Time expiry);

  bool has_lease(ShardId shard) const { return context_.now < get_deadline(shard); }
  // True if the lease tree is late, so that a request to the owner should ask for a lease.
  bool needs_lease(ShardId shard) const;
  uint32_t count_leased_shards() const;

 private:
  // Returns the expiry of a grant, or nullopt if it is void.
  std::optional<Time> get_grant_expiry(Time request_time) const;
  // Ignores the read lease and suspensions.
  Time get_expiry(ShardId shard) const;
  // Returns expiry, or kDistantPast if its grant was requested before the read lease started.
  Time get_usable_expiry(Time expiry) const;
  // Of the read lease and the quorum lease, which all shards need.
  Time get_node_deadline() const;
  Time get_common_deadline() const;
  Time get_deadline(ShardId shard) const;
  void extend_shard_lease(ShardId shard, Time expiry);
  void publish_shard_deadline(ShardId shard);
  // Returns the deadline to publish for a lease that ends at deadline, and includes it in max_published_deadline_.
  Time prepare_deadline(Time deadline);

  Context& context_;
  CacheStore& cache_;
  std::function<void(ShardId)> revalidate_shard_;
  std::function<void(ShardId)> inheritance_listener_;
  Time cancellation_time_ = kDistantPast;
  NodeTimes owner_expiries_;  // For all shards of each owner.
  std::vector<Time> shard_expiries_;
  std::map<ShardId, Time> suspended_shards_;  // With the expiry that each had before.
  Time max_published_deadline_ = kDistantPast;
  Time published_node_deadline_ = kDistantPast;
  Time next_shard_scan_time_ = kDistantPast;
};

}  // namespace coblob::protocol
