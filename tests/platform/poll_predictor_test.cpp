#include "platform/poll_predictor.h"

#include <gtest/gtest.h>

namespace coblob {
namespace {

using namespace std::chrono_literals;

TEST(PollPredictorTest, PollsOnlyWhileNearlyAllWaitsAreShort) {
  const struct {
    int long_wait_period;
    bool expects_polling;
  } cases[] = {{1, false}, {1000, true}, {2, false}, {10, true}, {4, false}};
  PollPredictor predictor;
  EXPECT_EQ(predictor.get_poll_time(), 0us);
  for (const auto& [long_wait_period, expects_polling] : cases) {
    for (int index = 1; index <= 200; ++index) predictor.record_wait(index % long_wait_period == 0 ? 1000us : 50us);
    EXPECT_EQ(predictor.get_poll_time() > 0us, expects_polling) << "one long wait in " << long_wait_period;
  }
}

TEST(PollPredictorTest, StopsPollingForHundredsOfWaitsAfterALongYield) {
  PollPredictor predictor;
  predictor.record_yield(3ms);
  predictor.record_wait(3ms);
  for (int index = 0; index < 250; ++index) predictor.record_wait(50us);
  EXPECT_EQ(predictor.get_poll_time(), 0us);
  for (int index = 0; index < 50; ++index) predictor.record_wait(50us);
  predictor.record_yield(100us);
  EXPECT_GT(predictor.get_poll_time(), 0us);
}

}  // namespace
}  // namespace coblob
