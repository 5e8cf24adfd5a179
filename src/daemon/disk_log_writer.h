#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <map>

#include "platform/file_descriptor.h"
#include "platform/lifetime.h"
#include "protocol/format/disk_log_format.h"

namespace coblob::daemon {

// Exclusive use of persistence.directory. It writes the batches of the disk log on a thread of its own.
// Control thread only. The destructor waits for a write in flight, whose callback then never runs.
class DiskLogWriter {
 public:
  // Creates and locks the directory, or throws std::runtime_error.
  DiskLogWriter(asio::io_context& io_context, std::filesystem::path directory, std::filesystem::path state_directory);
  ~DiskLogWriter() { thread_.join(); }

  // Follows the contract of Environment::write_disk_batch.
  void write_batch(std::shared_ptr<protocol::DiskBatch> batch, std::function<void(std::string)> callback);
  // Blocks, and takes no further batch. It logs a failure.
  void delete_segments();

 private:
  struct BufferDeleter {
    void operator()(std::byte* buffer) const { std::free(buffer); }
  };

  // A segment as this writer has left it.
  struct SegmentFile {
    uint64_t inode = 0;
    uint64_t size = 0;
    bool is_header_checked = false;  // Since the last write.
  };

  // These run on thread_. The first returns the cause of a failure, or an empty string.
  std::string store_batch(protocol::DiskBatch& batch);
  // Throws std::runtime_error if directory_ no longer leads to the directory that has the segments.
  void check_directory();
  // Throws std::runtime_error while the state directory names a log that this daemon has not found.
  void check_identity();
  // These throw std::runtime_error if another process has deleted, replaced or truncated a segment.
  void check_created_segments(bool is_idle);
  void check_segment(uint64_t segment, SegmentFile& file) const;
  // Returns the inode of segment_.
  uint64_t check_current_segment() const;
  void lock_directory(bool may_wait);
  std::optional<uint64_t> read_free_bytes() const;
  // Returns the new size of the segment, or nullopt after a failure.
  std::optional<uint64_t> run_compaction(const protocol::SegmentCompaction& compaction);
  void create_segment(uint64_t segment);
  void delete_segment(uint64_t segment);
  void write_records(protocol::DiskBatch& batch);
  void write_buffer(uint64_t offset, size_t size);
  void sync_segment();

  asio::io_context& io_context_;
  const std::filesystem::path directory_;
  const std::filesystem::path state_directory_;
  bool has_expected_log_ = false;    // The check of the state directory has passed once.
  bool is_identity_stored_ = false;  // The state directory names directory_file_.
  FileDescriptor directory_file_;
  std::vector<FileDescriptor> replaced_directories_;   // directory_ has led to these before.
  std::string resolved_directory_;                     // The path of directory_file_ when it was opened.
  std::pair<int64_t, int64_t> directory_change_time_;  // Seconds and nanoseconds, at the last check.
  Time next_segment_check_time_;
  std::map<uint64_t, SegmentFile> created_segments_;  // Those since the last failure that this writer has not deleted.
  FileDescriptor lock_;
  std::optional<uint64_t> free_bytes_;  // After the last batch.
  FileDescriptor segment_;
  uint64_t file_size_ = 0;  // Of segment_, with its padding.
  bool is_direct_ = false;  // segment_ has O_DIRECT.
  // Between batches, it starts with the bytes of the last partial block of segment_.
  const std::unique_ptr<std::byte[], BufferDeleter> buffer_;
  Lifetime lifetime_;
  asio::thread_pool thread_{1};
};

}  // namespace coblob::daemon
