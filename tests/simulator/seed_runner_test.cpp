#include "simulator/seed_runner.h"

#include <gmock/gmock.h>

#include <csignal>
#include <map>

namespace coblob::simulator {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(SeedRunnerTest, AttributesACrashToItsSeedAndContinues) {
  const auto simulate = [](uint64_t seed) {
    if (seed == 11) std::raise(SIGKILL);
    return SimulationResult{.seed = seed};
  };
  std::multimap<uint64_t, std::string> kinds;
  run_seeds({.first = 10, .count = 4}, 2, simulate, [&](const SimulationResult& result) {
    kinds.emplace(result.seed, result.violation.value_or(Violation{}).kind);
    return true;
  });
  EXPECT_THAT(kinds, ElementsAre(Pair(10, ""), Pair(11, "process_crash"), Pair(12, ""), Pair(13, "")));
}

TEST(SeedRunnerTest, StartsNoSeedAfterTheHandlerReturnsFalse) {
  int result_count = 0;
  const auto simulate = [](uint64_t seed) { return SimulationResult{.seed = seed}; };
  run_seeds({.count = 100}, 1, simulate, [&](const SimulationResult& /*result*/) { return ++result_count < 3; });
  EXPECT_EQ(result_count, 3);
}

}  // namespace
}  // namespace coblob::simulator
