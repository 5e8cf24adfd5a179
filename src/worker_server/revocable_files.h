#pragma once

#include <asio/steady_timer.hpp>
#include <vector>

#include "mirror/config.h"
#include "platform/file_descriptor.h"
#include "platform/lifetime.h"
#include "worker_server/copy_pool.h"

namespace coblob::worker_server {

// The large file replies of one channel that its worker has not finished copying. The kernel charges their pages to the
// daemon, so they are truncated once the worker makes no progress. See ipc::FilePayload.
class RevocableFiles {
 public:
  RevocableFiles(asio::io_context& io_context, CopyPool& copy_pool) : copy_pool_(copy_pool), timer_(io_context) {}
  ~RevocableFiles();

  void add_file(FileDescriptor file, uint64_t size, mirror::MemoryReservation reservation);
  bool is_empty() const { return files_.empty(); }
  // True if the worker has not started to copy the last file.
  bool has_unstarted_file() const;
  // Closes the files that the worker has finished, and returns the size of the others.
  uint64_t remove_empty_files();

 private:
  struct File {
    mirror::MemoryReservation reservation;  // It is released after the descriptor is closed.
    FileDescriptor descriptor;
  };

  void start_timer();
  void revoke_files();

  CopyPool& copy_pool_;
  asio::steady_timer timer_;
  Lifetime lifetime_;
  std::vector<File> files_;
  uint64_t last_file_size_ = 0;  // When it was added.
};

}  // namespace coblob::worker_server
