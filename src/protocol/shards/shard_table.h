#pragma once

#include "base/cache_store.h"
#include "protocol/shards/local_shard.h"

namespace coblob::protocol {

// The shards of which this node is a member or has data. Roles change only in apply_record, so a node acts in an epoch
// until it learns of the next, whoever proposed that.
class ShardTable {
 public:
  using OwnedShards = absl::btree_map<ShardId, LocalShard*>;

  explicit ShardTable(const OwnerServices& services)
      : services_(services),
        context_(services.context),

        is_active_(context_.config.cluster.shard_count) {}

  // A table starts in kLoading. kSaving lasts until the node stops.
  FileActivity get_file_activity() const { return context_.file_activity; }
  bool is_file_active() const { return context_.file_activity != FileActivity::kNone; }
  void add_loaded_replica(ShardId id, std::unique_ptr<Replica> replica);
  void finish_loading();
  void start_saving() { context_.file_activity = FileActivity::kSaving; }
  std::vector<ReplicaSource> make_replica_sources() const;
  // True if a loaded replica is from before an accepted loss, and so may have blobs that the cluster has given up.
  bool has_loaded_lost_blobs() const { return has_loaded_lost_blobs_; }
  // True if a loaded replica is obsolete, but its shard has not had three complete, responsive replicas since.
  bool has_loaded_unreplaced_blobs() const { return !unreplaced_log_epochs_.empty(); }
  // See SavedState::rolled_back_incarnations.
  void set_rolled_back_incarnations(NodeSet nodes) { rolled_back_incarnations_ = std::move(nodes); }
  const NodeSet& get_rolled_back_incarnations() const { return rolled_back_incarnations_; }
  // Returns those of Context::incarnations that a recovery may have to ask.
  NodeSet get_needed_incarnations() const;
  void apply_record(ShardId id, const ShardRecord& previous);
  // Starts to own a shard of which this node had no log.
  void install_log(ShardId id, LogTail tail);

  // The payloads of append must be resolved. Returns true if the replica has taken its entries.
  bool handle_append(NodeId sender, Append append);
  void send_append_reply(ShardId id);
  // Returns false unless this node is a backup of sender in the term of request.
  bool grant_ownership_lease(NodeId sender, const OwnershipRequest& request, const NodeSet& listed_sharers);

  std::map<ShardId, LocalShard>& get_shards() { return shards_; }
  // The shards whose records name this node as owner.
  const OwnedShards& get_owned_shards() const { return owned_shards_; }
  LocalShard* find_shard(ShardId id);
  // See Sharer::FindBackupCopy.
  CacheEntry find_backup_copy(ShardId id, const std::string& key);
  // Returns the shard's owner, if this node has one, and includes it in the next send_batches.
  OwnerHandle activate_owner(ShardId id);
  // The handle is empty unless this node owns the shard in term.
  OwnerHandle activate_owner(ShardId id, Epoch term);
  bool is_owner(ShardId id) const { return owned_shards_.contains(id); }
  // Sends the shard's record to a node whose request this one cannot serve, and returns the status for the refusal.
  Status redirect_request(NodeId sender, ShardId id);
  // Returns the sum of Replica::get_replaced_bytes over the active replicas.
  uint64_t count_replaced_bytes() const;
  // Returns the bytes of the uncommitted entries that will not enlarge their replicas.
  uint64_t count_overwrite_bytes() const;
  // Returns the bytes that evictions can free once the logs have committed.
  uint64_t count_evictable_bytes() const;
  // Increases whenever the record of a local shard changes.
  uint64_t get_change_count() const { return change_count_; }

  // Returns this node's report for a lease cycle.
  LeaseSummary grant_cache_leases(uint64_t cycle, const NodeSet& requesters);
  void record_term_progress(const NodeSet& reporters, const TermProgress& progress);
  // Returns the cache leases for the reply to a request of sharer about shard: on that one and on others of this node.
  std::vector<ShardTerm> grant_direct_leases(NodeId sharer, ShardId shard);
  // True if a handover can transfer the directory. Otherwise all sharers would have to revalidate.
  bool can_release_term(ShardId id) const;
  DirectorySender& get_directory_sender() { return directory_sender_; }
  void send_batches();
  void run_timers();

 private:
  // A replica from before an accepted loss. It stays until this node knows all records up to revision: if they declare
  // the node destroyed, it saves the replica instead.
  struct SupersededReplica {
    ShardId shard{};
    Revision revision = 0;
    std::unique_ptr<Replica> replica;
  };

  bool is_holder(ShardId id) const;
  // Keeps only what the record needs. It may erase the shard.
  void update_retired_replicas(ShardId id);
  void renew_rolled_back_replicas(ShardId id, LocalShard& shard);
  void discard_obsolete_replicas(ShardId id, LocalShard& shard);
  void confirm_replacements();
  LocalShard& get_or_add_shard(ShardId id) { return shards_.try_emplace(id, services_, id).first->second; }
  // Returns null unless this node is a backup of owner.
  LocalShard* find_backup(ShardId id, NodeId owner);
  void activate_shard(ShardId id);

  const OwnerServices services_;
  Context& context_;
  DirectorySender directory_sender_{context_, services_.router, services_.grantor};
  std::map<ShardId, LocalShard> shards_;
  OwnedShards owned_shards_;
  std::vector<SupersededReplica> superseded_replicas_;
  bool has_loaded_lost_blobs_ = false;
  std::map<ShardId, Epoch> unreplaced_log_epochs_;  // Of the replicas of has_loaded_unreplaced_blobs.
  NodeSet rolled_back_incarnations_;
  uint64_t change_count_ = 0;
  std::vector<ShardId> active_shards_;  // Most events involve no owner, and visiting the owners costs cache misses.
  std::vector<bool> is_active_;         // By shard: it is in active_shards_.
  NodeSet long_ended_nodes_;
  Time next_result_cleanup_time_ = kDistantPast;
};

}  // namespace coblob::protocol
