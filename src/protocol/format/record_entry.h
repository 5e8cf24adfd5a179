// The entries of the record log. etcd and saved files contain these types, so every later release must read them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/metadata.h"

namespace coblob::protocol {

// Identifies an entry, and so also all entries before it. The default precedes the first entry.
struct RecordPosition {
  uint64_t index = 0;
  uint64_t id = 0;

  friend bool operator==(const RecordPosition&, const RecordPosition&) = default;
};

// The two ends of the entries that a node holds but that have not taken effect to its knowledge.
struct RecordPositions {
  RecordPosition effective;
  RecordPosition newest;

  friend bool operator==(const RecordPositions&, const RecordPositions&) = default;
};

enum class EntryKind : uint8_t {
  kEmpty,
  kShardChange,
  kRegistration,
  kNodeChange,  // Of the state of a node, or the removal of a displaced one.
  kDeclaration,
  kExpulsion,
  kReadmission,
  kCreation,
  kMigration,
  kRepair,
  kFinalization,
  kDeletion,  // Of the records of departed nodes, or of none. It voids the proposals in flight.
  kPolicyChange,
};
constexpr EntryKind get_last_enumerator(EntryKind /*tag*/) { return EntryKind::kPolicyChange; }

// The values are those of record_format.h.
struct RecordChange {
  std::string key;
  std::string previous_value;  // Empty if the record was absent.
  std::string value;           // Empty if the record is deleted.

  friend bool operator==(const RecordChange&, const RecordChange&) = default;
};

// What one etcd transaction has changed.
struct RecordEntry {
  RecordPosition position;
  EntryKind kind = EntryKind::kEmpty;
  NodeId proposer = kNoNode;
  RecordPositions base;               // Of the proposer. Entries of other nodes can follow base.newest.
  uint64_t effective_digest = 0;      // Of the records at base.effective.
  std::vector<RecordChange> changes;  // Each key at most once.
  std::vector<NodeId> forced_voters;  // Those for which an operator confirms with `--force`.

  friend bool operator==(const RecordEntry&, const RecordEntry&) = default;
};

// Consecutive entries of one branch.
struct RecordSegment {
  RecordPosition start;  // Precedes the first entry.
  std::vector<RecordEntry> entries;
  RecordPosition effective;  // Has taken effect. It is at most the last entry, and can precede start.
};

// All that a RecordLog consists of.
struct RecordLogImage {
  RecordPosition effective;
  std::vector<MetadataItem> records;  // At effective, in ascending order of key.
  std::vector<RecordEntry> entries;   // Consecutive. They include effective unless its index is 0.

  RecordPosition get_newest_position() const { return entries.empty() ? RecordPosition() : entries.back().position; }
};

// Each encoding starts with a format version. The decoders accept untrusted input, and return nullopt for another.
std::string encode_entry(const RecordEntry& entry);
std::optional<RecordEntry> decode_entry(const std::string& bytes);
std::string encode_log_image(const RecordLogImage& image);
std::optional<RecordLogImage> decode_log_image(const std::string& bytes);

}  // namespace coblob::protocol
