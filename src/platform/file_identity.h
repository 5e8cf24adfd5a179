#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>
#include <utility>

namespace coblob {

// The device and the inode. No other file gets them while this one is open or bound.
using FileIdentity = std::pair<dev_t, ino_t>;

// Returns nullopt if descriptor is not open.
inline std::optional<FileIdentity> read_file_identity(int descriptor) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return std::nullopt;
  return FileIdentity(status.st_dev, status.st_ino);
}

// Does not follow a symbolic link. Returns nullopt if path does not exist.
inline std::optional<FileIdentity> read_file_identity(const std::string& path) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0) return std::nullopt;
  return FileIdentity(status.st_dev, status.st_ino);
}

}  // namespace coblob
