#include "cli/file_io.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <stdio_ext.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <map>
#include <memory>

#include "base/types.h"
#include "cli/connection.h"
#include "cli/output_file.h"
#include "platform/system_error.h"

namespace coblob::cli {
namespace {

// A truncation frees the reserved space, so the disk needs room for what other processes write until the file is whole.
constexpr size_t kMaxTruncationMargin = 4 << 20;

using Stream = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

Stream open_stream(const std::string& path, const char* mode, std::FILE* standard_stream) {
  if (path == "-") return {standard_stream, std::fflush};
  check_descriptor_inherited(path);
  Stream stream(std::fopen(path.c_str(), mode), std::fclose);
  if (!stream) throw_errno("cannot open " + path);
  return stream;
}

// False for standard output, an open descriptor, a pipe or a device.
bool is_file_path(const std::string& path) {
  std::error_code ignored_error;
  return path != "-" && !std::filesystem::is_other(path, ignored_error) && !open_descriptor_link(path);
}

bool is_standard_output_file(const std::string& path) {
  struct stat file {};
  struct stat standard_output {};
  return stat(path.c_str(), &file) == 0 && fstat(STDOUT_FILENO, &standard_output) == 0 &&
         file.st_dev == standard_output.st_dev && file.st_ino == standard_output.st_ino;
}

void write_value(const std::string& path, std::string_view value) {
  if (path != "-" && std::filesystem::is_regular_file(path) && open_descriptor_link(path)) {
    OutputFile output(path);
    output.write_bytes(value);
    return output.commit_file();
  }
  Stream stream = open_stream(path, "wb", stdout);
  const bool is_written = value.empty() || std::fwrite(value.data(), value.size(), 1, stream.get()) == 1;
  if (!is_written || stream.get_deleter()(stream.release()) != 0) {
    throw_errno("cannot write " + (path == "-" ? "standard output" : path));
  }
}

// Returns 0, or the error with which a write of size bytes to standard output, a regular file, would fail.
int reserve_standard_output_file(const struct stat& attributes, size_t size) {
  const bool is_appending = (fcntl(STDOUT_FILENO, F_GETFL) & O_APPEND) != 0;
  const off_t offset = is_appending ? attributes.st_size : lseek(STDOUT_FILENO, 0, SEEK_CUR);
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  if (offset + size > limit.rlim_cur) return EFBIG;
  // Other processes may append to this file, so the blocks of a failed fallocate could not be released.
  struct statvfs disk {};
  if (fstatvfs(STDOUT_FILENO, &disk) == 0 && disk.f_blocks != 0) {
    const uint64_t unused_block_bytes = (disk.f_frsize - attributes.st_size % disk.f_frsize) % disk.f_frsize;
    if (size > disk.f_bfree * disk.f_frsize + unused_block_bytes) return ENOSPC;
  }
  if (fallocate(STDOUT_FILENO, FALLOC_FL_KEEP_SIZE, offset, static_cast<off_t>(size)) == 0) return 0;
  return errno == ENOSPC || errno == EDQUOT || errno == EFBIG ? errno : 0;
}

// Returns 0, or the error with which a write to standard output, a pipe, socket or device, would fail now.
int probe_standard_output_stream() {
  pollfd request{.fd = STDOUT_FILENO, .events = POLLOUT};
  if (poll(&request, 1, 0) < 0) return errno;
  if ((request.revents & (POLLERR | POLLHUP)) != 0) return EPIPE;
  return (request.revents & POLLOUT) == 0 && (fcntl(STDOUT_FILENO, F_GETFL) & O_NONBLOCK) != 0 ? EAGAIN : 0;
}

// Throws if a write of size bytes is known to fail.
void reserve_standard_output(size_t size) {
  const std::string operation = "cannot write standard output";
  struct stat attributes {};
  check_system_call(fstat(STDOUT_FILENO, &attributes), operation);
  // A socket could send an empty message.
  if (!S_ISSOCK(attributes.st_mode)) check_system_call(write(STDOUT_FILENO, "", 0), operation);
  const int error =
      S_ISREG(attributes.st_mode) ? reserve_standard_output_file(attributes, size) : probe_standard_output_stream();
  if (error != 0) throw std::system_error(error, std::generic_category(), operation);
}

// Also reserves printed_size bytes of standard output. After a failure, no file has been changed or created.
void reserve_files(const std::vector<OutputValue>& files, size_t printed_size) {
  std::vector<std::filesystem::path> created_paths;
  std::vector<std::pair<std::string, struct stat>> reserved_files;
  absl::Cleanup undo_reservations = [&] {
    for (const auto& [path, attributes] : reserved_files)
      release_disk_space(FileDescriptor(open(path.c_str(), O_WRONLY | O_CLOEXEC)), attributes);
    for (const std::filesystem::path& path : created_paths) unlink(path.c_str());
  };
  for (const auto& [path, value, heading] : files) {
    const bool is_absent = access(path.c_str(), F_OK) != 0;
    const FileDescriptor file(
        check_system_call(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, DEFFILEMODE), "cannot open " + path));
    if (is_absent) created_paths.push_back(std::filesystem::canonical(path));
    struct stat attributes {};
    check_system_call(fstat(file.get(), &attributes), "cannot open " + path);
    reserve_disk_space(file, value.size(), "cannot write " + path,
                       attributes.st_size == 0 ? 0 : std::min(value.size(), kMaxTruncationMargin));
    reserved_files.emplace_back(path, attributes);
  }
  if (printed_size != 0) reserve_standard_output(printed_size);  // It may share a disk with the files.
  std::move(undo_reservations).Cancel();
}

// Each file is truncated before its write, so that SIGKILL can leave a short file but never the bytes of two values.
void write_files(const std::vector<OutputValue>& files, size_t printed_size) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  const absl::Cleanup unblock_signals = [&] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); };
  reserve_files(files, printed_size);
  for (const OutputValue& file : files) write_value(file.path, file.value);
}

void write_streams(const std::vector<OutputValue>& outputs) {
  for (const OutputValue& output : outputs) {
    fmt::print("{}", output.heading);
    flush_standard_output();  // output.path can be another name of standard output.
    if (!is_file_path(output.path)) write_value(output.path, output.value);
  }
}

// A reader that has left since reserve_standard_output is no failure: had it left a moment later, it would have
// discarded the same lines from the buffer of the pipe.
void print_headings(const std::vector<OutputValue>& files) {
  std::signal(SIGPIPE, SIG_IGN);
  try {
    write_streams(files);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::broken_pipe) throw;
    __fpurge(stdout);
    std::clearerr(stdout);
  }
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

void check_distinct_streams(const std::vector<std::string>& paths) {
  std::map<std::pair<dev_t, ino_t>, std::string> names;
  for (const std::string& path : paths) {
    struct stat attributes {};
    const bool is_standard_input = path == "-";
    if ((is_standard_input ? fstat(STDIN_FILENO, &attributes) : stat(path.c_str(), &attributes)) != 0) continue;
    // Each open of these starts at the beginning.
    if (!is_standard_input && (S_ISREG(attributes.st_mode) || path == "/dev/null")) continue;
    const std::string name = is_standard_input ? "standard input" : path;
    if (const auto [entry, is_new] = names.try_emplace({attributes.st_dev, attributes.st_ino}, name); !is_new) {
      throw StatusError(Status::kInvalidArgument,
                        fmt::format("{} and {} are one stream, which can be read only once", entry->second, name));
    }
  }
}

void write_values(const std::vector<OutputValue>& outputs) {
  std::vector<OutputValue> files;
  std::ranges::copy_if(outputs, std::back_inserter(files), is_file_path, &OutputValue::path);
  for (const OutputValue& file : files) {
    if (file.heading.empty() || !is_standard_output_file(file.path)) continue;
    throw std::runtime_error(file.path + " is also standard output, which receives the version; give - as the file");
  }
  if (files.empty()) return write_streams(outputs);
  size_t printed_size = 0;
  for (const auto& [path, value, heading] : outputs) printed_size += heading.size() + (path == "-" ? value.size() : 0);
  // A reader of a heading may open its file at once.
  write_files(files, printed_size);
  try {
    files.size() == outputs.size() ? print_headings(files) : write_streams(outputs);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}; the regular files have their new values", error.what()));
  }
}

void flush_standard_output() {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) throw_errno("cannot write standard output");
}

}  // namespace coblob::cli
