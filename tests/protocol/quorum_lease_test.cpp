// The quorum lease, the merging and counting of confirmations, and the choice of voters to expel.
#include "protocol/quorum/expulsion_planner.h"
#include "test_context.h"

namespace coblob::protocol {
namespace {

constexpr Duration kHeldLease = subtract_drift(5s);
constexpr Duration kAwaitedLease = add_drift(5s);

// Node 1 of five voters.
struct QuorumHarness : TestNode {
  QuorumHarness() : TestNode(1) { context.now += 1min; }

  RecordPosition append_empty_entry() { return append_entry(EntryKind::kEmpty, {}); }
  RecordPosition append_expulsion(uint32_t node, bool is_expelled = true) {
    return append_entry(EntryKind::kExpulsion, {log.make_expulsion_change(NodeId{node}, is_expelled)});
  }
  void record_grants(const Numbers& nodes, Duration age = 1ms) {
    lease.record_grants({{log.get_newest_position(), to_set(nodes)}}, context.now - age);
  }

  RecordLog& log = context.log;
  QuorumLease& lease = context.quorum_lease;
};

TEST(QuorumLeaseTest, CountsFromTheLatestRequestThatAMajorityHasAnswered) {
  QuorumHarness harness;
  harness.record_grants({2}, 1s);
  harness.record_grants({9}, 1s);
  EXPECT_FALSE(harness.lease.is_valid());
  harness.record_grants({3}, 2s);
  EXPECT_EQ(harness.lease.get_deadline(), harness.context.now - 2s + kHeldLease);
  harness.record_grants({4}, 10ms);
  EXPECT_EQ(harness.lease.get_deadline(), harness.context.now - 1s + kHeldLease);
}

TEST(QuorumLeaseTest, GrantCountsOnlyOnceTheLogHoldsItsPosition) {
  QuorumHarness harness;
  const RecordEntry entry = harness.log.make_entry(77, EntryKind::kEmpty, NodeId{2}, {});
  harness.lease.record_grants({{entry.position, to_set({2})}, {{entry.position.index, 78}, to_set({3})}},
                              harness.context.now - 1s);
  harness.record_grants({4});
  EXPECT_FALSE(harness.lease.is_valid());
  harness.log.adopt_segment({harness.log.get_newest_position(), {entry}});
  EXPECT_EQ(harness.lease.get_deadline(), harness.context.now - 1s + kHeldLease);
}

TEST(QuorumLeaseTest, NeedsAMajorityOfEachSetOfVoters) {
  const struct {
    Numbers grantors;
    bool is_expulsion_effective;
    bool expected_validity;
  } cases[] = {
      {{2, 3}, false, true}, {{2}, false, false}, {{4, 5}, false, false}, {{2}, true, true}, {{4, 5}, true, false}};
  for (const auto& row : cases) {
    QuorumHarness harness;
    harness.append_expulsion(4);
    const RecordPosition position = harness.append_expulsion(5);
    if (row.is_expulsion_effective) harness.log.mark_effective(position);
    harness.record_grants(row.grantors);
    EXPECT_EQ(harness.lease.is_valid(), row.expected_validity) << testing::PrintToString(row.grantors);
  }
}

TEST(QuorumLeaseTest, ExpelledNodeHasNoLeaseUntilItsReadmissionHasTakenEffect) {
  QuorumHarness harness;
  int admission_count = 0;
  harness.lease.set_admission_listener([&] { ++admission_count; });
  harness.record_grants({2, 3, 4, 5}, 1s);
  harness.log.mark_effective(harness.append_expulsion(1));
  EXPECT_FALSE(harness.lease.is_valid());
  const RecordPosition readmission = harness.append_expulsion(1, /*is_expelled=*/false);
  harness.record_grants({2, 3, 4, 5});
  EXPECT_FALSE(harness.lease.is_valid());
  EXPECT_EQ(admission_count, 0);
  harness.log.mark_effective(readmission);
  EXPECT_TRUE(harness.lease.is_valid());
  EXPECT_EQ(admission_count, 1);
}

TEST(QuorumLeaseTest, OnlyLaterRequestsCountAfterACancellation) {
  QuorumHarness harness;
  harness.record_grants({2, 3}, 1s);
  harness.lease.cancel_lease();
  harness.context.now += 1s;
  harness.record_grants({2, 3}, 1s);
  EXPECT_FALSE(harness.lease.is_valid());
  harness.record_grants({2, 3});
  EXPECT_TRUE(harness.lease.is_valid());
}

TEST(QuorumLeaseTest, LeaseOfARemovedVoterEndsAfterTheEffect) {
  QuorumHarness harness;
  const RecordPosition expulsion = harness.append_expulsion(5);
  harness.context.now += 1min;
  EXPECT_FALSE(harness.lease.has_lease_ended(NodeId{5}));
  harness.log.mark_effective(expulsion);
  harness.context.now += kAwaitedLease - 1ms;
  EXPECT_FALSE(harness.lease.has_lease_ended(NodeId{5}));
  harness.context.now += 1ms;
  EXPECT_TRUE(harness.lease.has_lease_ended(NodeId{5}));
  EXPECT_FALSE(harness.lease.has_lease_ended(NodeId{4}));

  // Only a later renewal shows that no readmission has taken effect.
  harness.record_grants({2, 3});
  EXPECT_EQ(harness.context.proofs.get_lapse_time(NodeId{5}), kDistantPast);
  harness.context.now += 1s;
  harness.record_grants({2, 3});
  EXPECT_EQ(harness.context.proofs.get_lapse_time(NodeId{5}), harness.context.now - 1ms);
  harness.append_expulsion(5, /*is_expelled=*/false);
  EXPECT_EQ(harness.context.proofs.get_lapse_time(NodeId{5}), kDistantPast);
}

TEST(QuorumLeaseTest, RenewalFromBeforeARemovalNeverProvesALapse) {
  QuorumHarness harness;
  harness.record_grants({2, 3});
  harness.log.mark_effective(harness.append_expulsion(5));
  harness.context.now += 1min;
  harness.append_empty_entry();
  EXPECT_EQ(harness.lease.get_lapse_time(NodeId{5}), kDistantPast);
}

TEST(QuorumLeaseTest, ReadmissionAndExpulsionInOneSegmentRestartTheWait) {
  QuorumHarness harness;
  harness.log.mark_effective(harness.append_expulsion(5));
  harness.context.now += 1min;
  harness.append_expulsion(5, /*is_expelled=*/false);
  harness.log.mark_effective(harness.append_expulsion(5));
  EXPECT_FALSE(harness.lease.has_lease_ended(NodeId{5}));
}

TEST(QuorumLeaseTest, StartingNodeAwaitsTheLeasesOfEarlierRemovals) {
  TestNode node(1);
  EXPECT_FALSE(node.context.quorum_lease.has_lease_ended(NodeId{9}));
  node.context.now += kAwaitedLease;
  EXPECT_TRUE(node.context.quorum_lease.has_lease_ended(NodeId{9}));
}

TEST(ConfirmationsTest, SummaryNamesTheNewestKnownPosition) {
  QuorumHarness harness;
  const RecordPosition first = harness.append_empty_entry();
  const RecordPosition second = harness.append_empty_entry();
  harness.append_empty_entry();
  std::vector<Confirmation> confirmations{{second, to_set({2})}, {{50, 1}, to_set({6, 7})}};
  merge_confirmations(confirmations, {{first, to_set({3})}, {second, to_set({4})}, {{51, 1}, to_set({8})}});
  merge_confirmations(confirmations, {{{52, 1}, to_set({9, 10})}, {{53, 1}, to_set({11, 12})}});
  EXPECT_EQ(confirmations.size(), 6);
  std::map<uint64_t, Numbers> nodes_by_index;
  for (const auto& [position, nodes] : summarize_grants(harness.log, confirmations))
    nodes_by_index[position.index] = to_numbers(nodes);
  EXPECT_EQ(nodes_by_index,
            (std::map<uint64_t, Numbers>{{second.index, {2, 3, 4}}, {50, {6, 7}}, {52, {9, 10}}, {53, {11, 12}}}));
}

TEST(ConfirmationsTest, TallyCountsLaterPositionsOfItsOwnBranch) {
  QuorumHarness harness;
  ConfirmationTally& tally = harness.context.tally;
  const RecordPosition first = harness.append_empty_entry();
  const RecordPosition second = harness.append_empty_entry();
  const RecordEntry third = harness.log.make_entry(77, EntryKind::kEmpty, NodeId{2}, {});
  tally.record_confirmations(
      {{first, to_set({1})}, {second, to_set({2})}, {{second.index, second.id + 1}, to_set({3})}});
  tally.record_confirmations({{third.position, to_set({4})}, {{third.position.index, 78}, to_set({5})}});
  EXPECT_EQ(tally.find_confirmed_position(), std::nullopt);
  harness.log.adopt_segment({second, {third}});
  EXPECT_EQ(tally.find_confirmed_position(), first);
  tally.record_confirmations({{third.position, to_set({1})}});
  EXPECT_EQ(tally.find_confirmed_position(), second);
}

TEST(ExpulsionPlannerTest, ExpelsLongSilentVotersWhileAMajorityIsHeard) {
  const struct {
    const char* name;
    Numbers voters;
    std::vector<Numbers> heard_nodes;  // In consecutive seconds.
    Numbers expected_nodes;
    Numbers draining_voters{};
  } cases[] = {
      {"two of five", {1, 2, 3, 4, 5}, {{1, 2, 3}, {1, 2, 3}, {1, 2, 3}}, {4, 5}},
      {"short silence", {1, 2, 3, 4, 5}, {{1, 2, 3, 4}, {1, 2, 3}, {1, 2, 3}}, {5}},
      {"interrupted silence", {1, 2, 3, 4, 5}, {{1, 2, 3}, {1, 2, 3, 5}, {1, 2, 3}}, {4}},
      {"no majority", {1, 2, 3, 4, 5}, {{1, 2}, {1, 2}, {1, 2}}, {}},
      {"interrupted majority", {1, 2, 3, 4, 5}, {{1, 2, 3}, {1}, {1, 2, 3}}, {}},
      {"three remain", {1, 2, 3, 4}, {{1, 2}, {1, 2}, {1, 2}}, {3}},
      {"three voters", {1, 2, 3}, {{1, 2}, {1, 2}, {1, 2}}, {}},
      {"one drains", {1, 2, 3, 4, 5}, {{1, 2, 3}, {1, 2, 3}, {1, 2, 3}}, {4}, {3}},
      {"the silent ones drain", {1, 2, 3, 4, 5}, {{1, 2, 3}, {1, 2, 3}, {1, 2, 3}}, {4, 5}, {4, 5}},
  };
  for (const auto& row : cases) {
    ExpulsionPlanner planner;
    const VoterSet voters(to_set(row.voters), NodeId{1});
    Time now(1h);
    for (const Numbers& nodes : row.heard_nodes) planner.record_heard_nodes(voters, to_set(nodes), now += 1s);
    EXPECT_EQ(to_numbers(planner.choose_expelled_voters(voters, to_set(row.draining_voters), now - 1500ms, 10)),
              row.expected_nodes)
        << row.name;
  }
}

}  // namespace
}  // namespace coblob::protocol
