// A client through pauses, crashes and restarts of its daemon.
#include <sys/syscall.h>

#include <future>

#include "client_fixture.h"

namespace coblob::test {
namespace {

using RestartTest = ClientFixture;

TEST_F(RestartTest, IdleClientUnmapsADeadDaemonAndKeepsItsViews) {
  const std::string value = make_value(4 * kMebibyte, 1);
  ASSERT_OK(client_.put("key", value));
  const View view = get_cached_view(client_, "key");
  EXPECT_TRUE(is_mirror_mapped());
  daemon_->stop_process(SIGKILL);
  EXPECT_TRUE(wait_until([] { return !is_mirror_mapped(); }));
  EXPECT_EQ(count_descriptors(getpid(), "coblob-mirror"), 0U);
  EXPECT_STATUS(client_.get("key", {.timeout = 1s}), Status::kUnavailable, socket_path_);
  EXPECT_STATUS(client_.put("refused", "value", {.timeout = 1s}), Status::kUnavailable, socket_path_);

  std::promise<Outcome> async_outcome;
  ASSERT_OK(
      client_.put_async("async", get_bytes(value), [&](const Outcome& outcome) { async_outcome.set_value(outcome); }));
  auto blocking_outcome = std::async(std::launch::async, [this] { return client_.put("key", "new"); });
  daemon_->restart_process();
  ASSERT_OK(client_.flush());
  ASSERT_OK(async_outcome.get_future().get());
  ASSERT_OK(blocking_outcome.get());
  EXPECT_EQ(get_cached_view(client_, "key").get_text(), "new");
  EXPECT_TRUE(client_.get("async")->get_text() == value);
  EXPECT_STATUS(client_.get("refused"), Status::kNotFound);
  EXPECT_TRUE(view.get_text() == value);
}

TEST_F(RestartTest, ShortTimeoutWithoutADaemonGivesTimeout) {
  daemon_->stop_process(SIGKILL);
  ASSERT_TRUE(
      wait_until([this] { return client_.get("key", {.timeout = 200ms}).get_status() == Status::kUnavailable; }));
  EXPECT_STATUS(client_.get("key", {.timeout = 100ms}), Status::kTimeout, socket_path_);
  EXPECT_STATUS(client_.put("key", "value", {.timeout = 100ms}), Status::kTimeout, socket_path_);
  EXPECT_STATUS(client_.stat("key", 100ms), Status::kTimeout, socket_path_);
  EXPECT_STATUS(client_.subscribe("key", 100ms), Status::kTimeout);
  EXPECT_STATUS(client_.wait_for_change("key", 0, 100ms), Status::kTimeout);
  EXPECT_STATUS(client_.wait_for_change("key", 0, 0ms), Status::kTimeout);
  Outcome async_outcome;
  ASSERT_OK(client_.put_async("key", {}, [&](const Outcome& outcome) { async_outcome = outcome; }, {.timeout = 100ms}));
  ASSERT_OK(client_.flush());
  EXPECT_STATUS(async_outcome, Status::kTimeout, socket_path_);
  daemon_->restart_process();
  EXPECT_STATUS(client_.get("key"), Status::kNotFound);
}

TEST_F(RestartTest, ViewsStayReadOnlyAfterAForkAndAfterTheDaemonExits) {
  ASSERT_OK(client_.put("key", make_value(200'000, 1)));
  const View view = get_cached_view(client_, "key");
  // A system call gives EFAULT where a store would raise SIGSEGV.
  const auto is_read_only = [&view] {
    return syscall(SYS_getrandom, view.get_text().data(), size_t{1}, 0) < 0 && errno == EFAULT;
  };
  EXPECT_TRUE(is_read_only());
  EXPECT_EQ(ChildProcess([&] { EXPECT_TRUE(is_read_only()); }).wait_for_exit(), 0);
  daemon_->stop_process(SIGKILL);
  ASSERT_TRUE(wait_until([] { return !is_mirror_mapped(); }));
  EXPECT_TRUE(is_read_only());
}

// The socket takes only the first writes. Those are unknown after the crash; the others go to the next daemon.
TEST_F(RestartTest, CrashGivesOutcomeUnknownOnlyToSentWrites) {
  std::vector<Status> statuses(200, Status::kTimeout);
  pause_daemon();
  for (size_t index = 0; index < statuses.size(); ++index) {
    ASSERT_OK(client_.put_async(std::to_string(index), get_bytes(make_value(30'000, index)),
                                [&, index](const Outcome& outcome) { statuses[index] = outcome.get_status(); }));
  }
  daemon_->stop_process(SIGKILL);
  daemon_->restart_process();
  ASSERT_OK(client_.flush());
  EXPECT_EQ(statuses.front(), Status::kOutcomeUnknown);
  EXPECT_EQ(statuses.back(), Status::kOk);
  for (size_t index = 0; index < statuses.size(); ++index) {
    EXPECT_EQ(statuses[index], client_.get(std::to_string(index)) ? Status::kOk : Status::kOutcomeUnknown);
  }
}

TEST_F(RestartTest, WriteThatWaitedForMostOfItsTimeoutIsNotSent) {
  constexpr auto kTimeout = 8s;
  std::vector<Status> statuses(200, Status::kTimeout);
  pause_daemon();
  for (size_t index = 0; index < statuses.size(); ++index) {
    const auto record_status = [&, index](const Outcome& outcome) { statuses[index] = outcome.get_status(); };
    ASSERT_OK(client_.put_async(std::to_string(index), get_bytes(make_value(30'000, index)), record_status,
                                {.timeout = kTimeout}));
  }
  std::this_thread::sleep_for(kTimeout * 3 / 4 + 200ms);
  resume_daemon();
  ASSERT_OK(client_.flush());
  EXPECT_EQ(statuses.front(), Status::kOk);
  EXPECT_EQ(statuses.back(), Status::kResourceExhausted);
  EXPECT_STATUS(client_.get(std::to_string(statuses.size() - 1)), Status::kNotFound);
}

TEST_F(RestartTest, OrderlyRestartFailsNoCall) {
  std::atomic<uint64_t> write_count = 0;
  std::vector<std::jthread> threads;
  for (const size_t size : {512, 1000, 100'000}) {
    threads.emplace_back([&, size](const std::stop_token& stop) {
      const std::string key = std::to_string(size);
      while (!stop.stop_requested()) {
        const Outcome write = client_.put(key, make_value(size, ++write_count));
        EXPECT_STATUS(write, Status::kOk);
        for (int read_count = 0; read_count < 10; ++read_count) {
          // The fake daemon restarts empty, so the key may be absent.
          const Result<View> view = client_.get(key);
          EXPECT_GE(view.get_version(), write.get_version()) << view.get_message();
          EXPECT_TRUE(!view || is_intact(view->get_text()));
        }
      }
    });
  }
  for (int restart_count = select_length(2, 20); restart_count > 0; --restart_count) {
    daemon_->stop_process(SIGTERM);
    daemon_->restart_process();
    EXPECT_TRUE(wait_until([&, expected = write_count + 100] { return write_count > expected; }));
  }
}

TEST_F(RestartTest, OrderlyStopDeliversItsRepliesToABlockedWorker) {
  std::promise<void> restart;
  const std::shared_future<void> has_restarted = restart.get_future();
  std::vector<Status> statuses(1000, Status::kTimeout);
  for (Status& status : statuses) {
    const auto record_status = [&](const Outcome& outcome) {
      has_restarted.wait();
      status = outcome.get_status();
    };
    EXPECT_STATUS(client_.put_async("key", get_bytes("value"), record_status, {.timeout = 120s}), Status::kOk);
    // Replies that are sent one at a time fill the socket after a few hundred.
    std::this_thread::sleep_for(1ms);
  }
  daemon_->stop_process(SIGTERM);
  daemon_->restart_process();
  restart.set_value();
  EXPECT_STATUS(client_.flush(), Status::kOk);
  EXPECT_EQ(std::ranges::count(statuses, Status::kOk), std::ssize(statuses));
}

TEST_F(RestartTest, BufferChangedAfterATimeoutIsNeverPublished) {
  const Buffer buffer = *client_.create_buffer(4 * kMebibyte);
  std::memset(buffer.data(), 1, buffer.size());
  pause_daemon();
  EXPECT_STATUS(client_.publish("key", buffer, {.timeout = 150ms}), Status::kOutcomeUnknown, "timeout");
  std::memset(buffer.data(), 2, buffer.size() / 2);
  resume_daemon();
  ASSERT_OK(client_.publish("later", buffer));
  EXPECT_STATUS(client_.get("key"), Status::kNotFound);
}

}  // namespace
}  // namespace coblob::test
