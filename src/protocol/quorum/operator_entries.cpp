#include "protocol/quorum/operator_entries.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace coblob::protocol {
namespace {

// The skip then grows by one epoch in 1.1 s for a state that is a day old, and in 6.3 s for one of 30 days.
constexpr double kSkippedEpochsAfterOneSecond = 512;
// Two repairs with a random skip must not pass for later than each other in find_last_run_fault.
constexpr uint32_t kRandomEpochRange = kRestoreMargin / 4;
constexpr uint32_t kMaxSignedEpoch = kMaxEpoch / 2;

bool is_declaration_effective(const RecordLog& log, NodeId node) {
  const std::string key = get_removal_key(node);
  const Record record = decode_record({key, log.get_effective_value(key)});
  const auto* removal = std::get_if<RemovalRecord>(&record);
  return removal != nullptr && removal->is_destroyed;
}

}  // namespace

Declaration plan_declaration(const RecordLog& log, const ClusterMap& newest_map, const std::vector<std::string>& names,
                             const NodeSet& running_nodes) {
  const std::set<std::string> name_set(names.begin(), names.end());
  std::vector<NodeRecord> nodes;
  for (const auto& [id, removal] : newest_map.get_removals()) {
    if (name_set.contains(removal.node.name) && (removal.is_destroyed || newest_map.get_displaced_nodes().contains(id)))
      nodes.push_back(removal.node);
  }
  for (const std::string& name : name_set) {
    const NodeRecord* newest = newest_map.find_node_by_name(name);
    if (newest != nullptr && newest->state != NodeState::kStopped && !running_nodes.contains(newest->id) &&
        !newest_map.get_destroyed_nodes().contains(newest->id)) {
      nodes.push_back(*newest);
    }
  }
  Declaration declaration;
  for (const NodeRecord& node : nodes) {
    if (!is_declaration_effective(log, node.id)) declaration.unconfirmed_nodes.insert(node.id);
    if (!newest_map.get_destroyed_nodes().contains(node.id))
      declaration.changes.push_back(log.make_change(encode_record(RemovalRecord{node, true})));
  }
  const NodeSet voters = log.get_recent_voters();
  for (const NodeId voter : (voters - running_nodes).to_vector()) {
    const NodeRecord* record = log.find_node(voter);
    if (record != nullptr && name_set.contains(record->name)) declaration.forced_voters.insert(voter);
  }
  return declaration;
}

uint32_t count_skipped_epochs(Epoch used_epoch, Duration state_age, uint64_t random_number) {
  const auto random_count = static_cast<uint32_t>(random_number % kRandomEpochRange);
  if (state_age <= Duration::zero()) return random_count;
  const uint32_t max_count = (kMaxSignedEpoch - std::min<uint32_t>(used_epoch, kMaxSignedEpoch)) / 4;
  const double count = kSkippedEpochsAfterOneSecond * std::sqrt(std::chrono::duration<double>(state_age).count());
  return count <= max_count ? static_cast<uint32_t>(count) : max_count + random_count;
}

std::optional<std::vector<RecordChange>> plan_shard_losses(const RecordLog& log, const ClusterMap& newest_map,
                                                           const UsedNumbers& used) {
  // These unused IDs stand for the memberships that the log may lack. Any real node might return with an old file, and
  // so prove to a recovery that its membership committed nothing.
  const NodeId last_id = get_last_reserved_id(used);
  std::vector<NodeId> unknown_members;
  for (uint32_t offset = 0; offset < kReplicaCount; ++offset) unknown_members.push_back(NodeId{last_id - offset});
  if (used.epoch >= kMaxEpoch - kRestoreMargin) return std::nullopt;

  std::vector<RecordChange> changes;
  for (ShardUpdate update : newest_map.get_shards()) {
    update.record.epoch = Epoch{used.epoch + kRestoreMargin};
    update.record = update.record.make_successor(unknown_members);
    update.record.is_lost = true;
    update.record.is_loss_accepted = false;
    changes.push_back(log.make_change(encode_record(update)));
  }
  return changes;
}

RecordLogImage append_repair_entries(const RecordLog& log, NodeId proposer, const std::vector<RecordChange>& changes,
                                     const NodeSet& forced_voters, size_t max_changes_per_entry,
                                     const std::function<uint64_t()>& draw_id) {
  RecordLogImage image = log.make_image();
  auto next_change = changes.begin();
  do {
    const auto count = std::min<ptrdiff_t>(static_cast<ptrdiff_t>(max_changes_per_entry), changes.end() - next_change);
    RecordEntry entry = log.make_entry(draw_id(), EntryKind::kRepair, proposer, {next_change, next_change + count});
    entry.base.newest = image.get_newest_position();
    entry.position.index = entry.base.newest.index + 1;
    next_change += count;
    // The operator confirms only the whole repair.
    if (next_change == changes.end()) entry.forced_voters = forced_voters.to_vector();
    image.entries.push_back(std::move(entry));
  } while (next_change != changes.end());
  return image;
}

}  // namespace coblob::protocol
