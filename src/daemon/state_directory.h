#pragma once

#include <filesystem>
#include <future>
#include <optional>

#include "daemon/buffered_file.h"
#include "daemon/saved_file.h"
#include "platform/file_descriptor.h"

namespace coblob::daemon {

inline std::filesystem::path get_saved_file_path(const std::filesystem::path& directory) {
  return directory / "replicas.bin";
}

// A save gives its file this name before it renames the previous one.
inline std::filesystem::path get_complete_file_path(const std::filesystem::path& directory) {
  return directory / "replicas.new";
}

// Makes the renames in directory durable. Throws std::system_error.
void sync_state_directory(const std::filesystem::path& directory);

// The size and the checksum of a saved file. A copy can have the inode number and the times of the file that it
// replaces.
using FileFingerprint = std::pair<uint64_t, uint64_t>;

// Exclusive use of the directory that holds a node's saved file.
class StateDirectory {
 public:
  // Creates and locks the directory, or throws std::runtime_error.
  StateDirectory(std::filesystem::path directory, std::string cluster_name, std::string node_name);

  const std::filesystem::path& get_file_path() const { return file_path_; }
  // True from a successful load until start_removal.
  bool is_file_in_use() const { return loaded_fingerprint_.has_value(); }
  // Logs a warning if a file with replica_bytes of values would not fit.
  void warn_about_free_space(uint64_t replica_bytes) const;

  // The result is empty if there is no file, or if the file is damaged; it is then renamed and kept.
  // Throws std::runtime_error if the file is unreadable, or belongs to another cluster, node or format version.
  // With may_defer_replicas, the result can have has_unloaded_replicas.
  SavedFile load_file(ValueAllocator& allocator, bool may_defer_replicas = false);
  // Passes the replicas that such a call has left unloaded, if any, to add_step. Any thread may call it. It throws in
  // the same way, or DamagedFileError; then call quarantine_file.
  void load_deferred_replicas(ValueAllocator& allocator, const protocol::LoadStepSink& add_step);
  void quarantine_file(std::string_view damage);

  // Writes the replicas of the next save_file ahead, on any thread. That call writes them again if it has a label,
  // another version or further sources. Throws std::system_error.
  void write_replicas(std::span<const protocol::ReplicaSource> sources, protocol::ClusterVersion version,
                      WallTime save_time);

  // Replaces the file atomically and durably, or throws std::system_error and leaves no partial file.
  // A file that this object did not load is kept under another name. With a label, the new file gets another name,
  // so that only an operator loads it. keeps_loaded_file also keeps the loaded file, once the new one is complete.
  void save_file(const SavedFile& file, std::span<const protocol::ReplicaSource> sources = {},
                 std::string_view label = {}, bool keeps_loaded_file = false);
  // Gives the file a second name with label, and returns that path. Throws std::system_error.
  std::string keep_copy(std::string_view label) const;

  // Treats the file as one that was not loaded.
  void release_file() { loaded_fingerprint_.reset(); }
  // Removes the loaded file on another thread, because unlinking gigabytes blocks. The destructor waits for that.
  void start_removal();

 private:
  // The temporary file, without its headers.
  struct PartialFile {
    PartialFile(const std::filesystem::path& path, protocol::ClusterVersion cluster_version)
        : output(path, O_WRONLY | O_CREAT | O_EXCL, "w"), version(cluster_version) {}

    BufferedFile output;
    protocol::ClusterVersion version;
    SavedFileWriter writer{output.get_stream(), version};
    size_t replica_count = 0;
    WallTime save_time{};
  };

  // Renames the file if it exists, and logs reason. Throws std::system_error.
  void keep_file(std::string_view label, std::string_view reason);
  bool has_loaded_file() const;
  void recover_temporary_file() const;
  void recover_complete_file() const;
  void keep_interrupted_file(const std::filesystem::path& path) const;
  std::string make_labeled_path(std::string_view label) const;
  void check_file_owner(const SavedFile& file) const;
  void log_load(uint64_t replica_count, std::chrono::steady_clock::time_point start_time) const;
  void write_temporary_file(const SavedFile& file, std::span<const protocol::ReplicaSource> sources,
                            bool may_use_partial_file);

  std::filesystem::path directory_;
  std::filesystem::path file_path_;
  std::filesystem::path temporary_path_;
  std::filesystem::path complete_path_;  // Of a file that replaces file_path_, while the previous one is renamed.
  std::string cluster_name_;
  std::string node_name_;
  FileDescriptor lock_;
  std::optional<FileFingerprint> loaded_fingerprint_;
  std::optional<MappedFile> opened_file_;  // While its replicas are deferred.
  std::unique_ptr<PartialFile> partial_file_;
  std::string saved_path_;  // Of the file that save_file has written, which a retry replaces.
  std::future<void> removal_;
};

}  // namespace coblob::daemon
