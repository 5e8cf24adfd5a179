// The exchange that attaches a worker to a daemon. Every function may throw std::system_error.
#pragma once

#include <mutex>

#include "client/deadline.h"
#include "ipc/frame_stream.h"
#include "mirror/reader.h"

namespace coblob::client {

inline constexpr uint64_t kMaxHandshakeRequestId = 16;

struct Attachment {
  // When it returns kOk, the daemon honors the pins in region_file.
  Outcome attach_worker(const std::string& socket_path, int staging_file, Deadline& deadline);
  // Returns an upper bound of the daemon's clock minus this process's clock. They differ across time namespaces.
  Result<Duration> measure_clock_offset(Deadline& deadline);
  void close_descriptors();

  // If set, it is released during each wait. So whoever holds its mutex finds all descriptors in this object.
  std::unique_lock<std::mutex>* lock = nullptr;
  FileDescriptor region_file;
  std::optional<ipc::FrameStream> async_stream;
  std::optional<ipc::FrameStream> blocking_stream;
  FileDescriptor mirror_file;
  FileDescriptor ledger_file;
  FileDescriptor vm_clock_file;                  // Invalid if the daemon has none.
  std::shared_ptr<mirror::MirrorReader> reader;  // The only owner, so that a forked child can unmap the mirror.
  HistoryId history_id = 0;                      // From measure_clock_offset.
};

}  // namespace coblob::client
