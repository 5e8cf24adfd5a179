#include "protocol/quorum/counting.h"

#include "log_builder.h"
#include "test_context.h"

namespace coblob::protocol {
namespace {

// The first name has the ID voter_count.
VoterSet make_voter_set(uint32_t voter_count) {
  NodeSet nodes;
  for (NodeId id{1}; id <= voter_count; ++id) nodes.insert(id);
  return {nodes, NodeId{voter_count}};
}

TEST(Voters, QuorumIsAMajorityOfVotersOrOverThreeQuartersWithProxies) {
  const struct {
    uint32_t voter_count;
    Numbers by_voter;
    Numbers by_proxy;
    bool has_quorum;
  } cases[] = {
      {0, {}, {}, false},
      {1, {1}, {}, true},
      {3, {1}, {}, false},
      {3, {1, 2}, {}, true},
      {3, {1, 9}, {}, false},
      {3, {1}, {2}, false},
      {3, {1}, {1, 2}, false},
      {3, {1}, {2, 3}, true},
      {3, {}, {1, 2, 3}, true},
      {4, {1, 2}, {}, false},
      {4, {1, 4}, {}, true},
      {4, {1}, {4}, false},
      {4, {1, 2}, {3}, false},
      {4, {1, 2}, {3, 4}, true},
      {5, {1, 5}, {2}, false},
      {5, {1, 2, 3}, {}, true},
      {5, {}, {1, 2, 3, 4}, true},
      {8, {}, {1, 2, 3, 4, 5, 6}, false},
      {8, {}, {1, 2, 3, 4, 5, 6, 7}, true},
  };
  for (const auto& [voter_count, by_voter, by_proxy, is_expected] : cases) {
    EXPECT_EQ(has_quorum(make_voter_set(voter_count), {to_set(by_voter), to_set(by_proxy)}), is_expected)
        << voter_count << " voters, " << testing::PrintToString(by_voter) << " and "
        << testing::PrintToString(by_proxy);
  }
}

TEST(Voters, SuccessorsWithoutVotesOnlyCompleteAMajority) {
  const VoterSet voters = make_voter_set(5);
  EXPECT_TRUE(has_quorum(voters, {to_set({1}), to_set({2, 3}), to_set({4})}));
  EXPECT_FALSE(has_quorum(voters, {to_set({1}), to_set({2, 3}), {}}));
  EXPECT_FALSE(has_quorum(voters, {to_set({1}), to_set({2}), to_set({3, 4, 5})}));
}

TEST(Voters, ExactlyOneSideOfAnySplitIsAMajority) {
  for (uint32_t voter_count = 1; voter_count <= 8; ++voter_count) {
    const VoterSet voters = make_voter_set(voter_count);
    for (uint32_t mask = 0; mask < 1U << voter_count; ++mask) {
      NodeSet side;
      for (uint32_t index = 0; index < voter_count; ++index) {
        if ((mask >> index & 1) != 0) side.insert(NodeId{index + 1});
      }
      EXPECT_NE(voters.is_majority(side), voters.is_majority(voters.get_nodes() - side)) << voter_count << " " << mask;
    }
  }
}

TEST(Voters, SuccessorHasTheAddressOrTheUnusedFile) {
  const NodeRecord voter{NodeId{5}, "a", "host1"};
  const struct {
    const char* name;
    uint32_t id;
    const char* address;
    Numbers predecessors;
    bool has_unused_file;
    bool is_successor;
  } cases[] = {
      {"a", 6, "host1", {}, false, true},   {"a", 6, "host2", {5}, true, true},  {"a", 6, "host2", {}, false, false},
      {"a", 6, "host2", {5}, false, false}, {"a", 6, "host2", {4}, true, false}, {"b", 6, "host1", {}, false, false},
      {"a", 4, "host1", {}, false, false},
  };
  for (const auto& [name, id, address, predecessors, has_unused_file, is_expected] : cases) {
    const NodeRecord record{.id = NodeId{id},
                            .name = name,
                            .address = address,
                            .predecessors = to_nodes(predecessors),
                            .has_unused_file = has_unused_file};
    EXPECT_EQ(is_successor(record, voter), is_expected) << name << " " << id << " " << address;
  }
}

void register_test_node(RecordLog& log, uint32_t id, const std::string& name) {
  append_items(log, EntryKind::kRegistration, {encode_record(make_test_node(id, name))});
}

uint64_t count_indexes(const RecordLog& log, const std::map<uint32_t, uint64_t>& indexes) {
  ConfirmedIndexes confirmed_indexes;
  for (const auto& [node, index] : indexes) confirmed_indexes[NodeId{node}] = index;
  return find_quorum_index(log, confirmed_indexes);
}

TEST(Counting, EntriesTakeEffectInOrderByTheVotersBeforeThem) {
  RecordLog log;
  create_test_cluster(log);
  register_test_node(log, 4, "d");  // Entry 5.
  register_test_node(log, 5, "e");
  append_history(log, "x");
  EXPECT_EQ(count_indexes(log, {{3, 7}, {4, 7}, {5, 7}}), 4U);
  EXPECT_EQ(count_indexes(log, {{2, 7}, {3, 7}}), 5U);
  EXPECT_EQ(count_indexes(log, {{1, 7}, {2, 7}}), 6U);
  EXPECT_EQ(count_indexes(log, {{1, 5}, {3, 7}, {4, 7}, {5, 7}}), 5U);
  EXPECT_EQ(count_indexes(log, {{1, 6}, {3, 7}, {4, 7}, {5, 7}}), 7U);
}

TEST(Counting, RegistrationsTakeEffectOnlyWithTheCreation) {
  RecordLog log;
  for (uint32_t id = 1; id <= 3; ++id) register_test_node(log, id, absl::StrCat("node", id));
  EXPECT_EQ(count_indexes(log, {{1, 3}, {2, 3}, {3, 3}}), 0U);
  append_items(log, EntryKind::kCreation, {make_cluster_item()});
  EXPECT_EQ(count_indexes(log, {{1, 4}, {2, 3}, {3, 3}}), 0U);
  EXPECT_EQ(count_indexes(log, {{1, 4}, {2, 4}}), 4U);
}

TEST(Counting, SuccessorsRestartACluster) {
  RecordLog log;
  create_test_cluster(log);
  register_test_node(log, 4, "a");
  register_test_node(log, 5, "b");
  EXPECT_EQ(count_indexes(log, {{4, 6}, {5, 6}}), 4U);
  EXPECT_EQ(to_numbers(find_missing_voters(log, to_set({4, 5}))), Numbers{3});
  EXPECT_EQ(count_indexes(log, {{3, 6}, {4, 6}, {5, 6}}), 6U);
  register_test_node(log, 6, "c");
  EXPECT_TRUE(has_quorum(log, 7, to_set({4, 5, 6})));
  EXPECT_EQ(to_numbers(find_missing_voters(log, to_set({4, 5, 6}))), Numbers());
}

TEST(Counting, ForcedVotersConfirmOnlyUpToTheirEntry) {
  RecordLog log;
  create_test_cluster(log);
  append_history(log, "x");
  RecordEntry entry = log.make_entry(99, EntryKind::kDeclaration, NodeId{1}, {});
  entry.forced_voters = to_nodes({2, 3});
  log.adopt_segment({log.get_newest_position(), {entry}});
  append_history(log, "y");
  EXPECT_EQ(count_indexes(log, {}), 4U);
  EXPECT_EQ(count_indexes(log, {{1, 7}}), 6U);
}

}  // namespace
}  // namespace coblob::protocol
