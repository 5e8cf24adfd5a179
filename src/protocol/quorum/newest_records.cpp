#include "protocol/quorum/newest_records.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <set>

#include "protocol/cluster/lineage.h"

namespace coblob::protocol {

ClusterMap build_newest_map(const RecordLog& log) {
  ClusterMap map;
  map.set_shard_listener([](ShardId /*shard*/, const ShardRecord& /*previous*/) {});
  std::vector<NodeRecord> nodes;
  std::vector<RemovalRecord> removals;
  // The cluster record has the lowest key.
  for (const MetadataItem& item : log.get_newest_records()) {
    Record record = decode_record(item);
    if (const auto* cluster = std::get_if<ClusterRecord>(&record)) map.apply_cluster(*cluster);
    if (const auto* update = std::get_if<ShardUpdate>(&record)) map.apply_shard(*update);
    if (auto* node = std::get_if<NodeRecord>(&record)) nodes.push_back(std::move(*node));
    if (auto* removal = std::get_if<RemovalRecord>(&record)) removals.push_back(std::move(*removal));
  }
  map.apply_nodes(nodes, removals, {.last_node_id = log.get_newest_deletion().last_node_id});
  return map;
}

NodeSet get_shard_nodes(const ClusterMap& map) {
  NodeSet nodes;
  for (const auto& [shard, revision, record] : map.get_shards())
    nodes |= record.include_predecessors(record.get_data_holders());
  return nodes;
}

NodeSet get_recorded_nodes(const ClusterMap& map) {
  const NodeSet known_nodes = map.get_roster() | map.get_ended_nodes();
  NodeSet nodes = known_nodes | get_shard_nodes(map);
  for (const NodeId node : known_nodes.to_vector()) {
    const NodeRecord* record = map.find_node(node);
    if (record == nullptr) continue;
    for (const Incarnation& incarnation : get_lineage(*record)) nodes.insert(incarnation.id);
  }
  return nodes;
}

UsedNumbers get_used_numbers(const ClusterMap& map) {
  UsedNumbers used;
  if (const NodeSet nodes = get_recorded_nodes(map); !nodes.empty()) used.node_id = nodes.to_vector().back();
  used.node_id = std::max(used.node_id, map.get_last_deleted_id());
  for (const ShardUpdate& update : map.get_shards()) used.epoch = std::max(used.epoch, update.record.epoch);
  return used;
}

const RecordEntry* find_last_repair(const RecordLog& log) {
  for (uint64_t index = log.get_newest_position().index; index >= log.get_first_index(); --index) {
    if (const RecordEntry* entry = log.find_entry(index); entry->kind == EntryKind::kRepair) return entry;
  }
  return nullptr;
}

bool has_pending_repair(const RecordLog& log) {
  const RecordEntry* repair = find_last_repair(log);
  return repair != nullptr && repair->position.index > log.get_effective_position().index;
}

std::vector<std::string> get_node_names(const RecordLog& log, const NodeSet& nodes) {
  std::set<std::string> names;
  for (const NodeId node : nodes.to_vector()) {
    if (const NodeRecord* record = log.find_node(node)) names.insert(record->name);
  }
  return {names.begin(), names.end()};
}

std::string format_node_names(const std::vector<std::string>& names) {
  constexpr size_t kMaxListedNameCount = 20;
  std::string text;
  for (size_t index = 0; index < std::min(names.size(), kMaxListedNameCount); ++index)
    absl::StrAppend(&text, index == 0 ? "" : " ", absl::CHexEscape(names[index]));
  if (names.size() > kMaxListedNameCount) absl::StrAppend(&text, " and ", names.size() - kMaxListedNameCount, " more");
  return text;
}

}  // namespace coblob::protocol
