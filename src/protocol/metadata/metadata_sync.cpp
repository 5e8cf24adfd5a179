#include "protocol/metadata/metadata_sync.h"

#include "protocol/metadata/admission.h"

namespace coblob::protocol {
namespace {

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

std::string describe_declaration(const std::string& node_name) {
  return absl::StrCat("an operator has declared node '", node_name, "' destroyed");
}

MetadataSync::MetadataSync(Context& context, Router& router)
    : context_(context), reader_(context), peers_(context, router, reader_), proposer_(context, router, reader_) {
  context.log.add_listener([this] { apply_changed_records(); });
}

void MetadataSync::run_timers() {
  proposer_.run_timers();
  reader_.run_timers();
  peers_.send_notices();
}

Time MetadataSync::get_next_timer_time() const {
  return proposer_.has_due_work() ? context_.now : std::max(reader_.get_next_timer_time(), context_.now);
}

void MetadataSync::start_applying_records() {
  is_applying_records_ = true;
  apply_changed_records();
}

std::string MetadataSync::describe_problem() const {
  if (std::string problem = reader_.get_problem(); !problem.empty()) return problem;
  return unreadable_causes_.empty() ? "" : unreadable_causes_.begin()->second;
}

void MetadataSync::apply_changed_records() {
  ClusterMap& map = context_.map;
  const uint64_t effective_index = context_.log.get_effective_position().index;
  if (!is_applying_records_ || effective_index == map.get_revision() || !context_.failure_reason.empty()) return;
  std::vector<NodeRecord> nodes;
  std::vector<RemovalRecord> removals;
  std::vector<ShardUpdate> updates;
  NodeDeletions deletions;
  for (const MetadataItem& item : context_.log.take_changed_records()) {
    if (item.value.empty()) {
      if (std::optional<std::string> name = parse_node_key(item.key)) deletions.names.push_back(std::move(*name));
      if (const std::optional<NodeId> node = parse_removal_key(item.key)) deletions.removals.push_back(*node);
      record_readability(item.key, nullptr);
      continue;
    }
    Record record = decode_record(item);
    if (const auto* deletion = std::get_if<DeletionRecord>(&record)) deletions.last_node_id = deletion->last_node_id;
    record_readability(item.key, std::get_if<UnreadableRecord>(&record));
    if (auto* node = std::get_if<NodeRecord>(&record)) nodes.push_back(std::move(*node));
    if (auto* removal = std::get_if<RemovalRecord>(&record)) removals.push_back(std::move(*removal));
    if (auto* update = std::get_if<ShardUpdate>(&record)) updates.push_back(std::move(*update));
    if (auto* policies = std::get_if<PolicyTable>(&record)) map.apply_policies(std::move(*policies));
    if (const auto* cluster = std::get_if<ClusterRecord>(&record)) {
      context_.report_failure(find_settings_mismatch(*cluster, context_.config.cluster));
      if (context_.failure_reason.empty()) map.apply_cluster(*cluster);
    }
  }
  map.apply_nodes(nodes, removals, deletions);
  check_own_membership();
  // The records that follow this node's removal would make it discard its replicas.
  if (!context_.failure_reason.empty()) return;
  for (const ShardUpdate& update : updates) map.apply_shard(update);
  map.set_revision(effective_index);
}

void MetadataSync::record_readability(const std::string& key, const UnreadableRecord* unreadable) {
  if (const std::optional<ShardId> shard = parse_shard_key(key))
    context_.holders.set_record_readable(*shard, unreadable == nullptr);
  unreadable_causes_.erase(key);
  if (unreadable == nullptr) return;
  unreadable_causes_[key] = unreadable->cause;
  // A running node continues with the value that it knew. A starting one knows none.
  if (!context_.has_joined) context_.report_failure(unreadable->cause);
  context_.write_log(LogLevel::kWarning, unreadable->cause, "; it is ignored, and no daemon of this release can start");
}

void MetadataSync::check_own_membership() {
  const ClusterMap& map = context_.map;
  const NodeRecord* newest = map.find_node_by_name(context_.config.name);
  if (map.get_destroyed_nodes().contains(context_.config.id)) {
    context_.report_failure(describe_declaration(context_.config.name));
  } else if (newest != nullptr && newest->id > context_.config.id) {
    context_.report_failure(describe_newer_daemon(*newest));
  } else if (newest == nullptr && map.has_ended(context_.config.id)) {
    request_new_incarnation(context_,
                            "this node was silent for protocol.departed_node_retention, and its records are deleted");
  }
}

}  // namespace coblob::protocol
