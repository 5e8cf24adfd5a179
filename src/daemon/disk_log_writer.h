#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <set>

#include "platform/file_descriptor.h"
#include "platform/lifetime.h"
#include "protocol/format/disk_log_format.h"

namespace coblob::daemon {

// Exclusive use of persistence.directory. It writes the batches of the disk log on a thread of its own.
// Control thread only. The destructor waits for a write in flight, whose callback then never runs.
class DiskLogWriter {
 public:
  // Creates and locks the directory, or throws std::runtime_error.
  DiskLogWriter(asio::io_context& io_context, std::filesystem::path directory);
  ~DiskLogWriter() { thread_.join(); }

  // Follows the contract of Environment::write_disk_batch.
  void write_batch(std::shared_ptr<protocol::DiskBatch> batch, std::function<void(std::string)> callback);
  // Blocks, and takes no further batch. It logs a failure.
  void delete_segments();

 private:
  struct BufferDeleter {
    void operator()(std::byte* buffer) const { std::free(buffer); }
  };

  // These run on thread_. The first returns the cause of a failure, or an empty string.
  std::string store_batch(protocol::DiskBatch& batch);
  // Throws std::runtime_error if directory_ no longer leads to the directory that has the segments.
  void check_directory();
  // Throws std::runtime_error once for the segments in created_segments_ that no longer exist.
  void check_created_segments(bool is_idle);
  void lock_directory(bool may_wait);
  std::optional<uint64_t> read_free_bytes() const;
  // Returns the new size of the segment, or nullopt after a failure.
  std::optional<uint64_t> run_compaction(const protocol::SegmentCompaction& compaction) const;
  void create_segment(uint64_t segment);
  void delete_segment(uint64_t segment);
  void write_records(protocol::DiskBatch& batch);
  void write_buffer(uint64_t offset, size_t size);
  void sync_segment();

  asio::io_context& io_context_;
  const std::filesystem::path directory_;
  FileDescriptor directory_file_;
  std::vector<FileDescriptor> replaced_directories_;   // directory_ has led to these before.
  std::string resolved_directory_;                     // The path of directory_file_ when it was opened.
  std::pair<int64_t, int64_t> directory_change_time_;  // Seconds and nanoseconds, at the last check.
  std::set<uint64_t> created_segments_;                // Those in directory_file_ that this writer has not deleted.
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
