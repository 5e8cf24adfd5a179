#pragma once

#include <filesystem>
#include <fstream>
#include <string>

#include "platform/system_error.h"

namespace coblob::cluster {

// A concurrent reader sees the previous contents or the new ones.
inline void write_text_file(const std::filesystem::path& path, const std::string& text) {
  const std::string temporary_path = path.string() + ".tmp";
  std::ofstream stream(temporary_path);
  stream << text;
  stream.close();
  if (!stream) throw_errno("cannot write " + temporary_path);
  std::filesystem::rename(temporary_path, path);
}

}  // namespace coblob::cluster
