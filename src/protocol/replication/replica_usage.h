#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <bitset>

#include "protocol/format/log_entry.h"
#include "protocol/format/policy_messages.h"
#include "protocol/replication/shared_key.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// The sizes of the committed blobs of one replica by policy, and the order in which they are evicted. Every member
// keeps it, so a new owner needs no scan. Only the policies whose keys a change affects do, in the order of the keys.
class ReplicaUsage {
 public:
  struct Blob {
    Version version = 0;
    uint64_t footprint = 0;  // 0 for an absent blob.
    bool is_evictable = false;
  };

  struct Victim {
    std::string key;
    Version version = 0;
    uint64_t footprint = 0;
  };

  explicit ReplicaUsage(Context& context) : context_(context), table_(context.map.get_policies()) {}
  ReplicaUsage(const ReplicaUsage&) = delete;
  ReplicaUsage& operator=(const ReplicaUsage&) = delete;
  ~ReplicaUsage() { discard_groups(); }

  // Ignores a key that the scan has yet to count.
  void replace_blob(const SharedKey& key, const Blob& previous, const Blob& blob);
  // The changes of an owned replica go to Context::policy_changes.
  void set_owned(bool is_owned) { is_owned_ = is_owned; }

  // True if the counts include all blobs, and are for the current policies.
  bool is_counted() const { return has_current_table() && uncounted_policies_.none(); }
  // The same for one policy. It requires update_table.
  bool is_counted(PolicyIndex policy) const { return !uncounted_policies_[policy]; }
  // Adopts the current policies. Keeps the counts of those whose keys are the same, and starts a scan for the others.
  void update_table();
  // Requires a new scan.
  void discard_counts();
  // Returns the first key that the scan has not reached. Requires update_table and !is_counted().
  const std::string& get_scan_start() const { return scan_start_; }
  void add_scanned_blob(const SharedKey& key, const Blob& blob);
  // The caller has added the blobs before key. nullopt ends the scan.
  void set_scan_start(std::optional<std::string> key);

  // These require is_counted. Without a policy, they cover all blobs.
  uint64_t get_used_bytes(PolicyIndex policy) const { return policy < groups_.size() ? groups_[policy].used_bytes : 0; }
  EvictableBlobs describe_evictable_blobs(std::optional<PolicyIndex> policy) const;
  // Calls take_victim for blobs up to max_version, in the order of their eviction, until it returns false. They stay
  // counted until their deletes commit. is_cached says whether a node caches a key.
  void visit_victims(std::optional<PolicyIndex> policy, Version max_version,
                     absl::FunctionRef<bool(const std::string&)> is_cached,
                     absl::FunctionRef<bool(const Victim&)> take_victim);

 private:
  struct Candidate {
    Time store_time;
    uint64_t footprint = 0;
  };
  using Queue = absl::btree_map<std::pair<Version, SharedKey>, Candidate>;

  // The blobs of one policy, or those of none.
  struct Group {
    uint64_t used_bytes = 0;
    uint64_t evictable_bytes = 0;
    Queue candidates;
    // Those that a node cached when their turn came. Their limit is half of the blobs, because the only uncached ones
    // may be the newest, which their readers have yet to read.
    Queue deferred_candidates;

    // Returns the queue whose first blob is next, or null if none has a blob up to max_version.
    const Queue* select_queue(Version max_version) const;
  };

  bool has_current_table() const { return table_ == context_.map.get_policies(); }
  size_t get_group_index(PolicyIndex policy) const { return std::min<size_t>(policy, table_->get_policies().size()); }
  // Returns the index of the group with the next victim, or nullopt.
  std::optional<size_t> select_group(std::optional<PolicyIndex> policy, Version max_version) const;
  void update_group(PolicyIndex policy, const SharedKey& key, const Blob& previous, const Blob& blob);
  void discard_groups();

  Context& context_;
  std::shared_ptr<const PolicyTable> table_;       // Null after discard_counts.
  std::bitset<kNoPolicy + 1> uncounted_policies_;  // Their groups have only the keys before scan_start_.
  std::string scan_start_;
  std::vector<Group> groups_;  // Empty, or one for each policy and a last one.
  bool is_owned_ = false;
};

}  // namespace coblob::protocol
