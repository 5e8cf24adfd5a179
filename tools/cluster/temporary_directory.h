#pragma once

#include <cstdlib>
#include <filesystem>

#include "platform/system_error.h"

namespace coblob::cluster {

// A new private directory, which is removed with its contents on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string path = std::filesystem::temp_directory_path() / "coblob-XXXXXX";
    if (mkdtemp(path.data()) == nullptr) throw_errno("cannot create " + path);
    path_ = path;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored_error;
    std::filesystem::remove_all(path_, ignored_error);
  }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace coblob::cluster
