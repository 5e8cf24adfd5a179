#pragma once

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "coblob/client.h"
#include "test_daemon.h"

namespace coblob {

inline void PrintTo(Status status, std::ostream* output) { *output << get_status_name(status); }

}  // namespace coblob

namespace coblob::test {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

inline constexpr size_t kMebibyte = size_t{1} << 20;

inline ::testing::AssertionResult has_status(const Outcome& outcome, Status status, std::string_view text = {}) {
  if (outcome.get_status() == status && std::string_view(outcome.get_message()).find(text) != std::string_view::npos) {
    return ::testing::AssertionSuccess();
  }
  return ::testing::AssertionFailure() << get_status_name(outcome.get_status()) << ": " << outcome.get_message();
}

#define EXPECT_STATUS(...) EXPECT_TRUE(::coblob::test::has_status(__VA_ARGS__))
#define ASSERT_OK(...) ASSERT_TRUE(::coblob::test::has_status(__VA_ARGS__, ::coblob::Status::kOk))

// COBLOB_LONG_TESTS=1 selects the full length of each scenario.
template <typename T>
T select_length(T short_length, std::type_identity_t<T> full_length) {
  const char* setting = std::getenv("COBLOB_LONG_TESTS");
  return setting != nullptr && std::string_view(setting) == "1" ? full_length : short_length;
}

inline bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

// The first 8 bytes hold seed, which determines all others.
inline std::string make_value(size_t size, uint64_t seed) {
  std::string value(size, '\0');
  for (size_t offset = 0; offset < size; offset += sizeof(seed)) {
    const uint64_t word = seed + offset * (2 * seed + 1) * 0x9e3779b97f4a7c15;
    std::memcpy(&value[offset], &word, std::min(sizeof(word), size - offset));
  }
  return value;
}

inline bool is_intact(std::string_view value) {
  uint64_t seed = 0;
  value.copy(reinterpret_cast<char*>(&seed), sizeof(seed));
  return !value.empty() && value == make_value(value.size(), seed);
}

inline std::span<const std::byte> get_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::filesystem::path get_process_path(pid_t process_id, const char* name) {
  return std::filesystem::path("/proc") / std::to_string(process_id) / name;
}

inline size_t count_descriptors(pid_t process_id, std::string_view target_text = {}) {
  size_t count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(get_process_path(process_id, "fd"))) {
    std::error_code error;
    count += std::filesystem::read_symlink(entry, error).string().find(target_text) != std::string::npos ? 1 : 0;
  }
  return count;
}

inline bool is_mirror_mapped() {
  std::ifstream maps("/proc/self/maps");
  return std::string(std::istreambuf_iterator<char>(maps), {}).find("coblob-mirror") != std::string::npos;
}

// A counter that forked children share.
inline std::shared_ptr<std::atomic<uint64_t>> create_shared_counter() {
  void* address = mmap(nullptr, sizeof(uint64_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  return {new (address) std::atomic<uint64_t>(0), [](void* page) { munmap(page, sizeof(uint64_t)); }};
}

// Runs body in a forked child, whose exit status is 0 unless one of its assertions fails.
class ChildProcess {
 public:
  explicit ChildProcess(const std::function<void()>& body) {
    std::fflush(stdout);
    process_id_ = fork();
    if (process_id_ < 0) throw std::system_error(errno, std::generic_category(), "fork");
    if (process_id_ > 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    body();
    syscall(SYS_exit_group, ::testing::Test::HasFailure() ? 1 : 0);
  }
  ChildProcess(const ChildProcess&) = delete;
  ~ChildProcess() {
    send_signal(SIGKILL);
    wait_for_exit();
  }

  void send_signal(int signal_number) const {
    if (process_id_ > 0) kill(process_id_, signal_number);
  }
  // Returns the status of waitpid.
  int wait_for_exit() {
    if (process_id_ > 0) waitpid(std::exchange(process_id_, 0), &status_, 0);
    return status_;
  }

 private:
  pid_t process_id_ = 0;
  int status_ = -1;
};

class ClientFixture : public ::testing::Test {
 protected:
  virtual TestDaemon::Options get_daemon_options() const { return {}; }

  void SetUp() override {
    directory_ = std::filesystem::temp_directory_path() / "coblob-client-XXXXXX";
    ASSERT_NE(mkdtemp(directory_.data()), nullptr);
    daemon_ = TestDaemon::start_daemon(directory_, get_daemon_options());
    socket_path_ = daemon_->get_socket_path();
    client_ = connect_client();
  }

  void TearDown() override {
    client_.close();
    daemon_ = nullptr;
    std::filesystem::remove_all(directory_);
  }

  Client connect_client(ClientOptions options = {.timeout = 60s}) const {
    Result<Client> client = Client::connect(socket_path_, std::move(options));
    if (!client) throw std::runtime_error(client.get_message());
    return std::move(*client);
  }

  // Returns a view from shared memory.
  static View get_cached_view(const Client& client, std::string_view key) {
    View view;
    EXPECT_TRUE(wait_until([&] { return client.get(key) && (view = *client.get_cached(key)).version() != 0; }));
    return view;
  }

  // Writes and reads twice the capacity of the cache, so that freed memory is reused.
  void churn_memory(const Client& client, size_t value_size = 4 * kMebibyte) const {
    const std::string value = make_value(value_size, 99);
    const size_t write_count = std::min<size_t>(2 * TestDaemon::kCacheBytes / value_size, 100);
    for (size_t index = 0; index < write_count; ++index) {
      const std::string key = "churn/" + std::to_string(index % 40);
      ASSERT_OK(client.put(key, value));
      ASSERT_OK(client.get(key));
    }
  }

  // Returns once the daemon has stopped.
  void pause_daemon() const {
    kill(daemon_->get_process_id(), SIGSTOP);
    ASSERT_TRUE(wait_until([this] { return read_daemon_stat_field(3) == "T"; }));
  }
  void resume_daemon() const { kill(daemon_->get_process_id(), SIGCONT); }

  // field_number is that of proc(5).
  std::string read_daemon_stat_field(int field_number) const {
    std::ifstream file(get_process_path(daemon_->get_process_id(), "stat"));
    std::string field;
    while (field_number-- > 0) file >> field;
    return field;
  }

  std::string run_command(const std::string& command) const {
    Result<std::string> reply = client_.run_admin_command(command);
    EXPECT_STATUS(reply, Status::kOk);
    return *reply;
  }

  std::string directory_;
  std::unique_ptr<TestDaemon> daemon_;
  std::string socket_path_;
  Client client_;
};

// For tests that use a client in a forked child.
class ForkingFixture : public ClientFixture {
 protected:
  void SetUp() override {
    ClientFixture::SetUp();
#ifdef __SANITIZE_THREAD__
    GTEST_SKIP() << "ThreadSanitizer does not support threads in the child of a process with several threads";
#endif
  }
};

}  // namespace coblob::test
