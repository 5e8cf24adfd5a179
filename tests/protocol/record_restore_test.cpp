#include "protocol/cluster/record_restore.h"

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include "protocol/format/rebuild_items.h"

namespace coblob::protocol {
namespace {

ShardRecord make_initial_record() { return ShardRecord().make_reset({NodeId{1}, NodeId{2}, NodeId{3}}); }

// Returns the fully replicated record that follows record by two epochs.
ShardRecord replace_members(ShardRecord record, const std::vector<uint32_t>& members, WallTime time) {
  std::vector<NodeId> nodes(members.size());
  std::ranges::transform(members, nodes.begin(), [](uint32_t member) { return NodeId{member}; });
  for (const WallTime proposal_time : {time, time + 1ms}) {
    record = record.make_successor(nodes);
    record.proposal_times.back() = proposal_time;
  }
  record.clear_history();
  return record;
}

MetadataItem encode_shard_record(const ShardRecord& record) { return encode_record(ShardUpdate{ShardId{}, 0, record}); }

// Returns the records of a cluster with one shard and the nodes 1 to 6.
std::vector<MetadataItem> make_records(const ShardRecord& record) {
  std::vector<MetadataItem> items{
      encode_record(ClusterRecord{1, {.shard_count = 1}, make_initial_record().get_nodes()})};
  for (uint32_t id = 1; id <= 6; ++id)
    items.push_back(encode_record(NodeRecord{.id = NodeId{id}, .name = absl::StrCat("node", id), .token = id}));
  if (record.epoch > kFirstEpoch) items.push_back(encode_shard_record(record));
  return items;
}

// Only node1 has a file, which has records.
std::vector<MetadataItem> rebuild_with_loss(std::vector<MetadataItem> records) {
  const NamedState named{"node1", {.cluster_id = 1, .node_id = NodeId{1}, .records = std::move(records)}};
  RestoredRecords restored = restore_records({named}, {"node2", "node3", "node4", "node5", "node6"});
  EXPECT_EQ(restored.lost_shards.size(), 1);
  return std::move(restored.items);
}

ShardRecord find_shard_record(const std::vector<MetadataItem>& items) {
  return std::get<ShardUpdate>(decode_record(*std::ranges::find(items, get_shard_key({}), &MetadataItem::key))).record;
}

bool is_refused(const std::vector<MetadataItem>& items, const ShardRecord& saved_record) {
  return !find_base_record_fault(items, {get_record_mark(encode_shard_record(saved_record))}).empty();
}

class BaseRecords : public testing::Test {
 protected:
  const ShardRecord older_record_ = replace_members(make_initial_record(), {1, 2, 4}, 1s);
  const ShardRecord base_record_ = replace_members(older_record_, {1, 4, 5}, 2s);
  const ShardRecord forked_record_ = replace_members(older_record_, {2, 3, 6}, 3s);
  const std::vector<MetadataItem> items_ = rebuild_with_loss(make_records(base_record_));
};

TEST_F(BaseRecords, OlderAndNewerFilesOfTheSameBranchAreAdmitted) {
  EXPECT_FALSE(is_refused(items_, older_record_));
  EXPECT_FALSE(is_refused(items_, base_record_));
  EXPECT_FALSE(is_refused(items_, find_shard_record(items_)));
  ShardRecord newer_record = base_record_;
  for (uint32_t index = 0; index < kMaxProposalTimeCount; ++index) {
    newer_record = replace_members(newer_record, {2, 3, 6 + index}, 3s + 1s * index);
    EXPECT_FALSE(is_refused(items_, newer_record)) << "epoch " << newer_record.epoch;
  }
}

TEST_F(BaseRecords, EachFileFollowsTheInitialRecord) {
  EXPECT_FALSE(is_refused(rebuild_with_loss(make_records(make_initial_record())), base_record_));
}

TEST_F(BaseRecords, ForkIsRefusedInAnyEpoch) {
  EXPECT_TRUE(is_refused(items_, replace_members(make_initial_record(), {3, 5, 6}, 3s)));
  EXPECT_TRUE(is_refused(items_, forked_record_));
  EXPECT_TRUE(is_refused(items_, replace_members(forked_record_, {3, 2, 6}, 4s)));
}

TEST_F(BaseRecords, ForkThatReplacedAllMembersIsRefused) {
  EXPECT_TRUE(is_refused(items_, replace_members(forked_record_, {7, 8, 9}, 4s)));
}

TEST_F(BaseRecords, SecondRebuildBeforeTheSalvageRefusesTheFork) {
  const std::vector<MetadataItem> items = rebuild_with_loss(items_);
  EXPECT_TRUE(is_refused(items, forked_record_));
  EXPECT_FALSE(is_refused(items, base_record_));
}

TEST_F(BaseRecords, SecondRebuildAfterTheSalvageDropsTheFirstBaseRecord) {
  const ShardRecord reset_record = find_shard_record(items_).make_reset({NodeId{1}, NodeId{2}, NodeId{3}});
  std::vector<MetadataItem> records = items_;
  records.push_back(encode_shard_record(reset_record));
  const auto is_base_record = [](const MetadataItem& item) { return decode_base_record(item).has_value(); };
  EXPECT_EQ(std::ranges::count_if(rebuild_with_loss(records), is_base_record), 1);
}

}  // namespace
}  // namespace coblob::protocol
