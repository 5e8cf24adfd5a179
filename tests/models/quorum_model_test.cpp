// COBLOB_LONG_TESTS=1 adds the large searches, which take up to 3 GiB each, and 100 times the random runs.
#include "quorum_model.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace coblob::models {
namespace {

struct ModelCase {
  Outcome expected_outcome;
  const char* options;
};

bool has_long_tests() { return std::getenv("COBLOB_LONG_TESTS") != nullptr; }

void expect_outcomes(std::initializer_list<ModelCase> cases) {
  for (const auto& [expected_outcome, options] : cases) {
    const SearchResult result = search_all_states<QuorumModel>(parse_quorum_options(options));
    EXPECT_EQ(result.outcome, expected_outcome) << options << "\n" << result.trace;
    fmt::print("{} states: {}\n", result.count, options);
    std::fflush(stdout);
  }
}

void expect_random_outcome(Outcome expected_outcome, const std::string& options, uint64_t run_count, int step_count) {
  const SearchResult result = search_random_runs<QuorumModel>(parse_quorum_options(options), run_count, step_count);
  EXPECT_EQ(result.outcome, expected_outcome) << options << "\n" << result.trace;
  fmt::print("{} runs: {}\n", result.count, options);
}

TEST(QuorumModelTest, EachRuleIsNeeded) {
  expect_outcomes({
      {Outcome::kFork, "restores=1 check_branch=0"},
      {Outcome::kFork, "entries=4 duplicates=1 fresh_attempt_id=0"},
      {Outcome::kFork, "restores=1 retract_only_for_effect=0"},
      {Outcome::kFork, "restores=1 require_quorum=0"},
      {Outcome::kFork, "nodes=4 voters=4 restores=1 reject_other_half=0"},
      {Outcome::kFork, "nodes=4 restores=1 count_previous_voters=0"},
      {Outcome::kFork, "nodes=5 entries=4 restores=1 count_in_order=0"},
      {Outcome::kFork, "nodes=5 entries=5 restores=1 count_in_order=0 joint_quorum=1"},
      {Outcome::kFork, "restores=1 crashes=1 require_three_quarters=0"},
      {Outcome::kFork, "restores=1 stops=2 old_disks=1 file_counts_in_majority=1"},
      {Outcome::kStaleRead, "min_voters=2 entries=1 forces=3 lease_ticks=1 require_same_address=0"},
      {Outcome::kFork, "restores=1 stops=2 save_position=0"},
      {Outcome::kFork, "repairs=1 crashes=2 read_etcd_first=0"},
      {Outcome::kFork, "repairs=1 crashes=2 blank_awaits_repair=0"},
      {Outcome::kFork, "repairs=2 crashes=2 blank_awaits_repair=0 repair_ignores_blank=1"},
      {Outcome::kStaleRead, "nodes=4 voters=4 lease_ticks=1 require_lease=0"},
      {Outcome::kStaleRead, "nodes=4 voters=4 lease_ticks=1 count_from_request=0"},
      {Outcome::kStaleRead, "nodes=4 min_voters=2 entries=2 restores=1 lease_ticks=1 lease_from_effective_set=0"},
      {Outcome::kStaleRead, "min_voters=2 entries=1 restores=1 crashes=1 lease_ticks=1 grant_by_incarnation=0"},
      {Outcome::kStaleRead, "nodes=4 voters=4 lease_ticks=1 await_lease=0"},
      {Outcome::kFork, "wipes=1 crashes=3 explicit_creation=0"},
  });
}

TEST(QuorumModelTest, RulesWithLongCounterexamplesAreNeeded) {
  if (!has_long_tests()) GTEST_SKIP() << "needs COBLOB_LONG_TESTS=1";
  expect_outcomes({
      {Outcome::kFork, "entries=2 repairs=1 stops=3 crashes=3 consume_file=0"},
      {Outcome::kStaleRead, "nodes=5 lease_ticks=1 check_grant_position=0"},
      {Outcome::kStaleRead, "nodes=5 lease_ticks=1 merge_to_newest=0"},
      {Outcome::kStaleRead, "nodes=5 lease_ticks=1 lease_from_pending_sets=0"},
  });
}

// All rules hold, but the faults exceed the assumptions of docs/guarantees.md.
TEST(QuorumModelTest, AssumptionsAreNeeded) {
  expect_outcomes({
      {Outcome::kFork, "restores=1 crashes=2 fault_limit=2"},
      {Outcome::kStaleRead, "nodes=4 voters=4 entries=1 forces=2 fault_limit=2 lease_ticks=1"},
  });
  expect_random_outcome(Outcome::kFork, "entries=4 restores=1 stops=2 old_disks=2 fault_limit=2", 10'000'000, 40);
  expect_random_outcome(Outcome::kFork, "nodes=7 voters=7 min_voters=7 restores=1 crashes=3 fault_limit=3", 10'000'000,
                        40);
}

TEST(QuorumModelTest, StoredVotesMakeEmptyDisksSafe) {
  expect_outcomes({
      {Outcome::kSafe, "stored_votes=1 restores=1 crashes=2"},
      {Outcome::kGoal, "stored_votes=1 crashes=1 stops=2 goal=1"},
      {Outcome::kSafe, "stored_votes=1 crashes=2 entries=2 goal=1"},
  });
  for (const char* options : {"nodes=3", "nodes=5 voters=4", "nodes=7 voters=7"}) {
    expect_random_outcome(
        Outcome::kSafe,
        options + std::string(" stored_votes=1 entries=12 restores=3 duplicates=1 repairs=1 stops=2 crashes=4"),
        has_long_tests() ? 200'000 : 2000, 140);
  }
}

// A daemon with an empty disk has the same state after a drain as after a crash. So a rule that makes the first safe on
// a restored etcd also keeps the second from recovering on an intact one.
TEST(QuorumModelTest, DrainedNodeWithoutItsDiskIsACrashedOne) {
  expect_outcomes({
      {Outcome::kSafe, "min_voters=1 restores=1 drains=2"},
      {Outcome::kFork, "min_voters=1 restores=1 drains=2 keep_last_run=0"},
      {Outcome::kSafe, "min_voters=1 restores=1 drains=2 keep_last_run=0 successor_needs_a_file=1"},
      {Outcome::kGoal, "crashes=2 goal=1"},
      {Outcome::kSafe, "crashes=2 goal=1 successor_needs_a_file=1"},
      {Outcome::kSafe, "min_voters=1 repairs=1 drains=2 keep_last_run=0"},
  });
}

// A goal is reachable with its rule and unreachable without it. The nodes of silent_mask never act, and those of
// late_silent_mask fail after two entries.
TEST(QuorumModelTest, RulesAllowProgress) {
  expect_outcomes({
      {Outcome::kGoal, "restores=1 goal=3"},
      {Outcome::kSafe, "restores=1 goal=3 retract=0"},
      {Outcome::kGoal, "nodes=4 voters=4 silent_mask=12 goal=2"},
      {Outcome::kSafe, "nodes=4 voters=4 silent_mask=12 goal=2 break_tie=0"},
      {Outcome::kGoal, "nodes=5 voters=5 entries=4 late_silent_mask=4 silent_mask=24 goal=7"},
      {Outcome::kSafe, "nodes=5 voters=5 entries=4 late_silent_mask=4 silent_mask=24 goal=7 min_voters=5"},
      {Outcome::kGoal, "crashes=2 goal=1"},
      {Outcome::kSafe, "crashes=2 goal=1 count_successors=0"},
      {Outcome::kGoal, "crashes=3 goal=1"},
      {Outcome::kGoal, "stops=3 goal=1"},
      {Outcome::kGoal, "nodes=4 voters=4 lease_ticks=1 goal=6"},
      {Outcome::kGoal, "nodes=4 voters=4 lease_ticks=1 goal=5"},
      {Outcome::kGoal, "repairs=1 goal=4"},
  });
}

TEST(QuorumModelTest, SmallClustersAreSafe) {
  expect_outcomes({
      {Outcome::kSafe, "entries=3 restores=1 crashes=1"},
      {Outcome::kSafe, "entries=2 repairs=1 stops=1 crashes=2"},
      {Outcome::kSafe, "nodes=4 voters=4 entries=2 lease_ticks=1"},
  });
}

class LargeQuorumModelTest : public testing::TestWithParam<const char*> {};

TEST_P(LargeQuorumModelTest, AllStatesAreSafe) {
  if (!has_long_tests()) GTEST_SKIP() << "needs COBLOB_LONG_TESTS=1";
  expect_outcomes({{Outcome::kSafe, GetParam()}});
}

INSTANTIATE_TEST_SUITE_P(
    Bounds, LargeQuorumModelTest,
    testing::Values("nodes=4 voters=4 entries=3 repairs=2 crashes=3",
                    "nodes=4 voters=4 entries=2 duplicates=1 forces=1 lease_ticks=1", "nodes=5 entries=3 lease_ticks=1",
                    "nodes=5 entries=4 restores=1", "nodes=5 voters=5 entries=2 duplicates=1 crashes=1 forces=1",
                    "nodes=4 voters=4 entries=2 duplicates=1 stops=2 old_disks=1",
                    "entries=3 repairs=2 stops=1 crashes=2 old_disks=1", "entries=3 restores=1 stops=2 old_disks=1",
                    "nodes=4 min_voters=1 entries=4 restores=1", "entries=4 restores=2 duplicates=1 crashes=1",
                    "nodes=4 entries=4 restores=1 crashes=1", "entries=4 repairs=2 wipes=1 crashes=3",
                    "nodes=4 entries=3 restores=1 lease_ticks=1", "entries=3 crashes=3 lease_ticks=2",
                    "entries=2 repairs=1 stops=3 crashes=3", "entries=3 restores=1 stops=3",
                    "nodes=4 min_voters=2 entries=2 restores=1 lease_ticks=2",
                    "entries=2 min_voters=2 restores=1 stops=1 crashes=1 forces=1 lease_ticks=1"));

TEST(QuorumModelTest, RandomRunsAreSafe) {
  const uint64_t run_count = has_long_tests() ? 200'000 : 2000;
  const std::string all_faults =
      " entries=12 restores=3 duplicates=1 wipes=1 repairs=2 stops=3 crashes=2 old_disks=1 forces=2";
  for (const char* options :
       {"nodes=3", "nodes=5", "nodes=6 voters=6", "nodes=8 voters=7 min_voters=7 fault_limit=2",
        "nodes=4 voters=4 lease_ticks=2", "nodes=6 voters=3 lease_ticks=3", "nodes=7 voters=7 lease_ticks=2"})
    expect_random_outcome(Outcome::kSafe, options + all_faults, run_count, 140);
  for (const char* options : {"nodes=3 wipes=2 repairs=4 stops=2 crashes=3 old_disks=1 forces=1",
                              "nodes=5 voters=4 wipes=2 repairs=4 stops=1 crashes=5 lease_ticks=2",
                              "nodes=5 min_voters=1 restores=4 duplicates=1 repairs=2 stops=6 lease_ticks=2",
                              "nodes=6 min_voters=1 restores=3 duplicates=1 repairs=1 drains=4 stops=2",
                              "nodes=5 min_voters=1 repairs=3 stops=2 crashes=4",
                              "nodes=5 voters=5 stops=2 crashes=2 old_disks=2 fault_limit=5 lease_ticks=2"})
    expect_random_outcome(Outcome::kSafe, options + std::string(" entries=12"), run_count, 140);
}

}  // namespace
}  // namespace coblob::models
