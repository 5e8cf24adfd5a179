#include "cli/file_io.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <memory>

#include "base/types.h"
#include "cli/connection.h"
#include "cli/output_file.h"
#include "platform/system_error.h"

namespace coblob::cli {
namespace {

using Stream = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

Stream open_stream(const std::string& path, const char* mode, std::FILE* standard_stream) {
  if (path == "-") return {standard_stream, std::fflush};
  Stream stream(std::fopen(path.c_str(), mode), std::fclose);
  if (!stream) throw_errno("cannot open " + path);
  return stream;
}

Stream open_without_truncation(const std::string& path) {
  const int descriptor = check_system_call(open(path.c_str(), O_WRONLY | O_CLOEXEC), "cannot open " + path);
  Stream stream(fdopen(descriptor, "wb"), std::fclose);
  if (!stream) throw_errno("cannot open " + path);
  return stream;
}

bool is_named_regular_file(const std::string& path) {
  std::error_code ignored_error;
  return path != "-" && std::filesystem::is_regular_file(path, ignored_error) && !open_descriptor_link(path);
}

void check_value_size(const std::string& name, size_t size) {
  if (size <= kMaxValueSize) return;
  throw StatusError(Status::kInvalidArgument, fmt::format("{} exceeds the maximum value size of {} bytes ({} MiB)",
                                                          name, kMaxValueSize, kMaxValueSize >> 20));
}

}  // namespace

std::string read_value(const std::string& path) {
  const Stream stream = open_stream(path, "rb", stdin);
  const std::string name = path == "-" ? "standard input" : path;
  std::string value;
  struct stat attributes {};
  if (fstat(fileno(stream.get()), &attributes) == 0 && S_ISREG(attributes.st_mode)) {
    check_value_size(name, attributes.st_size);
    value.reserve(attributes.st_size);
  }
  std::array<char, 1 << 16> chunk;
  while (const size_t size = std::fread(chunk.data(), 1, chunk.size(), stream.get())) {
    check_value_size(name, value.size() + size);
    value.append(chunk.data(), size);
  }
  if (std::ferror(stream.get()) != 0) throw_errno("cannot read " + name);
  return value;
}

OutputReservation::~OutputReservation() {
  for (const std::filesystem::path& path : created_paths_) unlink(path.c_str());
}

void OutputReservation::reserve_file(const std::string& path, size_t size) {
  if (path == "-") return;
  const bool is_absent = access(path.c_str(), F_OK) != 0;
  if (!is_absent && !is_named_regular_file(path) && !std::filesystem::is_directory(path)) return;
  const FileDescriptor file(
      check_system_call(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, DEFFILEMODE), "cannot open " + path));
  if (is_absent) created_paths_.push_back(std::filesystem::canonical(path));
  reserve_disk_space(file, size, "cannot write " + path);
}

void write_value(const std::string& path, std::string_view value) {
  flush_standard_output();  // path can be another name of standard output.
  const bool is_overwritten = is_named_regular_file(path);
  if (path != "-" && !is_overwritten && std::filesystem::is_regular_file(path)) {
    OutputFile output(path);
    output.write_bytes(value);
    return output.commit_file();
  }
  // Truncating first would release the reserved space.
  Stream stream = is_overwritten ? open_without_truncation(path) : open_stream(path, "wb", stdout);
  const bool is_written = value.empty() || std::fwrite(value.data(), value.size(), 1, stream.get()) == 1;
  if (!is_written || stream.get_deleter()(stream.release()) != 0) {
    throw_errno("cannot write " + (path == "-" ? "standard output" : path));
  }
  if (is_overwritten) check_system_call(truncate(path.c_str(), std::ssize(value)), "cannot write " + path);
}

void flush_standard_output() {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) throw_errno("cannot write standard output");
}

}  // namespace coblob::cli
