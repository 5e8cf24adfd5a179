#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>

namespace coblob::test {

// The daemon that a test connects to: the fake one or a node of a local cluster, depending on the executable.
class TestDaemon {
 public:
  struct Options {
    std::string socket_mode = "600";
    std::string socket_group;
  };
  static constexpr size_t kCacheBytes = size_t{128} << 20;

  static std::unique_ptr<TestDaemon> start_daemon(const std::filesystem::path& directory, const Options& options);

  virtual ~TestDaemon() = default;
  virtual std::string get_socket_path() const = 0;
  virtual pid_t get_process_id() const = 0;
  // Sends the signal and waits for the exit.
  virtual void stop_process(int signal_number) = 0;
  virtual void restart_process() = 0;
};

}  // namespace coblob::test
