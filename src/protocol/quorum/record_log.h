#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "protocol/cluster/voters.h"
#include "protocol/format/record_entry.h"
#include "protocol/format/record_format.h"
#include "protocol/quorum/voter_tracker.h"

namespace coblob::protocol {

// A log keeps fewer effective entries if their changes exceed this.
inline constexpr size_t kMaxRetainedEntryBytes = size_t{4} << 20;

enum class Adoption : uint8_t {
  kAdopted,        // The log now contains the last of the offered entries, or has trimmed it.
  kMissingStart,   // The log does not contain the position from which they start.
  kOtherBranch,    // They are on a branch that this node must not follow, or not yet.
  kContradiction,  // Different entries with one index have both taken effect.
  kMalformed,
};

// One node's branch of the record log: the records at its effective position, the last entries up to that position, and
// the pending entries after it. It does no I/O. docs/records.md describes the rules.
class RecordLog {
 public:
  RecordLog() = default;
  explicit RecordLog(size_t retained_entry_count) : retained_entry_count_(retained_entry_count) {}

  // listener runs synchronously after each change of get_positions, and must not change the log.
  void add_listener(std::function<void()> listener) { listeners_.push_back(std::move(listener)); }

  const RecordPositions& get_positions() const { return positions_; }
  const RecordPosition& get_effective_position() const { return positions_.effective; }
  const RecordPosition& get_newest_position() const { return positions_.newest; }
  bool has_pending_entries() const { return positions_.newest != positions_.effective; }
  // Returns the index of the oldest retained entry, or 1 if there is none.
  uint64_t get_first_index() const { return entries_.empty() ? 1 : entries_.front().position.index; }
  // Returns the index of the oldest entry that etcd must keep, as far as this node knows.
  uint64_t get_retention_index() const;
  // Returns null if the entry has been trimmed or is not held yet.
  const RecordEntry* find_entry(uint64_t index) const;
  // False for a trimmed position, whose ID is unknown. True for index 0.
  bool contains(const RecordPosition& position) const;
  // True if this log has another entry at the index of position.
  bool contradicts(const RecordPosition& position) const;
  // Returns the highest index that an entry names as effective. A restart of all nodes can count from there.
  uint64_t get_recorded_effective_index() const { return recorded_effective_index_; }

  // Requires an index from the effective to the newest one. Before the cluster record exists, there are no voters.
  const VoterSet& get_voters_after(uint64_t index) const;
  // Returns the voters that decide on the pending entry with index: those before it. Up to the entry that creates the
  // cluster, they are the first voters, which are empty while this log lacks that entry.
  const VoterSet& get_deciding_voters(uint64_t index) const;
  // The results of get_voters_after, each under the index from which it holds. The first can precede the effective one.
  const std::map<uint64_t, VoterSet>& get_voter_sets() const { return voter_sets_; }
  // Returns the union of those sets.
  NodeSet get_recent_voters() const;
  // For a listener: the voters at any index that the effective position has just passed or reached, or nullopt if the
  // log has skipped entries.
  const std::optional<NodeSet>& get_passed_voters() const { return passed_voters_; }
  // Returns the index of the last entry that changed the voters or was a repair or declaration, or else 0.
  uint64_t get_last_voter_change_index() const { return last_voter_change_index_; }

  // These return an empty string for an absent record.
  const std::string& get_effective_value(const std::string& key) const;
  const std::string& get_newest_value(const std::string& key) const;
  // Returns an UnknownRecord for an absent one.
  Record get_newest_record(const std::string& key) const;
  DeletionRecord get_newest_deletion() const;
  // Returns an upper bound on the index of the last entry of kind kDeletion, which is at most the newest index.
  uint64_t get_deletion_index() const;
  size_t get_record_count() const { return records_.size(); }
  // In ascending order of key.
  std::vector<MetadataItem> get_newest_records() const;
  // Returns the last record of an incarnation that is the newest of its name at any index from the effective to the
  // newest one, or null.
  const NodeRecord* find_node(NodeId node) const { return tracker_.find_node(node); }
  // The incarnations that have neither stopped nor been replaced or declared at the newest position, also expelled
  // ones.
  const NodeSet& get_newest_roster() const { return tracker_.get_roster(); }
  // Of the cluster record at the newest position, or 0.
  uint64_t get_cluster_id() const { return tracker_.get_cluster_id(); }

  // Returns the change of the newest value of item.key to item.value.
  RecordChange make_change(MetadataItem item) const;
  // Returns the change that expels or readmits node. Requires find_node(node).
  RecordChange make_expulsion_change(NodeId node, bool is_expelled) const;
  RecordChange make_expulsion_change(const NodeRecord& node, bool is_expelled) const;
  // Returns an entry that directly follows the newest position.
  RecordEntry make_entry(uint64_t id, EntryKind kind, NodeId proposer, std::vector<RecordChange> changes) const;

  // Appends the new entries of segment and applies its effective position. It replaces pending entries only by a branch
  // whose first different entry has taken effect.
  Adoption adopt_segment(const RecordSegment& segment);
  // Like adopt_segment. If image starts after the newest position, or this log has no entries, image replaces the log.
  Adoption adopt_image(RecordLogImage image);
  // Declares that position, and so each earlier entry, has taken effect. Returns false unless the log contains it.
  bool mark_effective(const RecordPosition& position);

  // Returns the entries after start_index, up to the first with which their changes reach max_bytes. Returns nullopt if
  // start_index is trimmed or follows the newest position.
  std::optional<RecordSegment> make_segment(uint64_t start_index, size_t max_bytes = SIZE_MAX) const;
  // Omits the entries before first_index, but never the effective or a pending one.
  RecordLogImage make_image(uint64_t first_index = 0) const;
  // Returns the current effective value of each record that has changed since the previous call, which is empty for a
  // deleted one. Only for MetadataSync.
  std::vector<MetadataItem> take_changed_records();

 private:
  struct StoredValue {
    std::string value;
    uint64_t index = 0;  // As MetadataItem::revision.
  };

  void append_entry(RecordEntry entry);
  void track_entry(const RecordEntry& entry);
  void apply_entries(uint64_t last_index);
  void set_effective_value(const std::string& key, const std::string& value, uint64_t index);
  void trim_entries();
  // Computes all that depends on the pending entries.
  void rebuild_pending_state();
  void replace_contents(RecordLogImage image);
  void notify_listeners();

  size_t retained_entry_count_ = kRetainedEntryCount;
  std::vector<std::function<void()>> listeners_;
  RecordPositions positions_;
  RecordPositions notified_positions_;
  std::deque<RecordEntry> entries_;
  size_t effective_entry_bytes_ = 0;
  uint64_t trimmed_index_ = 0;  // Of the last entry that trim_entries has removed.
  uint64_t recorded_effective_index_ = 0;
  std::map<std::string, StoredValue> records_;          // At the effective position.
  std::map<std::string, StoredValue> pending_records_;  // The newest value of each key that a pending entry changes.
  uint64_t effective_digest_ = 0;
  std::vector<std::string> changed_keys_;
  VoterTracker tracker_;  // At the newest position.
  std::map<uint64_t, VoterSet> voter_sets_{{0, VoterSet()}};
  std::optional<NodeSet> passed_voters_ = NodeSet();
  uint64_t last_voter_change_index_ = 0;
};

// The digest of a set of records is the exclusive or of this for each of them.
uint64_t hash_record(const std::string& key, const std::string& value);

}  // namespace coblob::protocol
