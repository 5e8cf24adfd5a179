#pragma once

#include <absl/container/inlined_vector.h>

#include <variant>

#include "protocol/shards/shard_owner.h"

namespace coblob::protocol {

// Access to a ShardOwner, or to none. A new record can destroy the owner, so applying a record of its shard while a
// handle exists fails a check. Keep a handle only within one function.
class OwnerHandle {
 public:
  OwnerHandle() = default;
  OwnerHandle(ShardOwner& owner, uint32_t& handle_count) : owner_(&owner), handle_count_(&++handle_count) {}
  OwnerHandle(OwnerHandle&& other) noexcept
      : owner_(std::exchange(other.owner_, nullptr)), handle_count_(other.handle_count_) {}
  ~OwnerHandle() {
    if (owner_ != nullptr) --*handle_count_;
  }

  explicit operator bool() const { return owner_ != nullptr; }
  ShardOwner& operator*() const { return *owner_; }
  ShardOwner* operator->() const { return owner_; }

 private:
  ShardOwner* owner_ = nullptr;
  uint32_t* handle_count_ = nullptr;
};

// Decides when a joiner starts its backfill. The owner computes it, and its heartbeats copy it to the backups.
struct RepairState {
  uint8_t complete_replica_count = 0;
  bool is_backfill_delayed = true;
};

// This node's part in one shard: its role, its replicas, and how long another owner may be serving the shard.
class LocalShard {
 public:
  // The record does not name this node as a member. It has at most retired replicas.
  struct FormerMember {};
  struct Backup {
    std::unique_ptr<Replica> replica;  // Null until a log has arrived.
  };
  // The record names this node as owner, but it has no log yet (log_recovery.h).
  struct Recovering {};
  struct Owner {
    std::unique_ptr<Replica> replica;
    std::unique_ptr<ShardOwner> owner;
  };

  LocalShard(const OwnerServices& services, ShardId id) : services_(services), context_(services.context), id_(id) {}
  LocalShard(const LocalShard&) = delete;
  LocalShard& operator=(const LocalShard&) = delete;

  template <typename Role>
  bool has_role() const {
    return std::holds_alternative<Role>(role_);
  }
  // Takes the role that the map's record gives this node. previous is the record that it replaced.
  void apply_record(const ShardRecord& previous);
  // True if apply_record would destroy a ShardOwner.
  bool is_term_ending(const ShardRecord& previous) const;
  // Turns Recovering into Owner.
  void install_log(LogTail tail);
  // The handle is empty unless the role is Owner. To make the owner send something, use ShardTable::activate_owner.
  OwnerHandle borrow_owner() const;

  // These require the role Backup and a message from the current owner.
  // Returns false if an earlier Append is missing.
  bool accept_append(Append append);
  void grant_ownership_lease(const OwnershipRequest& request, const NodeSet& listed_sharers);
  Time get_last_grant_time() const { return grants_.last_grant_time; }

  // The owner of epoch granted the lease after it received a heartbeat that was sent at request_time.
  void record_backup_lease(Epoch epoch, Time request_time) { backup_lease_ = {epoch, request_time}; }
  // Also voids the grants of earlier epochs that have yet to arrive, unless epoch turns out to be in the same term.
  void end_backup_leases_before(Epoch epoch) { min_read_epoch_ = std::max(min_read_epoch_, epoch); }
  bool has_backup_lease() const;

  // Returns the replica of the current membership, or null.
  Replica* get_replica() const;
  bool is_complete() const { return get_replica() != nullptr && get_replica()->is_complete(); }
  // Those of earlier memberships and incarnations, oldest first. They take no entries.
  const std::vector<std::unique_ptr<Replica>>& get_retired_replicas() const { return retired_replicas_; }
  // Returns those that may take the newer states of their keys, and so free their older values.
  absl::InlinedVector<Replica*, 2> get_updatable_replicas() const;
  // Returns what the newest log that this node has retired or discarded knows about the commits up to its epoch.
  CommitBound get_retired_bound() const;
  // Returns the retired replicas and then the active one.
  std::vector<Replica*> get_replicas() const;
  // replica may be null.
  void retire_replica(std::unique_ptr<Replica> replica);
  // Removes and returns the retired replicas that the record no longer needs.
  std::vector<std::unique_ptr<Replica>> take_obsolete_replicas();
  // Removes the retired replicas that the active one covers. Each restart of a degraded shard would otherwise add one.
  void discard_covered_replicas();

  RepairState get_repair_state() const { return repair_state_; }
  // Requires the role Owner or Recovering.
  void set_repair_state(RepairState state);

 private:
  struct BackupLease {
    Epoch epoch = kNoEpoch;
    Time request_time = kDistantPast;
  };

  const ShardRecord& get_record() const { return context_.map.get_record(id_); }
  bool has_membership_changed(const ShardRecord& previous) const;
  // Destroys the role, and returns its replica or null.
  std::unique_ptr<Replica> end_role();
  void start_term(std::unique_ptr<Replica> replica);
  void synchronize_replica(Backup& backup, const Append& append);
  std::unique_ptr<Replica> create_replica(LogPosition base);
  void record_grant(NodeId owner, const NodeSet& sharers, const std::optional<TermReaders>& earlier_readers);

  const OwnerServices& services_;
  Context& context_;
  const ShardId id_;
  std::variant<FormerMember, Backup, Recovering, Owner> role_;
  mutable uint32_t handle_count_ = 0;
  std::vector<std::unique_ptr<Replica>> retired_replicas_;
  CommitBound discarded_bound_;  // Of the newest log that a synchronization has discarded and that had a bound.
  GrantKnowledge grants_;
  RepairState repair_state_;
  BackupLease backup_lease_;
  std::optional<Epoch> preceding_term_;  // Of an owner: the term before its own, unless it has skipped a record.
  Epoch min_read_epoch_ = kNoEpoch;
};

}  // namespace coblob::protocol
