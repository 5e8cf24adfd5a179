#include "daemon/state_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <cstring>

#include "daemon/lock_file.h"
#include "platform/system_error.h"

namespace coblob::daemon {
namespace {

std::optional<FileFingerprint> read_fingerprint(int descriptor) {
  struct stat status {};
  uint64_t checksum = 0;
  constexpr ssize_t kSize = sizeof(checksum);
  if (fstat(descriptor, &status) != 0 || pread(descriptor, &checksum, kSize, status.st_size - kSize) != kSize)
    return std::nullopt;
  return FileFingerprint(status.st_size, checksum);
}

bool has_fingerprint(const std::filesystem::path& path, const std::optional<FileFingerprint>& fingerprint) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  return fingerprint && file && read_fingerprint(file.get()) == fingerprint;
}

void sync_stream(std::FILE* stream) {
  check_system_call(std::fflush(stream), "write");
  check_system_call(fsync(fileno(stream)), "fsync");
}

[[noreturn]] void throw_load_failure(const std::filesystem::path& path, const std::exception& cause) {
  throw std::runtime_error(fmt::format("cannot load the saved file {}: {}; to start without its replicas, move it away",
                                       path.string(), cause.what()));
}

}  // namespace

void sync_state_directory(const std::filesystem::path& directory) {
  const FileDescriptor file(open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || fsync(file.get()) != 0) throw_errno("syncing node.state_directory " + directory.string());
}

StateDirectory::StateDirectory(std::filesystem::path directory, std::string cluster_name, std::string node_name)
    : directory_(std::move(directory)),
      file_path_(get_saved_file_path(directory_)),
      temporary_path_(directory_ / "replicas.tmp"),
      complete_path_(get_complete_file_path(directory_)),
      cluster_name_(std::move(cluster_name)),
      node_name_(std::move(node_name)),
      lock_(acquire_lock_file(directory_ / "lock", "node.state_directory " + directory_.string())) {
  if (std::filesystem::exists(complete_path_)) recover_complete_file();
  if (std::filesystem::exists(temporary_path_)) recover_temporary_file();
  sync_state_directory(directory_);  // No save could finish without this.
}

// A complete file is not loaded, because it may be that of a failed check.
void StateDirectory::recover_temporary_file() const {
  try {
    read_saved_records(MappedFile(temporary_path_));
  } catch (const DamagedFileError&) {
    std::filesystem::remove(temporary_path_);
    return;
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot verify {}: {}", temporary_path_.string(), error.what());
  }
  keep_interrupted_file(temporary_path_);
}

void StateDirectory::recover_complete_file() const {
  if (std::filesystem::exists(file_path_)) return keep_interrupted_file(complete_path_);
  std::filesystem::rename(complete_path_, file_path_);
}

void StateDirectory::keep_interrupted_file(const std::filesystem::path& path) const {
  const std::string new_path = make_labeled_path("interrupted");
  std::filesystem::rename(path, new_path);
  spdlog::warn("the file of an interrupted save is kept as {}", new_path);
}

void StateDirectory::warn_about_free_space(uint64_t replica_bytes) const {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory_, error);
  if (error || space.available >= replica_bytes) return;
  spdlog::warn("{} has {} free bytes, but a stop may have to save {} bytes (memory.replicas)", directory_.string(),
               space.available, replica_bytes);
}

SavedFile StateDirectory::load_file(ValueAllocator& allocator, bool may_defer_replicas) {
  if (!std::filesystem::exists(file_path_)) return {};
  try {
    const std::optional<FileFingerprint> fingerprint =
        read_fingerprint(opened_file_.emplace(file_path_).get_descriptor());
    const auto start_time = std::chrono::steady_clock::now();
    SavedFile file = (may_defer_replicas ? read_saved_identity : read_saved_file)(*opened_file_, allocator);
    check_file_owner(file);
    loaded_fingerprint_ = fingerprint;
    if (file.state.has_unloaded_replicas) {
      spdlog::info("found {}, whose replicas are loaded once the node has its ID", file_path_.string());
      return file;
    }
    log_load(file.state.replicas.size(), start_time);
    opened_file_.reset();
    return file;
  } catch (const DamagedFileError& error) {
    quarantine_file(error.what());
    return {};
  } catch (const std::runtime_error& error) {
    throw_load_failure(file_path_, error);
  }
}

void StateDirectory::load_deferred_replicas(ValueAllocator& allocator, const protocol::LoadStepSink& add_step) try {
  if (!opened_file_) return;
  const auto start_time = std::chrono::steady_clock::now();
  log_load(stream_saved_replicas(*opened_file_, allocator, add_step), start_time);
  opened_file_.reset();
} catch (const DamagedFileError&) {
  throw;
} catch (const std::runtime_error& error) {
  throw_load_failure(file_path_, error);
}

void StateDirectory::log_load(uint64_t replica_count, std::chrono::steady_clock::time_point start_time) const {
  spdlog::info("loaded {} replicas, {} bytes, from {} in {} ms", replica_count, opened_file_->get_bytes().size(),
               file_path_.string(), (std::chrono::steady_clock::now() - start_time) / std::chrono::milliseconds(1));
}

void StateDirectory::write_replicas(std::span<const protocol::ReplicaSource> sources, protocol::ClusterVersion version,
                                    WallTime save_time) try {
  auto file = std::make_unique<PartialFile>(temporary_path_, version);
  file->writer.write_replicas(sources);
  sync_stream(file->output.get_stream());
  file->replica_count = sources.size();
  file->save_time = save_time;
  partial_file_ = std::move(file);
} catch (const std::system_error&) {
  unlink(temporary_path_.c_str());
  throw;
}

void StateDirectory::save_file(const SavedFile& file, std::span<const protocol::ReplicaSource> sources,
                               std::string_view label, bool keeps_loaded_file) {
  if (removal_.valid()) removal_.get();
  try {
    std::filesystem::create_directories(directory_);
    write_temporary_file(file, sources, /*may_use_partial_file=*/label.empty());
    const bool is_first_loadable_file = saved_path_.empty() && label.empty();
    if (is_first_loadable_file) {
      // A start after a crash between the next renames finds this file instead of none.
      std::filesystem::rename(temporary_path_, complete_path_);
      if (!has_loaded_file()) {
        keep_file("unloaded", "this daemon did not load it");
      } else if (keeps_loaded_file) {
        keep_file("outdated", "it has old replicas of shards that lack three responsive copies");
      }
    }
    std::string path = saved_path_;
    if (path.empty()) path = label.empty() ? file_path_.string() : make_labeled_path(label);
    check_system_call(rename((is_first_loadable_file ? complete_path_ : temporary_path_).c_str(), path.c_str()),
                      "rename");
    saved_path_ = std::move(path);
  } catch (const std::system_error&) {
    unlink(temporary_path_.c_str());
    if (access(file_path_.c_str(), F_OK) == 0) unlink(complete_path_.c_str());
    throw;
  }
  sync_state_directory(directory_);
}

std::string StateDirectory::keep_copy(std::string_view label) const {
  std::string path = make_labeled_path(label);
  std::filesystem::create_hard_link(file_path_, path);
  return path;
}

void StateDirectory::keep_file(std::string_view label, std::string_view reason) {
  if (std::filesystem::exists(file_path_)) {
    const std::string path = make_labeled_path(label);
    std::filesystem::rename(file_path_, path);
    spdlog::warn("{} is kept as {}, because {}", file_path_.string(), path, reason);
  }
  release_file();
}

std::string StateDirectory::make_labeled_path(std::string_view label) const {
  return fmt::format("{}.{}-{}", file_path_.string(), label,
                     std::chrono::system_clock::now().time_since_epoch().count());
}

bool StateDirectory::has_loaded_file() const { return has_fingerprint(file_path_, loaded_fingerprint_); }

void StateDirectory::start_removal() {
  const auto fingerprint = std::exchange(loaded_fingerprint_, std::nullopt);
  removal_ = std::async(std::launch::async | std::launch::deferred, [path = file_path_.string(), fingerprint] {
    if (!has_fingerprint(path, fingerprint)) return;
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

void StateDirectory::quarantine_file(std::string_view damage) {
  opened_file_.reset();
  release_file();
  const std::string new_path = make_labeled_path("damaged");
  std::filesystem::rename(file_path_, new_path);
  spdlog::error("the saved file {} is damaged ({}); it is kept as {}, and this node starts without its replicas",
                file_path_.string(), damage, new_path);
}

void StateDirectory::write_temporary_file(const SavedFile& file, std::span<const protocol::ReplicaSource> sources,
                                          bool may_use_partial_file) {
  if (const std::unique_ptr<PartialFile> partial = std::move(partial_file_)) {
    if (may_use_partial_file && partial->version == file.state.cluster_version &&
        partial->replica_count == sources.size()) {
      SavedFile headers = file;
      headers.state.save_time = partial->save_time;
      partial->writer.write_headers(headers);
      return sync_stream(partial->output.get_stream());
    }
    unlink(temporary_path_.c_str());
  }
  const BufferedFile output(temporary_path_, O_WRONLY | O_CREAT | O_EXCL, "w");
  write_saved_file(output.get_stream(), file, sources);
  sync_stream(output.get_stream());
}

}  // namespace coblob::daemon
