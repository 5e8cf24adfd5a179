#include "protocol/policies/evictor.h"

namespace coblob::protocol {
namespace {

// The first deletes of a batch wait for no window, because the writes that fill it may be the ones that need the room.
constexpr size_t kMinEvictionBatchLength = 32;
constexpr size_t kMaxEvictionBatchLength = 256;
constexpr Duration kMinPlanInterval = 1ms;

}  // namespace

bool can_evict_from(const Context& context, ShardId shard) {
  const ShardRecord& record = context.map.get_record(shard);
  return !record.is_lost && record.members.size() == kReplicaCount &&
         std::ranges::all_of(record.members, [&](const ShardMember& member) {
           return member.node == context.config.id || context.detector.is_responsive(member.node);
         });
}

void send_eviction_requests(Context& context, Router& router, std::optional<PolicyIndex> policy,
                            const std::vector<EvictionTarget>& targets) {
  std::map<NodeId, std::vector<EvictionTarget>> owner_targets;
  for (const EvictionTarget& target : targets)
    owner_targets[context.map.get_shard_owners()[target.shard]].push_back(target);
  for (auto& [owner, shards] : owner_targets)
    router.send_message(owner, EvictionRequest{context.map.get_policies()->get_revision(), policy, std::move(shards)});
}

void Evictor::handle_request(const EvictionRequest& request) {
  const PolicyTable& policies = *context_.map.get_policies();
  if (request.policy &&
      (request.revision != policies.get_revision() || *request.policy >= policies.get_policies().size()))
    return;
  for (const EvictionTarget& target : request.targets) {
    if (!table_.is_owner(target.shard)) continue;
    ShardWork& work = work_[target.shard];
    if (std::exchange(work.revision, policies.get_revision()) != policies.get_revision()) work.targets.clear();
    EvictionTarget& merged = work.targets.try_emplace(request.policy, target).first->second;
    const uint64_t max_bytes = std::min(merged.remaining_bytes + merged.tolerance_bytes.value,
                                        target.remaining_bytes + target.tolerance_bytes.value);
    merged.remaining_bytes = std::min(merged.remaining_bytes, target.remaining_bytes);
    merged.tolerance_bytes.value = max_bytes - merged.remaining_bytes;
    merged.max_version = std::max(merged.max_version, target.max_version);
  }
}

void Evictor::continue_evictions() {
  is_plan_due_ = false;
  if (context_.evictable_bytes != 0) request_memory();
  for (auto next = work_.begin(); next != work_.end();)
    next = continue_work(next->first, next->second) ? std::next(next) : work_.erase(next);
}

void Evictor::request_memory() {
  const uint64_t limit_bytes =
      std::min(context_.config.replica_bytes, context_.replica_bytes + context_.get_free_replica_bytes());
  const auto get_room_bytes = [&](uint64_t evictable_bytes) {
    return limit_bytes - std::min(limit_bytes, context_.replica_bytes - evictable_bytes + context_.awaited_bytes);
  };
  const MemoryState state{context_.evictable_bytes, get_room_bytes(context_.evictable_bytes)};
  if (!needs_eviction(state.first, state.second)) return;
  const Duration interval = state != planned_state_ ? std::max(kMinPlanInterval, context_.health.get_round_trip())
                                                    : context_.get_retry_timeout(0);
  next_plan_time_ = plan_time_ + interval;
  is_plan_due_ = context_.now < next_plan_time_;
  if (is_plan_due_) return;
  plan_time_ = context_.now;
  planned_state_ = state;

  std::vector<EvictableShard> shards;
  uint64_t evictable_bytes = 0;
  for (const auto& [id, shard] : table_.get_shards()) {
    // The owner would take the partial count of any other replica for the target of the whole shard.
    if (!shard.is_complete() || !shard.get_replica()->get_usage().is_counted() || !can_evict_from(context_, id))
      continue;
    Replica& replica = *shard.get_replica();
    shards.push_back({id, replica.get_max_version(), replica.get_usage().describe_evictable_blobs(std::nullopt)});
    evictable_bytes += shards.back().blobs.byte_count;
  }
  send_eviction_requests(context_, router_, std::nullopt,
                         plan_evictions(std::move(shards), get_room_bytes(evictable_bytes)));
}

bool Evictor::continue_work(ShardId shard, ShardWork& work) {
  const LocalShard* local_shard = table_.is_owner(shard) ? table_.find_shard(shard) : nullptr;
  Replica* replica = local_shard != nullptr ? local_shard->get_replica() : nullptr;
  if (replica == nullptr) return false;
  if (replica->get_commit().index < std::min(work.awaited_index, replica->get_last_index())) return true;
  const OwnerHandle owner = table_.activate_owner(shard);
  // A backup has the memory only once it knows of the commit.
  if (std::exchange(work.awaited_index, 0) != 0) owner->get_replicator().announce_commit();
  if (owner->get_write_status() != Status::kOk || !replica->get_usage().is_counted() ||
      work.revision != context_.map.get_policies()->get_revision())
    return false;

  const uint64_t last_index = replica->get_last_index();
  while (!work.targets.empty() && replica->get_last_index() == last_index) {
    const auto& [policy, target] = *work.targets.begin();
    if (!order_evictions(*owner, *replica, policy, target)) break;
    work.targets.erase(work.targets.begin());
  }
  if (work.targets.empty() && replica->get_last_index() == last_index) return false;
  // Without room in the log, the next commit makes some.
  work.awaited_index =
      replica->get_last_index() != last_index ? replica->get_last_index() : replica->get_commit().index + 1;
  return true;
}

bool Evictor::order_evictions(ShardOwner& owner, Replica& replica, std::optional<PolicyIndex> policy,
                              const EvictionTarget& target) {
  uint64_t evictable_bytes = replica.get_usage().describe_evictable_blobs(policy).byte_count;
  if (evictable_bytes <= target.remaining_bytes) return true;
  size_t count = 0;
  bool has_room = owner.has_log_space();
  if (!has_room) return false;
  const auto is_cached = [&](const std::string& key) { return !owner.get_directory().get_sharers(key).empty(); };
  replica.get_usage().visit_victims(policy, target.max_version, is_cached, [&](const ReplicaUsage::Victim& victim) {
    const uint64_t excess_bytes = evictable_bytes - target.remaining_bytes;
    if (excess_bytes <= target.tolerance_bytes.value && victim.footprint / 2 > excess_bytes) return false;
    if (owner.order_eviction(victim.key, victim.version)) {
      ++context_.counters.evicted_blobs;
      context_.counters.evicted_bytes += victim.footprint;
      evictable_bytes -= victim.footprint;
    }
    has_room = ++count < kMaxEvictionBatchLength && owner.has_log_space() &&
               (count < kMinEvictionBatchLength || owner.get_replicator().has_window());
    return has_room && evictable_bytes > target.remaining_bytes;
  });
  return has_room || evictable_bytes <= target.remaining_bytes;
}

}  // namespace coblob::protocol
