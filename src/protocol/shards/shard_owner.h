#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "dataset_format/head_update.h"
#include "protocol/coherence/backup_lease_grantor.h"
#include "protocol/coherence/directory.h"
#include "protocol/coherence/directory_transfer.h"
#include "protocol/replication/flush_tracker.h"
#include "protocol/replication/replicator.h"
#include "protocol/shards/recent_deletes.h"

namespace coblob::protocol {

// The owner of one shard for one term: orders writes, commits them, and passes them to the directory.
class ShardOwner {
 public:
  ShardOwner(const OwnerServices& services, ShardId shard, Replica& replica, GrantKnowledge earlier_grants);
  ~ShardOwner() { replica_.get_usage().set_owned(false); }

  Replicator& get_replicator() { return replicator_; }
  FlushTracker& get_flush_tracker() { return flush_tracker_; }
  Directory& get_directory() { return directory_; }
  DirectoryReceiver& get_directory_receiver() { return directory_receiver_; }
  NodeSet get_backup_readers() const { return backup_leases_.get_holders(); }
  size_t get_open_request_count() const { return open_requests_.size(); }

  // True if the replica holds every committed write and no other node can be serving the shard.
  bool can_serve_reads() const;
  // True if it also has the ownership lease.
  bool can_grant_leases() const;
  // Returns true, and counts sharer as a lease holder from now, if it may have a lease on the shard.
  bool grant_direct_lease(NodeId sharer);
  // Returns true if backup may answer reads of the current epoch for one cache lease.
  bool grant_backup_lease(NodeId backup);
  // See Directory. Requires can_grant_leases.
  std::optional<WideTermNotice> take_wide_notice();
  // Their replies also carry leases.
  void serve_fetch(NodeId sender, const FetchRequest& request, std::vector<ShardTerm> leases);
  void serve_revalidation(NodeId sender, const RevalidationRequest& request, std::vector<ShardTerm> leases);
  void serve_list(NodeId sender, const ListRequest& request);
  void serve_sync(NodeId sender, const SyncRequest& request);

  // Returns true if request was ordered before. Its reply is then sent when it is settled.
  bool handle_retry(const WriteRequest& request);
  // Returns kOk if the shard takes writes, apart from memory and has_log_space.
  Status get_write_status() const;
  bool has_log_space() const;
  // Returns a payload with the size and is_evictable of the blob that request would store if it were ordered now.
  Payload get_new_payload(const WriteRequest& request) const;
  // Returns by how much request would increase the size that each replica has once its log has committed.
  uint64_t get_growth_bytes(const WriteRequest& request) const;
  // Returns the least such growth of a member, whose log can end at any uncommitted entry.
  uint64_t get_min_growth_bytes(const WriteRequest& request) const;
  // True if request needs no memory beyond reserved_bytes and the write allowances of the members.
  bool has_memory(const WriteRequest& request, uint64_t reserved_bytes) const;
  // True if request must reserve memory on the members before it is ordered.
  bool needs_consent(const WriteRequest& request) const;
  // Returns the status that the write has if it commits.
  Status order_write(WriteRequest request);
  // Deletes the blob, unless the log has changed it since version. Requires has_log_space and a write status of kOk.
  bool order_eviction(const std::string& key, Version version);
  // Returns the nodes that would get the value of a write to key.
  NodeSet get_recipients(const std::string& key) const;

  void handle_append_reply(NodeId sender, const AppendReply& reply);
  void handle_removal_answer(NodeId sender, const RemovalAnswer& answer) {
    backup_leases_.handle_answer(sender, answer);
  }
  void send_batches();
  void run_timers();

 private:
  // A request whose page has expired blobs. Their absence is safe to report only once the deletes have committed.
  struct WaitingList {
    ListRequest request;
    Time arrival_time;
    uint64_t awaited_index = 0;
  };

  // The ok of a write that a salvage keeps only if its source knows of the commit (LogRecovery::skip_gap).
  struct UnconfirmedReply {
    uint64_t index = 0;
    Time commit_time;
    std::string key;
    NodeId origin = kNoNode;
    WriteReply reply;
  };

  // Sends the reply once all backups have confirmed the current commit index, and key is settled.
  void reply_when_confirmed(const std::string& key, const RequestId& request, const WriteOutcome& outcome);
  void send_confirmed_replies();
  // The same, once the disks have that index.
  void reply_when_durable(const std::string& key, const RequestId& request, const WriteOutcome& outcome);
  // Returns false if list must wait for the commit of its awaited_index, or of an undecided write.
  bool answer_list(NodeId sender, WaitingList& list);
  void answer_waiting_lists();
  bool has_all_data() const { return replica_.is_complete() && !context_.map.get_record(shard_).is_lost; }
  // True if an earlier owner may have published a write to a matching key that this one cannot commit. Neither the
  // state before that write nor the one after it is safe to serve.
  bool has_undecided_write(absl::FunctionRef<bool(const std::string&)> matches_key) const;
  bool is_undecided(const std::string& key) const;
  // Returns false if key is absent and the version of its absence is not known yet.
  bool prepare_absence_version(const std::string& key);
  // Returns true if sharer may cache the states of this term.
  bool admit_sharer(NodeId sharer);
  void publish_write(const LogEntry& entry);
  bool has_expired_blobs() const;
  bool is_expired(const std::string& key) const;
  // Returns true if the committed blob of key has expired.
  bool delete_if_expired(const std::string& key);
  void append_expiry(const std::string& key);
  // The first min_count deletes wait for no window.
  void order_expiries(size_t min_count);
  void commit_entries();
  void append_write(WriteRequest request);
  // Gives request its KeptPart, and returns LogEntry::value_version.
  std::optional<Version> add_kept_part(WriteRequest& request) const;
  // Returns the version that precedes that of the next entry.
  Version get_last_version() const;
  WriteOutcome decide_outcome(const WriteRequest& request, Version version) const;
  // Returns the head that request, a kDatasetUpdate, would store if it were ordered now.
  dataset::UpdatedHead apply_dataset_update(const WriteRequest& request) const;
  bool has_deletion_marker(const std::string& head_key) const;
  // Appends the deletion marker if request may delete the head of a dataset.
  void mark_dataset_deletion(const WriteRequest& request);
  WriteOutcome replace_update_with_head(WriteRequest& request, Version version);
  // Returns the footprint of the blob that request would store if it were ordered now.
  uint64_t get_new_footprint(const WriteRequest& request) const;

  Context& context_;
  Router& router_;
  LeaseGrantor& grantor_;
  const SubscriberIndex& subscribers_;
  const ShardId shard_;
  Replica& replica_;
  Replicator replicator_;
  FlushTracker flush_tracker_{context_, router_, shard_, replica_};
  Directory directory_;
  DirectoryReceiver directory_receiver_;
  BackupLeaseGrantor backup_leases_{context_, router_, grantor_, shard_};
  absl::flat_hash_set<std::pair<NodeId, uint64_t>> open_requests_;  // Those of the log and of unconfirmed_replies_.
  absl::flat_hash_set<std::string> expiring_keys_;  // Those whose expiry this owner has ordered but not committed.
  RecentDeletes recent_deletes_{std::max(get_last_version(), make_version(context_.map.get_record(shard_).term, 0))};
  std::deque<UnconfirmedReply> unconfirmed_replies_;
  std::map<std::pair<NodeId, uint64_t>, WaitingList> waiting_lists_;  // By sender and request ID.
};

}  // namespace coblob::protocol
