#include "daemon/log_identity.h"

#include <fmt/format.h>

#include <random>

#include "daemon/buffered_file.h"

namespace coblob::daemon {
namespace {

constexpr const char* kLogIdFileName = "log.id";
constexpr const char* kExpectedLogFileName = "expected-log.id";
constexpr size_t kMaxIdentityFileSize = 2 * PATH_MAX;

// Returns an empty string if the file is absent.
std::string read_identity_file(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return {};
  if (!file) throw_errno("cannot open " + path.string());
  std::string text(kMaxIdentityFileSize, '\0');
  text.resize(check_system_call(read(file.get(), text.data(), text.size()), "cannot read " + path.string()));
  return text;
}

void write_identity_file(const std::filesystem::path& path, const std::string& text) try {
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  const BufferedFile output(temporary_path, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW, "w", kMaxIdentityFileSize);
  std::fputs(text.c_str(), output.get_stream());
  check_system_call(std::fflush(output.get_stream()), "write");
  check_system_call(fsync(fileno(output.get_stream())), "fsync");
  std::filesystem::rename(temporary_path, path);
} catch (const std::system_error& error) {
  throw std::runtime_error(fmt::format("cannot write {}: {}", path.string(), error.what()));
}

// An earlier daemon may have renamed the file without the sync.
void store_identity_file(const std::filesystem::path& path, const std::string& text) {
  if (read_identity_file(path) != text) write_identity_file(path, text);
  const FileDescriptor directory(check_system_call(open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC), "open"));
  check_system_call(fsync(directory.get()), "fsync");
}

std::string format_path_line(const std::filesystem::path& log_directory) {
  return (log_directory / "").lexically_normal().string() + '\n';
}

}  // namespace

void check_log_identity(const std::filesystem::path& state_directory, const std::filesystem::path& log_directory) {
  const std::filesystem::path path = state_directory / kExpectedLogFileName;
  const std::string expected_text = read_identity_file(path);
  const std::string path_line = format_path_line(log_directory);
  if (!expected_text.ends_with('\n' + path_line) ||
      expected_text == read_identity_file(log_directory / kLogIdFileName) + path_line)
    return;
  throw std::runtime_error(
      fmt::format("the directory lacks the log that this node last wrote; mount its volume and restart the daemon, or "
                  "delete {} if that log is gone for good",
                  path.string()));
}

void store_log_identity(const std::filesystem::path& state_directory, const std::filesystem::path& log_directory) {
  std::string id_line = read_identity_file(log_directory / kLogIdFileName);
  if (!id_line.ends_with('\n')) id_line = fmt::format("{:08x}{:08x}\n", std::random_device()(), std::random_device()());
  store_identity_file(log_directory / kLogIdFileName, id_line);
  store_identity_file(state_directory / kExpectedLogFileName, id_line + format_path_line(log_directory));
}

}  // namespace coblob::daemon
