#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <filesystem>
#include <functional>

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
  // These run on thread_. The first returns the cause of a failure, or an empty string.
  std::string store_batch(protocol::DiskBatch& batch);
  void write_pieces(const std::vector<ByteSpan>& pieces, uint64_t offset);
  void sync_segment();
  void release_pages(uint64_t end);

  asio::io_context& io_context_;
  const std::filesystem::path directory_;
  FileDescriptor lock_;
  FileDescriptor segment_;
  uint64_t file_size_ = 0;      // The end of the last padding of segment_.
  uint64_t released_size_ = 0;  // The page cache has none of its bytes below this offset.
  Lifetime lifetime_;
  asio::thread_pool thread_{1};
};

}  // namespace coblob::daemon
