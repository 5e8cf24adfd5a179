#include "protocol/metadata_sync.h"

#include <absl/strings/numbers.h>

#include "protocol/placement.h"

namespace coblob::protocol {
namespace {

// apply_changes relies on the byte order of these: the cluster record comes before the shard records.
constexpr std::string_view kClusterKey = "cluster";
constexpr std::string_view kNodeKeyPrefix = "nodes/";
constexpr std::string_view kShardKeyPrefix = "shards/";

// The revision of an empty etcd, which no key has. A swap that expects it is a read that cannot be stale.
constexpr Revision kUnmatchableRevision = 1;

constexpr Duration kEtcdRetryDelay = 100ms;
constexpr Duration kReadDelayPerNode = 1ms;
constexpr size_t kAnnouncementTargetCount = 3;

template <typename Record>
std::string encode_record(const Record& record) {
  return static_cast<char>(kRecordFormatVersion) + encode_object(record);
}

std::string format_settings(const ClusterSettings& settings) {
  return absl::StrCat("shard count ", settings.shard_count, ", cache lease ", settings.cache_lease / 1ms,
                      " ms, ownership lease ", settings.ownership_lease / 1ms, " ms");
}

}  // namespace

MetadataSync::MetadataSync(Context& context, Router& router, uint64_t saved_cluster_id,
                           std::vector<NodeId> predecessors)
    : context_(context),
      router_(router),
      saved_cluster_id_(saved_cluster_id),
      own_record_{.id = context.config.id,
                  .name = context.config.name,
                  .address = context.config.address,
                  .failure_domain = context.config.failure_domain} {
  (saved_cluster_id != 0 ? own_record_.predecessors : unjoined_predecessors_) = std::move(predecessors);
  context.incarnations = NodeSet(own_record_.predecessors);
  context.incarnations.insert(own_record_.id);
}

template <typename Record>
std::optional<Record> MetadataSync::decode_record(const MetadataItem& item) {
  if (item.value.empty()) return std::nullopt;
  const int format_version = static_cast<uint8_t>(item.value.front());
  if (format_version < kOldestRecordFormatVersion || format_version > kRecordFormatVersion) {
    context_.failure_reason = absl::StrCat("etcd record '", item.key, "' has format version ", format_version,
                                           ", but this build reads versions ", int{kOldestRecordFormatVersion}, " to ",
                                           int{kRecordFormatVersion});
    return std::nullopt;
  }
  std::string fields = item.value.substr(1);
  if (std::is_same_v<Record, ShardRecord> && format_version == 1) fields += encode_object(std::vector<Succession>());
  std::optional<Record> record = decode_object<Record>(as_byte_span(fields));
  if (!record) context_.failure_reason = absl::StrCat("etcd record '", item.key, "' is malformed");
  return record;
}

void MetadataSync::run_timers() {
  if (context_.now >= delayed_read_time_) {
    delayed_read_time_ = kDistantFuture;
    if (context_.map.get_revision() < required_revision_) next_read_time_ = kDistantPast;
  }
  if (!is_swap_in_flight_ && context_.now >= next_swap_time_) {
    const size_t required_node_count = std::max<size_t>(context_.config.expected_node_count, kReplicaCount);
    if (saved_cluster_id_ != 0 && !is_saved_cluster_verified_) {
      verify_saved_cluster();
    } else if (!is_node_state_stored()) {
      store_own_record();
    } else if (context_.map.get_cluster_id() == 0 && context_.map.get_revision() >= required_revision_ &&
               context_.map.get_roster().size() >= required_node_count) {
      create_cluster();
    }
  }
  if (is_read_in_flight_) return;
  if (context_.now >= next_confirmation_time_) {
    next_confirmation_time_ = context_.now + kEtcdRetryDelay;
    if (context_.detector.needs_confirmation()) next_read_time_ = kDistantPast;
  }
  if (context_.now >= next_read_time_) read_changes();
}

void MetadataSync::record_peer_revision(NodeId peer, Revision revision) {
  if (revision <= context_.map.get_revision() || context_.now < next_request_time_) return;
  next_request_time_ = context_.now + context_.get_retry_timeout(1);
  router_.send_message(peer, MetadataRequest{context_.map.get_revision()});
}

void MetadataSync::handle_request(NodeId sender, const MetadataRequest& request) {
  MetadataReply reply{request.since_revision, {.revision = context_.map.get_revision()}};
  for (const auto& [key, item] : items_) {
    if (item.revision > request.since_revision) reply.changes.items.push_back(item);
  }
  router_.send_message(sender, std::move(reply));
}

void MetadataSync::handle_reply(MetadataReply reply) {
  next_request_time_ = kDistantPast;
  if (reply.since_revision <= context_.map.get_revision()) apply_changes(std::move(reply.changes));
}

void MetadataSync::swap_shard_record(ShardId shard, const ShardRecord& record,
                                     std::function<void(bool)> on_completion) {
  const MetadataItem proposal{std::string(kShardKeyPrefix) + std::to_string(shard), encode_record(record),
                              context_.map.get_update(shard).revision};
  context_.environment.swap_metadata(proposal, [this, value = proposal.value, on_completion = std::move(on_completion)](
                                                   const std::optional<MetadataItem>& item, Time now) {
    context_.now = now;
    if (item && item->revision != 0) {
      apply_shard_item(*item);
      request_delayed_read(item->revision);
    }
    on_completion(item && item->value == value);
  });
}

void MetadataSync::start_swap(MetadataItem proposal, void (MetadataSync::*handle_result)(const MetadataItem&)) {
  is_swap_in_flight_ = true;
  context_.environment.swap_metadata(std::move(proposal),
                                     [this, handle_result](const std::optional<MetadataItem>& item, Time now) {
                                       context_.now = now;
                                       is_swap_in_flight_ = false;
                                       if (item) return (this->*handle_result)(*item);
                                       next_swap_time_ = now + kEtcdRetryDelay;
                                     });
}

// Node IDs repeat across clusters, so registering foreign predecessors would declare running nodes ended.
void MetadataSync::verify_saved_cluster() {
  start_swap({.key = std::string(kClusterKey), .revision = kUnmatchableRevision}, &MetadataSync::check_saved_cluster);
}

void MetadataSync::check_saved_cluster(const MetadataItem& item) {
  const auto cluster = decode_record<ClusterRecord>(item);
  is_saved_cluster_verified_ = cluster && cluster->cluster_id == saved_cluster_id_;
  if (is_saved_cluster_verified_ || !context_.failure_reason.empty()) return;
  context_.failure_reason =
      absl::StrCat("the saved replicas belong to cluster ", saved_cluster_id_, ", but etcd holds ",
                   cluster ? absl::StrCat("cluster ", cluster->cluster_id) : "no cluster");
}

void MetadataSync::store_own_record() {
  start_swap({std::string(kNodeKeyPrefix) + own_record_.name, encode_record(own_record_), own_key_revision_},
             &MetadataSync::handle_stored_record);
}

void MetadataSync::handle_stored_record(const MetadataItem& item) {
  own_key_revision_ = item.revision;
  const auto record = decode_record<NodeRecord>(item);
  if (!record) return;
  check_name_conflict(*record);
  if (record->id != own_record_.id) return adopt_drained_predecessor(*record);
  stored_state_ = record->state;
  if (registration_revision_ == 0) registration_revision_ = item.revision;
  request_read(item.revision);
}

// A shard record can name a node that stopped before it learned of that. Its successor answers recoveries for it.
void MetadataSync::adopt_drained_predecessor(const NodeRecord& record) {
  const NodeSet unjoined_nodes(unjoined_predecessors_);
  NodeSet adopted_nodes = NodeSet(record.predecessors) & unjoined_nodes;
  if (record.state == NodeState::kStopped || unjoined_nodes.contains(record.id)) adopted_nodes.insert(record.id);
  for (const NodeId node : (adopted_nodes - context_.incarnations).to_vector())
    own_record_.predecessors.push_back(node);
  context_.incarnations |= adopted_nodes;
}

void MetadataSync::check_name_conflict(const NodeRecord& record) {
  if (record.name != own_record_.name || record.id <= own_record_.id) return;
  context_.failure_reason =
      absl::StrCat("a newer daemon at ", record.address, " has registered the node name '", record.name, "'");
}

void MetadataSync::create_cluster() {
  const ClusterSettings& settings = context_.config.cluster;
  const ClusterRecord cluster{context_.random() | 1, settings,
                              place_initial_members(context_.map, settings.shard_count)};
  start_swap({std::string(kClusterKey), encode_record(cluster), 0}, &MetadataSync::handle_stored_cluster);
}

// The map is now behind required_revision_, which prevents another create_cluster.
void MetadataSync::handle_stored_cluster(const MetadataItem& item) { request_read(item.revision); }

void MetadataSync::request_read(Revision revision) {
  required_revision_ = std::max(required_revision_, revision);
  next_read_time_ = kDistantPast;
}

// A read scans all records, and a failover has many writers. One of them reads first, and the others get its result by
// gossip before their own delays end.
void MetadataSync::request_delayed_read(Revision revision) {
  required_revision_ = std::max(required_revision_, revision);
  const Duration max_delay = kReadDelayPerNode * (1 + std::ssize(context_.map.get_sorted_roster()));
  delayed_read_time_ = std::min(delayed_read_time_, context_.now + Duration(context_.random() % max_delay.count()));
}

void MetadataSync::read_changes() {
  is_read_in_flight_ = true;
  next_read_time_ = kDistantFuture;
  const NodeSet refusals = context_.detector.get_unconfirmed_refusals();
  context_.environment.read_metadata(
      context_.map.get_revision(), [this, refusals](std::optional<MetadataChanges> changes, Time now) {
        context_.now = now;
        is_read_in_flight_ = false;
        const Revision previous_revision = context_.map.get_revision();
        if (changes) {
          apply_changes(std::move(*changes));
          context_.detector.confirm_refusals(refusals);
        }
        if (context_.has_joined && context_.map.get_revision() > previous_revision) announce_revision();
        const bool is_behind = context_.map.get_revision() < required_revision_;
        if (is_behind && context_.has_joined) request_delayed_read(required_revision_);
        next_read_time_ = std::min(next_read_time_,
                                   now + (is_behind && !context_.has_joined ? kEtcdRetryDelay : get_poll_interval()));
      });
}

void MetadataSync::apply_changes(MetadataChanges changes) {
  ClusterMap& map = context_.map;
  // The map's revision is that of its newest item, so that unrelated keys in etcd cause no gossip.
  Revision revision = map.get_revision();
  std::vector<NodeRecord> node_records;
  std::ranges::sort(changes.items, {}, &MetadataItem::key);
  for (const MetadataItem& item : changes.items) {
    if (item.revision <= map.get_revision()) continue;
    revision = std::max(revision, item.revision);
    items_[item.key] = item;
    if (item.key == kClusterKey) apply_cluster_item(item);
    if (item.key.starts_with(kShardKeyPrefix)) apply_shard_item(item);
    if (!item.key.starts_with(kNodeKeyPrefix)) continue;
    if (auto record = decode_record<NodeRecord>(item)) {
      check_name_conflict(*record);
      node_records.push_back(std::move(*record));
    }
  }
  map.apply_nodes(node_records);
  if (revision > map.get_revision()) map.set_revision(revision);

  if (registration_revision_ == 0 || revision < registration_revision_ || !context_.failure_reason.empty()) return;
  context_.has_joined = map.get_cluster_id() != 0;
}

void MetadataSync::apply_cluster_item(const MetadataItem& item) {
  const auto cluster = decode_record<ClusterRecord>(item);
  if (!cluster) return;
  if (cluster->settings != context_.config.cluster) {
    context_.failure_reason =
        absl::StrCat("the cluster was created with ", format_settings(cluster->settings),
                     ", but this node is configured with ", format_settings(context_.config.cluster));
  } else if (cluster->initial_members.size() != cluster->settings.shard_count * kReplicaCount) {
    context_.failure_reason = "the cluster record in etcd has a wrong number of shard members";
  } else {
    context_.map.apply_cluster(*cluster);
  }
}

void MetadataSync::apply_shard_item(const MetadataItem& item) {
  ShardId shard = 0;
  auto record = decode_record<ShardRecord>(item);
  if (record && absl::SimpleAtoi(item.key.substr(kShardKeyPrefix.size()), &shard)) {
    context_.map.apply_shard({shard, item.revision, std::move(*record)});
  }
}

// The best-ranked nodes are the roots of the lease trees, whose messages carry the revision to all others.
void MetadataSync::announce_revision() {
  std::vector<NodeId> targets;
  for (const NodeId node : context_.map.get_ranked_roster()) {
    if (node != context_.config.id && !context_.detector.has_exited(node)) targets.push_back(node);
    if (targets.size() == kAnnouncementTargetCount) break;
  }
  router_.multicast_message(targets, RevisionNotice{context_.map.get_revision()});
}

Duration MetadataSync::get_poll_interval() {
  const auto node_count =
      static_cast<int64_t>(std::max<size_t>(context_.map.get_sorted_roster().size(), kReplicaCount));
  const Duration mean = context_.has_joined ? 250ms * node_count : 100ms + 20ms * context_.config.expected_node_count;
  return mean / 2 + Duration(context_.random() % mean.count());
}

}  // namespace coblob::protocol
