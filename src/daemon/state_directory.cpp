#include "daemon/state_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <cstring>

#include "daemon/buffered_file.h"
#include "daemon/lock_file.h"
#include "platform/system_error.h"

namespace coblob::daemon {

StateDirectory::StateDirectory(std::filesystem::path directory, std::string cluster_name, std::string node_name)
    : directory_(std::move(directory)),
      file_path_(get_saved_file_path(directory_)),
      temporary_path_(directory_ / "replicas.tmp"),
      cluster_name_(std::move(cluster_name)),
      node_name_(std::move(node_name)),
      lock_(acquire_lock_file(directory_ / "lock", "node.state_directory " + directory_.string())) {
  std::filesystem::remove(temporary_path_);
}

void StateDirectory::warn_about_free_space(uint64_t replica_bytes) const {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory_, error);
  if (error || space.available >= replica_bytes) return;
  spdlog::warn("{} has {} free bytes, but a stop may have to save {} bytes (memory.replicas)", directory_.string(),
               space.available, replica_bytes);
}

SavedFile StateDirectory::load_file(ValueAllocator& allocator) {
  if (!std::filesystem::exists(file_path_)) return {};
  try {
    const BufferedFile input(file_path_, O_RDONLY, "r");
    const uint64_t file_size = std::filesystem::file_size(file_path_);
    SavedFile file = read_saved_file(input.get_stream(), file_size, allocator);
    check_file_owner(file);
    struct stat status {};
    check_system_call(fstat(fileno(input.get_stream()), &status), "fstat");
    loaded_inode_ = status.st_ino;
    spdlog::info("loaded {} replicas, {} bytes, from {}", file.state.replicas.size(), file_size, file_path_.string());
    return file;
  } catch (const DamagedFileError& error) {
    quarantine_file(error.what());
    return {};
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("cannot load the saved file {}: {}; to start without its replicas, move it away",
                    file_path_.string(), error.what()));
  }
}

void StateDirectory::save_file(const SavedFile& file, std::span<const protocol::ReplicaSource> sources,
                               std::string_view label) {
  if (removal_.valid()) removal_.get();
  try {
    write_temporary_file(file, sources);
    if (label.empty() && !has_loaded_file() && std::filesystem::exists(file_path_)) {
      spdlog::warn("this daemon did not load {}, which is kept as {}", file_path_.string(), keep_copy("unloaded"));
    }
    const std::string path = label.empty() ? file_path_.string() : make_labeled_path(label);
    check_system_call(rename(temporary_path_.c_str(), path.c_str()), "rename");
  } catch (const std::system_error&) {
    unlink(temporary_path_.c_str());
    throw;
  }
  const FileDescriptor directory(check_system_call(open(directory_.c_str(), O_RDONLY | O_CLOEXEC), "open"));
  check_system_call(fsync(directory.get()), "fsync");
}

std::string StateDirectory::keep_copy(std::string_view label) const {
  std::string path = make_labeled_path(label);
  std::filesystem::create_hard_link(file_path_, path);
  return path;
}

std::string StateDirectory::make_labeled_path(std::string_view label) const {
  return fmt::format("{}.{}-{}", file_path_.string(), label,
                     std::chrono::system_clock::now().time_since_epoch().count());
}

bool StateDirectory::has_loaded_file() const {
  struct stat status {};
  return loaded_inode_ && stat(file_path_.c_str(), &status) == 0 && status.st_ino == loaded_inode_;
}

void StateDirectory::start_removal() {
  const bool is_loaded_file = has_loaded_file();
  loaded_inode_.reset();
  if (!is_loaded_file) return;
  removal_ = std::async(std::launch::async | std::launch::deferred, [path = file_path_.string()] {
    if (unlink(path.c_str()) == 0) {
      spdlog::info("removed {}, which the cluster no longer needs", path);
    } else {
      spdlog::warn("cannot remove {}: {}", path, std::strerror(errno));
    }
  });
}

void StateDirectory::check_file_owner(const SavedFile& file) const {
  if (file.cluster_name == cluster_name_ && file.node_name == node_name_) return;
  throw std::runtime_error(fmt::format("it belongs to node {:?} of cluster {:?}, but this is node {:?} of cluster {:?}",
                                       file.node_name, file.cluster_name, node_name_, cluster_name_));
}

void StateDirectory::quarantine_file(std::string_view damage) const {
  const std::string new_path = make_labeled_path("damaged");
  std::filesystem::rename(file_path_, new_path);
  spdlog::error("the saved file {} is damaged ({}); it is kept as {}, and this node starts without its replicas",
                file_path_.string(), damage, new_path);
}

void StateDirectory::write_temporary_file(const SavedFile& file,
                                          std::span<const protocol::ReplicaSource> sources) const {
  const BufferedFile output(temporary_path_, O_WRONLY | O_CREAT | O_EXCL, "w");
  write_saved_file(output.get_stream(), file, sources);
  check_system_call(std::fflush(output.get_stream()), "write");
  check_system_call(fsync(fileno(output.get_stream())), "fsync");
}

}  // namespace coblob::daemon
