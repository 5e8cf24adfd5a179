#include "cli/output_file.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <utility>

#include "platform/system_error.h"

namespace coblob::cli {
namespace {

constexpr size_t kOutputBufferSize = 256 << 10;
constexpr uint64_t kWritebackStep = 8 << 20;
constexpr uint64_t kMaxCachedSize = 128 << 20;

std::string temporary_path;  // Global for the signal handler.

void remove_file_on_stop_signals() {
  for (const int signal_number : {SIGHUP, SIGINT, SIGQUIT, SIGPIPE, SIGTERM, SIGUSR1, SIGUSR2, SIGALRM, SIGXCPU}) {
    const auto previous_handler = std::signal(signal_number, [](int number) {
      unlink(temporary_path.c_str());
      std::signal(number, SIG_DFL);
      std::raise(number);
    });
    if (previous_handler == SIG_IGN) std::signal(signal_number, SIG_IGN);  // As under nohup.
  }
  std::signal(SIGXFSZ, SIG_IGN);  // The write fails instead.
}

bool is_in_procfs(const std::filesystem::path& path) {
  struct statfs file_system {};
  return statfs(path.parent_path().c_str(), &file_system) == 0 && file_system.f_type == PROC_SUPER_MAGIC;
}

// Also follows a link whose target is absent. Stops at a link in /proc, whose target is an open file and not a path.
std::filesystem::path follow_links(const std::string& path) {
  // The kernel refuses a cycle, and a link that fs.protected_symlinks forbids.
  if (access(path.c_str(), F_OK) != 0 && errno != ENOENT) throw_errno("cannot open " + path);
  std::filesystem::path target = std::filesystem::absolute(path);
  while (is_symlink(target) && !is_in_procfs(target)) target = target.parent_path() / read_symlink(target);
  return target;
}

}  // namespace

void check_descriptor_inherited(const std::string& path) {
  const std::filesystem::path link = follow_links(path);
  if (!is_symlink(link)) return;
  const std::filesystem::path directory = link.parent_path();
  if (!equivalent(directory, "/proc/self/fd") && !equivalent(directory, "/proc/thread-self/fd")) return;
  // The client sets FD_CLOEXEC on all its descriptors, and an inherited one cannot have it.
  if ((fcntl(std::stoi(link.filename()), F_GETFD) & FD_CLOEXEC) == 0) return;
  throw std::system_error(EBADF, std::generic_category(), "cannot open " + path);
}

FileDescriptor open_descriptor_link(const std::string& path) {
  check_descriptor_inherited(path);
  const std::filesystem::path link = follow_links(path);
  if (!is_symlink(link)) return {};
  const int descriptor = equivalent(link.parent_path(), "/proc/self/fd")
                             ? dup(std::stoi(link.filename()))
                             : open(link.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC | O_NOCTTY);
  return FileDescriptor(check_system_call(descriptor, "cannot open " + path));
}

void reserve_disk_space(const FileDescriptor& file, uint64_t size, const std::string& operation, uint64_t margin) {
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  if (size > limit.rlim_cur) throw std::system_error(EFBIG, std::generic_category(), operation);
  struct stat attributes {};
  check_system_call(fstat(file.get(), &attributes), operation);
  const auto reserved_size = static_cast<off_t>(std::min<uint64_t>(size + margin, limit.rlim_cur));
  if (size == 0 || fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, reserved_size) == 0) return;
  const int error = errno;
  if (error != ENOSPC && error != EDQUOT && error != EFBIG) return;
  release_disk_space(file, attributes);  // ext4 keeps the part that it has allocated.
  throw std::system_error(error, std::generic_category(), operation);
}

void release_disk_space(const FileDescriptor& file, const struct stat& attributes) {
  struct stat current {};
  // Another process may have written the file meanwhile.
  if (fstat(file.get(), &current) != 0 || current.st_size != attributes.st_size) return;
  const std::array times{attributes.st_atim, attributes.st_mtim};
  if (ftruncate(file.get(), attributes.st_size) == 0) futimens(file.get(), times.data());
}

OutputFile::OutputFile(const std::string& path) : name_(path == "-" ? "standard output" : path) {
  const std::string operation = "cannot open " + name_;
  file_ = path == "-" ? FileDescriptor(check_system_call(dup(STDOUT_FILENO), operation)) : open_descriptor_link(path);
  struct stat attributes {};
  const bool is_present = !file_ && stat(path.c_str(), &attributes) == 0;
  if (is_present && !S_ISREG(attributes.st_mode)) {
    file_.reset(check_system_call(open(path.c_str(), O_WRONLY | O_CLOEXEC | O_NOCTTY), operation));
  }
  if (file_) {
    if (isatty(file_.get()) != 0) throw std::runtime_error(name_ + " is a terminal; give a file or a pipe");
    return;
  }
  if (is_present) check_system_call(access(path.c_str(), W_OK), "cannot replace " + name_);
  has_previous_contents_ = attributes.st_size > 0;
  create_temporary_file(path);
}

OutputFile::~OutputFile() {
  if (!final_path_.empty()) unlink(temporary_path.c_str());
}

void OutputFile::create_temporary_file(const std::string& path) {
  final_path_ = follow_links(path);
  temporary_path = final_path_.string() + ".partial-XXXXXX";
  remove_file_on_stop_signals();
  file_ = FileDescriptor(check_system_call(mkstemp(temporary_path.data()), "cannot create " + name_));
}

void OutputFile::write_bytes(std::string_view bytes) {
  if (buffer_.size() + bytes.size() > kOutputBufferSize) {
    write_directly(buffer_);
    buffer_.clear();
  }
  if (bytes.size() > kOutputBufferSize) return write_directly(bytes);
  buffer_ += bytes;
}

void OutputFile::append_to_name(const std::string& suffix) {
  if (final_path_.empty()) return;
  final_path_ += suffix;
  name_ = final_path_.string();
}

void OutputFile::write_directly(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = write(file_.get(), bytes.data(), std::min(bytes.size(), kWritebackStep));
    if (size < 0) throw_errno("cannot write " + name_);
    bytes.remove_prefix(size);
    written_size_ += size;
    if (!final_path_.empty() && written_size_ - writeback_size_ >= kWritebackStep) advance_writeback();
  }
}

// Keeps the disk busy from the start, and the page cache small on a machine whose memory is for blobs and workers.
void OutputFile::advance_writeback() {
  const std::string operation = "cannot write " + name_;
  const auto new_size = static_cast<off_t>(written_size_ - writeback_size_);
  check_system_call(sync_file_range(file_.get(), writeback_size_, new_size, SYNC_FILE_RANGE_WRITE), operation);
  writeback_size_ = written_size_;
  if (written_size_ < evicted_size_ + kMaxCachedSize) return;
  constexpr int kWaitFlags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  check_system_call(sync_file_range(file_.get(), evicted_size_, 2 * kWritebackStep, kWaitFlags), operation);
  posix_fadvise(file_.get(), evicted_size_, 2 * kWritebackStep, POSIX_FADV_DONTNEED);
  evicted_size_ += 2 * kWritebackStep;
}

bool OutputFile::copy_previous_attributes() {
  struct stat previous {};
  if (stat(final_path_.c_str(), &previous) != 0) return true;
  if (fchown(file_.get(), previous.st_uid, previous.st_gid) != 0) return false;
  constexpr const char* kAclName = "system.posix_acl_access";
  std::string acl(XATTR_SIZE_MAX, '\0');
  const ssize_t acl_size = getxattr(final_path_.c_str(), kAclName, acl.data(), acl.size());
  if (acl_size <= 0) {
    fremovexattr(file_.get(), kAclName);  // The default ACL of the directory.
  } else if (fsetxattr(file_.get(), kAclName, acl.data(), acl_size, 0) != 0) {
    return false;
  }
  return fchmod(file_.get(), previous.st_mode & ALLPERMS) == 0;
}

// Not atomic, so once the copy starts, signals are blocked and the temporary file remains after a failure.
void OutputFile::overwrite_previous_file() {
  const FileDescriptor destination(
      check_system_call(open(final_path_.c_str(), O_WRONLY | O_CLOEXEC), "cannot replace " + name_));
  reserve_disk_space(destination, written_size_, "cannot write " + name_);
  sigset_t all_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, nullptr);
  final_path_.clear();
  const std::string operation = "the output is in " + temporary_path + ", but cannot be copied to " + name_;
  for (off_t offset = 0; std::cmp_less(offset, written_size_);) {
    if (sendfile(destination.get(), file_.get(), &offset, kWritebackStep) <= 0) throw_errno(operation);
  }
  check_system_call(ftruncate(destination.get(), static_cast<off_t>(written_size_)), operation);
  check_system_call(fsync(destination.get()), operation);
  unlink(temporary_path.c_str());
}

void OutputFile::commit_file() {
  write_directly(buffer_);
  if (final_path_.empty()) return;
  const std::string operation = "cannot write " + name_;
  const bool can_replace = copy_previous_attributes();
  check_system_call(fsync(file_.get()), operation);
  if (!can_replace) return overwrite_previous_file();
  if (rename(temporary_path.c_str(), final_path_.c_str()) != 0) {
    if (errno != EBUSY) throw_errno(operation);
    return overwrite_previous_file();  // It is a mount point.
  }
  // A directory without read permission can be synced only with its whole file system.
  const FileDescriptor directory(open(final_path_.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  check_system_call(directory ? fsync(directory.get()) : syncfs(file_.get()),
                    name_ + " is complete, but its directory cannot be synced");
}

}  // namespace coblob::cli
