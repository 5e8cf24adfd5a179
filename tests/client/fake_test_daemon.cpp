#include <spawn.h>

#include "client_fixture.h"

namespace coblob::test {
namespace {

class FakeTestDaemon final : public TestDaemon {
 public:
  FakeTestDaemon(const std::filesystem::path& directory, Options options)
      : socket_path_(directory / "socket"), options_(std::move(options)) {}
  ~FakeTestDaemon() override { stop_process(SIGKILL); }

  std::string get_socket_path() const override { return socket_path_; }
  pid_t get_process_id() const override { return process_id_; }

  void stop_process(int signal_number) override {
    if (process_id_ == 0) return;
    kill(process_id_, signal_number);
    int status = 0;
    waitpid(std::exchange(process_id_, 0), &status, 0);
    EXPECT_EQ(status, signal_number == SIGKILL ? SIGKILL : 0) << "the daemon has crashed";
  }

  void restart_process() override {
    std::string program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("coblob_fake_daemon");
    const std::array<char*, 5> arguments{program.data(), socket_path_.data(), options_.socket_mode.data(),
                                         options_.socket_group.data()};
    ASSERT_EQ(posix_spawn(&process_id_, program.c_str(), nullptr, nullptr, arguments.data(), environ), 0);
    ASSERT_TRUE(wait_until([this] { return Client::connect(socket_path_).is_ok(); }));
  }

 private:
  std::string socket_path_;
  Options options_;
  pid_t process_id_ = 0;
};

}  // namespace

std::unique_ptr<TestDaemon> TestDaemon::start_daemon(const std::filesystem::path& directory, const Options& options) {
  auto daemon = std::make_unique<FakeTestDaemon>(directory, options);
  daemon->restart_process();
  return daemon;
}

}  // namespace coblob::test
