#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "platform/file_descriptor.h"

namespace coblob::cli {

// Throws std::system_error if path is a link to a descriptor that this process opened itself. A /dev/fd/3 that the
// caller left closed would otherwise be a file of the client.
void check_descriptor_inherited(const std::string& path);

// If path is a link to an open file, such as /dev/stdout or /dev/fd/3, returns a descriptor that continues that file.
// Opening the path instead would write from offset 0. Otherwise the result is empty.
FileDescriptor open_descriptor_link(const std::string& path);

// Allocates the first size + margin bytes of file without changing its contents, if its file system supports that.
// Throws std::system_error with the text operation if they do not fit.
void reserve_disk_space(const FileDescriptor& file, uint64_t size, const std::string& operation, uint64_t margin = 0);
// Undoes reserve_disk_space. attributes are from before that call.
void release_disk_space(const FileDescriptor& file, const struct stat& attributes);

// A large output that appears under its name only when it is complete and durable. Until then it is
// PATH.partial-XXXXXX, which an exception or a stop signal removes. It gets the owner and the permissions of the file
// that it replaces. Standard output ("-"), an open descriptor, a pipe or a device is written directly. A process has
// one at most. Failures throw std::runtime_error.
class OutputFile {
 public:
  explicit OutputFile(const std::string& path);
  ~OutputFile();
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;

  // True if commit_file would replace a file that is not empty.
  bool has_previous_contents() const { return has_previous_contents_; }

  const std::string& get_name() const { return name_; }

  void write_bytes(std::string_view bytes);
  // Makes commit_file leave PATH unchanged, and write a file of mode 0600 beside it. No effect on a direct output.
  void append_to_name(const std::string& suffix);
  void commit_file();

 private:
  void create_temporary_file(const std::string& path);
  void write_directly(std::string_view bytes);
  void advance_writeback();
  // Returns false if this process cannot give the temporary file the owner and the permissions of the previous one.
  bool copy_previous_attributes();
  void overwrite_previous_file();

  std::string name_;
  std::filesystem::path final_path_;  // Empty if the output is written directly.
  FileDescriptor file_;
  bool has_previous_contents_ = false;
  std::string buffer_;
  uint64_t written_size_ = 0;
  uint64_t writeback_size_ = 0;
  uint64_t evicted_size_ = 0;
};

}  // namespace coblob::cli
