#pragma once

#include <functional>
#include <map>

#include "base/cache_store.h"
#include "protocol/leases/lease_holder.h"
#include "protocol/messaging/router.h"

namespace coblob::protocol {

// Asks a shard's owner, in batches, to track the cached copies, and replaces or drops the outdated ones. That is needed
// in a new term and after a gap between two leases. No new lease covers the shard until all copies are checked. Workers
// keep reading them under a lease of the earlier term, which the new owner awaits (term_barrier.h). If that owner
// inherits the directory before this lease ends, no copy needs a check (directory_transfer.h).
class Revalidator {
 public:
  Revalidator(Context& context, Router& router, CacheStore& cache, LeaseHolder& leases);

  // Starts over if the shard is already being checked.
  void start_revalidation(ShardId shard);
  bool is_revalidating(ShardId shard) const { return checks_.contains(shard); }
  // Gives shard priority, because each of its reads is a fetch until it is revalidated.
  void record_fetch(ShardId shard);
  // Answers once no worker can read a copy that the new owner does not track.
  void handle_term_notice(NodeId sender, const TermNotice& notice);
  void handle_wide_notice(const WideTermNotice& notice);
  // Returns what the next lease report answers to the owners of all terms.
  const TermProgress& update_progress();
  void handle_reply(RevalidationReply& reply, const std::function<void(Invalidation&)>& apply_refill);
  // Sends the batches that are due, within a budget. Returns true if more are due.
  bool send_batches();

 private:
  struct Check {
    RevalidationRequest request;  // Its ID is 0 until the next batch is taken.
    Time first_send_time;
    Time wait_start = kDistantFuture;  // When the first request since the last reply or refusal was sent.
    Time send_time = kDistantPast;
    uint32_t retry_count = 0;
    uint32_t chunk_count = 1;                // The limit of the next batch, in units of revalidation_batch_size.
    Time first_reply_time = kDistantFuture;  // Without refusals.
    bool needs_answer = false;               // The owner has sent a TermNotice.
    std::optional<std::vector<TrackedKey>> tracked_keys;  // From the WideTermNotice.
    bool has_reader = false;
    bool is_refused = false;  // The owner cannot serve the shard, which must not delay its other shards.
  };

  using Checks = std::map<ShardId, Check>;

  bool has_copies(ShardId shard);
  void finish_check(Checks::iterator position);
  void send_answer(NodeId owner, const TermNoticeAnswer& answer);
  void send_request(Check& check);
  // Sends the requests of waiting_checks whose owners fit into a window. Those for one owner share their packets.
  void send_first_requests(std::vector<Check*> waiting_checks);
  // Returns false if no copy remains to be checked.
  bool take_batch(ShardId shard, Check& check);

  Context& context_;
  std::mt19937_64 random_ = context_.make_random_generator("revalidator");
  Router& router_;
  CacheStore& cache_;
  LeaseHolder& leases_;
  Checks checks_;
  TermProgress progress_;  // It holds for the children of this node too.
  Time next_send_time_ = kDistantFuture;
};

}  // namespace coblob::protocol
