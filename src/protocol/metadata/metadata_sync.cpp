#include "protocol/metadata/metadata_sync.h"

#include <algorithm>

#include "protocol/metadata/greeting.h"

namespace coblob::protocol {
namespace {

constexpr Duration kReadDelayPerNode = 1ms;
constexpr size_t kAnnouncementTargetCount = 3;
// As MetadataReply::since_revision: the message has only a greeting, and the receiver answers with its own.
constexpr Revision kGreetingRequestRevision = kMaxRevision;

std::string format_settings(const ClusterSettings& settings) {
  return absl::StrCat("shard count ", settings.shard_count, ", cache lease ", settings.cache_lease / 1ms,
                      " ms, ownership lease ", settings.ownership_lease / 1ms, " ms");
}

}  // namespace

std::string find_settings_mismatch(const ClusterRecord& cluster, const ClusterSettings& own_settings) {
  if (cluster.settings == own_settings) return "";
  return absl::StrCat("the cluster was created with ", format_settings(cluster.settings),
                      ", but this node is configured with ", format_settings(own_settings));
}

std::string describe_newer_daemon(const NodeRecord& node) {
  return absl::StrCat("a newer daemon at ", node.address, " has registered the node name '", node.name, "'");
}

void MetadataSync::start_sync(MetadataChanges snapshot, const MetadataItem& own_item) {
  registration_ = get_record_mark(own_item);
  required_revision_ = own_item.revision;
  apply_changes(std::move(snapshot));
  newest_mark_ = registration_;
  next_read_time_ = kDistantPast;
}

void MetadataSync::run_timers() {
  if (context_.has_etcd_regressed) {
    if (context_.has_joined && context_.now >= next_comparison_time_) {
      next_comparison_time_ = context_.now + get_poll_interval();
      regression_.compare_branches(export_records());
    }
    return regression_.run_timers();
  }
  if (context_.now >= delayed_read_time_) {
    delayed_read_time_ = kDistantFuture;
    if (!is_current()) next_read_time_ = kDistantPast;
  }
  if (context_.has_joined && context_.now >= next_missed_record_request_time_) request_missed_record();
  if (is_read_in_flight_ || registration_.revision == 0) return;
  if (context_.now >= next_isolation_check_time_) {
    next_isolation_check_time_ = context_.now + kIoRetryDelay;
    // Peers ignore a node that has been removed, so only etcd can tell it.
    if (context_.has_joined &&
        2 * context_.detector.get_responsive_nodes().size() <= context_.detector.get_expected_nodes().size()) {
      // In an overload all nodes are in this state, so the interval grows with their number.
      const Duration interval = 2 * context_.detector.get_responsiveness_timeout() + get_poll_interval() / 8;
      next_read_time_ = std::min(next_read_time_, context_.now + interval);
    }
  }
  if (context_.now >= next_read_time_) read_changes();
}

// A running owner of the known record would redirect this node.
void MetadataSync::request_missed_record() {
  const ClusterMap& map = context_.map;
  for (const ShardId shard : context_.holders.get_unreadable_shards()) {
    if (context_.detector.is_responsive(map.get_record(shard).get_owner())) continue;
    std::vector<NodeId> peers = context_.detector.get_responsive_nodes().to_vector();
    std::erase(peers, context_.config.id);
    if (peers.empty()) return;
    next_missed_record_request_time_ = context_.now + get_poll_interval();
    router_.send_message(peers[random_() % peers.size()], MetadataRequest{});
    return;
  }
}

// A connection can outlast a partition, and then has no handshake after a fork. The revisions of two branches can be
// equal, but at most one branch can use etcd. peer has just sent a message, so the greeting and its ages arrive
// promptly.
void MetadataSync::start_greeting_exchange(NodeId peer) {
  if (!context_.has_joined || !lacks_etcd(context_) || peer == context_.config.id) return;
  if (context_.now >= next_greeting_round_time_) {
    next_greeting_round_time_ = context_.now + get_mean_poll_interval();
    greeted_peers_ = {};
  }
  if (greeted_peers_.contains(peer)) return;
  greeted_peers_.insert(peer);
  send_greeting(peer, /*requests_answer=*/true);
}

void MetadataSync::send_greeting(NodeId peer, bool requests_answer) {
  router_.send_urgent_message(peer, MetadataReply{.since_revision = requests_answer ? kGreetingRequestRevision : 0,
                                                  .greeting = encode_object(make_greeting(context_, *this))});
}

void MetadataSync::record_peer_revision(NodeId peer, Revision revision) {
  start_greeting_exchange(peer);
  if (revision <= context_.map.get_revision() || context_.now < next_request_time_ || registration_.revision == 0 ||
      context_.has_etcd_regressed) {
    return;
  }
  next_request_time_ = context_.now + context_.get_retry_timeout(1);
  // The reply must cover this node's last revision too. The later records of another branch need not contradict any
  // known record, but that branch lacks the newest one.
  router_.send_message(peer, MetadataRequest{std::max<Revision>(context_.map.get_revision(), 1) - 1});
}

bool MetadataSync::contradicts_newest_item(const MetadataReply& reply) const {
  if (newest_mark_.revision <= reply.since_revision || newest_mark_.revision > reply.changes.revision) return false;
  return std::ranges::none_of(reply.changes.items, [this](const MetadataItem& item) {
    return item.key == newest_mark_.key && is_plausible_successor(item, newest_mark_);
  });
}

void MetadataSync::handle_request(NodeId sender, const MetadataRequest& request) {
  MetadataReply reply{request.since_revision, {.revision = context_.map.get_revision()}};
  for (const auto* items : {&items_, &unreadable_items_}) {
    for (const auto& [key, item] : *items) {
      if (item.revision > reply.since_revision && item.revision <= reply.changes.revision)
        reply.changes.items.push_back(item);
    }
  }
  if (context_.has_etcd_regressed) reply.regressed_mark = regression_.get_lost_mark();
  if (lacks_etcd(context_)) reply.greeting = encode_object(make_greeting(context_, *this));
  router_.send_message(sender, std::move(reply));
}

void MetadataSync::handle_reply(MetadataReply reply) {
  if (registration_.revision == 0) return;
  bool is_sender_rejected = false;
  if (const std::optional<Greeting> greeting = decode_object<Greeting>(as_byte_span(reply.greeting))) {
    is_sender_rejected = !check_greeting(context_, *this, greeting->node_id, as_byte_span(reply.greeting)).empty();
    const bool needs_answer =
        reply.since_revision == kGreetingRequestRevision || arbiter_.is_forked_mark(greeting->branch.shard_mark);
    if (needs_answer && context_.failure_reason.empty())
      return send_greeting(greeting->node_id, /*requests_answer=*/false);
  }
  // A rejected sender can be the current node, whose lost record keeps this one from changing a restored etcd.
  if (reply.regressed_mark && !regression_.is_verified(*reply.regressed_mark))
    regression_.verify_mark(*reply.regressed_mark);
  if (is_sender_rejected) return;
  if (!reply.regressed_mark) next_request_time_ = kDistantPast;
  for (const MetadataItem& item : reply.changes.items) {
    if (!context_.has_joined || !unreadable_items_.contains(item.key)) continue;
    const Record record = decode_record(item);
    if (const auto* update = std::get_if<ShardUpdate>(&record)) context_.map.apply_shard(*update);
  }
  if (contradicts_newest_item(reply)) return regression_.verify_mark(newest_mark_);
  if (reply.since_revision <= context_.map.get_revision()) apply_changes(std::move(reply.changes));
  // A node joins only after its own read, because its peers may know an etcd that has since lost its data.
  if (!context_.has_joined && context_.map.get_cluster_id() != 0) next_read_time_ = kDistantPast;
}

void MetadataSync::swap_record(MetadataItem proposal, SwapCallback callback) {
  const MetadataItem known_item = get_known_item(proposal.key);
  const RecordMark known = get_record_mark(known_item);
  const RecordMark witness = std::ranges::max(get_witness(), newest_swap_result_, {}, &RecordMark::revision);
  MetadataGuard guard = make_swap_guard(witness);
  if (!known.proposal_times.empty()) guard.replaced_value = known_item.value;
  context_.environment.swap_metadata(
      std::move(proposal), guard,
      [this, known, witness, callback = std::move(callback)](std::optional<SwapResult> result, Time now) {
        context_.now = now;
        std::optional<MetadataItem> item;
        if (result && !result->has_passed_guard) {
          // A stopped node no longer reads, but must still replace its damaged record.
          if (result->history == context_.config.history && result->item.key == registration_.key &&
              result->item.revision != 0)
            accept_item(result->item);
          handle_failed_guard(witness);
        } else if (result && regression_.check_transaction_result(*result, known) && !needs_full_read_) {
          item = std::move(result->item);
        }
        if (item && item->revision != 0) {
          if (item->revision > newest_swap_result_.revision) newest_swap_result_ = get_record_mark(*item);
          const std::optional<Record> record = accept_item(*item);
          if (const auto* update = record ? std::get_if<ShardUpdate>(&*record) : nullptr)
            context_.map.apply_shard(*update);
          request_delayed_read(item->revision);
        }
        callback(item);
      });
}

// Another branch of a restored etcd can have a later revision of the witness, but not this node's token.
MetadataGuard MetadataSync::make_swap_guard(const RecordMark& witness) const {
  MetadataGuard guard = make_guard(context_, witness);
  if (unreadable_items_.contains(registration_.key)) return guard;
  guard.registration_key = registration_.key;
  guard.registration_prefix = encode_node_record_prefix(get_incarnation_token(context_.config));
  return guard;
}

// etcd has lost a record, or a read will show that this node's record was replaced or damaged.
void MetadataSync::handle_failed_guard(const RecordMark& witness) {
  regression_.verify_mark(regression_.is_verified(witness) ? registration_ : witness);
  next_read_time_ = kDistantPast;
}

void MetadataSync::swap_shard_record(ShardId shard, const ShardRecord& record,
                                     std::function<void(bool)> on_completion) {
  ShardUpdate update{shard, context_.map.get_update(shard).revision, record};
  std::vector<WallTime>& times = update.record.proposal_times;
  if (!times.empty()) times.back() = context_.environment.read_wall_clock();
  swap_record(encode_record(update),
              [record, on_completion = std::move(on_completion)](const std::optional<MetadataItem>& item) {
                const Record stored = decode_record(item.value_or(MetadataItem()));
                const auto* update = std::get_if<ShardUpdate>(&stored);
                on_completion(update != nullptr && is_same_proposal(update->record, record));
              });
}

Revision MetadataSync::get_key_revision(const std::string& key) const {
  const auto unreadable = unreadable_items_.find(key);
  return unreadable != unreadable_items_.end() ? unreadable->second.revision : get_known_item(key).revision;
}

std::vector<MetadataItem> MetadataSync::export_records() const {
  std::map<std::string, MetadataItem> items = items_;
  for (const ShardUpdate& update : context_.map.get_shards()) {
    if (update.record.epoch > 1) items[get_shard_key(update.shard)] = encode_record(update);
  }
  std::vector<MetadataItem> records;
  records.reserve(items.size());
  for (auto& [key, item] : items) records.push_back(std::move(item));
  return records;
}

bool MetadataSync::contradicts_mark(const RecordMark& mark) const {
  // Each handshake in a new cluster names the cluster record, whose decoding takes O(shards).
  if (mark.key == kClusterKey && mark == newest_mark_) return false;
  return mark.revision <= context_.map.get_revision() && !unreadable_items_.contains(mark.key) &&
         !is_plausible_successor(get_known_item(mark.key), mark);
}

void MetadataSync::record_shard_change(ShardId shard) {
  arbiter_.record_shard_epoch(shard, context_.map.get_record(shard).epoch);
  if (context_.has_joined && context_.map.get_update(shard).revision > arbiter_.get_shard_mark().revision)
    arbiter_.record_shard_mark(get_record_mark(get_known_item(get_shard_key(shard))));
}

std::string MetadataSync::describe_problem() const {
  if (context_.has_etcd_regressed) return regression_.get_cause();
  if (unreadable_items_.empty()) return "";
  return std::get<UnreadableRecord>(decode_record(unreadable_items_.begin()->second)).cause;
}

MetadataItem MetadataSync::get_known_item(const std::string& key) const {
  const std::optional<ShardId> shard = parse_shard_key(key);
  if (shard && *shard < context_.map.get_shards().size() && context_.map.get_record(*shard).epoch > 1) {
    return encode_record(context_.map.get_update(*shard));
  }
  const auto found = items_.find(key);
  return found != items_.end() ? found->second : MetadataItem{key};
}

void MetadataSync::read_changes() {
  is_read_in_flight_ = true;
  next_read_time_ = kDistantFuture;
  const RecordMark witness = get_witness();
  const bool knew_cluster = context_.map.get_cluster_id() != 0;
  MetadataGuard guard = make_guard(context_, witness);
  guard.registration_key = registration_.key;
  context_.environment.read_metadata(
      needs_full_read_ ? 0 : context_.map.get_revision(), guard,
      [this, witness, knew_cluster, is_full_read = needs_full_read_](std::optional<MetadataChanges> changes, Time now) {
        context_.now = now;
        is_read_in_flight_ = false;
        context_.etcd_read_time = now;
        context_.has_etcd_read_failed = !changes;
        if (!changes) arbiter_.record_failed_read();
        if (changes && !context_.has_etcd_regressed)
          handle_changes(std::move(*changes), witness, knew_cluster, is_full_read);
        if (!is_current() && context_.has_joined) request_delayed_read(required_revision_);
        const bool is_joining = !context_.has_joined && (!is_current() || context_.map.get_cluster_id() != 0);
        next_read_time_ = std::min(next_read_time_, now + (is_joining ? kIoRetryDelay : get_poll_interval()));
      });
}

void MetadataSync::handle_changes(MetadataChanges changes, const RecordMark& witness, bool knew_cluster,
                                  bool is_full_read) {
  if (changes.history != context_.config.history || !is_plausible_successor(changes.find_item(witness.key), witness)) {
    return regression_.verify_mark(witness);
  }
  if (changes.registration && !is_in_own_lineage(context_, *changes.registration))
    return regression_.verify_mark(registration_);
  if (needs_full_read_ && (!is_full_read || !verify_known_records(changes.items))) return;
  const bool has_read_cluster = std::ranges::count(changes.items, kClusterKey, &MetadataItem::key) != 0;
  const Revision previous_revision = context_.map.get_revision();
  const std::optional<uint64_t> key_count = changes.revision >= previous_revision ? changes.key_count : std::nullopt;
  if (!apply_changes(std::move(changes))) return;
  arbiter_.record_applied_read(2 * get_mean_poll_interval());
  needs_full_read_ = key_count && *key_count < items_.size();
  if (needs_full_read_ && !is_full_read) next_read_time_ = kDistantPast;
  if ((knew_cluster || has_read_cluster) && context_.map.get_revision() >= registration_.revision &&
      context_.failure_reason.empty()) {
    context_.has_joined = true;
  }
  if (context_.has_joined && context_.map.get_revision() > previous_revision) announce_revision();
}

bool MetadataSync::verify_known_records(std::vector<MetadataItem> items) {
  std::ranges::sort(items, {}, &MetadataItem::key);
  for (auto entry = items_.begin(); entry != items_.end();) {
    const MetadataItem& known = entry->second;
    const auto item = std::ranges::lower_bound(items, known.key, {}, &MetadataItem::key);
    const bool is_present = item != items.end() && item->key == known.key;
    if (std::holds_alternative<UnknownRecord>(decode_record(known))) {
      entry = is_present ? std::next(entry) : items_.erase(entry);
    } else if (is_present && regression_.is_successor(*item, get_record_mark(known))) {
      ++entry;
    } else {
      regression_.verify_mark(get_record_mark(known));
      return false;
    }
  }
  regression_.record_full_read();
  return true;
}

// A read scans all records, and a failover has many writers. One of them reads first, and the others get its result by
// gossip before their own delays end.
void MetadataSync::request_delayed_read(Revision revision) {
  required_revision_ = std::max(required_revision_, revision);
  const Duration max_delay = kReadDelayPerNode * (1 + static_cast<int64_t>(context_.map.get_node_count()));
  delayed_read_time_ = std::min(delayed_read_time_, context_.now + Duration(random_() % max_delay.count()));
}

Duration MetadataSync::get_mean_poll_interval() const {
  const auto node_count = static_cast<int64_t>(std::max<size_t>(context_.map.get_node_count(), kReplicaCount));
  return context_.has_joined ? 250ms * node_count : 100ms + 20ms * context_.config.expected_node_count;
}

Duration MetadataSync::get_poll_interval() {
  const Duration mean = get_mean_poll_interval();
  return mean / 2 + Duration(random_() % mean.count());
}

// The best-ranked nodes are the roots of the lease trees, whose messages carry the revision to all others.
void MetadataSync::announce_revision() {
  std::vector<NodeId> targets;
  for (const NodeId node : context_.map.get_root_candidates()) {
    if (node != context_.config.id && !context_.detector.has_exited(node)) targets.push_back(node);
    if (targets.size() == kAnnouncementTargetCount) break;
  }
  router_.multicast_message(targets, RevisionNotice{context_.get_advertised_revision()});
}

bool MetadataSync::apply_changes(MetadataChanges changes) {
  ClusterMap& map = context_.map;
  std::erase_if(changes.items, [&](const MetadataItem& item) { return item.revision <= map.get_revision(); });
  if (const auto item = std::ranges::find_if_not(changes.items, std::bind_front(&MetadataSync::is_consistent, this));
      item != changes.items.end()) {
    regression_.verify_mark(get_record_mark(get_known_item(item->key)));
    return false;
  }
  // The map's revision is that of its newest item, so that unrelated keys in etcd cause no gossip.
  Revision revision = map.get_revision();
  std::vector<NodeRecord> nodes;
  std::vector<RemovalRecord> removals;
  std::vector<ShardUpdate> updates;
  for (const MetadataItem& item : changes.items) {
    revision = std::max(revision, item.revision);
    std::optional<Record> record = accept_item(item);
    if (!record) continue;
    if (items_.insert_or_assign(item.key, item).second && !std::holds_alternative<UnknownRecord>(*record))
      ++record_count_;
    if (item.revision > newest_mark_.revision && !std::holds_alternative<UnknownRecord>(*record))
      newest_mark_ = get_record_mark(item);
    if (auto* node = std::get_if<NodeRecord>(&*record)) nodes.push_back(std::move(*node));
    if (auto* removal = std::get_if<RemovalRecord>(&*record)) removals.push_back(std::move(*removal));
    if (auto* update = std::get_if<ShardUpdate>(&*record)) updates.push_back(std::move(*update));
    if (const auto* cluster = std::get_if<ClusterRecord>(&*record)) {
      context_.report_failure(find_settings_mismatch(*cluster, context_.config.cluster));
      if (context_.failure_reason.empty()) map.apply_cluster(*cluster);
    }
  }
  if (!updates.empty() && map.get_cluster_id() == 0) context_.report_failure(kIncompleteRestoreCause);
  map.apply_nodes(nodes, removals);
  check_own_membership();
  // The records that follow this node's removal would make it discard its replicas.
  if (!context_.failure_reason.empty()) return true;
  for (const ShardUpdate& update : updates) map.apply_shard(update);
  if (context_.has_joined && !updates.empty()) {
    const ShardId shard = std::ranges::max_element(updates, {}, &ShardUpdate::revision)->shard;
    arbiter_.record_shard_mark(get_record_mark(items_.at(get_shard_key(shard))));
  }
  if (revision > map.get_revision()) map.set_revision(revision);
  return true;
}

// The revisions and the ranks of one key rise together.
bool MetadataSync::is_consistent(const MetadataItem& item) const {
  const MetadataItem known = get_known_item(item.key);
  if (known.revision == 0 || known.value == item.value) return true;
  return item.revision >= known.revision ? is_plausible_successor(item, get_record_mark(known))
                                         : get_record_mark(known).covers(get_record_mark(item));
}

std::optional<Record> MetadataSync::accept_item(const MetadataItem& item) {
  Record record = decode_record(item);
  const bool is_new = item.revision > get_key_revision(item.key);
  if (const std::optional<ShardId> shard = is_new ? parse_shard_key(item.key) : std::nullopt)
    context_.holders.set_record_readable(*shard, !std::holds_alternative<UnreadableRecord>(record));
  if (const auto* unreadable = std::get_if<UnreadableRecord>(&record)) {
    if (!is_new) return std::nullopt;
    unreadable_items_[item.key] = item;
    // A running node continues with the value that it knew. A starting one knows none.
    if (!context_.has_joined) context_.report_failure(unreadable->cause);
    context_.write_log(LogLevel::kWarning, unreadable->cause, "; it is ignored, and no daemon can start");
    return std::nullopt;
  }
  if (is_new) unreadable_items_.erase(item.key);

  return record;
}

void MetadataSync::check_own_membership() {
  const ClusterMap& map = context_.map;
  const NodeRecord* newest = map.find_node_by_name(context_.config.name);
  if (map.get_destroyed_nodes().contains(context_.config.id)) {
    context_.report_failure(describe_declaration(context_.config.name));
  } else if (newest != nullptr && newest->id > context_.config.id) {
    context_.report_failure(describe_newer_daemon(*newest));
  }
}

void MetadataSync::handle_regression_change() {
  if (context_.has_etcd_regressed) {
    arbiter_.record_regression();
    next_comparison_time_ = kDistantPast;
    return announce_revision();
  }
  arbiter_.record_recovery(regression_.has_exact_recovery());
  // Nodes that run on the restored etcd may have overtaken only the one record that was verified.
  needs_full_read_ = true;
  next_read_time_ = kDistantPast;
}

}  // namespace coblob::protocol
