// The keys and bytes of the records in etcd. This is a stored format: every later release must read it.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "base/metadata.h"
#include "protocol/format/policy_table.h"
#include "protocol/format/records.h"

namespace coblob::protocol {

inline constexpr uint8_t kRecordFormatVersion = 2;
inline constexpr std::string_view kClusterKey = "cluster";
inline constexpr const char* kVersionKey = "cluster_version";
inline constexpr std::string_view kDeletionKey = "deletions";
inline constexpr std::string_view kPoliciesKey = "policies";

// A key that this release does not use.
struct UnknownRecord {};

struct UnreadableRecord {
  std::string cause;          // Names the key.
  bool is_malformed = false;  // Otherwise it has another format version.
};

using Record = std::variant<UnknownRecord, UnreadableRecord, ClusterRecord, NodeRecord, RemovalRecord, ExpulsionRecord,
                            ShardUpdate, VersionRecord, DeletionRecord, PolicyTable>;

std::string get_node_key(const std::string& name);
std::string get_removal_key(NodeId node);
std::string get_expulsion_key(const std::string& name);
std::string get_shard_key(ShardId shard);
std::optional<std::string> parse_node_key(const std::string& key);
std::optional<NodeId> parse_removal_key(const std::string& key);
std::optional<ShardId> parse_shard_key(const std::string& key);
// False if decode_record returns an UnknownRecord for key.
bool is_record_key(const std::string& key);

// The revision of the result is that of update, and otherwise 0.
MetadataItem encode_record(const ClusterRecord& cluster);
MetadataItem encode_record(const VersionRecord& version);
MetadataItem encode_record(const NodeRecord& node);
MetadataItem encode_record(const RemovalRecord& removal);
MetadataItem encode_record(const ExpulsionRecord& expulsion);
MetadataItem encode_record(const DeletionRecord& deletion);
MetadataItem encode_record(const ShardUpdate& update);
MetadataItem encode_record(const PolicyTable& table);

// Accepts untrusted input.
Record decode_record(const MetadataItem& item);
// Returns nullopt unless item is a readable node record.
std::optional<NodeRecord> decode_node_record(const MetadataItem& item);
// Returns kFirstClusterVersion if the value of kVersionKey is empty or unreadable.
ClusterVersion decode_cluster_version(const std::string& value);

// Identifies one value of a key in a file of a release before 0.5.0, which has no position in the record log.
struct RecordMark {
  std::string key;
  uint64_t rank = 0;  // Rises with each change of the record. 0 if the record is absent or unreadable.
  uint64_t value_hash = 0;
  Revision revision = 0;                 // 0 if unknown.
  std::vector<ShardMember> members;      // Of a shard record; empty if unknown.
  std::vector<WallTime> proposal_times;  // Release 0.4.0 stored those of the last epochs, ending with this one.

  // Returns the proposal time of this shard record or of its ancestor in epoch, if the record lists it.
  std::optional<WallTime> find_proposal_time(uint64_t epoch) const;
  // True if this is `earlier` or can have followed it.
  bool covers(const RecordMark& earlier) const;
  friend bool operator==(const RecordMark&, const RecordMark&) = default;
};

RecordMark get_record_mark(const MetadataItem& item);

// True if item has no lower revision than known, and covers it or is unreadable and so proves nothing.
bool is_plausible_successor(const MetadataItem& item, const RecordMark& known);

// Returns the message for an item in etcd that does not cover a mark which `witness` knows.
std::string describe_regression(const MetadataItem& item, const RecordMark& known, std::string_view witness);

}  // namespace coblob::protocol
