#pragma once

#include <set>

#include "protocol/shards/shard_table.h"

namespace coblob::protocol {

// Decides whether this node has the memory to join a shard, and reserves it until the backfill ends.
class SpareMemory {
 public:
  SpareMemory(Context& context, Router& router, ShardTable& table)
      : context_(context), router_(router), table_(table) {}

  // Returns how well the shard fits, and reserves its memory unless that is worse than request.max_fit.
  MemoryFit reserve_memory(const SpareRequest& request);
  // Lets the reservations follow the sizes of their shards, so that new blobs do not take the memory of the backfill.
  void record_shard_sizes(const std::vector<OwnershipRequest>& requests);
  // Releases what the replica has copied, which would otherwise count twice against writes until the next tick.
  void record_backfill(ShardId id);
  // True if this node has no memory for its backfill yet, because it has joined for SparePurpose::kLeaseGrantor, or the
  // shard has grown since its consent.
  bool is_awaiting_memory(ShardId id) const;
  // True if the backfill would free more bytes of tombstones than it copies. It then waits for no delay and no memory.
  bool has_excess_tombstones(ShardId id) const { return excess_tombstone_shards_.contains(id); }
  // Returns the size of a shard of which this node has data, even if its active replica is incomplete or missing.
  uint64_t estimate_shard_bytes(ShardId id) const;
  uint64_t get_retired_bytes(ShardId id) const;
  // Returns the memory that is reserved for the blobs which the backfill has yet to copy.
  uint64_t get_reserved_bytes(ShardId id) const;
  void run_timers();

 private:
  struct Reservation {
    uint64_t shard_bytes = 0;
    Time expiry;  // Unless this node is a member by then.
    bool is_awaiting_memory = false;
    uint64_t reserved_bytes = 0;   // Part of reserved_bytes_.
    bool is_third_member = false;  // As of the last request or tick.
  };
  struct ShardScan {
    NodeSet responsive_nodes;
    uint64_t single_copy_count = 0;  // Shards with one responsive member, other than this node.
    uint64_t max_shard_bytes = 0;    // Among the replicas of this node.
  };

  // True if two other members have their copies of the shard, or get them before this node.
  bool is_third_member(ShardId id) const;
  MemoryFit find_fit(const SpareRequest& request);
  uint64_t get_repair_limit() const { return get_repair_limit_bytes(context_.config.replica_bytes); }
  // True if the replicas and reservations, other than those of the shard, take at most max_bytes.
  bool uses_at_most(ShardId id, uint64_t max_bytes) const;
  // Third copies must leave the sum of these free: the second copies that wait on this node, and its share of those
  // that no node has accepted yet. shard_bytes is the size of one shard.
  uint64_t count_awaited_second_copy_bytes() const;
  uint64_t estimate_second_copy_bytes(uint64_t shard_bytes);
  ShardScan scan_shards(const NodeSet& responsive_nodes) const;
  void check_tombstones(ShardId id, uint64_t shard_bytes);
  void update_retired_excess(ShardId id);
  void set_reserved_bytes(ShardId id, Reservation& reservation, uint64_t byte_count);
  // Returns false if the reservation has ended.
  bool update_reservation(ShardId id, Reservation& reservation);
  void update_reservations();
  // Reserves the memory of a waiting backfill if it fits.
  void retry_reservation(ShardId id, Reservation& reservation, uint64_t awaited_second_copy_bytes);

  Context& context_;
  Router& router_;
  ShardTable& table_;
  Time next_report_time_ = kDistantPast;
  Time next_warning_time_ = kDistantPast;
  std::map<ShardId, Reservation> reservations_;
  std::set<ShardId> excess_tombstone_shards_;  // As of the last heartbeat of each owner.
  uint64_t reserved_bytes_ = 0;                // Part of Context::replica_bytes.
  // By how much the retired replicas of a shard exceed its active replica and reservation, which reuse their values.
  std::map<ShardId, uint64_t> retired_excesses_;
  uint64_t retired_excess_bytes_ = 0;  // Their sum.
  bool has_counted_loaded_replicas_ = false;
  // Kept until the next tick, because a scan for each request of a failover would take quadratic time.
  std::optional<ShardScan> shard_scan_;
};

}  // namespace coblob::protocol
