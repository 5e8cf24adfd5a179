// The view of etcd that the protocol needs. Keys are relative to the cluster's prefix and are never deleted.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace coblob {

using Revision = uint64_t;
inline constexpr Revision kMaxRevision = INT64_MAX;

struct MetadataItem {
  std::string key;
  std::string value;      // Binary.
  Revision revision = 0;  // etcd's mod_revision; 0 if the key does not exist.

  bool operator==(const MetadataItem&) const = default;
};

// Identifies the run of transactions in which node IDs and revisions count: the random value of a key that the first
// daemon creates, and its revision. An etcd that is emptied, rebuilt or filled with copied keys has another. A snapshot
// keeps it.
struct HistoryId {
  std::string token;
  Revision revision = 0;

  friend bool operator==(const HistoryId&, const HistoryId&) = default;
};

// The random value and the revision of a key that a daemon stores with the increment of the node counter. An etcd
// without it may have given the same node ID to another daemon. The next daemon with node_name replaces it.
struct AllocationProof {
  std::string node_name;
  std::string token;
  Revision revision = 0;

  friend bool operator==(const AllocationProof&, const AllocationProof&) = default;
};

// What a request requires of etcd.
struct MetadataGuard {
  HistoryId history;
  std::string witness_key;  // Must have witness_revision or a later one, which an older snapshot lacks.
  Revision witness_revision = 0;
  std::optional<AllocationProof> allocation_proof;
  // The rest applies only to a swap, except that a read returns the item of registration_key.
  std::optional<Revision> max_item_revision;  // No item may have a later revision.
  std::string registration_key;               // Unless it is empty, its value must start with registration_prefix.
  std::string registration_prefix;
  // Unless it is empty, a swap treats another value of its key like another revision, which branches of etcd repeat.
  std::string replaced_value;

  friend bool operator==(const MetadataGuard&, const MetadataGuard&) = default;
};

struct SwapResult {
  MetadataItem item;  // The state of the key after the transaction.
  HistoryId history;
  bool has_passed_guard = false;
};

struct NodeIdAllocation {
  NodeId id = kNoNode;
  HistoryId history;
  AllocationProof proof;
};

// Every item that was modified after the requested revision, as of `revision`.
struct MetadataChanges {
  Revision revision = 0;
  std::vector<MetadataItem> items;
  NodeId last_node_id = kNoNode;             // Only in a read of all items: the node counter, read after them.
  HistoryId history;                         // Only in a read from etcd.
  bool lacks_allocation_proof = false;       // The guard of the read has one that etcd does not hold.
  std::optional<uint64_t> key_count;         // Of all items, also the unchanged ones. A read from etcd may have it.
  std::optional<MetadataItem> registration;  // The item of MetadataGuard::registration_key, also if it is unchanged.

  // Returns an item with revision 0 if there is none with key.
  MetadataItem find_item(const std::string& key) const {
    const auto found = std::ranges::find(items, key, &MetadataItem::key);
    return found != items.end() ? *found : MetadataItem{key};
  }
};

}  // namespace coblob
