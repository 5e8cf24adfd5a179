#pragma once

#include <fcntl.h>

#include <cstdio>
#include <filesystem>
#include <memory>
#include <vector>

#include "platform/file_descriptor.h"
#include "platform/system_error.h"

namespace coblob::daemon {

// A stdio stream with its own buffer. A new file is private to the daemon's user.
class BufferedFile {
 public:
  BufferedFile(const std::filesystem::path& path, int open_flags, const char* mode, size_t buffer_size = 1 << 20)
      : buffer_(buffer_size) {
    FileDescriptor descriptor(check_system_call(open(path.c_str(), open_flags | O_CLOEXEC, 0600), "open"));
    stream_.reset(fdopen(descriptor.get(), mode));
    if (!stream_) throw_errno("fdopen");
    descriptor.release();
    std::setvbuf(stream_.get(), buffer_.data(), _IOFBF, buffer_.size());
  }

  std::FILE* get_stream() const { return stream_.get(); }

 private:
  struct StreamCloser {
    void operator()(std::FILE* stream) const { std::fclose(stream); }
  };

  std::vector<char> buffer_;
  std::unique_ptr<std::FILE, StreamCloser> stream_;
};

}  // namespace coblob::daemon
