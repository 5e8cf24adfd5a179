// Timeouts, retries and limits, with the delays and failures that only the fake daemon injects.
#include <grp.h>

#include <future>

#include "client/deadline.h"
#include "client_fixture.h"

namespace coblob::test {
namespace {

TEST(DeadlineTest, LimitsEachWaitToTheInterruptInterval) {
  ClientOptions options;
  options.should_interrupt = [] { return false; };
  client::Deadline deadline(options, std::chrono::hours(1));
  EXPECT_LE(deadline.get_sleep_limit(), std::chrono::milliseconds(50));
  deadline.report_signal();
  deadline.check_interruption();
  EXPECT_LE(deadline.get_wait_limit(), std::chrono::milliseconds(50));
}

class CallTest : public ClientFixture {
 protected:
  void wait_for_reply(const std::string& command, const std::string& expected) const {
    ASSERT_TRUE(wait_until([&] { return run_command(command) == expected; })) << run_command(command);
  }
  void fail_operations(int count, Status status) const {
    run_command("fail_operations " + std::to_string(count) + " " + std::to_string(static_cast<int>(status)));
  }
};

TEST_F(CallTest, LateReplyReachesNoOtherCallAndLeaksNoPin) {
  std::atomic<bool> is_interrupted = false;
  const Client client = connect_client({.timeout = 1h, .should_interrupt = [&] { return is_interrupted.load(); }});
  for (const char* key : {"first", "second"}) ASSERT_OK(client.put(key, key));
  run_command("set_holding 1");
  EXPECT_STATUS(client.get("first", {.timeout = 50ms}), Status::kTimeout, "timeout expired");
  auto read = std::async(std::launch::async, [&] { return client.get("first"); });
  auto write = std::async(std::launch::async, [&] { return client.put("third", "value"); });
  wait_for_reply("held_count", "3");
  is_interrupted = true;
  EXPECT_STATUS(read.get(), Status::kTimeout, "interrupted");
  EXPECT_STATUS(write.get(), Status::kOutcomeUnknown, "interrupted");

  is_interrupted = false;
  run_command("set_holding 0");
  wait_for_reply("pin_count", "0");
  const Result<View> view = client.get("second");
  EXPECT_EQ(view->get_text(), "second");
  is_interrupted = true;
  EXPECT_STATUS(client.wait_for_change("second", view->version()), Status::kTimeout, "interrupted");
}

TEST_F(CallTest, RetriesOnlyUnavailable) {
  fail_operations(3, Status::kUnavailable);
  ASSERT_OK(client_.put("key", "value"));
  fail_operations(3, Status::kUnavailable);
  ASSERT_OK(client_.put_async("key", {}, [](const Outcome& outcome) { ASSERT_OK(outcome); }));
  ASSERT_OK(client_.flush());
  fail_operations(1, Status::kOutOfMemory);
  EXPECT_STATUS(client_.put("key", "value"), Status::kOutOfMemory, "no memory");
  fail_operations(1, Status::kDataLost);
  EXPECT_STATUS(client_.get("key"), Status::kDataLost, "no complete copy");
}

TEST_F(CallTest, ShortTimeoutIsNotReportedAsAnOutage) {
  fail_operations(1'000'000, Status::kUnavailable);
  const std::array<KnownVersion, 1> keys{{{"key"}}};
  for (const std::chrono::nanoseconds timeout : {0ms, 5ms, 50ms}) {
    EXPECT_STATUS(client_.wait_for_any(keys, timeout), Status::kTimeout);
    EXPECT_STATUS(client_.wait_for_change("key", 0, timeout), Status::kTimeout);
    EXPECT_STATUS(client_.get("key", {.timeout = timeout}), Status::kTimeout);
    EXPECT_THAT(client_.put("key", "", {.timeout = timeout}).get_status(),
                ::testing::AnyOf(Status::kTimeout, Status::kOutcomeUnknown));
  }
  // An attempt that is unanswered at the deadline gives kTimeout.
  EXPECT_TRUE(wait_until([&] { return client_.get("key", {.timeout = 500ms}).get_status() == Status::kUnavailable; }));
}

TEST_F(CallTest, WaitForChangeDoesNotAskTheDaemon) {
  run_command("set_lease_ms 600000");
  EXPECT_STATUS(client_.get("key"), Status::kNotFound);
  EXPECT_STATUS(client_.wait_for_change("key", 0, 300ms), Status::kTimeout);
  EXPECT_EQ(client_.get_miss_count(), 1U);
}

// With this lease, only a change notice can end a wait before its timeout.
TEST_F(CallTest, WaitForAnyIsNotifiedAndDoesNotAskTheDaemon) {
  run_command("set_lease_ms 3600000");
  const std::array<KnownVersion, 2> keys{{{"a"}, {"b"}}};
  auto waiter = std::async(std::launch::async, [&] { return client_.wait_for_any(keys, 1h); });
  ASSERT_TRUE(wait_until([&] { return client_.get_miss_count() == 2 && client_.get_cached("b").get_version() != 0; }));
  // The end of another wait for the same keys must leave their watch bits set.
  EXPECT_STATUS(client_.wait_for_any(keys, 100ms), Status::kTimeout);
  ASSERT_OK(client_.put("b", "value"));
  EXPECT_EQ(waiter.wait_for(60s), std::future_status::ready);
  client_.close();
  EXPECT_EQ(waiter.get()->at(0).index, 1U);
  EXPECT_EQ(client_.get_miss_count(), 2U);
}

TEST_F(CallTest, WaitForAnyPollsKeysThatTheNodeCannotCache) {
  run_command("set_caching 0");
  const std::array<KnownVersion, 2> keys{{{"a"}, {"b"}}};
  auto waiter = std::async(std::launch::async, [&] { return client_.wait_for_any(keys); });
  ASSERT_TRUE(wait_until([&] { return client_.get_miss_count() >= 6; }));
  ASSERT_OK(client_.put("a", "value"));
  EXPECT_EQ(waiter.get()->at(0).view.get_text(), "value");
  fail_operations(1, Status::kDataLost);
  EXPECT_STATUS(client_.wait_for_any(std::span(keys).last(1)), Status::kDataLost, "keys[0]: no complete copy");
}

// No step takes as long as the timeout, but all together do.
TEST_F(CallTest, GivenTimeoutLimitsAllOfRemovePrefix) {
  constexpr uint64_t kKeyCount = 4000;
  for (uint64_t index = 0; index < kKeyCount; ++index) {
    ASSERT_OK(client_.put_async("key/" + std::to_string(index), {}, nullptr));
  }
  ASSERT_OK(client_.flush());
  run_command("set_write_delay_us 500");
  const Result<uint64_t> failure = client_.remove_prefix("key/", 1s);
  EXPECT_STATUS(failure, Status::kOutcomeUnknown, "the timeout expired");
  EXPECT_THAT(failure.get_message(), HasSubstr("stopped after deleting"));
  run_command("set_write_delay_us 0");
  EXPECT_GT(*client_.remove_prefix("key/"), 0U);
}

TEST_F(CallTest, TimeoutOfTheClientLimitsEachStepOfRemovePrefix) {
  constexpr uint64_t kKeyCount = 25'000;
  for (uint64_t index = 0; index < kKeyCount; ++index) {
    ASSERT_OK(client_.put_async("key/" + std::to_string(index), {}, nullptr));
  }
  ASSERT_OK(client_.flush());
  const Client client = connect_client({.timeout = 2s});
  run_command("set_write_delay_us 100");
  const Result<uint64_t> deleted_count = client.remove_prefix("key/");
  ASSERT_OK(deleted_count);
  EXPECT_EQ(*deleted_count, kKeyCount);

  ASSERT_OK(client_.put("key/last", ""));
  fail_operations(1, Status::kDataLost);
  EXPECT_STATUS(client.remove_prefix("key/"), Status::kDataLost, "stopped after deleting 0 keys: no complete copy");
}

TEST_F(CallTest, ReceivesValuesThatTheNodeCannotCache) {
  run_command("set_caching 0");
  for (const size_t size : {size_t{0}, size_t{32} << 10, size_t{100'000}, 5 * kMebibyte}) {
    const std::string value = make_value(size, size);
    ASSERT_OK(client_.put("key", value));
    for (const Result<View>& view :
         client_.get_many(std::vector<std::string_view>(size < kMebibyte ? 600 : 8, "key"))) {
      ASSERT_OK(view);
      ASSERT_TRUE(view->get_text() == value);
    }
  }
}

TEST_F(CallTest, WaitWithoutTimeReturnsAllPrivateCopies) {
  const std::string value = make_value(16 * kMebibyte + 1, 1);
  for (const char* key : {"first", "second"}) {
    ASSERT_OK(client_.put(key, value));
    ASSERT_OK(client_.get(key));
  }
  const std::byte* const shared_bytes = client_.get("second")->data();
  // The limit on views is 256 MiB.
  std::vector<View> views;
  while (views.size() < 20) {
    ASSERT_OK(client_.put("replaced", value));
    views.push_back(*client_.get("replaced"));
  }
  const std::array<KnownVersion, 2> keys{{{"first", 0}, {"second", 0}}};
  const auto is_result_copied = [&] {
    const Result<std::vector<KeyChange>> changes = client_.wait_for_any(keys, 0s);
    EXPECT_EQ(changes->size(), 2U) << changes.get_message();
    if (changes->size() == 2 && changes->back().view.data() == shared_bytes) return false;
    for (const KeyChange& change : *changes) EXPECT_TRUE(change.view.get_text() == value);
    return true;
  };
  const std::jthread other_waiter([&] { EXPECT_TRUE(wait_until(is_result_copied)); });
  EXPECT_TRUE(wait_until(is_result_copied));
}

TEST_F(CallTest, BoundsTheQueuesOfOneWorker) {
  const Client client = connect_client({.timeout = 60s, .max_async_count = 1000});
  std::atomic<int> success_count = 0;
  const auto count_success = [&](const Outcome& outcome) { success_count += outcome ? 1 : 0; };
  run_command("set_holding 1");
  for (int count = 0; count < 1000; ++count) ASSERT_OK(client.put_async("key", get_bytes("value"), count_success));
  EXPECT_STATUS(client.put_async("key", {}, count_success), Status::kResourceExhausted, "max_async_count (1000)");
  wait_for_reply("held_count", "256");
  EXPECT_STATUS(client.flush(50ms), Status::kTimeout);
  EXPECT_EQ(run_command("held_count"), "256");
  run_command("set_holding 0");
  ASSERT_OK(client.flush());

  run_command("set_holding 1");
  const std::string value = make_value(4 * kMebibyte, 1);
  for (int count = 0; count < 10; ++count) ASSERT_OK(client.put_async("key", get_bytes(value), count_success));
  wait_for_reply("held_count", "4");
  run_command("set_holding 0");
  ASSERT_OK(client.flush());
  EXPECT_EQ(success_count, 1010);
}

TEST_F(CallTest, TimeoutAndCloseEndUnansweredCalls) {
  Client client = connect_client();
  run_command("set_holding 1");
  std::vector<Status> statuses;
  const auto record_status = [&](const Outcome& outcome) { statuses.push_back(outcome.get_status()); };
  ASSERT_OK(client.remove_async("key", record_status, {.timeout = 20ms}));
  ASSERT_OK(client.flush());
  ASSERT_OK(client.remove_async("key", record_status));
  auto read = std::async(std::launch::async, [&] { return client.get("key"); });
  wait_for_reply("held_count", "3");
  EXPECT_STATUS(client.close(0s), Status::kOutcomeUnknown, "closed");
  EXPECT_THAT(statuses, ::testing::ElementsAre(Status::kOutcomeUnknown, Status::kOutcomeUnknown));
  EXPECT_STATUS(read.get(), Status::kUnavailable, "closed");
}

TEST_F(CallTest, CloseReportsAFailureThatNoCallbackHasReceived) {
  ASSERT_OK(client_.remove_async("absent", nullptr));
  ASSERT_OK(client_.flush());
  fail_operations(1, Status::kDataLost);
  ASSERT_OK(client_.put_async("key", {}, [](const Outcome& outcome) { EXPECT_STATUS(outcome, Status::kDataLost); }));
  ASSERT_OK(client_.flush());
  fail_operations(1, Status::kOutOfMemory);
  ASSERT_OK(client_.put_async("key", {}, nullptr));
  ASSERT_OK(client_.flush());
  EXPECT_STATUS(client_.close(), Status::kOutOfMemory, "an asynchronous write failed");
  ASSERT_OK(client_.close());
}

TEST_F(CallTest, DestructorPrintsAFailure) {
  fail_operations(1, Status::kOutOfMemory);
  ::testing::internal::CaptureStderr();
  EXPECT_STATUS(connect_client().put_async("key", {}, nullptr), Status::kOk);
  EXPECT_THAT(::testing::internal::GetCapturedStderr(), HasSubstr("coblob: an asynchronous write failed: a replica"));
}

TEST_F(CallTest, ShortWaitInACallbackReturns) {
  std::promise<Outcome> outcome;
  ASSERT_OK(client_.put_async("key", {}, [&](const Outcome&) {
    outcome.set_value(client_.wait_for_change("uncached", 0, 20ms).get_outcome());
  }));
  EXPECT_FALSE(outcome.get_future().get().is_ok());
  ASSERT_OK(client_.flush());
}

TEST_F(CallTest, CloseInACallbackCompletesTheOtherWrites) {
  Client client = connect_client();
  run_command("set_holding 1");
  std::promise<Outcome> write_outcome;
  std::promise<Outcome> close_outcome;
  ASSERT_OK(client.put_async("key", {}, [&](const Outcome& outcome) { write_outcome.set_value(outcome); }));
  ASSERT_OK(
      client.remove_async("other", [&](const Outcome&) { close_outcome.set_value(client.close()); }, {.timeout = 1ms}));
  ASSERT_OK(close_outcome.get_future().get());
  EXPECT_STATUS(client.put_async("key", {}, nullptr), Status::kUnavailable, "closed");
  run_command("set_holding 0");
  ASSERT_OK(write_outcome.get_future().get());
  EXPECT_TRUE(wait_until([&] { return client.get("key").get_status() == Status::kUnavailable; }));
  ASSERT_OK(client.close());
}

TEST_F(CallTest, OverflowedValueMovesIntoTheArenaWhileWorkersCopyIt) {
  const std::string value = make_value(32 * kMebibyte, 1);
  ASSERT_OK(client_.put("key", value));
  run_command("set_compaction_paused 1");
  run_command("overflow_values");
  ASSERT_NE(run_command("overflow_bytes"), "0");

  std::atomic<int> read_count = 0;
  std::vector<std::jthread> readers;
  readers.reserve(32);
  // The daemon's queue of copies must never be empty, so the readers are many and compare only the last byte.
  for (int index = 0; index < 32; ++index) {
    readers.emplace_back([&, client = connect_client()](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); ++read_count) {
        const Result<View> view = client.get("key");
        ASSERT_OK(view);
        ASSERT_EQ(view->size(), value.size());
        ASSERT_EQ(static_cast<char>(view->data()[value.size() - 1]), value.back());
      }
    });
  }
  ASSERT_TRUE(wait_until([&] { return read_count >= 2; }));
  run_command("set_compaction_paused 0");
  wait_for_reply("overflow_bytes", "0");
  EXPECT_STATUS(client_.get_cached("key"), Status::kOk);
}

class PermissionTest : public ForkingFixture {
 protected:
  TestDaemon::Options get_daemon_options() const override {
    return {"660", geteuid() == 0 ? "61000" : std::to_string(getegid())};
  }
};

TEST_F(PermissionTest, AdmitsOnlyTheSocketGroup) {
  if (geteuid() != 0) GTEST_SKIP() << "changing the user needs root";
  ASSERT_EQ(chmod(directory_.c_str(), 0755), 0);
  for (const gid_t group_id : {61000, 61001}) {
    ChildProcess worker([&] {
      ASSERT_TRUE(setgroups(0, nullptr) == 0 && setgid(group_id) == 0 && setuid(61002) == 0);
      const Result<Client> client = Client::connect(socket_path_);
      EXPECT_STATUS(client, group_id == 61000 ? Status::kOk : Status::kPermissionDenied);
      EXPECT_TRUE(!client || (client->put("key", make_value(kMebibyte, 1)) && client->get("key")));
    });
    EXPECT_EQ(worker.wait_for_exit(), 0);
  }
}

}  // namespace
}  // namespace coblob::test
