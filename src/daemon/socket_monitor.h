#pragma once

#include <filesystem>

#include "platform/file_descriptor.h"
#include "platform/file_identity.h"
#include "worker_server/worker_server.h"

namespace coblob::daemon {

// Locks the path of the worker socket, and restores the socket, its lock file and its directory if they are removed.
class SocketMonitor {
 public:
  // Throws std::runtime_error if another daemon has the lock.
  explicit SocketMonitor(const std::string& socket_path);

  // Call it after each batch of events. Most calls return at once.
  void check_socket(worker_server::WorkerServer& server, Time now);
  // Returns why no new worker can connect, or nullopt.
  const std::optional<std::string>& get_failure() const { return failure_; }

 private:
  void restore_directory() const;
  void restore_lock();

  const std::string resource_name_;
  const std::filesystem::path lock_path_;
  FileDescriptor lock_;
  std::optional<FileIdentity> lock_identity_;
  struct stat directory_attributes_ {};
  Time next_check_time_;
  std::optional<std::string> failure_;
};

}  // namespace coblob::daemon
