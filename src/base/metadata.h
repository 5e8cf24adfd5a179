// The part of etcd's API that the protocol needs: transactions. Keys are relative to the cluster's prefix.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace coblob {

using Revision = uint64_t;
inline constexpr Revision kMaxRevision = INT64_MAX;

// etcd's default limit on the comparisons of a transaction, and on the operations of each of its branches.
inline constexpr size_t kMaxTransactionOperationCount = 128;

// An encoded record. Saved files contain this type.
struct MetadataItem {
  std::string key;
  std::string value;      // Binary.
  Revision revision = 0;  // An upper bound on the index of the record log entry that stored value; 0 if unknown.

  bool operator==(const MetadataItem&) const = default;
};

// The keys from key up to but excluding end, or only key if end is empty.
struct KeyRange {
  std::string key;
  std::string end;

  bool contains(const std::string& other) const { return end.empty() ? other == key : key <= other && other < end; }
};

// Requires that the last byte of prefix is not 0xff.
inline KeyRange get_prefix_range(const std::string& prefix) {
  KeyRange range{prefix, prefix};
  ++range.end.back();
  return range;
}

// Holds if it holds for each key in range. If there is none, a comparison of kValue fails, and the others use 0.
struct MetadataComparison {
  enum class Target : uint8_t { kValue, kRevision, kVersion };
  enum class Relation : uint8_t { kEqual, kLess, kGreater };  // Of the key's target to the operand.

  KeyRange range;
  Target target = Target::kRevision;
  Relation relation = Relation::kEqual;
  uint64_t number = 0;  // The operand of kRevision and kVersion.
  std::string value;    // The operand of kValue.
};

struct MetadataOperation {
  enum class Type : uint8_t {
    kRead,
    kReadKeys,  // Returns empty values.
    kCount,     // Returns only RangeResult::key_count.
    kPut,       // Of range.key. No other put or delete of the transaction may include that key.
    kDelete,
  };

  Type type = Type::kRead;
  KeyRange range;
  std::string value;          // Of a put.
  Revision min_revision = 0;  // A read omits the keys with a lower revision.
};

// Atomic and linearizable. Each operation sees the earlier ones, and all puts and deletes share one new revision.
struct MetadataTransaction {
  std::vector<MetadataComparison> comparisons;
  std::vector<MetadataOperation> on_success;  // Run if all comparisons hold.
  std::vector<MetadataOperation> on_failure;
};

struct KeyState {
  std::string key;
  std::string value;
  Revision revision = 0;  // etcd's mod_revision.
  uint64_t version = 0;   // The number of puts since the key was created.
};

// Empty for a put or a delete.
struct RangeResult {
  std::vector<KeyState> keys;  // In ascending order.
  uint64_t key_count = 0;      // Only of kCount.
};

struct TransactionResult {
  uint64_t attempt_id = 0;
  bool has_succeeded = false;
  Revision revision = 0;            // Of the store after the transaction.
  std::vector<RangeResult> ranges;  // One for each operation of the branch that ran.
};

// One transaction, which can take several attempts on several endpoints. Attempts can overlap, and each can be applied
// after any delay. Both functions are pure, own their captures, and can run on any thread.
struct MetadataCall {
  // attempt_id is random, not 0, and new for each attempt. No attempt is sent twice.
  std::function<MetadataTransaction(uint64_t attempt_id)> make_transaction;
  // After a result that this rejects, the next endpoint is tried. The call returns the first such result if no endpoint
  // gives another. An empty function accepts each result.
  std::function<bool(const TransactionResult&)> is_expected;
};

// The random value and the revision of a key that a daemon stores with the increment of the node counter. An etcd
// without it may have given the same node ID to another daemon. The next daemon with node_name replaces it.
struct AllocationProof {
  std::string node_name;
  std::string token;
  Revision revision = 0;

  friend bool operator==(const AllocationProof&, const AllocationProof&) = default;
};

struct NodeIdAllocation {
  NodeId id = kNoNode;
  AllocationProof proof;
};

}  // namespace coblob
