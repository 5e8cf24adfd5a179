// Builds record logs for tests.
#pragma once

#include <absl/strings/str_cat.h>
#include <gmock/gmock.h>

#include "base/key_hash.h"
#include "protocol/quorum/record_log.h"

namespace coblob::protocol {

inline constexpr uint32_t kTestShardCount = 256;

inline NodeRecord make_test_node(uint32_t id, const std::string& name, NodeState state = NodeState::kActive) {
  return {.id = NodeId{id}, .name = name, .address = name + ":1", .state = state, .token = 1000 + id};
}

inline MetadataItem make_cluster_item(uint64_t cluster_id = 7) {
  ClusterRecord cluster{cluster_id, {.shard_count = kTestShardCount}};
  for (size_t index = 0; index < kTestShardCount * kReplicaCount; ++index)
    cluster.initial_members.push_back(static_cast<NodeId>(1 + index % kReplicaCount));
  return encode_record(cluster);
}

// The records of one shard differ for each epoch and owner.
inline MetadataItem make_shard_item(uint32_t shard, uint32_t epoch, uint32_t owner = 1) {
  ShardRecord record = ShardRecord().make_reset({NodeId{owner}, NodeId{owner + 1}, NodeId{owner + 2}});
  record.epoch = Epoch{epoch};
  return encode_record(ShardUpdate{ShardId{shard}, 0, record});
}

// Appends a pending entry, whose ID depends on items and on all earlier entries, and returns its position.
inline RecordPosition append_items(RecordLog& log, EntryKind kind, const std::vector<MetadataItem>& items) {
  std::vector<RecordChange> changes;
  std::string content = absl::StrCat(log.get_newest_position().id);
  for (const MetadataItem& item : items) {
    changes.push_back(log.make_change(item));
    content += item.key + item.value;
  }
  const RecordEntry entry = log.make_entry(hash_key(content), kind, NodeId{1}, std::move(changes));
  EXPECT_EQ(log.adopt_segment({log.get_newest_position(), {entry}}), Adoption::kAdopted);
  return entry.position;
}

// The entries 1 to 3 register the nodes 1 to 3 as "a" to "c", and entry 4 creates the cluster. All have taken effect.
inline void create_test_cluster(RecordLog& log, uint64_t cluster_id = 7) {
  for (uint32_t id = 1; id <= 3; ++id)
    append_items(log, EntryKind::kRegistration, {encode_record(make_test_node(id, {static_cast<char>('a' + id - 1)}))});
  log.mark_effective(append_items(log, EntryKind::kCreation, {make_cluster_item(cluster_id)}));
}

// Appends one entry for each letter of history, which changes the shard with that number. Equal prefixes of histories
// give equal entries. A '|' makes all entries before it take effect, and no later entry records that.
inline void append_history(RecordLog& log, std::string_view history) {
  RecordPosition effective = log.get_effective_position();
  for (const char letter : history) {
    if (letter == '|') {
      effective = log.get_newest_position();
    } else {
      const auto epoch = static_cast<uint32_t>(log.get_newest_position().index);
      append_items(log, EntryKind::kShardChange, {make_shard_item(letter, epoch)});
    }
  }
  log.mark_effective(effective);
}

// Returns the history of the entries after those of create_test_cluster, as append_history takes it.
inline std::string format_history(const RecordLog& log) {
  std::string history;
  for (uint64_t index = 4; index <= log.get_newest_position().index; ++index) {
    if (index > 4) history += static_cast<char>(*parse_shard_key(log.find_entry(index)->changes.at(0).key));
    if (index == log.get_effective_position().index) history += '|';
  }
  return history;
}

// Appends entry_count entries, each of which takes effect before the next one.
inline void append_effective_entries(RecordLog& log, size_t entry_count) {
  for (size_t count = 0; count < entry_count; ++count) {
    const auto index = static_cast<uint32_t>(log.get_newest_position().index);
    log.mark_effective(append_items(log, EntryKind::kShardChange, {make_shard_item(index % kTestShardCount, index)}));
  }
}

inline std::map<std::string, std::string> get_values(const std::vector<MetadataItem>& items) {
  std::map<std::string, std::string> values;
  for (const MetadataItem& item : items) values[item.key] = item.value;
  return values;
}

}  // namespace coblob::protocol
