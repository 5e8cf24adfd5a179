// Open bugs of the README. Each test fails once its bug is fixed.
#include <gtest/gtest-spi.h>

#include "scenario.h"

namespace coblob::simulator {
namespace {

using KnownIssueScenario = Scenario;

TEST_F(KnownIssueScenario, StuckAppendsDelayAWriteByOneNodeLease) {
  start_with_cached_value();
  hold_messages<protocol::Append>(owner_, first_backup_);
  const TrueTime start_time = get_time();
  write_key(writer_);
  const int64_t write_milliseconds = (get_time() - start_time) / 1ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(write_milliseconds, 1000), "write_milliseconds");
}

TEST_F(KnownIssueScenario, WritesStopWaitingForALateSharer) {
  config_.node.refill = true;
  start_with_cached_value();
  cluster_->network.delay_host(get_daemon(reader_).get_host(), 300ms, 1h);
  const auto count_delayed_writes = [this](Duration duration) {
    int count = 0;
    for (const TrueTime end_time = get_time() + duration; get_time() < end_time; run_for(100ms)) {
      start_read(reader_);
      const TrueTime start_time = get_time();
      write_key(writer_);
      count += get_time() - start_time > 100ms ? 1 : 0;
    }
    return count;
  };
  count_delayed_writes(20s);
  const int delayed_write_count = count_delayed_writes(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(delayed_write_count, 0), "delayed_write_count");
}

}  // namespace
}  // namespace coblob::simulator
