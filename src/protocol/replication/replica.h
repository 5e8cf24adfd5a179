#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>

#include "protocol/format/messages.h"
#include "protocol/format/replica_format.h"
#include "protocol/format/saved_state.h"
#include "protocol/replication/replica_usage.h"
#include "protocol/replication/sorted_hash_map.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// Follows the commits of a complete replica.
class ReplicaObserver {
 public:
  virtual ~ReplicaObserver() = default;
  virtual void record_commit(const LogEntry& entry, Time expiry) = 0;
  // The replica is being destroyed, or will change without an entry. The observer must remove itself.
  virtual void end_observation() = 0;
};

// One copy of a shard: the effects of the committed entries after `base`, and the uncommitted entries.
//
// A joiner starts with its base at the owner's commit position and keeps tombstones until backfill has lowered the
// base to 0. Backfill can install versions that are committed but still in this replica's uncommitted log.
//
// A retired replica can likewise have the effects of later committed entries: it takes them from the active replica of
// its node, so that the node does not hold two values of a key.
class Replica {
 public:
  struct Blob {
    Version version = 0;
    Payload payload;
    Time expiry = kDistantFuture;
  };

  struct KeyState {
    Version version = 0;  // 0 if the key is absent.
    Time expiry = kDistantFuture;
    uint64_t footprint = 0;
    const Payload* payload = nullptr;  // Null if the key is absent. Valid until the replica changes.
  };

  using Expiries = absl::btree_set<std::pair<Time, SharedKey>>;

  // Receives each committed state that a key is about to get, and the version of the blob that it replaces, or 0.
  using BlobListener = std::function<void(const std::string& key, Version previous_version, const Blob& blob)>;

  Replica(Context& context, LogPosition base) : context_(context), base_(base), commit_(base) {
    ++context_.active_replica_count;
  }
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;
  ~Replica();

  // Returns the bytes of the replica budget that a blob takes.
  static uint64_t get_footprint(const std::string& key, const Payload& payload);
  uint64_t get_byte_count() const { return byte_count_; }
  // Excludes the uncommitted entries.
  uint64_t get_blob_bytes() const { return blob_bytes_; }
  uint64_t get_log_bytes() const { return byte_count_ - blob_bytes_; }
  // Returns the footprints of the values that uncommitted changes of a time to live share with their blobs.
  uint64_t get_kept_value_bytes() const { return kept_value_bytes_; }
  // Part of Context::replica_bytes or retired_bytes, but not of get_byte_count, which is the size of a copy.
  uint64_t get_tombstone_bytes() const { return tombstone_bytes_; }
  size_t get_blob_count() const { return blobs_.size(); }
  // Returns how many bytes of committed blobs and of earlier entries the uncommitted entries replace or delete.
  uint64_t get_replaced_bytes() const;
  // Returns the size of the blobs once the log has committed.
  uint64_t compute_settled_bytes() const { return byte_count_ - get_replaced_bytes(); }
  // Returns the evictable part of that.
  uint64_t compute_settled_evictable_bytes() const;
  ReplicaUsage& get_usage() { return usage_; }
  // Counts up to max_count further blobs in a usage that is not complete, and returns how many.
  size_t count_next_blobs(size_t max_count);
  // Counts this replica in Context::retired_bytes instead of replica_bytes, blob_bytes, evictable_bytes and
  // active_replica_count, and removes its BlobListener.
  void release_budget();
  // Counts all blobs of this retired replica in Context::retired_bytes again.
  void reset_shared_bytes();

  // The newest epoch whose owner's log this replica has taken.
  Epoch get_log_epoch() const { return log_epoch_; }
  void set_log_epoch(Epoch epoch) { log_epoch_ = epoch; }
  LogPosition get_base() const { return base_; }
  LogPosition get_commit() const { return commit_; }
  // No committed blob of a complete replica in service has a higher version. A salvage raises them without a commit.
  Version get_max_version() const { return std::max(commit_.version, make_version(log_epoch_, 0)); }
  uint64_t get_last_index() const { return commit_.index + log_.size(); }
  bool is_complete() const { return base_.index == 0; }
  // True if the blobs are those at the commit index. Backfill can have installed the effects of later entries.
  bool is_exact() const { return is_complete() && commit_.index >= max_source_index_; }
  bool is_loaded() const { return is_loaded_; }
  const std::optional<DiskOrigin>& get_disk_origin() const { return disk_origin_; }
  void set_observer(ReplicaObserver* observer) { observer_ = observer; }
  void set_blob_listener(BlobListener listener) { blob_listener_ = std::move(listener); }
  // position must be committed.
  bool has_reached(LogPosition position) const;
  // True if this replica has a log that is no older than that of other, and the effects of all its committed entries.
  bool covers_replica(const Replica& other) const;

  const std::deque<LogEntry>& get_log() const { return log_; }
  // Returns the uncommitted entries after index, each with its remaining time to live.
  std::vector<LogEntry> copy_entries_after(uint64_t index) const;
  LogTail get_tail() const { return {log_epoch_, commit_, copy_entries_after(commit_.index), get_tail_origin()}; }
  TailOrigin get_tail_origin() const { return {origin_.source, std::max(origin_.max_commit_index, commit_.index)}; }
  void set_tail_origin(TailOrigin origin) { origin_ = origin; }
  // The approximate size of the uncommitted entries in a message.
  uint64_t get_log_message_bytes() const { return log_message_bytes_; }
  // The time to live of entry counts from this call, because the commit can come after any delay.
  // An incomplete replica that lacks the value_version of entry stores it as a put.
  void append_entry(LogEntry entry);
  // Gives an entry whose Append has omitted the payload that of its value_version. Returns false if this replica lacks
  // it.
  bool restore_payload(LogEntry& entry) const;
  void discard_log();
  // Applies the first uncommitted entry and returns it, with its remaining time to live.
  LogEntry commit_next_entry();
  void commit_through(uint64_t index);

  // Returns the committed blob, or null if key is absent.
  const Blob* find_blob(std::string_view key) const;
  void prefetch_blob(std::string_view key, PrefetchStep step) const;
  // Returns the state that key has after the uncommitted entries.
  KeyState get_latest_state(const std::string& key) const;
  // Returns the largest footprint of key among its committed blob and its uncommitted entries.
  uint64_t find_max_footprint(const std::string& key) const;
  ListOutcome list_keys(const ListRequest& request) const;
  // The committed blobs that have a time to live, by expiry. A loaded replica has none.
  const Expiries& get_expiries() const { return expiries_; }

  std::optional<WriteOutcome> find_result(const RequestId& request) const;
  // True if the origin has stopped waiting for request, whose result may therefore have been dropped.
  bool is_abandoned(const RequestId& request) const;
  // Advances cursor past the results that this replica would drop at once.
  ResultCursor skip_abandoned_results(ResultCursor cursor) const;
  void erase_results(const NodeSet& origins);
  NodeSet get_result_origins() const;

  BackfillPage read_page(const BackfillRequest& request) const;
  // known_replica supplies the values up to known_version, which the page omits. Blobs with version 0 are skipped.
  void merge_page(const BackfillPage& page, const Replica* known_replica, Version known_version);
  // For a retired replica. Replaces an older blob of key. The other arguments are those of the BlobListener of active.
  void adopt_blob(const Replica& active, const std::string& key, Version previous_version, const Blob& blob);
  // For a retired replica. Erases up to max_count blobs whose deletion page proves, and returns how many.
  size_t erase_deleted_blobs(const BackfillRequest& request, const BackfillPage& page, size_t max_count);
  void set_base(LogPosition base);
  // Declares the replica complete, so that the blobs which it lacks are absent. A lost write may have replaced any of
  // its blobs, so all get a version of reset_epoch: the first one, unless is_read_only promises that no write will
  // have that epoch. Evictable blobs then keep their order.
  void accept_loss(Epoch reset_epoch, bool is_read_only);

  // earlier_replicas are those of the shard that precede this one in the file. None may change while the result is
  // used.
  ReplicaSource make_source(ShardId shard, std::vector<const Replica*> earlier_replicas = {}) const;

  // For the ReplicaLoader. The times to live count from load_time. A loaded replica does not use the budget.
  static std::unique_ptr<Replica> create_loaded_replica(Context& context);
  // Takes all of header but its entries. elapsed_time is subtracted from the times to live, like the downtime.
  void load_header(const ReplicaHeader& header, Time load_time, Duration elapsed_time = {});
  // A new entry shares equal_key, unless that is null.
  void load_blob(const SavedBlob& blob, Time load_time, const SharedKey* equal_key = nullptr);
  void load_entry(LogEntry entry, const SavedBlob& blob, Time load_time);
  // Instead of load_blob: raises the base to the commit position, so that only the log remains.
  void omit_committed_blobs();
  bool has_omitted_blobs() const { return has_omitted_blobs_; }
  // Lets peers pull the large values of max_count blobs from next_key on, and at last those of the log. Returns true if
  // more calls must follow, and otherwise clears next_key.
  bool share_large_values(std::string& next_key, size_t max_count);
  const SortedHashMap<Blob>::value_type* find_entry(std::string_view key) const { return blobs_.find_entry(key); }

 private:
  struct StoredOutcome {
    WriteOutcome outcome;
    uint64_t index = 0;  // Of its entry, or 0 if it was copied or loaded.
  };

  struct Results {
    uint64_t oldest_pending_sequence = 0;
    absl::btree_map<uint64_t, StoredOutcome> outcomes;
  };

  // The times to live count from time.
  void visit_saved_blobs(const std::vector<const Replica*>& earlier_replicas, Time time, Duration downtime,
                         const ReplicaSource::BlobVisitor& visitor) const;
  void store_blob(const std::string& key, Blob blob, const SharedKey* equal_key = nullptr);
  // entry has key.
  void replace_blob(SortedHashMap<Blob>::value_type& entry, const std::string& key, Blob blob);
  // The same for a retired replica, and an effect of the log entries up to source_index.
  void replace_retired_blob(const std::string& key, Blob blob, uint64_t source_index);
  void update_retired_bytes();
  Duration get_time_to_live(const Blob& blob, Time time, Duration downtime) const;
  Results& advance_results(NodeId origin, uint64_t oldest_pending_sequence);
  // Appends at most max_count results from start, and returns the position of the next one if there is one.
  std::optional<ResultCursor> export_results(std::vector<OriginResults>& output, ResultCursor start,
                                             uint64_t max_count) const;
  void merge_results(const std::vector<OriginResults>& all_results);
  LogEntry pop_entry();
  void adjust_byte_count(uint64_t added, uint64_t removed);
  void adjust_tombstone_bytes(uint64_t added, uint64_t removed);
  Duration get_downtime() const;
  uint64_t get_max_applied_index() const { return std::max(commit_.index, max_source_index_); }

  Context& context_;
  Epoch log_epoch_ = kNoEpoch;
  LogPosition base_;
  LogPosition commit_;
  TailOrigin origin_;
  std::deque<LogEntry> log_;
  std::deque<Time> log_expiries_;  // One for each entry of log_.
  SortedHashMap<Blob> blobs_;
  absl::btree_map<std::string, Version> tombstones_;  // Only until the replica is complete.
  Expiries expiries_;
  std::map<NodeId, Results> results_;
  uint64_t byte_count_ = 0;
  uint64_t blob_bytes_ = 0;
  uint64_t evictable_bytes_ = 0;
  uint64_t kept_value_bytes_ = 0;
  uint64_t tombstone_bytes_ = 0;
  ReplicaUsage usage_{context_};
  uint64_t log_message_bytes_ = 0;
  bool uses_budget_ = true;
  bool is_loaded_ = false;  // Its expiries do not count the time on disk.
  bool has_omitted_blobs_ = false;
  uint64_t max_source_index_ = 0;
  std::optional<DiskOrigin> disk_origin_;
  Duration load_offset_{};   // With disk_origin_, see WallClock::get_downtime.
  Duration elapsed_time_{};  // With disk_origin_, see load_header.
  ReplicaObserver* observer_ = nullptr;
  BlobListener blob_listener_;
  uint64_t shared_bytes_ = 0;   // Of the blobs that this retired replica shares with the active one; an estimate.
  uint64_t retired_bytes_ = 0;  // Part of Context::retired_bytes.
  // Of the expiring blobs that a loaded replica has adopted. The downtime does not apply to them.
  absl::flat_hash_set<Version> adopted_versions_;
};

}  // namespace coblob::protocol
