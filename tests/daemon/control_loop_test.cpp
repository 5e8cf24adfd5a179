#include "daemon/control_loop.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <asio/post.hpp>
#include <ctime>
#include <thread>

#include "platform/clock.h"

namespace coblob::daemon {
namespace {

using namespace std::chrono_literals;
using NextBatch = ControlLoop::NextBatch;

constexpr SchedulingConfig kInheritedScheduling{SchedulingPolicy::kInherit};

int get_scheduling_policy() { return sched_getscheduler(0) & ~SCHED_RESET_ON_FORK; }

TEST(ControlLoopTest, SleepsUntilADeadlineThatMovedEarlier) {
  ControlLoop loop;
  std::optional<Time> deadline;
  int batch_count = 0;
  loop.run_batches(kInheritedScheduling, [&](Time now) -> std::optional<NextBatch> {
    if (++batch_count == 1) {
      asio::post(loop.get_io_context(), [&] { deadline = read_clock() + 20ms; });
      return NextBatch();
    }
    return now < deadline.value() ? std::optional(NextBatch{*deadline}) : std::nullopt;
  });
  EXPECT_LE(batch_count, 5);
}

TEST(ControlLoopTest, FinishesBatchesWhileAHandlerIsAlwaysReady) {
  ControlLoop loop;
  int handler_count = 0;
  const std::function<void()> repost_handler = [&] {
    ++handler_count;
    asio::post(loop.get_io_context(), repost_handler);
  };
  repost_handler();
  int batch_count = 0;
  loop.run_batches(kInheritedScheduling,
                   [&](Time /*now*/) { return ++batch_count < 3 ? std::optional(NextBatch()) : std::nullopt; });
  EXPECT_GT(handler_count, batch_count);
}

TEST(ControlLoopTest, BusyPollingRunsAHandlerAndThenSleeps) {
  ControlLoop loop;
  std::optional<Time> deadline;
  const std::clock_t start_cpu_time = std::clock();
  loop.run_batches({.policy = SchedulingPolicy::kInherit, .busy_poll_microseconds = 1000},
                   [&](Time now) -> std::optional<NextBatch> {
                     if (deadline) return now < *deadline ? std::optional(NextBatch{*deadline}) : std::nullopt;
                     asio::post(loop.get_io_context(), [&] { deadline = read_clock() + 200ms; });
                     return NextBatch();
                   });
  EXPECT_LT(std::clock() - start_cpu_time, CLOCKS_PER_SEC / 10);
}

TEST(ThreadPriorityTest, IsNotInherited) {
  std::thread([] {
    ThreadPriority priority({.policy = SchedulingPolicy::kFifo, .nice_increment = -20});
    if (get_scheduling_policy() != SCHED_FIFO) GTEST_SKIP() << "SCHED_FIFO is not permitted";
    std::thread([] {
      EXPECT_EQ(get_scheduling_policy(), SCHED_OTHER);
      EXPECT_GE(getpriority(PRIO_PROCESS, 0), 0);
    }).join();
  }).join();
}

}  // namespace
}  // namespace coblob::daemon
