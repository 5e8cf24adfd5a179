// Requests that lose an allocation, or whose thread unwinds.
#include <sys/mman.h>

#include <csignal>
#include <future>
#include <map>
#include <thread>

#include "client_fixture.h"
#include "failure_injection.h"

namespace coblob::test {
namespace {

constexpr size_t kReadWindowSize = 1024;

template <typename Call>
Status get_call_status(Call call) try {
  return call().get_status();
} catch (const std::bad_alloc&) {
  return Status::kOutOfMemory;
}

template <typename Call>
Status call_with_failure(FailurePoint point, Call call) {
  start_injection(point);
  const Status status = get_call_status(call);
  stop_injection();
  return status;
}

class RequestFailureTest : public ClientFixture {
 protected:
  // Uses both channels, which also sends any frame that a failed call has left behind.
  void check_client(const Client& client) const {
    ASSERT_OK(client.put_async("probe", get_bytes(large_value_), nullptr));
    ASSERT_OK(client.flush());
    ASSERT_OK(client.put("probe", large_value_));
    EXPECT_TRUE(client.get("probe")->get_text() == large_value_);
  }

  void check_write_status(const Client& client, Status status, const std::string& value) const {
    check_client(client);
    ASSERT_THAT(status, ::testing::AnyOf(Status::kOk, Status::kOutOfMemory));
    EXPECT_TRUE(client_.get("key")->get_text() == (status == Status::kOk ? value : ""));
    std::ignore = client_.remove("key");
  }

  const std::string small_value_ = make_value(20'000, 1);
  const std::string large_value_ = make_value(200'000, 2);
};

TEST_F(RequestFailureTest, PutTakesEffectOnlyIfItSucceeds) {
  for (const std::string& value : {small_value_, large_value_}) {
    run_at_each_failure_point([&](FailurePoint point) {
      const Client client = connect_client();
      check_write_status(client, call_with_failure(point, [&] { return client.put("key", value); }), value);
    });
  }
}

TEST_F(RequestFailureTest, AcceptedWriteRunsItsCallbackOnce) {
  for (const std::string& value : {small_value_, large_value_}) {
    run_at_each_failure_point([&](FailurePoint point) {
      int callback_count = 0;
      Status write_status = Status::kOutOfMemory;
      const auto record_outcome = [&](const Outcome& outcome) {
        ++callback_count;
        write_status = outcome.get_status();
      };
      Client client = connect_client();
      start_injection(point);
      const Status status = get_call_status([&] { return client.put_async("key", get_bytes(value), record_outcome); });
      client.close();
      stop_injection();
      EXPECT_EQ(callback_count, status == Status::kOk ? 1 : 0);
      check_write_status(client_, write_status, value);
    });
  }
}

TEST_F(RequestFailureTest, ReadsSucceedOrReportTheFailure) {
  ASSERT_OK(client_.put("small", small_value_));
  ASSERT_OK(client_.put("large", large_value_));
  for (int index = 0; index < 300; ++index) ASSERT_OK(client_.put(std::string(900, 'k') + std::to_string(index), ""));
  run_command("set_caching 0");
  const std::array keys{KnownVersion{"small", 0}};
  run_at_each_failure_point([&](FailurePoint point) {
    const Client client = connect_client();
    bool is_correct = true;
    const Status status = call_with_failure(point, [&]() -> Outcome {
      const auto view = client.get("large");
      if (!view) return view.get_outcome();
      const auto page = client.list("k");
      if (!page) return page.get_outcome();
      const auto changes = client.wait_for_any(keys);
      if (!changes) return changes.get_outcome();
      is_correct = view->get_text() == large_value_ && page->entries.size() == 300 &&
                   changes->at(0).view.get_text() == small_value_;
      return {};
    });
    EXPECT_THAT(status, ::testing::AnyOf(Status::kOk, Status::kOutOfMemory));
    EXPECT_TRUE(is_correct);
    check_client(client);
  });
}

TEST_F(RequestFailureTest, RemovePrefixReportsDeletesThatMayTakeEffect) {
  run_at_each_failure_point([&](FailurePoint point) {
    for (const char* key : {"p/1", "p/2", "p/3"}) ASSERT_OK(client_.put(key, "value"));
    const Client client = connect_client();
    const Status status = call_with_failure(point, [&] { return client.remove_prefix("p/"); });
    const size_t key_count = status == Status::kOk ? 0 : client_.list("p/")->entries.size();
    check_client(client);
    EXPECT_TRUE(status == Status::kOutcomeUnknown || client_.list("p/")->entries.size() == key_count);
  });
}

TEST_F(RequestFailureTest, FailedConnectLeavesNoDescriptor) {
  const size_t descriptor_count = count_descriptors(getpid());
  run_at_each_failure_point([&](FailurePoint point) {
    call_with_failure(point, [this] { return Client::connect(socket_path_); });
    EXPECT_TRUE(wait_until([&] { return count_descriptors(getpid()) <= descriptor_count; }));
  });
}

TEST_F(RequestFailureTest, ReconnectKeepsViewsAndRecovers) {
  client_.close();
  run_at_each_failure_point([&](FailurePoint point) {
    const Client client = connect_client();
    ASSERT_OK(client.put("viewed", large_value_));
    const View view = get_cached_view(client, "viewed");
    // The successor listens before the injection starts, because starting it allocates too.
    const std::string directory = directory_ + "/" + std::to_string(daemon_->get_process_id());
    std::filesystem::create_directory(directory);
    const auto previous_daemon = std::exchange(daemon_, TestDaemon::start_daemon(directory, {}));
    std::filesystem::rename(daemon_->get_socket_path(), socket_path_);
    const Status status = call_with_failure(point, [&] {
      previous_daemon->stop_process(SIGKILL);
      return client.put("key", small_value_, {.timeout = 150ms});
    });
    check_client(client);
    EXPECT_TRUE(status == Status::kOutcomeUnknown || client.get("key").is_ok() == (status == Status::kOk));
    EXPECT_TRUE(view.get_text() == large_value_);
  });
}

TEST_F(RequestFailureTest, ExceptionFromTheHookRevokesAPublish) {
  bool should_throw = false;
  const Client client = connect_client({.timeout = 60s, .should_interrupt = [&] {
                                          return should_throw ? throw std::runtime_error("interrupted") : false;
                                        }});
  const Buffer buffer = *client.create_buffer(kMebibyte);
  pause_daemon();
  should_throw = true;
  EXPECT_THROW(std::ignore = client.publish("key", buffer), std::runtime_error);
  should_throw = false;
  std::memset(buffer.data(), 'x', buffer.size());
  resume_daemon();
  check_client(client);
  EXPECT_STATUS(client.wait_for_change("key", 0, 300ms), Status::kTimeout);
}

TEST_F(RequestFailureTest, CancelledThreadLeavesTheChannelUsable) {
  const Client client = connect_client();
  run_command("set_holding 1");
  std::thread thread([&] { std::ignore = client.get("key"); });
  ASSERT_TRUE(wait_until([this] { return run_command("held_count") == "1"; }));
  pthread_cancel(thread.native_handle());
  thread.join();
  run_command("set_holding 0");
  EXPECT_STATUS(client.put("key", "value", {.timeout = 20s}), Status::kOk);
}

TEST_F(RequestFailureTest, ConcurrentCloseWaitsForTheCallbacks) {
  std::atomic<bool> has_callback_started = false;
  std::atomic<bool> has_callback_ended = false;
  Client client = connect_client();
  run_command("set_holding 1");
  ASSERT_OK(client.put_async("key", {}, [&](const Outcome& /*outcome*/) {
    has_callback_started = true;
    std::this_thread::sleep_for(300ms);
    has_callback_ended = true;
  }));
  const std::jthread first_closer([&] { client.close(0ms); });
  ASSERT_TRUE(wait_until([&] { return has_callback_started.load(); }));
  client.close(0ms);
  EXPECT_TRUE(has_callback_ended);
}

TEST_F(RequestFailureTest, InterruptedReadsFreeTheirSlots) {
  bool should_interrupt = true;
  const Client client = connect_client({.timeout = 20s, .should_interrupt = [&] { return should_interrupt; }});
  run_command("set_holding 1");
  const std::vector<std::string_view> keys(kReadWindowSize + 1, "key");
  for (int count = 0; count < 3; ++count) EXPECT_STATUS(client.get_many(keys).back(), Status::kTimeout);
  should_interrupt = false;
  EXPECT_STATUS(client.stat("key"), Status::kNotFound);
  run_command("set_holding 0");
  check_client(client);
}

TEST_F(RequestFailureTest, InterruptedReadsFreeTheirSlotsBesideAWaitingWrite) {
  bool should_interrupt = true;
  const Client client = connect_client({.timeout = 20s, .should_interrupt = [&] { return should_interrupt; }});
  run_command("set_holding 1");
  EXPECT_STATUS(client.put("key", "value", {.timeout = 1h}), Status::kOutcomeUnknown);
  EXPECT_STATUS(client.get_many(std::vector<std::string_view>(kReadWindowSize + 1, "key")).back(), Status::kTimeout);
  should_interrupt = false;
  EXPECT_STATUS(client.stat("absent"), Status::kNotFound);
  run_command("set_holding 0");
  check_client(client);
}

TEST_F(RequestFailureTest, InterruptedWritesFreeTheirSlots) {
  std::atomic<bool> should_interrupt = false;
  const Client client = connect_client({.timeout = 1h, .should_interrupt = [&] { return should_interrupt.load(); }});
  run_command("set_holding 1");
  std::vector<std::jthread> writers;
  writers.reserve(256);
  for (int count = 0; count < 256; ++count)
    writers.emplace_back([&] { EXPECT_STATUS(client.put("key", "value"), Status::kOutcomeUnknown); });
  EXPECT_TRUE(wait_until([this] { return run_command("held_count") == "256"; }));
  should_interrupt = true;
  writers.clear();
  should_interrupt = false;
  const Status status = client.stat("absent", 2s).get_status();
  EXPECT_EQ(status, Status::kNotFound);
  run_command("set_holding 0");
}

TEST_F(RequestFailureTest, WritesBeyondTheSlotsWaitInTheClient) {
  const Client client = connect_client({.timeout = 1h});
  run_command("set_holding 1");
  std::vector<std::jthread> writers;
  writers.reserve(300);
  for (int count = 0; count < 300; ++count)
    writers.emplace_back([&] { EXPECT_STATUS(client.put("key", "value"), Status::kOk); });
  EXPECT_TRUE(wait_until([this] { return run_command("held_count") == "256"; }));
  EXPECT_STATUS(client.put("withdrawn", "value", {.timeout = 1s}), Status::kUnavailable, "was not started");
  EXPECT_STATUS(client.stat("absent", 20s), Status::kNotFound);
  run_command("set_holding 0");
  writers.clear();
  EXPECT_STATUS(client.get("withdrawn"), Status::kNotFound);
}

// Pauses the thread that next reads the read-only page at address, until resume_reader is called.
class ReadBreakpoint {
 public:
  explicit ReadBreakpoint(const std::byte* address) {
    page_ = const_cast<std::byte*>(address) - reinterpret_cast<uintptr_t>(address) % getpagesize();
    is_reached_ = is_resumed_ = false;
    struct sigaction action {};
    action.sa_handler = pause_reader;
    action.sa_flags = SA_RESETHAND;
    sigaction(SIGSEGV, &action, &previous_action_);
    EXPECT_EQ(mprotect(page_, 1, PROT_NONE), 0);
  }
  ~ReadBreakpoint() { sigaction(SIGSEGV, &previous_action_, nullptr); }

  static bool is_reached() { return is_reached_; }
  static void resume_reader() {
    mprotect(page_, 1, PROT_READ);
    is_resumed_ = true;
  }

 private:
  static void pause_reader(int /*signal*/) {
    for (is_reached_ = true; !is_resumed_;) std::this_thread::sleep_for(1ms);
  }

  static inline std::byte* page_ = nullptr;
  static inline std::atomic<bool> is_reached_ = false;
  static inline std::atomic<bool> is_resumed_ = false;
  struct sigaction previous_action_ {};
};

TEST_F(RequestFailureTest, PrivateCopyOfAWaitDoesNotDelayAsynchronousWrites) {
  const std::string value(16 * kMebibyte, 'v');
  ASSERT_OK(client_.put("large", value));
  const std::byte* const shared_bytes = client_.get("large")->data();
  // The limit on views is 256 MiB.
  std::vector<View> views;
  while (views.size() < 20) {
    ASSERT_OK(client_.put("replaced", value));
    views.push_back(*client_.get("replaced"));
  }

  const ReadBreakpoint breakpoint(shared_bytes + value.size() / 2);
  bool has_started_during_copy = false;
  std::jthread writer([&] {
    EXPECT_TRUE(wait_until(ReadBreakpoint::is_reached));
    auto put = std::async(std::launch::async, [this] { return client_.put_async("key", get_bytes(small_value_), {}); });
    has_started_during_copy = put.wait_for(500ms) == std::future_status::ready;
    ReadBreakpoint::resume_reader();
    EXPECT_STATUS(put.get(), Status::kOk);
  });
  const KnownVersion key{"large", 0};
  // The result is a copy once a scan of the pins has found the limit reached.
  EXPECT_TRUE(wait_until([&] { return client_.wait_for_any({&key, 1}) && ReadBreakpoint::is_reached(); }));
  writer.join();
  ASSERT_OK(client_.flush());
  EXPECT_TRUE(has_started_during_copy);
}

TEST_F(RequestFailureTest, ShortTimeoutNeverGivesUnavailable) {
  std::map<Status, int> status_counts;
  pause_daemon();
  for (int count = 0; count < 100; ++count) {
    const auto count_status = [&](const Outcome& outcome) { ++status_counts[outcome.get_status()]; };
    ASSERT_OK(client_.put_async("key", get_bytes(small_value_), count_status, {.timeout = 100ms}));
  }
  ASSERT_OK(client_.flush());
  EXPECT_EQ(status_counts[Status::kUnavailable], 0);
  EXPECT_GT(status_counts[Status::kTimeout], 0);
}

}  // namespace
}  // namespace coblob::test
