#include "congestion/controller.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>
#include <iostream>

#include "delay_trace/delay_trace.h"

namespace coblob::congestion {
namespace {

using namespace std::chrono_literals;

// One node that sends through a FIFO queue, in steps of 1 ms. Rates are in MB/s, which equals kB per step.
class LinkModel {
 public:
  static constexpr size_t kTransferIndex = 3;
  using Rates = std::array<double, 4>;  // By Traffic, and then that of large values.

  struct Result {
    Rates sent_rates{};
    double limited_fraction = 0;
    Duration mean_queue_delay{};
    Duration longest_backlog{};  // At the sender, of the first kind of traffic.
  };

  double capacity = 1000;
  Duration queue_length = 1h;  // The rest of the queue is in the sockets, where it does not delay the probes.
  Rates demands{30};
  std::function<Duration(Duration)> get_jitter = [](Duration) { return 0ms; };  // Of the time since run_for began.

  std::function<double(Duration)> get_cpu_loss = [](Duration) { return 0.0; };
  Duration loss_interval = 1h;  // A retransmission timeout delays one message this often.

  Result run_for(Duration duration) {
    Result result;
    const auto step_count = static_cast<double>(duration / 1ms);
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      now_ += 1ms;
      queued_kilobytes_ = std::max(queued_kilobytes_ - capacity, 0.0);
      const Duration queue_delay = to_duration(queued_kilobytes_ / capacity);
      const Duration path_delay = 200us + get_jitter(elapsed);
      exchange_probes(path_delay + std::min(queue_delay, queue_length));
      if (queue_delay > queue_length)
        controller_.record_unanswered_message(*path_, now_ - path_delay - queue_delay, now_);
      if (now_.time_since_epoch() % loss_interval == 0ms)
        controller_.record_unanswered_message(*path_, now_ - path_delay - 200ms, now_);
      for (size_t index = 0; index < demands.size(); ++index)
        result.sent_rates[index] += send_traffic(index) / step_count;
      if (elapsed % 500ms == 0ms) controller_.set_cpu_loss(get_cpu_loss(elapsed), now_);
      controller_.update_rates(totals_, now_);
      result.limited_fraction += controller_.is_limiting() ? 1 / step_count : 0;
      result.mean_queue_delay += queue_delay / (duration / 1ms);
      if (demands[0] > 0)
        result.longest_backlog = std::max(result.longest_backlog, to_duration(backlogs_[0] / demands[0]));
    }
    return result;
  }

 private:
  static constexpr uint64_t kMessageKilobytes = 10;

  static Duration to_duration(double milliseconds) { return std::chrono::duration_cast<Duration>(1ms * milliseconds); }

  void exchange_probes(Duration round_trip) {
    if (now_.time_since_epoch() % 10ms == 0ms) probes_.emplace(now_ + round_trip, now_);
    for (; !probes_.empty() && probes_.begin()->first <= now_; probes_.erase(probes_.begin())) {
      const Time send_time = probes_.begin()->second;
      controller_.record_heartbeat(NodeId{1}, {send_time, now_ - send_time}, now_);
    }
  }

  double send_traffic(size_t index) {
    // A SendWindow keeps a backlog from being sent at once, and the queue within its limit.
    backlogs_[index] += demands[index];
    const double max_kilobytes =
        queued_kilobytes_ > 1000 * capacity ? 0 : std::min(backlogs_[index], 2 * demands[index] + kMessageKilobytes);
    double kilobytes = 0;
    if (index == kTransferIndex) {
      kilobytes = std::min(max_kilobytes, static_cast<double>(controller_.get_transfer_rate()) / 1e6);
      totals_.sent_transfer_bytes += static_cast<uint64_t>(kilobytes * 1000);
    } else {
      const auto traffic = static_cast<Traffic>(index);
      for (; kilobytes + kMessageKilobytes <= max_kilobytes && controller_.may_send(traffic, now_);
           kilobytes += kMessageKilobytes) {
        controller_.record_send(traffic, kMessageKilobytes * 1000, now_);
        totals_.sent_message_bytes += kMessageKilobytes * 1000;
      }
    }
    backlogs_[index] -= kilobytes;
    queued_kilobytes_ += kilobytes;
    return kilobytes;
  }

  Controller controller_;
  std::shared_ptr<Controller::Path> path_ = controller_.get_path(NodeId{1});
  Time now_{};
  TrafficTotals totals_;
  Rates backlogs_{};
  double queued_kilobytes_ = 0;
  std::multimap<Time, Time> probes_;  // Send times by arrival time.
};

TEST(ControllerTest, JitterDoesNotLimitALoadThatTheLinkCarries) {
  const struct {
    const char* name;
    Duration (*get_jitter)(Duration);
    Duration max_backlog = 1s;
  } rows[] = {
      {"spikes of 60 ms", [](Duration time) -> Duration { return time % 200ms < 60ms ? 40ms : 0ms; }},
      {"spikes of 300 ms", [](Duration time) -> Duration { return time % 1s < 300ms ? 40ms : 2ms; }},
      {"spikes just after each probe", [](Duration time) -> Duration { return time % 2300ms < 300ms ? 40ms : 2ms; }},
      {"ramps like those of a queue", [](Duration time) -> Duration { return time % 700ms / 10; }},
      {"a longer path", [](Duration) -> Duration { return 75ms; }},
      {"a machine that becomes seconds late", [](Duration time) -> Duration { return time / 30; }, 2s},
  };
  for (const auto& row : rows) {
    SCOPED_TRACE(row.name);
    LinkModel model;
    model.run_for(20s);
    model.get_jitter = row.get_jitter;
    const LinkModel::Result result = model.run_for(60s);
    EXPECT_GT(result.sent_rates[0], 0.99 * model.demands[0]);
    EXPECT_LT(result.longest_backlog / 1ms, row.max_backlog / 1ms);
    EXPECT_LT(result.limited_fraction, 0.25);
  }
}

// Jitter that begins on a quiet network resembles saturation until the threshold has risen.
TEST(ControllerTest, NoPeriodicJitterKeepsALimit) {
  for (const Duration period : {400ms, 700ms, 1000ms, 1500ms, 2300ms, 3000ms, 5000ms}) {
    for (const Duration width : {200ms, 300ms, 600ms}) {
      for (const Duration height : {40ms, 100ms, 200ms}) {
        SCOPED_TRACE(testing::Message() << height / 1ms << " ms for " << width / 1ms << " of " << period / 1ms
                                        << " ms");
        LinkModel model;
        model.run_for(10s);
        model.get_jitter = [=](Duration time) { return time % period < width ? height : 0ms; };
        EXPECT_GT(model.run_for(30s).sent_rates[0], 0.9 * model.demands[0]);
        const LinkModel::Result result = model.run_for(30s);
        EXPECT_GT(result.sent_rates[0], 0.97 * model.demands[0]);
        EXPECT_LT(result.longest_backlog / 1ms, 2000);
      }
    }
  }
}

// A known issue. The bound is that of JitterDoesNotLimitALoadThatTheLinkCarries.
TEST(KnownCongestionIssue, NewJitterPassesForAFullLink) {
  Duration longest_backlog{};
  for (const Duration period : {400ms, 700ms, 1000ms, 1500ms}) {
    for (const Duration height : {40ms, 100ms, 200ms}) {
      LinkModel model;
      model.run_for(10s);
      model.get_jitter = [=](Duration time) { return time % period < 300ms ? height : 0ms; };
      longest_backlog = std::max(longest_backlog, model.run_for(30s).longest_backlog);
    }
  }
  std::cout << "longest backlog " << longest_backlog / 1ms << " ms\n";
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(longest_backlog / 1ms, 1000), "longest_backlog");
}

// A lost packet lets heartbeats overtake an append, as a full queue does.
TEST(ControllerTest, RecordedJitterWithPacketLossKeepsNoLimit) {
  const delay_trace::Trace trace = delay_trace::read_trace(COBLOB_RECORDED_TRACE);
  for (const Duration loss_interval : {300ms, 1000ms}) {
    for (size_t row = 0; row < trace.size(); row += 40) {
      SCOPED_TRACE(testing::Message() << "row " << row << ", a loss every " << loss_interval / 1ms << " ms");
      LinkModel model;
      model.capacity = 1.5 * model.demands[0];
      model.run_for(10s);
      model.loss_interval = loss_interval;
      model.get_jitter = [&](Duration time) { return 2 * delay_trace::get_delay(trace[row], time); };
      const LinkModel::Result result = model.run_for(60s);
      EXPECT_GT(result.sent_rates[0], 0.97 * model.demands[0]);
      EXPECT_LT(result.longest_backlog / 1ms, 2000);
    }
  }
}

// A node learns of its loss only after the delay has begun.
TEST(ControllerTest, DelaysOfStolenCpuTimeRarelyCauseALimit) {
  const delay_trace::TraceOptions options{COBLOB_BUSY_DELAY_TRACE};
  constexpr size_t kNodeCount = 50;
  const delay_trace::Trace delays = delay_trace::load_node_rows(options, kNodeCount, 0);
  const delay_trace::StealTrace steal =
      delay_trace::load_node_steal_rows(COBLOB_BUSY_STEAL_TRACE, options, kNodeCount, 0);
  double limited_fraction = 0;
  for (size_t row = 0; row < kNodeCount; ++row) {
    LinkModel model;
    model.get_cpu_loss = [&](Duration time) {
      return delay_trace::get_stolen_fraction(steal[row], std::max<Duration>(time - 500ms, 0ms));
    };
    model.run_for(10s);
    model.loss_interval = 1s;
    model.get_jitter = [&](Duration time) { return delay_trace::get_delay(delays[row], time) / 2; };
    limited_fraction += model.run_for(60s).limited_fraction / kNodeCount;
  }
  EXPECT_LT(limited_fraction, 0.015);
}

TEST(ControllerTest, SaturatedLinkOfANodeThatLacksCpuTimeIsLimited) {
  LinkModel model;
  model.get_cpu_loss = [](Duration) { return 0.3; };
  model.run_for(2s);
  model.capacity = 22;
  model.run_for(3s);
  const LinkModel::Result result = model.run_for(60s);
  EXPECT_GT(result.sent_rates[0], 0.85 * model.capacity);
  EXPECT_LT(result.mean_queue_delay / 1ms, 20);
}

TEST(ControllerTest, SaturatedLinkIsUsedWithAShortQueue) {
  const struct {
    const char* name;
    double capacity;
    Duration path_delay;
    Duration max_mean_queue_delay;
    Duration queue_length = 1h;
  } rows[] = {
      {"slight overload", 28, 0ms, 5ms},
      {"73% of the demand", 22, 0ms, 5ms},
      {"18% of the demand", 5.4, 0ms, 8ms},
      {"a round trip of 9 ms", 22, 9ms, 40ms},
      {"a queue that drops packets below the threshold", 22, 3ms, 20ms, 30ms},
  };
  for (const auto& row : rows) {
    SCOPED_TRACE(row.name);
    LinkModel model;
    model.get_jitter = [&](Duration) { return row.path_delay; };
    model.run_for(2s);
    model.capacity = row.capacity;
    model.queue_length = row.queue_length;
    model.run_for(3s);
    const LinkModel::Result result = model.run_for(60s);
    EXPECT_GT(result.sent_rates[0], 0.85 * row.capacity);
    EXPECT_LT(result.mean_queue_delay / 1ms, row.max_mean_queue_delay / 1ms);

    model.capacity = 1000;
    model.run_for(6s);
    EXPECT_GT(model.run_for(2s).sent_rates[0], model.demands[0]);
    EXPECT_EQ(model.run_for(1s).limited_fraction, 0);
  }
}

TEST(ControllerTest, TinyCapacityDoesNotDelayALaterLoad) {
  LinkModel model;
  model.demands = {1};
  model.run_for(2s);
  model.capacity = 0.7;
  ASSERT_GT(model.run_for(4s).limited_fraction, 0.5);
  model.capacity = 1000;
  model.demands = {30};
  EXPECT_LT(model.run_for(10s).longest_backlog / 1ms, 2500);
}

TEST(ControllerTest, DividesASaturatedLinkByPriorityWithoutStarvation) {
  const struct {
    const char* name;
    LinkModel::Rates demands;
    LinkModel::Rates min_sent_rates;
  } rows[] = {
      {"large values alone", {0, 0, 0, 200}, {0, 0, 0, 85}},
      {"repair alone", {0, 0, 200, 0}, {0, 0, 85, 0}},
      {"large values yield to writes", {40, 20, 0, 200}, {39, 19, 0, 25}},
      {"repair yields to writes", {40, 20, 200, 0}, {39, 19, 25, 0}},
      {"each kind exceeds the link", {200, 200, 200, 200}, {50, 10, 5, 14}},
  };
  for (const auto& row : rows) {
    SCOPED_TRACE(row.name);
    LinkModel model;
    model.capacity = 100;
    model.run_for(2s);
    model.demands = row.demands;
    model.run_for(5s);
    const LinkModel::Result result = model.run_for(30s);
    for (size_t index = 0; index < row.demands.size(); ++index)
      EXPECT_GE(result.sent_rates[index], row.min_sent_rates[index]) << "index " << index;
    EXPECT_LT(result.mean_queue_delay / 1ms, 8ms / 1ms);
  }
}

TEST(ControllerTest, OneLatePeerCausesNoLimit) {
  Controller controller;
  TrafficTotals totals;
  for (Time now{}; now < Time(10s); now += 50ms) {
    controller.record_heartbeat(NodeId{1}, {now - 40ms, 1ms}, now);
    for (int index = 0; index < 20; ++index) controller.record_round_trip(now - 30ms, now);
    totals.sent_message_bytes += 1'000'000;
    controller.update_rates(totals, now);
    ASSERT_FALSE(controller.is_limiting());
  }
}

}  // namespace
}  // namespace coblob::congestion
