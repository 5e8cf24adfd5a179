// Reads and writes values. The path "-" means standard input or standard output.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace coblob::cli {

// Finds an unwritable file or a full disk before write_value changes any file.
class OutputReservation {
 public:
  OutputReservation() = default;
  // Removes the files that reserve_file has created, unless keep_files was called.
  ~OutputReservation();
  OutputReservation(const OutputReservation&) = delete;
  OutputReservation& operator=(const OutputReservation&) = delete;

  // Does nothing for standard output, an open descriptor, a pipe or a device.
  void reserve_file(const std::string& path, size_t size);
  void keep_files() { created_paths_.clear(); }

 private:
  std::vector<std::filesystem::path> created_paths_;
};

// Throws StatusError as soon as the input is known to exceed kMaxValueSize.
std::string read_value(const std::string& path);
void write_value(const std::string& path, std::string_view value);
// Throws if any write to standard output has failed.
void flush_standard_output();

}  // namespace coblob::cli
