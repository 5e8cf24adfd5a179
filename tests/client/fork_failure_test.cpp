// Views across a fork that lacks a resource, and the resources that a retired mirror needs.
#include <fcntl.h>
#include <sys/resource.h>

#include "client_fixture.h"
#include "failure_injection.h"

namespace coblob::test {
namespace {

// A child pins views above this total instead of copying them.
constexpr size_t kMaxCopiedViewBytes = 64 * kMebibyte;

// Returns the previous soft limit.
rlim_t set_soft_limit(decltype(RLIMIT_AS) resource, rlim_t value) {
  rlimit limit{};
  getrlimit(resource, &limit);
  const rlim_t previous_value = std::exchange(limit.rlim_cur, value);
  EXPECT_EQ(setrlimit(resource, &limit), 0);
  return previous_value;
}

size_t get_address_space_size() {
  size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count;
  return page_count * getpagesize();
}

size_t count_mappings() {
  std::ifstream maps("/proc/self/maps");
  return std::count(std::istreambuf_iterator<char>(maps), {}, '\n');
}

class ForkFailureTest : public ClientFixture {
 protected:
  // Returns when the daemon has poisoned the unpinned values that were deleted before.
  void wait_for_reclamation() const {
    for (int count = 0; count < 2; ++count) {
      ASSERT_OK(client_.put("sentinel", std::string(200'000, 's')));
      const volatile char* byte = get_cached_view(client_, "sentinel").get_text().data();
      ASSERT_OK(client_.remove("sentinel"));
      ASSERT_TRUE(wait_until([byte] { return *byte != 's'; }));
    }
  }

  // Each process releases one of two views, and checks the other after its key is deleted.
  void check_views_across_fork(const std::function<void()>& start_fault,
                               const std::function<void()>& stop_fault) const {
    const Client client = connect_client();
    ASSERT_OK(client.put("parent", value_));
    ASSERT_OK(client.put("child", value_));
    View parent_view = get_cached_view(client, "parent");
    View child_view = get_cached_view(client, "child");
    const Result<View> large_view = client.get("large");
    const auto step = create_shared_counter();
    const std::function<void()> run_child = [&] {
      stop_fault();
      parent_view = {};
      ++*step;
      ASSERT_TRUE(wait_until([&] { return *step == 2; }));
      EXPECT_TRUE(child_view.get_text() == value_);
      EXPECT_STATUS(client.put("other", value_), Status::kOk);
      EXPECT_TRUE(child_view.get_text() == value_);
    };
    start_fault();
    ChildProcess child(run_child);
    stop_fault();
    child_view = {};
    ASSERT_TRUE(wait_until([&] { return *step == 1; }));
    ASSERT_OK(client.remove("parent"));
    ASSERT_OK(client.remove("child"));
    wait_for_reclamation();
    ++*step;
    EXPECT_EQ(child.wait_for_exit(), 0);
    EXPECT_TRUE(parent_view.get_text() == value_);
  }

  // Each worker is a new process, because a child that exits before it has copies leaves the lent pins set.
  void check_views_at_each_failure_point() const {
    run_at_each_failure_point([this](FailurePoint point) {
      ChildProcess worker([&] { check_views_across_fork([=] { start_injection(point); }, stop_injection); });
      EXPECT_EQ(worker.wait_for_exit(), 0);
    });
  }

  void check_views_under_limit(decltype(RLIMIT_AS) resource, const std::function<rlim_t()>& get_limit) const {
    ChildProcess worker([&] {
      rlim_t previous_limit = 0;
      check_views_across_fork([&] { previous_limit = set_soft_limit(resource, get_limit()); },
                              [&] { set_soft_limit(resource, previous_limit); });
    });
    EXPECT_EQ(worker.wait_for_exit(), 0);
  }

  void put_large_value() const { ASSERT_OK(client_.put("large", make_value(kMaxCopiedViewBytes, 2))); }

  const std::string value_ = make_value(200'000, 1);
};

TEST_F(ForkFailureTest, SmallViewsSurviveEachFailure) { check_views_at_each_failure_point(); }

TEST_F(ForkFailureTest, LargeViewsSurviveEachFailure) {
  put_large_value();
  check_views_at_each_failure_point();
}

TEST_F(ForkFailureTest, ViewsSurviveResourceLimits) {
  put_large_value();
  for (int free_count = 0; free_count < 8; ++free_count) {
    check_views_under_limit(RLIMIT_NOFILE, [free_count] {
      const int lowest_free_descriptor = dup(STDOUT_FILENO);
      close(lowest_free_descriptor);
      return lowest_free_descriptor + free_count;
    });
  }
  check_views_under_limit(RLIMIT_AS, [] { return kMebibyte; });
  check_views_under_limit(RLIMIT_AS, get_address_space_size);
  check_views_under_limit(RLIMIT_FSIZE, [] { return kMebibyte; });
}

TEST_F(ForkFailureTest, ViewsSurviveASocketPathThatLeadsToAnotherDaemon) {
  put_large_value();
  std::filesystem::create_directory(directory_ + "/other");
  const auto other_daemon = TestDaemon::start_daemon(directory_ + "/other", {});
  const auto exchange_sockets = [&, parent_id = getpid()] {
    if (getpid() != parent_id) return;
    ASSERT_EQ(
        renameat2(AT_FDCWD, socket_path_.c_str(), AT_FDCWD, other_daemon->get_socket_path().c_str(), RENAME_EXCHANGE),
        0);
  };
  check_views_across_fork(exchange_sockets, exchange_sockets);
}

TEST_F(ForkFailureTest, LentPinsAreReleasedOnceTheChildHasCopies) {
  ASSERT_OK(client_.put("key", value_));
  View view = get_cached_view(client_, "key");
  const rlim_t previous_limit = set_soft_limit(RLIMIT_NOFILE, 3);
  const ChildProcess child(pause);
  set_soft_limit(RLIMIT_NOFILE, previous_limit);
  const std::string_view bytes = std::exchange(view, {}).get_text();
  ASSERT_OK(client_.remove("key"));
  EXPECT_TRUE(wait_until([&] { return bytes != value_; }));
}

TEST_F(ForkFailureTest, IdleChildReclaimsTheLentPins) {
  put_large_value();
  ASSERT_OK(client_.put("key", value_));
  std::array views{get_cached_view(client_, "large"), get_cached_view(client_, "key")};
  ChildProcess child([&] {
    const rlim_t previous_limit = set_soft_limit(RLIMIT_NOFILE, 3);
    const ChildProcess grandchild(pause);
    set_soft_limit(RLIMIT_NOFILE, previous_limit);
    views[0] = {};
    EXPECT_TRUE(wait_until([] { return !is_mirror_mapped(); }));
    EXPECT_TRUE(views[1].get_text() == value_);
  });
  EXPECT_EQ(child.wait_for_exit(), 0);
}

TEST_F(ForkFailureTest, IdleChildReleasesTheMirrorDespiteAConcurrentFork) {
  put_large_value();
  ASSERT_OK(client_.put("key", value_));
  std::array views{get_cached_view(client_, "large"), get_cached_view(client_, "key")};
  ChildProcess child([&] {
    const size_t socket_count = count_descriptors(getpid(), "socket:");
    pause_daemon();
    std::atomic<bool> has_forked = false;
    std::jthread forking_thread([&] {
      ChildProcess grandchild([&] { EXPECT_TRUE(views[1].get_text() == value_); });
      has_forked = true;
      EXPECT_EQ(grandchild.wait_for_exit(), 0);
    });
    EXPECT_TRUE(wait_until([&] { return has_forked || count_descriptors(getpid(), "socket:") > socket_count; }));
    views[0] = {};
    resume_daemon();
    forking_thread.join();
    EXPECT_TRUE(wait_until([] { return !is_mirror_mapped(); }));
    EXPECT_TRUE(views[1].get_text() == value_);
  });
  EXPECT_EQ(child.wait_for_exit(), 0);
}

TEST_F(ForkFailureTest, ChildDoesNotKeepTheStagingFileOfAnUnfinishedWrite) {
  const Client client = connect_client({.timeout = 60s});
  pause_daemon();
  ASSERT_OK(client.put_async("key", get_bytes(value_), nullptr));
  ChildProcess child([] {
    EXPECT_EQ(count_descriptors(getpid(), "coblob-staging"), 0);
    std::ifstream maps("/proc/self/maps");
    EXPECT_EQ(std::string(std::istreambuf_iterator<char>(maps), {}).find("coblob-staging"), std::string::npos);
  });
  EXPECT_EQ(child.wait_for_exit(), 0);
  resume_daemon();
  ASSERT_OK(client.flush());
  EXPECT_TRUE(client.get("key")->get_text() == value_);
}

TEST_F(ForkFailureTest, InheritedBufferStaysMapped) {
  Buffer buffer = *client_.create_buffer(value_.size());
  std::memcpy(buffer.data(), value_.data(), value_.size());
  EXPECT_EQ(ChildProcess([&] { ASSERT_OK(client_.publish("key", buffer)); }).wait_for_exit(), 0);
  EXPECT_TRUE(client_.get("key")->get_text() == value_);
}

TEST_F(ForkFailureTest, IdleChildDoesNotKeepTheMirror) {
  ASSERT_OK(client_.put("key", value_));
  const View view = get_cached_view(client_, "key");
  ChildProcess child([&] {
    EXPECT_FALSE(is_mirror_mapped());
    EXPECT_TRUE(view.get_text() == value_);
  });
  EXPECT_EQ(child.wait_for_exit(), 0);
}

TEST_F(ForkFailureTest, IdleChildReleasesTheMirrorWithItsLargeViews) {
  put_large_value();
  ASSERT_OK(client_.put("key", value_));
  View large_view = get_cached_view(client_, "large");
  std::array views{get_cached_view(client_, "key"), get_cached_view(client_, "key")};
  ChildProcess child([&] {
    views[0] = {};
    EXPECT_TRUE(is_mirror_mapped());
    large_view = {};
    EXPECT_FALSE(is_mirror_mapped());
    EXPECT_TRUE(views[1].get_text() == value_);
    EXPECT_STATUS(client_.get("key", {.timeout = 20s}), Status::kOk);
  });
  EXPECT_EQ(child.wait_for_exit(), 0);
}

TEST_F(ForkFailureTest, ChildOfAProcessWithTwoClientsReleasesItsViews) {
  put_large_value();
  const Client second_client = connect_client({});
  ASSERT_OK(client_.put("key", value_));
  const View small_view = get_cached_view(client_, "key");  // Both together are too large to be copied at the fork.
  View large_view = get_cached_view(client_, "large");
  ChildProcess child([&] {
    EXPECT_TRUE(is_mirror_mapped());
    large_view = {};
    EXPECT_FALSE(is_mirror_mapped());
  });
  EXPECT_EQ(child.wait_for_exit(), 0);
}

TEST_F(ForkFailureTest, AsynchronousCallsDoNotWaitForAForkThatAwaitsTheDaemon) {
  ASSERT_OK(client_.put("key", value_));
  const std::array clients{connect_client({.timeout = 60s}), connect_client({.timeout = 60s})};
  const std::array views{get_cached_view(clients[0], "key"), get_cached_view(clients[1], "key")};
  const size_t socket_count = count_descriptors(getpid(), "socket:");
  pause_daemon();
  std::atomic<bool> has_forked = false;
  std::jthread forking_thread([&] {
    ChildProcess child([&] { EXPECT_TRUE(views[0].get_text() == value_ && views[1].get_text() == value_); });
    has_forked = true;
    EXPECT_EQ(child.wait_for_exit(), 0);
  });
  EXPECT_TRUE(wait_until([&] { return has_forked || count_descriptors(getpid(), "socket:") > socket_count; }));
  const auto start_time = std::chrono::steady_clock::now();
  for (const Client& client : clients) {
    EXPECT_STATUS(client.put_async("small", {}, nullptr), Status::kOk);
    EXPECT_STATUS(client.put_async("large", std::as_bytes(std::span(value_)), nullptr), Status::kOk);
    EXPECT_STATUS(client.remove_async("absent", nullptr), Status::kOk);
  }
  // The fork waits 1 s for each client.
  EXPECT_LT((std::chrono::steady_clock::now() - start_time) / 1ms, 1500);
  forking_thread.join();
  resume_daemon();
  for (const Client& client : clients) EXPECT_STATUS(client.flush(), Status::kOk);
  EXPECT_TRUE(client_.get("large")->get_text() == value_);
}

TEST_F(ForkFailureTest, ChildNeedsNoAddressSpaceForASecondMirror) {
  put_large_value();
  ASSERT_OK(client_.put("key", value_));
  const std::array views{get_cached_view(client_, "large"), get_cached_view(client_, "key")};
  const size_t limit = get_address_space_size() + 100 * kMebibyte;
  ChildProcess child([&] {
    set_soft_limit(RLIMIT_AS, limit);
    EXPECT_STATUS(client_.get("key", {.timeout = 20s}), Status::kOk);
    EXPECT_TRUE(views[1].get_text() == value_);
  });
  EXPECT_EQ(child.wait_for_exit(), 0);
}

TEST_F(ForkFailureTest, GetCachedConnectsAChild) {
  ASSERT_OK(client_.put("key", value_));
  get_cached_view(client_, "key");
  ChildProcess child([this] { EXPECT_TRUE(wait_until([this] { return client_.get_cached("key").is_ok(); })); });
  EXPECT_EQ(child.wait_for_exit(), 0);
  EXPECT_STATUS(client_.get_cached(""), Status::kInvalidArgument, "key size");
}

TEST_F(ForkFailureTest, ChildClosesTheSocketOfAnUnfinishedHandshake) {
  client_.close();
  const size_t socket_count = count_descriptors(getpid(), "socket:");
  std::atomic<bool> is_waiting = false;
  pause_daemon();
  const std::jthread connector([&] {
    connect_client({.timeout = 60s, .should_interrupt = [&] {
                      is_waiting = true;
                      return false;
                    }});
  });
  EXPECT_TRUE(wait_until([&] { return is_waiting.load(); }));
  EXPECT_EQ(ChildProcess([=] { EXPECT_LE(count_descriptors(getpid(), "socket:"), socket_count); }).wait_for_exit(), 0);
  resume_daemon();
}

TEST_F(ForkFailureTest, ChildInheritsNoSocketOfAClosedClient) {
  client_.close();
  const size_t socket_count = count_descriptors(getpid(), "socket:");
  Client client = connect_client();
  ASSERT_OK(client.put("key", "value"));
  // With an open view, close does not join the background thread.
  const View view = get_cached_view(client, "key");
  set_polls_suspended(true);
  EXPECT_TRUE(wait_until([] { return get_suspended_poll_count() > 0; }));
  client.close();
  ChildProcess child([&] {
    EXPECT_LE(count_descriptors(getpid(), "socket:"), socket_count);
    EXPECT_EQ(view.get_text(), "value");
  });
  EXPECT_EQ(child.wait_for_exit(), 0);
  set_polls_suspended(false);
}

TEST_F(ForkFailureTest, ChildUnmapsTheMirrorOfAnUnfinishedHandshake) {
  client_.close();
  std::atomic<bool> is_connected = false;
  set_file_mapping_delay(100ms);
  const std::jthread connector([&] {
    connect_client({.timeout = 60s});
    is_connected = true;
  });
  while (!is_connected && !HasFailure()) {
    EXPECT_EQ(ChildProcess([] { EXPECT_FALSE(is_mirror_mapped()); }).wait_for_exit(), 0);
  }
  set_file_mapping_delay(0ms);
}

using MappingCountTest = ClientFixture;

TEST_F(MappingCountTest, ViewsOfAnExitedDaemonShareMappings) {
  constexpr size_t kViewCount = 4000;
  std::vector<View> views;
  for (size_t index = 0; index < kViewCount; ++index) {
    const std::string key = std::to_string(index);
    ASSERT_OK(client_.put(key, make_value(4096, index)));
    ASSERT_OK(client_.put("unread/" + key, make_value(12'288, index)));
    views.push_back(get_cached_view(client_, key));
  }
  const size_t mapping_count = count_mappings();
  daemon_->stop_process(SIGKILL);
  ASSERT_TRUE(wait_until([] { return !is_mirror_mapped(); }));
  EXPECT_LT(count_mappings(), mapping_count + kViewCount / 10);
  for (size_t index = 0; index < kViewCount; ++index) ASSERT_TRUE(views[index].get_text() == make_value(4096, index));
}

TEST_F(MappingCountTest, SmallScatteredViewsDoNotKeepTheMirror) {
  std::vector<View> views;
  for (size_t index = 0; index < 17'000; ++index) {
    const std::string key = std::to_string(index);
    ASSERT_OK(client_.put(key, make_value(2048, index)));
    ASSERT_OK(client_.put("unread/" + key, make_value(6000, index)));
    views.push_back(*client_.get(key));
  }
  daemon_->stop_process(SIGKILL);
  EXPECT_TRUE(wait_until([] { return !is_mirror_mapped(); }));
  for (size_t index = 0; index < views.size(); ++index) ASSERT_TRUE(views[index].get_text() == make_value(2048, index));
}

TEST_F(MappingCountTest, PrivateCopiesShareMappings) {
  const std::string value = make_value(40'000, 1);
  ASSERT_OK(client_.put("key", value));
  run_command("set_caching 0");
  const size_t mapping_count = count_mappings();
  std::vector<View> views(1000);
  for (View& view : views) view = *client_.get("key");
  EXPECT_LT(count_mappings(), mapping_count + views.size() / 10);
  for (const View& view : views) ASSERT_TRUE(view.get_text() == value);
}

}  // namespace
}  // namespace coblob::test
