#pragma once

#include <mutex>

#include "base/value.h"
#include "coblob/client.h"
#include "platform/file_descriptor.h"

namespace coblob::client {

// The most that a thread copies while it holds the mutex of a connection, or before it serves other requests.
inline constexpr size_t kCopiedBytesPerStep = size_t{1} << 20;

// Makes a private copy of a value in steps, from its end to its start. One thread at a time runs the steps.
class SteppedCopy {
 public:
  explicit SteppedCopy(View source) : size_(source.size()), version_(source.version()), view_(std::move(source)) {}
  // The parts of one value share it. The first step allocates the value.
  using Destination = std::shared_ptr<MutableValue>;
  // file is that of an ipc::FilePayload above ipc::kMaxSealedFileSize, and has the bytes from begin up to end.
  SteppedCopy(FileDescriptor file, size_t size, Version version, size_t begin, size_t end, Destination destination)
      : size_(size),
        version_(version),
        file_(std::move(file)),
        begin_(begin),
        remaining_size_(end),
        destination_(std::move(destination)) {}
  SteppedCopy(const SteppedCopy&) = delete;
  SteppedCopy& operator=(const SteppedCopy&) = delete;
  ~SteppedCopy();

  enum class Progress { kIncomplete, kComplete, kRevoked };

  // Releases lock while it copies. Throws std::bad_alloc or std::system_error, with lock held again.
  Progress run_step(std::unique_lock<std::mutex>& lock);
  size_t get_size() const { return size_; }
  bool is_last_part() const { return begin_ == 0; }
  // Call it after kComplete of the last part.
  View take_view();
  // For a forked child, which must leave the file to its parent.
  void release_source() {
    view_ = {};
    file_.reset();
  }

 private:
  // Returns false if the daemon has revoked the file.
  bool read_file_end(size_t offset);

  const size_t size_;
  const Version version_;
  View view_;
  FileDescriptor file_;
  const size_t begin_ = 0;
  size_t remaining_size_ = size_;  // The end of the bytes that are left.
  const Destination destination_ = std::make_shared<MutableValue>();
};

}  // namespace coblob::client
