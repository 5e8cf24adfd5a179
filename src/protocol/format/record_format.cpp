#include "protocol/format/record_format.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

#include <utility>

#include "base/codec.h"
#include "base/key_hash.h"

namespace coblob::protocol {
namespace {

constexpr std::string_view kNodeKeyPrefix = "nodes/";
constexpr std::string_view kRemovalKeyPrefix = "removals/";
constexpr std::string_view kExpulsionKeyPrefix = "expulsions/";
constexpr std::string_view kShardKeyPrefix = "shards/";

// A value is the format version and then one of these types, in the encoding of base/codec.h.

struct StoredCluster {
  uint64_t cluster_id = 0;
  uint32_t shard_count = 0;
  int64_t cache_lease_nanoseconds = 0;
  int64_t ownership_lease_nanoseconds = 0;
  std::vector<NodeId> initial_members;
};

// Keeps out the daemons that would change records without the record log. The members are packed, because the entry of
// the migration has the record twice and its previous value once, and etcd refuses a request of more than 1.5 MiB.
struct StoredPackedCluster {
  StoredCluster cluster;  // Its initial_members has each node once, in ascending order.
  // For each member, its index there: 7 bits in each byte, lowest first. The high bit is set if another byte follows.
  std::string member_indexes;
};

// This format never changes, so that each release can name the version of a cluster that it cannot join.
struct StoredClusterVersion {
  uint8_t cluster_version = 0;
};

struct StoredNode {
  NodeId id = kNoNode;
  std::string name;
  std::string address;
  std::string failure_domain;
  uint8_t state = 0;  // An index of kStoredStates.
  std::vector<NodeId> predecessors;
};

// Each with NodeRecord::is_restarting.
constexpr std::array kStoredStates = {
    std::pair(NodeState::kActive, false),  std::pair(NodeState::kDraining, false),
    std::pair(NodeState::kStopped, false), std::pair(NodeState::kStoppedWithSavedState, false),
    std::pair(NodeState::kDraining, true), std::pair(NodeState::kStoppedWithSavedState, true)};

struct StoredIncarnation {
  NodeId id = kNoNode;
  uint64_t token = 0;
};

// The record of an incarnation without a token stays a StoredNode, because a RecordMark needs it to keep its bytes.
struct StoredNodeWithToken {
  uint64_t token = 0;
  StoredNode node;
  std::vector<StoredIncarnation> ancestors;
};

// A record with NodeRecord::has_unused_file.
struct StoredNodeWithUnusedFile {
  StoredNodeWithToken node;
};

struct StoredNodeWithCrashes {
  StoredNodeWithToken node;
  bool has_unused_file = false;
  std::vector<NodeId> crashed_predecessors;
  uint8_t max_cluster_version = 0;
};

// A record with either flag, from cluster version 7 on.
struct StoredNodeWithVoteFlags {
  StoredNodeWithCrashes node;
  bool has_lost_votes = false;
  bool has_volatile_votes = false;
};

template <typename Node>
struct StoredRemoval {
  Node node;
  bool is_destroyed = false;
};

struct StoredExpulsion {
  std::string name;
  NodeId node = kNoNode;
  bool is_expelled = false;
  uint64_t change_count = 0;
};

struct StoredDeletion {
  NodeId last_node_id = kNoNode;
  uint64_t entry_count = 0;
  NodeId newest_node_id = kNoNode;
};

struct StoredPolicy {
  std::string prefix;
  uint64_t quota_bytes = 0;
  bool is_evictable = false;
};

struct StoredPolicies {
  uint64_t revision = 0;
  std::vector<StoredPolicy> policies;
};

struct StoredMember {
  NodeId node = kNoNode;
  Epoch join_epoch = kNoEpoch;
};

struct StoredMembership {
  Epoch first_epoch = kNoEpoch;
  std::vector<NodeId> nodes;
  bool is_fenced = false;
};

struct StoredSuccession {
  NodeId predecessor = kNoNode;
  NodeId successor = kNoNode;
};

struct StoredShard {
  Epoch epoch = kNoEpoch;
  Epoch term = kNoEpoch;
  Epoch membership_epoch = kNoEpoch;
  Epoch reset_epoch = kNoEpoch;
  std::vector<StoredMember> members;
  std::vector<StoredMembership> history;
  bool is_lost = false;
  std::vector<StoredSuccession> successions;
};

// Only a shard with an accepted loss has this format, because a RecordMark needs other records to keep their bytes.
struct StoredSalvagedShard {
  StoredShard shard;
  bool is_loss_accepted = false;
  std::vector<NodeId> salvage_sources;
};

// Only release 0.4.0 wrote this.
struct StoredShardWithTimes {
  StoredSalvagedShard shard;
  WallTime rebuild_time{};
  std::vector<WallTime> proposal_times;  // Not empty.
};

// Only a shard that was salvaged from a disk log has this format.
struct StoredRecoveredShard {
  StoredSalvagedShard shard;
  WallTime salvaged_write_time{};  // Not zero.
};

template <typename Stored>
constexpr uint8_t kStoredVersion = std::is_same_v<Stored, StoredSalvagedShard> ? 3 : kRecordFormatVersion;

template <>
constexpr uint8_t kStoredVersion<StoredCluster> = 3;

template <>
constexpr uint8_t kStoredVersion<StoredPackedCluster> = 4;

template <>
constexpr uint8_t kStoredVersion<StoredNodeWithToken> = 3;

template <>
constexpr uint8_t kStoredVersion<StoredNodeWithUnusedFile> = 4;

template <>
constexpr uint8_t kStoredVersion<StoredNodeWithCrashes> = 5;

template <>
constexpr uint8_t kStoredVersion<StoredNodeWithVoteFlags> = 6;

template <>
constexpr uint8_t kStoredVersion<StoredShardWithTimes> = 4;

template <>
constexpr uint8_t kStoredVersion<StoredRecoveredShard> = 5;

template <typename Node>
constexpr uint8_t kStoredVersion<StoredRemoval<Node>> = kStoredVersion<Node>;

// In version 2 of the cluster record, the lease durations that were then the defaults stand for today's defaults.
void upgrade_default_leases(StoredCluster& stored) {
  if (stored.cache_lease_nanoseconds == 500'000'000)
    stored.cache_lease_nanoseconds = ClusterSettings().cache_lease.count();
  if (stored.ownership_lease_nanoseconds == 350'000'000)
    stored.ownership_lease_nanoseconds = ClusterSettings().ownership_lease.count();
}

template <typename Stored>
MetadataItem make_item(std::string key, const Stored& stored, Revision revision = 0) {
  return {std::move(key), static_cast<char>(kStoredVersion<Stored>) + encode_object(stored), revision};
}

StoredNode to_stored(const NodeRecord& node) {
  const bool keeps_replicas = node.state == NodeState::kDraining || node.state == NodeState::kStoppedWithSavedState;
  const std::pair stored_state(node.state, node.is_restarting && keeps_replicas);
  const auto state = static_cast<uint8_t>(std::ranges::find(kStoredStates, stored_state) - kStoredStates.begin());
  return {node.id, node.name, node.address, node.failure_domain, state, node.predecessors};
}

std::optional<NodeRecord> from_stored(const StoredNode& node) {
  if (node.id == kNoNode || node.state >= kStoredStates.size()) return std::nullopt;
  NodeRecord record{node.id, node.name, node.address, node.failure_domain, {}, node.predecessors};
  std::tie(record.state, record.is_restarting) = kStoredStates[node.state];
  return record;
}

StoredNodeWithToken to_stored_with_token(const NodeRecord& node) {
  StoredNodeWithToken stored{node.token, to_stored(node)};
  for (const auto& [id, token] : node.ancestors) stored.ancestors.push_back({id, token});
  return stored;
}

std::optional<NodeRecord> from_stored(const StoredNodeWithToken& stored) {
  std::optional<NodeRecord> node = from_stored(stored.node);
  if (!node || stored.token == 0) return std::nullopt;
  node->token = stored.token;
  for (const auto& [id, token] : stored.ancestors) node->ancestors.push_back({id, token});
  return node;
}

std::optional<Record> convert_record(const StoredCluster& stored, const MetadataItem& /*item*/) {
  const std::vector<NodeId>& members = stored.initial_members;
  if (stored.cluster_id == 0 || members.empty() || members.size() != stored.shard_count * kReplicaCount) {
    return std::nullopt;
  }
  for (auto first = members.begin(); first != members.end(); first += kReplicaCount) {
    if (!ShardRecord().make_reset({first, first + kReplicaCount}).is_valid()) return std::nullopt;
  }
  const ClusterSettings settings{stored.shard_count, Duration(stored.cache_lease_nanoseconds),
                                 Duration(stored.ownership_lease_nanoseconds)};
  return ClusterRecord{stored.cluster_id, settings, members};
}

std::optional<Record> convert_record(const StoredPackedCluster& stored, const MetadataItem& item) {
  const std::vector<NodeId>& nodes = stored.cluster.initial_members;
  StoredCluster cluster = stored.cluster;
  cluster.initial_members.clear();
  uint64_t index = 0;
  int shift = 0;
  for (const char byte : stored.member_indexes) {
    index |= uint64_t{static_cast<uint8_t>(byte) & 0x7fU} << shift;
    shift += 7;
    if (index >= nodes.size() || shift > 35) return std::nullopt;
    if ((byte & 0x80) != 0) continue;
    cluster.initial_members.push_back(nodes[std::exchange(index, 0)]);
    shift = 0;
  }
  return shift == 0 ? convert_record(cluster, item) : std::nullopt;
}

std::optional<Record> convert_record(const StoredClusterVersion& stored, const MetadataItem& /*item*/) {
  if (stored.cluster_version < kFirstClusterVersion) return std::nullopt;
  return VersionRecord{stored.cluster_version};
}

std::optional<Record> convert_record(const StoredNode& stored, const MetadataItem& item) {
  if (item.key != get_node_key(stored.name)) return std::nullopt;
  return from_stored(stored);
}

std::optional<Record> convert_record(const StoredNodeWithToken& stored, const MetadataItem& item) {
  if (item.key != get_node_key(stored.node.name)) return std::nullopt;
  return from_stored(stored);
}

std::optional<Record> convert_record(const StoredNodeWithUnusedFile& stored, const MetadataItem& item) {
  std::optional<Record> record = convert_record(stored.node, item);
  if (record) std::get<NodeRecord>(*record).has_unused_file = true;
  return record;
}

StoredNodeWithCrashes to_stored_with_crashes(const NodeRecord& node) {
  return {to_stored_with_token(node), node.has_unused_file, node.crashed_predecessors, node.max_cluster_version};
}

std::optional<NodeRecord> from_stored(const StoredNodeWithCrashes& stored) {
  std::optional<NodeRecord> node = from_stored(stored.node);
  if (!node || stored.max_cluster_version < kFirstClusterVersion) return std::nullopt;
  node->max_cluster_version = stored.max_cluster_version;
  node->has_unused_file = stored.has_unused_file;
  node->crashed_predecessors = stored.crashed_predecessors;
  return node;
}

std::optional<Record> convert_record(const StoredNodeWithCrashes& stored, const MetadataItem& item) {
  if (item.key != get_node_key(stored.node.node.name)) return std::nullopt;
  return from_stored(stored);
}

std::optional<Record> convert_record(const StoredNodeWithVoteFlags& stored, const MetadataItem& item) {
  std::optional<Record> record = convert_record(stored.node, item);
  if (!record) return std::nullopt;
  std::get<NodeRecord>(*record).has_lost_votes = stored.has_lost_votes;
  std::get<NodeRecord>(*record).has_volatile_votes = stored.has_volatile_votes;
  return record;
}

template <typename Node>
std::optional<Record> convert_record(const StoredRemoval<Node>& stored, const MetadataItem& item) {
  const std::optional<NodeRecord> node = from_stored(stored.node);
  if (!node || item.key != get_removal_key(node->id)) return std::nullopt;
  return RemovalRecord{*node, stored.is_destroyed};
}

std::optional<Record> convert_record(const StoredExpulsion& stored, const MetadataItem& item) {
  if (stored.node == kNoNode || item.key != get_expulsion_key(stored.name)) return std::nullopt;
  return ExpulsionRecord{stored.name, stored.node, stored.is_expelled, stored.change_count};
}

std::optional<Record> convert_record(const StoredDeletion& stored, const MetadataItem& /*item*/) {
  return DeletionRecord{stored.last_node_id, stored.entry_count, stored.newest_node_id};
}

std::optional<Record> convert_record(const StoredPolicies& stored, const MetadataItem& /*item*/) {
  std::vector<PrefixPolicy> policies;
  policies.reserve(stored.policies.size());
  for (const auto& [prefix, quota_bytes, is_evictable] : stored.policies)
    policies.push_back({prefix, {quota_bytes, is_evictable}});
  return stored.revision != 0 ? PolicyTable::create_table(stored.revision, std::move(policies)) : std::nullopt;
}

std::optional<Record> convert_record(const StoredShard& stored, const MetadataItem& item) {
  ShardRecord record{stored.epoch, stored.term, stored.membership_epoch, stored.reset_epoch};
  record.is_lost = stored.is_lost;
  for (const auto& [node, join_epoch] : stored.members) record.members.push_back({node, join_epoch});
  for (const auto& [epoch, nodes, is_fenced] : stored.history) record.history.push_back({epoch, nodes, is_fenced});
  for (const auto& [predecessor, successor] : stored.successions)
    record.successions.push_back({predecessor, successor});
  const std::optional<ShardId> shard = parse_shard_key(item.key);
  if (!shard || !record.is_valid()) return std::nullopt;
  return ShardUpdate{*shard, item.revision, std::move(record)};
}

std::optional<Record> convert_record(const StoredSalvagedShard& stored, const MetadataItem& item) {
  std::optional<Record> update = convert_record(stored.shard, item);
  if (!update || (!stored.is_loss_accepted && stored.salvage_sources.empty())) return std::nullopt;
  ShardRecord& record = std::get<ShardUpdate>(*update).record;
  record.is_loss_accepted = stored.is_loss_accepted;
  record.salvage_sources = stored.salvage_sources;
  return update;
}

std::optional<Record> convert_record(const StoredRecoveredShard& stored, const MetadataItem& item) {
  std::optional<Record> update = convert_record(stored.shard, item);
  if (!update || stored.salvaged_write_time == WallTime::zero()) return std::nullopt;
  std::get<ShardUpdate>(*update).record.salvaged_write_time = stored.salvaged_write_time;
  return update;
}

std::optional<Record> convert_record(const StoredShardWithTimes& stored, const MetadataItem& item) {
  std::optional<Record> update = convert_record(stored.shard.shard, item);
  if (!update || stored.proposal_times.empty()) return std::nullopt;
  ShardRecord& record = std::get<ShardUpdate>(*update).record;
  record.is_loss_accepted = stored.shard.is_loss_accepted;
  record.salvage_sources = stored.shard.salvage_sources;
  return stored.proposal_times.size() <= record.epoch ? update : std::nullopt;
}

std::string quote_key(const std::string& key) { return absl::StrCat("'", absl::CHexEscape(key), "'"); }

template <typename Stored>
Record decode_stored_record(const MetadataItem& item) {
  const std::string subject = "etcd record " + quote_key(item.key);
  if (item.value.empty()) return UnreadableRecord{subject + " is empty", true};
  const int version = static_cast<uint8_t>(item.value.front());
  if (version < kRecordFormatVersion || version > kStoredVersion<Stored>) {
    return UnreadableRecord{absl::StrCat(subject, " has format version ", version, ", but this build reads version ",
                                         int{kStoredVersion<Stored>}),
                            version < kRecordFormatVersion};
  }
  std::optional<Stored> stored = decode_object<Stored>(as_byte_span(item.value).subspan(1));
  if constexpr (std::is_same_v<Stored, StoredCluster>) {
    if (stored && version == kRecordFormatVersion) upgrade_default_leases(*stored);
  }
  std::optional<Record> record = stored ? convert_record(*stored, item) : std::nullopt;
  return record ? std::move(*record) : UnreadableRecord{subject + " is malformed", true};
}

template <typename Stored, typename... NewerStored>
Record decode_either_version(const MetadataItem& item) {
  if constexpr (sizeof...(NewerStored) != 0) {
    if (!item.value.empty() && static_cast<uint8_t>(item.value.front()) > kStoredVersion<Stored>)
      return decode_either_version<NewerStored...>(item);
  }
  return decode_stored_record<Stored>(item);
}

std::optional<std::string> strip_key_prefix(const std::string& key, std::string_view prefix) {
  return key.starts_with(prefix) ? std::optional(key.substr(prefix.size())) : std::nullopt;
}

template <typename Id>
std::optional<Id> parse_numbered_key(const std::string& key, std::string_view prefix) {
  uint32_t number = 0;
  const std::optional<std::string> text = strip_key_prefix(key, prefix);
  return text && absl::SimpleAtoi(*text, &number) && *text == absl::StrCat(number) ? std::optional(Id{number})
                                                                                   : std::nullopt;
}

uint64_t get_rank(const Record& record) {
  if (const auto* update = std::get_if<ShardUpdate>(&record)) return update->record.epoch;
  if (const auto* node = std::get_if<NodeRecord>(&record))
    return node->id * kStoredStates.size() + to_stored(*node).state;
  if (const auto* removal = std::get_if<RemovalRecord>(&record)) return removal->is_destroyed ? 2 : 1;
  return std::holds_alternative<ClusterRecord>(record) ? 1 : 0;
}

}  // namespace

std::string get_node_key(const std::string& name) { return std::string(kNodeKeyPrefix) + name; }

std::string get_removal_key(NodeId node) { return absl::StrCat(std::string(kRemovalKeyPrefix), node); }

std::string get_expulsion_key(const std::string& name) { return std::string(kExpulsionKeyPrefix) + name; }

std::string get_shard_key(ShardId shard) { return absl::StrCat(std::string(kShardKeyPrefix), shard); }

std::optional<std::string> parse_node_key(const std::string& key) { return strip_key_prefix(key, kNodeKeyPrefix); }

std::optional<NodeId> parse_removal_key(const std::string& key) {
  return parse_numbered_key<NodeId>(key, kRemovalKeyPrefix);
}

std::optional<ShardId> parse_shard_key(const std::string& key) {
  return parse_numbered_key<ShardId>(key, kShardKeyPrefix);
}

bool is_record_key(const std::string& key) {
  return key == kClusterKey || key == kVersionKey || key == kPoliciesKey || key == kDeletionKey ||
         key.starts_with(kNodeKeyPrefix) || key.starts_with(kRemovalKeyPrefix) ||
         key.starts_with(kExpulsionKeyPrefix) || key.starts_with(kShardKeyPrefix);
}

MetadataItem encode_record(const ClusterRecord& cluster) {
  const ClusterSettings& settings = cluster.settings;
  StoredPackedCluster stored{{cluster.cluster_id, settings.shard_count, settings.cache_lease.count(),
                              settings.ownership_lease.count(), NodeSet(cluster.initial_members).to_vector()}};
  const std::vector<NodeId>& nodes = stored.cluster.initial_members;
  for (const NodeId member : cluster.initial_members) {
    auto index = static_cast<size_t>(std::ranges::lower_bound(nodes, member) - nodes.begin());
    for (; index >= 0x80; index >>= 7) stored.member_indexes += static_cast<char>(index | 0x80);
    stored.member_indexes += static_cast<char>(index);
  }
  return make_item(std::string(kClusterKey), stored);
}

MetadataItem encode_record(const VersionRecord& version) {
  return make_item(kVersionKey, StoredClusterVersion{version.cluster_version});
}

MetadataItem encode_record(const NodeRecord& node) {
  const std::string key = get_node_key(node.name);
  if (node.has_lost_votes || node.has_volatile_votes)
    return make_item(
        key, StoredNodeWithVoteFlags{to_stored_with_crashes(node), node.has_lost_votes, node.has_volatile_votes});
  if (!node.crashed_predecessors.empty() || node.max_cluster_version != kFirstClusterVersion)
    return make_item(key, to_stored_with_crashes(node));
  if (node.has_unused_file) return make_item(key, StoredNodeWithUnusedFile{to_stored_with_token(node)});
  return node.token == 0 ? make_item(key, to_stored(node)) : make_item(key, to_stored_with_token(node));
}

MetadataItem encode_record(const ExpulsionRecord& expulsion) {
  return make_item(get_expulsion_key(expulsion.name),
                   StoredExpulsion{expulsion.name, expulsion.node, expulsion.is_expelled, expulsion.change_count});
}

MetadataItem encode_record(const DeletionRecord& deletion) {
  return make_item(std::string(kDeletionKey),
                   StoredDeletion{deletion.last_node_id, deletion.entry_count, deletion.newest_node_id});
}

MetadataItem encode_record(const PolicyTable& table) {
  StoredPolicies stored{table.get_revision()};
  for (const auto& [prefix, policy] : table.get_policies())
    stored.policies.push_back({prefix, policy.quota_bytes, policy.is_evictable});
  return make_item(std::string(kPoliciesKey), stored);
}

MetadataItem encode_record(const RemovalRecord& removal) {
  const auto& [node, is_destroyed] = removal;
  const std::string key = get_removal_key(node.id);
  if (!node.crashed_predecessors.empty())
    return make_item(key, StoredRemoval<StoredNodeWithCrashes>{to_stored_with_crashes(node), is_destroyed});
  if (node.token == 0) return make_item(key, StoredRemoval<StoredNode>{to_stored(node), is_destroyed});
  return make_item(key, StoredRemoval<StoredNodeWithToken>{to_stored_with_token(node), is_destroyed});
}

MetadataItem encode_record(const ShardUpdate& update) {
  const ShardRecord& record = update.record;
  StoredShard stored{record.epoch, record.term, record.membership_epoch, record.reset_epoch};
  stored.is_lost = record.is_lost;
  for (const auto& [node, join_epoch] : record.members) stored.members.push_back({node, join_epoch});
  for (const auto& [epoch, nodes, is_fenced] : record.history) stored.history.push_back({epoch, nodes, is_fenced});
  for (const auto& [predecessor, successor] : record.successions)
    stored.successions.push_back({predecessor, successor});
  const std::string key = get_shard_key(update.shard);
  const StoredSalvagedShard salvaged{stored, record.is_loss_accepted, record.salvage_sources};
  if (!record.is_loss_accepted && record.salvage_sources.empty()) return make_item(key, stored, update.revision);
  if (record.salvaged_write_time == WallTime::zero()) return make_item(key, salvaged, update.revision);
  return make_item(key, StoredRecoveredShard{salvaged, record.salvaged_write_time}, update.revision);
}

Record decode_record(const MetadataItem& item) {
  if (item.key == kClusterKey) return decode_either_version<StoredCluster, StoredPackedCluster>(item);
  if (item.key == kVersionKey) return decode_stored_record<StoredClusterVersion>(item);
  if (item.key.starts_with(kNodeKeyPrefix))
    return decode_either_version<StoredNode, StoredNodeWithToken, StoredNodeWithUnusedFile, StoredNodeWithCrashes,
                                 StoredNodeWithVoteFlags>(item);
  if (item.key.starts_with(kRemovalKeyPrefix))
    return decode_either_version<StoredRemoval<StoredNode>, StoredRemoval<StoredNodeWithToken>,
                                 StoredRemoval<StoredNodeWithCrashes>>(item);
  if (item.key == kPoliciesKey) return decode_stored_record<StoredPolicies>(item);
  if (item.key.starts_with(kExpulsionKeyPrefix)) return decode_stored_record<StoredExpulsion>(item);
  if (item.key == kDeletionKey) return decode_stored_record<StoredDeletion>(item);
  if (item.key.starts_with(kShardKeyPrefix))
    return decode_either_version<StoredShard, StoredSalvagedShard, StoredShardWithTimes, StoredRecoveredShard>(item);
  return UnknownRecord();
}

std::optional<NodeRecord> decode_node_record(const MetadataItem& item) {
  if (!item.key.starts_with(kNodeKeyPrefix)) return std::nullopt;
  Record record = decode_record(item);
  auto* node = std::get_if<NodeRecord>(&record);
  return node != nullptr ? std::optional(std::move(*node)) : std::nullopt;
}

ClusterVersion decode_cluster_version(const std::string& value) {
  if (value.empty()) return kFirstClusterVersion;
  const Record record = decode_record({kVersionKey, value});
  const auto* version = std::get_if<VersionRecord>(&record);
  return version != nullptr ? version->cluster_version : kFirstClusterVersion;
}

RecordMark get_record_mark(const MetadataItem& item) {
  const Record record = decode_record(item);
  // A restore stores the cluster record in the current format, which changes its bytes.
  const auto* cluster = std::get_if<ClusterRecord>(&record);
  RecordMark mark{item.key, get_rank(record), cluster != nullptr ? cluster->cluster_id : hash_key(item.value),
                  item.revision};
  if (const auto* update = std::get_if<ShardUpdate>(&record)) {
    mark.members = update->record.members;
    if (item.value.front() == kStoredVersion<StoredShardWithTimes>)
      mark.proposal_times = decode_object<StoredShardWithTimes>(as_byte_span(item.value).subspan(1))->proposal_times;
  }
  return mark;
}

std::optional<WallTime> RecordMark::find_proposal_time(uint64_t epoch) const {
  if (epoch == rank && proposal_times.empty()) return WallTime();
  if (epoch > rank || rank - epoch >= proposal_times.size()) return std::nullopt;
  return proposal_times[proposal_times.size() - 1 - (rank - epoch)];
}

// A member is in each record from its join epoch on, which another branch can contradict after any number of epochs.
bool RecordMark::covers(const RecordMark& earlier) const {
  if (rank <= earlier.rank) return earlier.rank == 0 || (rank == earlier.rank && value_hash == earlier.value_hash);
  if (earlier.members.empty()) return true;
  if (const std::optional<WallTime> time = find_proposal_time(earlier.rank);
      time && time != earlier.find_proposal_time(earlier.rank))
    return false;
  return std::ranges::all_of(members, [&](const ShardMember& member) {
    return member.join_epoch > earlier.rank || std::ranges::count(earlier.members, member) != 0;
  });
}

bool is_plausible_successor(const MetadataItem& item, const RecordMark& known) {
  const RecordMark mark = get_record_mark(item);
  return item.revision >= known.revision && (mark.covers(known) || (mark.rank == 0 && item.revision != 0));
}

std::string describe_regression(const MetadataItem& item, const RecordMark& known, std::string_view witness) {
  const RecordMark stored = get_record_mark(item);
  std::string finding = stored.rank < known.rank ? "is older than" : "differs from";
  if (item.revision == 0) finding = "is missing, unlike";
  if (known.key.starts_with(kShardKeyPrefix) && item.revision != 0) {
    finding = absl::StrCat("has epoch ", stored.rank, " and ", finding, " epoch ", known.rank, ",");
  }
  return absl::StrCat("etcd was restored from an older state or has lost data: record ", quote_key(known.key), " ",
                      finding, " the one that ", std::string(witness),
                      " knows. Put the current etcd data back, or run `coblob repair-etcd`");
}

}  // namespace coblob::protocol
