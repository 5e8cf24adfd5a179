// How etcd stores the record log: the keys, the transactions, and the meaning of their results. No function does I/O.
// This is a stored format. The keys, relative to the cluster's prefix, are:
//   log_location                An EtcdLogLocation. It is absent until the first repair.
//   PREFIX metadata/KEY         The value of each record after the last entry.
//   PREFIX log/BASE_INDEX/ID    The entries, which their revisions order. BASE_INDEX is the proposer's newest index.
//   PREFIX log_head             The ID of the last entry. The version of this key counts the entries.
#pragma once

#include <variant>

#include "protocol/common/cluster_version.h"
#include "protocol/format/record_entry.h"

namespace coblob::protocol {

inline constexpr const char* kLogLocationKey = "log_location";
// Leaves room for the other comparisons and operations of a transaction.
inline constexpr size_t kMaxChangesPerEntry = 96;
// etcd refuses a request of more than 1.5 MiB.
inline constexpr size_t kMaxTransactionBytes = size_t{256} << 10;

// Selects one of the copies of the log in etcd.
struct EtcdLogLocation {
  uint64_t copy_id = 0;       // 0 for the keys without a prefix, which releases before 0.5.0 used too.
  uint64_t index_offset = 0;  // The index of the last entry is this plus the version of the head.

  friend bool operator==(const EtcdLogLocation&, const EtcdLogLocation&) = default;
};

// The keys of one node's newest entry, which its transactions require etcd to have.
struct EtcdLogAnchor {
  EtcdLogLocation location;
  RecordPosition position;
  uint64_t base_index = 0;  // Of the entry at position.
};

// The log as a transaction has found it.
struct EtcdLogState {
  std::optional<EtcdLogLocation> location;  // nullopt if it is malformed.
  // The rest is valid only if location is that of the anchor.
  RecordPosition head;
  Revision anchor_revision = 0;  // 0 if etcd lacks the entry of the anchor.

  // True if the log in etcd contains the position of anchor.
  bool contains(const EtcdLogAnchor& anchor) const;
};

std::string get_etcd_record_key(const EtcdLogLocation& location, const std::string& key);
// True for the key of an entry at any location.
bool is_etcd_entry_key(const std::string& key);
EtcdLogAnchor make_anchor(const EtcdLogLocation& location, const RecordEntry* newest_entry);

// The results of all transactions below, except those of a copy, start with the ranges that this decodes.
EtcdLogState decode_log_state(const EtcdLogAnchor& anchor, const TransactionResult& result);

// Stores entry and its changes if the log contains anchor, and if each record has its previous value. If is_exclusive,
// the anchor must be the last entry instead. The index of entry is ignored, and its ID must be new.
MetadataTransaction make_append_transaction(const EtcdLogAnchor& anchor, RecordEntry entry, bool is_exclusive);
// Hold while the log is at location, and the record with key has value. An empty value requires that it is absent.
std::vector<MetadataComparison> make_record_comparisons(const EtcdLogLocation& location, const std::string& key,
                                                        std::string value);
// Holds unless a record has changed after revision. Releases before 0.5.0 change records without an entry.
MetadataComparison make_unchanged_records_comparison(const EtcdLogLocation& location, Revision revision);

// Reads the state of the log and the number of its entries.
MetadataTransaction make_poll_transaction(const EtcdLogAnchor& anchor);
uint64_t decode_entry_count(const TransactionResult& result);

// Reads the entries after anchor, whose key has anchor_revision. Unless is_exhaustive, it skips the keys of proposers
// that were far behind, because etcd loads all keys of a range before it filters them by revision.
MetadataTransaction make_segment_read(const EtcdLogAnchor& anchor, Revision anchor_revision, bool is_exhaustive);
// Returns nullopt unless result has each entry from anchor to the head.
std::optional<RecordSegment> decode_segment(const EtcdLogAnchor& anchor, const TransactionResult& result);

// Reads all entries and records.
MetadataTransaction make_image_read(const EtcdLogAnchor& anchor);
// Returns the log, whose effective position is the last that an entry names as effective, or else what is damaged.
// Without a log, the image has only the records.
std::variant<RecordLogImage, std::string> decode_image(const EtcdLogAnchor& anchor, const TransactionResult& result);
// result is that of make_image_read. Returns the last value of a record, or an empty string. Unlike decode_image, it
// also works if a later release has written the entries.
std::string find_image_value(const EtcdLogAnchor& anchor, const TransactionResult& result, const std::string& key);

// result is that of make_image_read. Returns the changes that make its records equal to expected_records, as far as
// they fit in one transaction. An empty value deletes a record.
std::vector<RecordChange> find_damaged_records(const EtcdLogAnchor& anchor, const TransactionResult& result,
                                               const std::vector<MetadataItem>& expected_records);
// Makes changes without an entry, if anchor is the last entry.
MetadataTransaction make_restoring_transaction(const EtcdLogAnchor& anchor, const std::vector<RecordChange>& changes);

// Reads the keys of all entries.
MetadataTransaction make_entry_key_read(const EtcdLogAnchor& anchor);
// result is that of make_entry_key_read. Returns the transactions that delete the entries before first_kept_index,
// oldest first. They contain no put, so etcd also accepts them while it has the alarm NOSPACE.
std::vector<MetadataTransaction> make_trim_transactions(const EtcdLogAnchor& anchor, const TransactionResult& result,
                                                        uint64_t first_kept_index);

// Returns the transactions that store image under the prefix of copy_id, in order. Each fails unless the previous one
// was applied. The last one switches to the copy, deletes the other copies, and runs
// switch_operations. location_revision is that of kLogLocationKey, or 0.
std::vector<MetadataTransaction> make_copy_transactions(const RecordLogImage& image, uint64_t copy_id,
                                                        Revision location_revision,
                                                        const std::vector<MetadataOperation>& switch_operations);

// True if this or an earlier attempt of one of those transactions was applied.
bool is_copy_step_applied(const TransactionResult& result);

// For a transaction that stores no new entry, so that all attempts can be equal.
inline MetadataCall make_fixed_call(MetadataTransaction transaction) {
  return {[transaction = std::move(transaction)](uint64_t /*attempt_id*/) { return transaction; }};
}

}  // namespace coblob::protocol
