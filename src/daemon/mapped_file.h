#pragma once

#include <filesystem>

#include "base/types.h"
#include "platform/file_descriptor.h"

namespace coblob::daemon {

// A file that is read once, through a mapping. Any thread may call the methods. They throw std::system_error.
class MappedFile {
 public:
  explicit MappedFile(const std::filesystem::path& path);
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  // Also frees the page cache of the file, which counts in the daemon's cgroup.
  ~MappedFile();

  int get_descriptor() const { return file_.get(); }
  ByteSpan get_bytes() const { return bytes_; }
  // Reads the pages of range, which is part of get_bytes. A failure of the disk would otherwise raise SIGBUS.
  void read_pages(ByteSpan range) const;
  // Frees the page cache of the whole pages within range.
  void release_pages(ByteSpan range) const;
  void sync_data() const;

 private:
  FileDescriptor file_;
  ByteSpan bytes_;
};

}  // namespace coblob::daemon
