#include "protocol/cluster/branch_order.h"

#include <gtest/gtest.h>

namespace coblob::protocol {
namespace {

// Two shards whose initial members are the nodes 1, 2 and 3.
class ShardBranch {
 public:
  ShardBranch& change_members(size_t shard, const std::vector<uint32_t>& members, WallTime time) {
    std::vector<NodeId> nodes;
    nodes.reserve(members.size());
    for (const uint32_t member : members) nodes.push_back(NodeId{member});
    records_[shard] = records_[shard].make_successor(nodes);
    records_[shard].proposal_times.back() = time;
    return *this;
  }

  // Also adds the record that reports full replication.
  ShardBranch& replace_members(size_t shard, const std::vector<uint32_t>& members, WallTime time) {
    return change_members(shard, members, time).change_members(shard, members, time + 1ms);
  }

  std::vector<RecordMark> get_marks() const {
    std::vector<MetadataItem> items;
    for (ShardId shard{}; shard < records_.size(); ++shard) {
      if (records_[shard].epoch > kFirstEpoch) items.push_back(encode_record(ShardUpdate{shard, 0, records_[shard]}));
    }
    return get_record_marks(items);
  }

 private:
  std::vector<ShardRecord> records_{2, ShardRecord().make_reset({NodeId{1}, NodeId{2}, NodeId{3}})};
};

bool has_forked(const ShardBranch& original, const ShardBranch& fork) {
  return find_forked_shard(original.get_marks(), fork.get_marks()).has_value();
}

TEST(BranchOrder, LaterFirstRecordIsTheFork) {
  const ShardBranch original = ShardBranch().replace_members(0, {1, 2, 4}, 1s).replace_members(0, {2, 1, 4}, 9s);
  const ShardBranch fork = ShardBranch().replace_members(0, {3, 5, 6}, 2s);
  EXPECT_TRUE(has_forked(original, fork));
  EXPECT_FALSE(has_forked(fork, original));
}

TEST(BranchOrder, ProposalThatWasStoredLateProvesNothing) {
  const ShardBranch original = ShardBranch().replace_members(0, {1, 2, 4}, 2s);
  const ShardBranch fork = ShardBranch().change_members(0, {1, 2, 3}, 1s).replace_members(0, {3, 5, 6}, 3s);
  EXPECT_FALSE(has_forked(fork, original));
}

TEST(BranchOrder, AncestorIsNoFork) {
  const ShardBranch ancestor = ShardBranch().replace_members(0, {1, 2, 4}, 2s);
  const ShardBranch descendant = ShardBranch(ancestor).replace_members(0, {4, 5, 6}, 1s);
  EXPECT_FALSE(has_forked(ancestor, descendant));
  EXPECT_FALSE(has_forked(descendant, ancestor));
  EXPECT_FALSE(has_forked(ShardBranch(descendant).replace_members(0, {5, 6, 7}, 3s), ancestor));
}

TEST(BranchOrder, SecondOriginalRecordMustPrecedeTheFirstForkedOne) {
  const ShardBranch original = ShardBranch().change_members(0, {1, 2, 4}, 1s).change_members(0, {1, 2, 4}, 3s);
  for (const WallTime time : {2s, 3s, 4s}) {
    const ShardBranch fork = ShardBranch().change_members(0, {3, 5, 6}, time).change_members(0, {3, 5, 6}, 5s);
    EXPECT_EQ(has_forked(original, fork), time > 3s);
  }
}

TEST(BranchOrder, CommonRecordsDoNotAffectTheOrder) {
  const ShardBranch ancestor = ShardBranch().replace_members(0, {1, 2, 4}, 1s);
  const ShardBranch original = ShardBranch(ancestor).replace_members(0, {1, 2, 5}, 2s);
  const ShardBranch fork = ShardBranch(ancestor).replace_members(0, {4, 6, 7}, 3s);
  EXPECT_TRUE(has_forked(original, fork));
  EXPECT_FALSE(has_forked(fork, original));
}

TEST(BranchOrder, NewMemberOfBothBranchesHidesNoFork) {
  EXPECT_TRUE(
      has_forked(ShardBranch().replace_members(0, {1, 2, 4}, 1s), ShardBranch().replace_members(0, {3, 4, 5}, 2s)));
}

TEST(BranchOrder, MarksOfNodeRecordsAreIgnored) {
  std::vector<RecordMark> original = ShardBranch().replace_members(0, {1, 2, 4}, 1s).get_marks();
  std::vector<RecordMark> fork = ShardBranch().replace_members(0, {3, 5, 6}, 2s).get_marks();
  original.push_back({get_node_key("first"), 5});
  fork.push_back({get_node_key("second"), 5});
  EXPECT_EQ(find_forked_shard(original, fork), get_shard_key(ShardId{}));
}

TEST(BranchOrder, ChangeAfterTheDataIsPutBackDoesNotReverseTheOrder) {
  const ShardBranch original = ShardBranch().replace_members(0, {1, 2, 4}, 1s).replace_members(1, {1, 2, 4}, 3s);
  const ShardBranch fork = ShardBranch().replace_members(1, {3, 5, 6}, 2s);
  EXPECT_TRUE(has_forked(original, fork));
  EXPECT_FALSE(has_forked(fork, original));
}

TEST(BranchOrder, LostRecordWithoutCommitsStopsNoNode) {
  const ShardBranch fork = ShardBranch().replace_members(0, {2, 3, 5}, 2s);
  EXPECT_FALSE(has_forked(ShardBranch().replace_members(0, {1, 2, 4}, 1s), fork));
  EXPECT_FALSE(
      has_forked(ShardBranch().replace_members(0, {2, 1, 3}, 1s), ShardBranch(fork).replace_members(0, {5, 6, 7}, 3s)));
}

TEST(BranchOrder, ShardWithoutACommonAncestorProvesNothing) {
  const ShardBranch original = ShardBranch().replace_members(0, {1, 2, 4}, 1s).replace_members(1, {1, 2, 4}, 3s);
  ShardBranch fork = ShardBranch().replace_members(1, {3, 5, 6}, 2s);
  for (size_t count = 0; count <= kMaxProposalTimeCount; ++count) fork.replace_members(0, {3, 5, 6}, 2s);
  EXPECT_FALSE(has_forked(original, fork));
  EXPECT_FALSE(has_forked(fork, original));
}

}  // namespace
}  // namespace coblob::protocol
