#pragma once

#include "protocol/policies/eviction_plan.h"
#include "protocol/shards/shard_table.h"

namespace coblob::protocol {

// True if the owner of shard can probably order a delete now.
bool can_evict_from(const Context& context, ShardId shard);
// Sends one EvictionRequest to each owner.
void send_eviction_requests(Context& context, Router& router, std::optional<PolicyIndex> policy,
                            const std::vector<EvictionTarget>& targets);

// As a member, it asks the owners of its shards to evict when its memory runs low. As an owner, it orders the deletes.
class Evictor {
 public:
  Evictor(Context& context, Router& router, ShardTable& table) : context_(context), router_(router), table_(table) {}

  void handle_request(const EvictionRequest& request);
  void send_batches() {
    if (context_.evictable_bytes != 0 || is_plan_due_ || !work_.empty()) continue_evictions();
  }
  Time get_next_timer_time() const { return is_plan_due_ ? next_plan_time_ : kDistantFuture; }

 private:
  // A shard has one batch of deletes in its log at a time, so its counts are exact when the next one starts.
  struct ShardWork {
    std::map<std::optional<PolicyIndex>, EvictionTarget> targets;
    uint64_t revision = 0;
    uint64_t awaited_index = 0;
  };

  // The evictable bytes of this node, and their room.
  using MemoryState = std::pair<uint64_t, uint64_t>;

  void continue_evictions();
  void request_memory();
  // Returns false once work is finished.
  bool continue_work(ShardId shard, ShardWork& work);
  // Returns false if the target needs another batch.
  bool order_evictions(ShardOwner& owner, Replica& replica, std::optional<PolicyIndex> policy,
                       const EvictionTarget& target);

  Context& context_;
  Router& router_;
  ShardTable& table_;
  std::map<ShardId, ShardWork> work_;
  MemoryState planned_state_;
  Time plan_time_ = kDistantPast;
  Time next_plan_time_;
  bool is_plan_due_ = false;
};

}  // namespace coblob::protocol
