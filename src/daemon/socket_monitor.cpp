#include "daemon/socket_monitor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "daemon/lock_file.h"
#include "platform/system_error.h"

namespace coblob::daemon {
namespace {

constexpr Duration kSocketCheckInterval = std::chrono::seconds(1);

}  // namespace

SocketMonitor::SocketMonitor(const std::string& socket_path)
    : resource_name_("node.socket " + socket_path),
      lock_path_(socket_path + ".lock"),
      lock_(acquire_lock_file(lock_path_, resource_name_)),
      lock_identity_(read_file_identity(lock_path_)) {
  check_system_call(stat(lock_path_.parent_path().c_str(), &directory_attributes_),
                    "cannot read the directory of " + resource_name_);
}

void SocketMonitor::check_socket(worker_server::WorkerServer& server, Time now) try {
  if (now < next_check_time_) return;
  next_check_time_ = now + kSocketCheckInterval;
  if (!lock_identity_ || read_file_identity(lock_path_) != lock_identity_) restore_lock();
  if (server.restore_socket()) spdlog::warn("{} was removed, and is restored", resource_name_);
  failure_.reset();
} catch (const std::runtime_error& error) {
  const std::string failure = fmt::format("{} was removed, and cannot be restored: {}", resource_name_, error.what());
  if (std::exchange(failure_, failure) != failure) spdlog::error(failure);
}

void SocketMonitor::restore_directory() const {
  const std::filesystem::path path = lock_path_.parent_path();
  if (!std::filesystem::create_directories(path)) return;
  // A path could be replaced by a link between these calls.
  const std::string operation = "cannot set the attributes of " + path.string();
  const FileDescriptor directory(
      check_system_call(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC), operation));
  // Only a privileged daemon can set another owner.
  const gid_t group_id = directory_attributes_.st_gid;
  if (fchown(directory.get(), directory_attributes_.st_uid, group_id) != 0 &&
      fchown(directory.get(), static_cast<uid_t>(-1), group_id) != 0) {
    spdlog::warn("cannot give {} its previous group {}: {}", path.string(), group_id,
                 std::generic_category().message(errno));
  }
  check_system_call(fchmod(directory.get(), directory_attributes_.st_mode & ALLPERMS), operation);
}

void SocketMonitor::restore_lock() {
  restore_directory();
  lock_ = acquire_lock_file(lock_path_, resource_name_, /*may_wait=*/false);
  lock_identity_ = read_file_identity(lock_path_);
}

}  // namespace coblob::daemon
