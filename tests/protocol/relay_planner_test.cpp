#include "protocol/coherence/relay_planner.h"

#include "protocol/coherence/direct_round_budget.h"
#include "test_context.h"

namespace coblob::protocol {
namespace {

const Numbers kRowNodes = {1, 2, 3, 4, 5, 6, 7};

// milliseconds has the round trips of the first nodes of kRowNodes.
RelayPlanner make_relay_planner(const std::vector<uint16_t>& milliseconds) {
  RelayPlanner planner;
  for (uint32_t index = 0; index < milliseconds.size(); ++index)
    planner.record_round_trips({{NodeId{index + 1}, milliseconds[index]}}, to_set(kRowNodes));
  return planner;
}

TEST(RelayPlannerTest, SlowNodesForwardNothing) {
  const struct {
    const char* name;
    std::vector<uint16_t> milliseconds;
    Numbers expected_relays;
    std::vector<Numbers> expected_chains;
  } cases[] = {
      {"no reports", {}, {1, 2, 1}, {{1, 2, 3, 4}, {5, 6, 7}}},
      {"fast network", {3, 0, 2, 1, 0, 3, 0}, {1, 2, 1}, {{1, 2, 3, 4}, {5, 6, 7}}},
      {"slow network", {90, 91, 92, 93, 94, 95, 99}, {1, 2, 1}, {{1, 2, 3, 4}, {5, 6, 7}}},
      {"two slow nodes", {70, 10, 15, 9, 11, 8, 10}, {6, 4, 6}, {{6, 4, 2, 7}, {5}, {3}, {1}}},
      {"one fast node", {50, 50, 50, 50, 50, 50, 5}, {7, 1, 7}, {{7, 1, 2, 3}, {4, 5, 6}}},
  };
  for (const auto& row : cases) {
    const RelayPlanner planner = make_relay_planner(row.milliseconds);
    for (size_t owner_index = 0; owner_index < row.expected_relays.size(); ++owner_index)
      EXPECT_EQ(planner.choose_relay(to_nodes(kRowNodes), 2, owner_index, {}), NodeId{row.expected_relays[owner_index]})
          << row.name;
    std::vector<Numbers> chains;
    for (const std::vector<NodeId>& chain : planner.make_chains(to_nodes(kRowNodes), 4))
      chains.push_back(to_numbers(chain));
    EXPECT_EQ(chains, row.expected_chains) << row.name;
  }
}

TEST(RelayPlannerTest, OnlyShortRowsGetShorterChains) {
  EXPECT_EQ(get_chain_length(3, 4), 2);
  EXPECT_EQ(get_chain_length(7, 4), 2);
  EXPECT_EQ(get_chain_length(7, 1), 1);
  EXPECT_EQ(get_chain_length(19, 4), 4);
}

TEST(DirectRoundBudgetTest, LimitsRateAndSizeOfDirectRounds) {
  // Offers 1,000 rounds within one second.
  const auto count_admitted = [](uint64_t rate, size_t target_count, uint64_t value_bytes, Duration round_trip,
                                 Duration queue_delay = {}) {
    DirectRoundBudget budget(rate);
    int count = 0;
    for (int index = 0; index < 1000; ++index)
      count += budget.admit_round(target_count, value_bytes, round_trip, queue_delay, Time(1h) + index * 1ms) ? 1 : 0;
    return count;
  };
  const uint64_t default_rate = NodeConfig().direct_round_bytes_per_second;
  EXPECT_NEAR(count_admitted(default_rate, 64, 4096, 4ms), 50, 2);
  EXPECT_EQ(count_admitted(default_rate, 64, 4096, 200us), 0);
  EXPECT_EQ(count_admitted(default_rate, 64, 4096, 60ms, 50ms), 0);
  EXPECT_EQ(count_admitted(default_rate, 64, 65'536, 1s), 0);
  EXPECT_EQ(count_admitted(default_rate, 400, 0, 1s), 0);
  EXPECT_EQ(count_admitted(0, 2, 0, 1s), 0);
}

TEST(RelayPlannerTest, RecoveredNodeRelaysAgain) {
  RelayPlanner planner = make_relay_planner({70, 10});
  EXPECT_EQ(planner.choose_relay(to_nodes({1, 2}), 1, 0, {}), NodeId{2});
  planner.record_round_trips({{NodeId{1}, 9}}, to_set(kRowNodes));
  EXPECT_EQ(planner.choose_relay(to_nodes({1, 2}), 1, 0, {}), NodeId{1});
}

}  // namespace
}  // namespace coblob::protocol
