// Workers that fork, crash, pause or run in namespaces.
#include <sched.h>
#include <sys/resource.h>

#include <deque>
#include <random>

#include "client_fixture.h"

namespace coblob::test {
namespace {

class ProcessTest : public ForkingFixture {
 protected:
  void SetUp() override {
    ForkingFixture::SetUp();
    ASSERT_OK(client_.put("key", value_));
  }

  static bool can_unshare(int flags) {
    return ChildProcess([=] { syscall(SYS_exit_group, unshare(flags)); }).wait_for_exit() == 0;
  }
  void wait_for_step(uint64_t step) const {
    ASSERT_TRUE(wait_until([&] { return *step_ >= step; }));
  }
  void delete_and_churn() const {
    ASSERT_OK(client_.remove("key"));
    churn_memory(client_);
  }
  size_t count_attached_workers() const { return count_descriptors(daemon_->get_process_id(), "coblob-staging"); }

  // The parent releases its view at once, so only the child's pin or copy protects the bytes.
  void check_inherited_view(bool is_daemon_paused) {
    View view = get_cached_view(client_, "key");
    if (is_daemon_paused) pause_daemon();
    ChildProcess child([&] {
      wait_for_step(1);
      EXPECT_TRUE(view.get_text() == value_);
      ASSERT_OK(client_.put("child", value_));
      EXPECT_TRUE(get_cached_view(client_, "child").get_text() == value_);
      EXPECT_EQ(ChildProcess([&] { EXPECT_TRUE(view.get_text() == client_.get("child")->get_text()); }).wait_for_exit(),
                0);
    });
    view = {};
    resume_daemon();
    delete_and_churn();
    ++*step_;
    EXPECT_EQ(child.wait_for_exit(), 0);
  }

  void run_random_operations(uint64_t seed) const {
    std::mt19937_64 random(seed);
    const Client client = connect_client();
    for (int count = 0; count < 20; ++count, ++*step_) {
      const std::string key = "random/" + std::to_string(random() % 16);
      if (count % 4 == 0) {
        EXPECT_STATUS(client.put(key, make_value(size_t{64} << random() % 15, random())), Status::kOk);
      } else if (const Result<View> view = client.get(key); view.get_status() != Status::kNotFound) {
        EXPECT_TRUE(is_intact(view->get_text())) << view.get_message();
      }
      std::this_thread::sleep_for(2ms);
    }
  }

  const std::string value_ = make_value(4 * kMebibyte, 1);
  const std::shared_ptr<std::atomic<uint64_t>> step_ = create_shared_counter();
};

TEST_F(ProcessTest, ChildKeepsInheritedViews) { check_inherited_view(false); }

TEST_F(ProcessTest, ChildKeepsViewsInheritedWhileTheDaemonIsPaused) { check_inherited_view(true); }

TEST_F(ProcessTest, ChildDoesNotDisturbItsParent) {
  View view = get_cached_view(client_, "key");
  Buffer buffer = *client_.create_buffer(value_.size());
  std::memcpy(buffer.data(), value_.data(), value_.size());
  const auto run_writer = [this](const std::stop_token& stop) {
    while (!stop.stop_requested()) ASSERT_TRUE(client_.put("thread", "value") && client_.get("thread"));
  };
  std::jthread writer(run_writer);
  for (int count = 0; count < 10; ++count) {
#ifdef __SANITIZE_ADDRESS__
    // The allocator of GCC 12's AddressSanitizer has no fork handlers, so the child could inherit the writer's lock.
    writer = {};
#endif
    ChildProcess child([&] {
      view = {};
      buffer = {};
      ASSERT_OK(client_.put_async("child", get_bytes(make_value(value_.size(), 2)), nullptr));
      ASSERT_OK(client_.flush());
      client_.close();
      EXPECT_TRUE(wait_until([] { return !is_mirror_mapped(); }));
    });
    if (!writer.joinable()) writer = std::jthread(run_writer);
    EXPECT_EQ(child.wait_for_exit(), 0);
  }
  delete_and_churn();
  EXPECT_TRUE(view.get_text() == value_);
  ASSERT_OK(client_.publish("buffer", buffer));
  EXPECT_TRUE(client_.get("buffer")->get_text() == value_);
}

TEST_F(ProcessTest, ConnectNamesTheLimitsOfTheWorker) {
  const auto connect_with_limit = [this](auto resource, const char* name) {
    ChildProcess worker([&] {
      rlimit limit{};
      ASSERT_EQ(getrlimit(resource, &limit), 0);
      const rlimit low_limit{3, limit.rlim_max};
      ASSERT_EQ(setrlimit(resource, &low_limit), 0);
      const Result<Client> client = Client::connect(socket_path_);
      ASSERT_EQ(setrlimit(resource, &limit), 0);
      EXPECT_STATUS(client, Status::kResourceExhausted, name);
    });
    EXPECT_EQ(worker.wait_for_exit(), 0);
  };
  connect_with_limit(RLIMIT_FSIZE, "RLIMIT_FSIZE");
#ifndef __SANITIZE_ADDRESS__  // The type checks of UndefinedBehaviorSanitizer need free descriptors.
  connect_with_limit(RLIMIT_NOFILE, "RLIMIT_NOFILE of this process is 3");
#endif
}

TEST_F(ProcessTest, TimeNamespaceDoesNotChangeLeases) {
  if (!can_unshare(CLONE_NEWTIME)) GTEST_SKIP() << "time namespaces need CAP_SYS_ADMIN";
  const auto check_lease = [this] {
    const Client new_client = connect_client();
    for (const Client* client : {&std::as_const(client_), &new_client}) get_cached_view(*client, "key");
    pause_daemon();
    std::this_thread::sleep_for(1200ms);
    EXPECT_STATUS(client_.get_cached("key"), Status::kUnavailable);
    EXPECT_STATUS(new_client.get_cached("key"), Status::kUnavailable);
    resume_daemon();
  };
  // The kernel refuses an offset that makes a clock negative.
  const int64_t uptime_seconds = std::chrono::steady_clock::now().time_since_epoch() / 1s;
  for (const int64_t seconds : {-std::min<int64_t>(60, uptime_seconds), int64_t{60}}) {
    ChildProcess parent([&] {
      ASSERT_EQ(unshare(CLONE_NEWTIME), 0);
      std::ofstream offsets("/proc/self/timens_offsets");
      ASSERT_TRUE(offsets << "monotonic " << seconds << " 0\nboottime " << seconds << " 0" << std::endl);
      EXPECT_EQ(ChildProcess(check_lease).wait_for_exit(), 0);
    });
    EXPECT_EQ(parent.wait_for_exit(), 0);
  }
}

TEST_F(ProcessTest, WorkersWithEqualProcessIdsKeepSeparatePins) {
  if (!can_unshare(CLONE_NEWPID)) GTEST_SKIP() << "PID namespaces need CAP_SYS_ADMIN";
  const auto run_container = [this](bool should_kill) {
    ASSERT_EQ(unshare(CLONE_NEWPID), 0);
    ChildProcess worker([this] {
      ASSERT_EQ(getpid(), 1);
      const Client client = connect_client();
      const View view = get_cached_view(client, "key");
      ++*step_;
      wait_for_step(3);
      EXPECT_TRUE(view.get_text() == value_);
    });
    wait_for_step(2);
    if (should_kill) worker.send_signal(SIGKILL);
    EXPECT_EQ(worker.wait_for_exit(), should_kill ? SIGKILL : 0);
  };
  ChildProcess survivor([&] { run_container(false); });
  EXPECT_EQ(ChildProcess([&] { run_container(true); }).wait_for_exit(), 0);
  EXPECT_TRUE(wait_until([this] { return count_attached_workers() == 2; }));
  delete_and_churn();
  ++*step_;
  EXPECT_EQ(survivor.wait_for_exit(), 0);
}

TEST_F(ProcessTest, WriterCrashBeforePublicationLeavesNothing) {
  for (uint64_t count = 1; count <= select_length(3U, 50); ++count) {
    ChildProcess writer([this] {
      const Buffer buffer = *client_.create_buffer(64 * kMebibyte);
      ASSERT_OK(client_.get("key"));
      std::memset(buffer.data(), 2, buffer.size() / 2);
      ++*step_;
      pause();
    });
    wait_for_step(count);
    writer.send_signal(SIGKILL);
    EXPECT_TRUE(client_.get("key")->get_text() == value_);
  }
  EXPECT_TRUE(wait_until([this] { return count_attached_workers() == 1; }));
  const std::string new_value = make_value(64 * kMebibyte, 3);
  ASSERT_OK(client_.put("key", new_value));
  EXPECT_TRUE(client_.get("key")->get_text() == new_value);
}

TEST_F(ProcessTest, PausedReaderSeesNoReusedMemory) {
  ASSERT_OK(client_.put("viewed", value_));
  ChildProcess reader([this] {
    const View view = get_cached_view(client_, "viewed");
    std::string copy = value_;
    for (Status status = Status::kOk; status != Status::kNotFound; ++*step_) {
      ASSERT_EQ(status, Status::kOk);
      ASSERT_TRUE(copy == value_);
      status = client_.get_into("key", std::as_writable_bytes(std::span(copy))).get_status();
    }
    EXPECT_TRUE(view.get_text() == value_);
    EXPECT_STATUS(client_.get("viewed"), Status::kNotFound);
  });
  wait_for_step(20);
  reader.send_signal(SIGSTOP);
  ASSERT_OK(client_.remove("viewed"));
  delete_and_churn();
  std::this_thread::sleep_for(select_length(0s, 10s));
  reader.send_signal(SIGCONT);
  EXPECT_EQ(reader.wait_for_exit(), 0);
}

TEST_F(ProcessTest, KilledAndStoppedWorkersHarmNobody) {
  std::mt19937_64 random(1);
  const auto start_worker = [&] {
    return std::make_unique<ChildProcess>([this, seed = random()]() mutable {
      while (!HasFailure()) run_random_operations(++seed);
    });
  };
  const auto kill_worker = [](ChildProcess& worker) {
    worker.send_signal(SIGKILL);
    EXPECT_EQ(worker.wait_for_exit(), SIGKILL) << "the worker has failed a check";
  };
  std::vector<std::unique_ptr<ChildProcess>> workers(select_length(8, 32));
  std::ranges::generate(workers, start_worker);
  std::deque<std::unique_ptr<ChildProcess>> signaled_workers;
  for (int count = select_length(40, 1200); count > 0; --count) {
    std::this_thread::sleep_for(50ms);
    signaled_workers.push_back(std::exchange(workers[random() % workers.size()], start_worker()));
    signaled_workers.back()->send_signal(random() % 2 == 0 ? SIGKILL : SIGSTOP);
    if (count % 20 == 1) wait_for_step(*step_ + 20);
  }
  for (const auto& worker : workers) kill_worker(*worker);
  run_random_operations(0);
  for (const auto& worker : signaled_workers) kill_worker(*worker);
  EXPECT_TRUE(wait_until([this] { return count_attached_workers() == 1; }));
}

TEST_F(ProcessTest, DescriptorExhaustionRefusesOnlyExcessWorkers) {
  const pid_t daemon_id = daemon_->get_process_id();
  const rlimit limit{128, 128};
  ASSERT_EQ(prlimit(daemon_id, RLIMIT_NOFILE, &limit, nullptr), 0);
  churn_memory(client_, kMebibyte);  // Opens all connections between the nodes.
  const size_t descriptor_count = count_descriptors(daemon_id);
  for (int count = select_length(2, 50); count > 0; --count) {
    std::vector<Client> clients;
    for (int index = 0; index < 200; ++index) {
      if (Result<Client> client = Client::connect(socket_path_)) {
        clients.push_back(std::move(*client));
      } else {
        ASSERT_TRUE(has_status(client, Status::kResourceExhausted, "RLIMIT_NOFILE is 128"));
      }
    }
    EXPECT_THAT(clients.size(), ::testing::AllOf(::testing::Gt(5U), ::testing::Lt(128U)));
    if (count == 1) {
      const auto read_cpu_ticks = [this] {
        return std::stol(read_daemon_stat_field(14)) + std::stol(read_daemon_stat_field(15));
      };
      const int64_t start_ticks = read_cpu_ticks();
      std::this_thread::sleep_for(1200ms);
      EXPECT_LT(read_cpu_ticks() - start_ticks, sysconf(_SC_CLK_TCK) / 2) << "the daemon is in a busy loop";
    }
    EXPECT_TRUE(get_cached_view(client_, "key").get_text() == value_);
    clients.clear();
    ASSERT_TRUE(wait_until([&] { return count_descriptors(daemon_id) <= descriptor_count; }));
  }
}

}  // namespace
}  // namespace coblob::test
