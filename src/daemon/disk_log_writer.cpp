#include "daemon/disk_log_writer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <asio/post.hpp>
#include <cstring>

#include "daemon/buffered_file.h"
#include "daemon/disk_log_files.h"
#include "daemon/lock_file.h"
#include "daemon/log_identity.h"
#include "daemon/mapped_file.h"
#include "platform/clock.h"
#include "platform/system_error.h"

namespace coblob::daemon {
namespace {

// The alignment of the addresses, offsets and sizes of O_DIRECT.
constexpr size_t kBlockSize = 4096;
constexpr size_t kBufferSize = 4 << 20;
// A small batch at the end of its file is followed by this many zeros. The next ones then overwrite allocated blocks,
// and their syncs need no commit of the file system's journal (journal/persistence.md).
constexpr uint64_t kPaddingSize = 256 << 10;
constexpr uint64_t kMaxPaddedBatchSize = kPaddingSize / 16;
constexpr const char* kCompactionFileName = "compaction.tmp";
constexpr std::chrono::seconds kSegmentCheckInterval{1};
constexpr const char* kDeletedSegmentMessage = "a segment of the log has been deleted by another process";
constexpr const char* kChangedSegmentMessage = "a segment of the log has been truncated or replaced by another process";

void sync_log_directory(const std::filesystem::path& directory) {
  const FileDescriptor file(check_system_call(open(directory.c_str(), O_RDONLY | O_CLOEXEC), "open"));
  check_system_call(fsync(file.get()), "fsync");
}

void create_log_directory(const std::filesystem::path& directory) {
  if (std::filesystem::exists(directory)) return;
  create_log_directory(directory.parent_path());
  std::filesystem::create_directory(directory);
  sync_log_directory(directory.parent_path());
}

bool is_same_file(const std::filesystem::path& path, const FileDescriptor& file) {
  struct stat current {};
  const int result = stat(path.c_str(), &current);
  if (result != 0 && errno == ENOENT) return false;
  check_system_call(result, "stat");
  struct stat opened {};
  check_system_call(fstat(file.get(), &opened), "fstat");
  return current.st_dev == opened.st_dev && current.st_ino == opened.st_ino;
}

// A mount over the file does not change the result, but a rename or the detachment of its volume does.
std::string read_descriptor_path(const FileDescriptor& file) {
  std::string path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file.get()));
  constexpr std::string_view kDeletedSuffix = " (deleted)";
  if (path.ends_with(kDeletedSuffix)) path.resize(path.size() - kDeletedSuffix.size());
  return path;
}

}  // namespace

DiskLogWriter::DiskLogWriter(asio::io_context& io_context, std::filesystem::path directory,
                             std::filesystem::path state_directory)
    : io_context_(io_context),
      directory_(std::move(directory)),
      state_directory_(std::move(state_directory)),
      buffer_(static_cast<std::byte*>(std::aligned_alloc(kBlockSize, kBufferSize))) {
  if (!buffer_) throw std::bad_alloc();
  lock_directory(/*may_wait=*/true);
}

void DiskLogWriter::lock_directory(bool may_wait) {
  create_log_directory(directory_);
  FileDescriptor directory_file(check_system_call(open(directory_.c_str(), O_RDONLY | O_CLOEXEC), "open"));
  lock_ = acquire_lock_file(get_log_lock_path(directory_), "persistence.directory " + directory_.string(), may_wait);
  resolved_directory_ = read_descriptor_path(directory_file);
  if (directory_file_ && !is_same_file(directory_, directory_file_)) {
    replaced_directories_.push_back(std::move(directory_file_));
    created_segments_.clear();
  }
  directory_file_ = std::move(directory_file);
  is_identity_stored_ = false;
  unlinkat(directory_file_.get(), kCompactionFileName, 0);
}

// A volume that is mounted after the start can have the only copy of writes, in segments that this daemon did not load.
// An empty one hides the checkpoints, which the failure makes the log repeat. The log must not move to a bare mount
// point, which the volume hides again at the next boot.
void DiskLogWriter::check_directory() {
  const std::filesystem::path lock_path = get_log_lock_path(directory_);
  if (is_same_file(lock_path, lock_)) return;
  if (is_same_file(directory_, directory_file_) && !std::filesystem::exists(lock_path))
    return lock_directory(/*may_wait=*/false);
  if (read_descriptor_path(directory_file_) != resolved_directory_) {
    throw std::runtime_error("the volume of the log has been unmounted, or its directory moved; restore it");
  }
  if (std::filesystem::exists(directory_) && !list_segment_files(directory_).empty())
    throw std::runtime_error("another log has replaced the directory since the start; restart the daemon to load it");
  lock_directory(/*may_wait=*/false);
  throw std::runtime_error("an empty directory or volume has replaced the log since the start");
}

void DiskLogWriter::check_identity() {
  if (is_identity_stored_) return;
  if (!has_expected_log_) check_log_identity(state_directory_, directory_);
  has_expected_log_ = true;
  store_log_identity(state_directory_, directory_);
  is_identity_stored_ = true;
}

// The directory's change time misses a truncation, and the second change within one tick of the file system's clock.
void DiskLogWriter::check_created_segments(bool is_idle) {
  struct stat status {};
  check_system_call(fstat(directory_file_.get(), &status), "fstat");
  const std::pair<int64_t, int64_t> change_time(status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  const Time now = read_clock();
  if (std::exchange(directory_change_time_, change_time) == change_time && !is_idle && now < next_segment_check_time_)
    return;
  next_segment_check_time_ = now + kSegmentCheckInterval;
  for (auto& [segment, file] : created_segments_) check_segment(segment, file);
}

void DiskLogWriter::check_segment(uint64_t segment, SegmentFile& file) const {
  const std::filesystem::path name = get_segment_path({}, segment);
  struct stat status {};
  const int result = fstatat(directory_file_.get(), name.c_str(), &status, 0);
  if (result != 0 && errno == ENOENT) throw std::runtime_error(kDeletedSegmentMessage);
  check_system_call(result, "stat");
  if (status.st_ino != file.inode || std::cmp_not_equal(status.st_size, file.size))
    throw std::runtime_error(kChangedSegmentMessage);
  if (std::exchange(file.is_header_checked, true)) return;
  // A write that races with a truncation restores the size, and leaves a hole in place of the header.
  const FileDescriptor input(
      check_system_call(openat(directory_file_.get(), name.c_str(), O_RDONLY | O_CLOEXEC), "open"));
  posix_fadvise(input.get(), 0, 0, POSIX_FADV_RANDOM);
  uint64_t first_bytes = 0;
  check_system_call(read(input.get(), &first_bytes, sizeof(first_bytes)), "read");
  if (first_bytes == 0) throw std::runtime_error(kChangedSegmentMessage);
}

uint64_t DiskLogWriter::check_current_segment() const {
  struct stat status {};
  check_system_call(fstat(segment_.get(), &status), "fstat");
  if (status.st_nlink == 0) throw std::runtime_error(kDeletedSegmentMessage);
  if (std::cmp_not_equal(status.st_size, file_size_)) throw std::runtime_error(kChangedSegmentMessage);
  return status.st_ino;
}

std::optional<uint64_t> DiskLogWriter::read_free_bytes() const {
  struct statvfs status {};
  // A file system without a size reports no blocks.
  if (fstatvfs(directory_file_.get(), &status) != 0 || status.f_blocks == 0) return std::nullopt;
  return uint64_t{status.f_bavail} * status.f_frsize;
}

void DiskLogWriter::write_batch(std::shared_ptr<protocol::DiskBatch> batch, std::function<void(std::string)> callback) {
  asio::post(thread_, [this, batch = std::move(batch), report = lifetime_.guard(std::move(callback))]() mutable {
    std::string failure = store_batch(*batch);
    if (failure.empty() && batch->compaction) batch->compacted_bytes = run_compaction(*batch->compaction);
    batch->free_bytes = free_bytes_ = read_free_bytes();
    const std::vector<uint64_t> obsolete_segments =
        failure.empty() ? batch->obsolete_segments : std::vector<uint64_t>();
    batch.reset();
    asio::post(io_context_, [report = std::move(report), failure = std::move(failure)]() mutable { report(failure); });
    // A segment that remains is deleted after the next start.
    for (const uint64_t segment : obsolete_segments) delete_segment(segment);
  });
}

// A start before the next mount would load the segments below the mount point, and take the volume's for superseded.
// They are only renamed, in case the new volume does not last.
void DiskLogWriter::delete_segment(uint64_t segment) {
  created_segments_.erase(segment);
  const std::string name = get_segment_path({}, segment);
  unlinkat(directory_file_.get(), name.c_str(), 0);
  for (const FileDescriptor& directory : replaced_directories_) {
    if (renameat(directory.get(), name.c_str(), directory.get(), (name + ".obsolete").c_str()) == 0)
      fsync(directory.get());
  }
}

std::string DiskLogWriter::store_batch(protocol::DiskBatch& batch) {
  const bool is_empty = batch.get_size() == 0;
  const bool starts_segment = !is_empty && batch.get_offset() == 0;
  try {
    if (starts_segment) segment_ = FileDescriptor();
    check_directory();
    check_identity();
    check_created_segments(/*is_idle=*/is_empty);
    if (is_empty) return {};
    if (starts_segment) create_segment(batch.get_segment());
    write_records(batch);
    sync_segment();
    created_segments_[batch.get_segment()] = {check_current_segment(), file_size_};
    if (starts_segment) check_system_call(fsync(directory_file_.get()), "fsync");
    return {};
  } catch (const std::exception& error) {
    // After a failed sync, the page cache can have bytes that the disk lacks, and a later start must not rely on them.
    if (segment_ && starts_segment)
      unlinkat(directory_file_.get(), get_segment_path({}, batch.get_segment()).c_str(), 0);
    if (segment_ && !is_empty) std::ignore = ftruncate(segment_.get(), static_cast<off_t>(batch.get_offset()));
    segment_ = FileDescriptor();
    created_segments_.clear();  // The log repeats all checkpoints in new ones.
    return fmt::format("{}: {}", directory_.string(), error.what());
  }
}

std::optional<uint64_t> DiskLogWriter::run_compaction(const protocol::SegmentCompaction& compaction) try {
  const std::filesystem::path path = get_segment_path(directory_, compaction.segment);
  const MappedFile input(path);
  const auto created = created_segments_.find(compaction.segment);
  // The copy must not hide a truncation from the next check.
  if (created != created_segments_.end() && created->second.size != input.get_bytes().size())
    throw std::runtime_error(kChangedSegmentMessage);
  input.read_pages(input.get_bytes());
  const ByteSpan bytes = protocol::verify_segment(compaction.segment, input.get_bytes());
  if (protocol::is_segment_damaged(compaction.segment, input.get_bytes(), bytes.size()))
    throw std::runtime_error(fmt::format("it is damaged at offset {}", bytes.size()));
  const uint64_t size = protocol::compact_segment(compaction, bytes);
  if (size + kBlockSize > input.get_bytes().size()) return size;
  struct stat status {};
  {
    const BufferedFile output(directory_ / kCompactionFileName, O_WRONLY | O_CREAT | O_EXCL, "w");
    std::FILE* stream = output.get_stream();
    protocol::compact_segment(compaction, bytes, [stream](ByteSpan piece) {
      if (!piece.empty() && std::fwrite(piece.data(), 1, piece.size(), stream) != piece.size()) throw_errno("write");
    });
    check_system_call(std::fflush(stream), "write");
    check_system_call(fdatasync(fileno(stream)), "fdatasync");
    check_system_call(fstat(fileno(stream), &status), "fstat");
    posix_fadvise(fileno(stream), 0, 0, POSIX_FADV_DONTNEED);
  }
  const int directory = directory_file_.get();
  check_system_call(renameat(directory, kCompactionFileName, directory, path.filename().c_str()), "rename");
  if (created != created_segments_.end()) created->second = {status.st_ino, static_cast<uint64_t>(status.st_size)};
  check_system_call(fsync(directory), "fsync");
  return size;
} catch (const std::runtime_error& error) {
  unlinkat(directory_file_.get(), kCompactionFileName, 0);
  spdlog::debug("cannot compact segment {} in {}: {}", compaction.segment, directory_.string(), error.what());
  return std::nullopt;
}

void DiskLogWriter::create_segment(uint64_t segment) {
  const std::filesystem::path name = get_segment_path({}, segment);
  segment_ = FileDescriptor(check_system_call(
      openat(directory_file_.get(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), "open"));
  // The page cache would double the CPU time, and it counts in the daemon's cgroup (journal/persistence.md).
  is_direct_ = fcntl(segment_.get(), F_SETFL, O_DIRECT) == 0;
  file_size_ = 0;
}

void DiskLogWriter::write_records(protocol::DiskBatch& batch) {
  size_t size = batch.get_offset() % kBlockSize;
  uint64_t offset = batch.get_offset() - size;
  for (ByteSpan piece : batch.seal_records()) {
    while (!piece.empty()) {
      const size_t copy_size = std::min(piece.size(), kBufferSize - size);
      std::memcpy(&buffer_[size], piece.data(), copy_size);
      piece = piece.subspan(copy_size);
      size += copy_size;
      if (size < kBufferSize) continue;
      write_buffer(offset, std::exchange(size, 0));
      offset += kBufferSize;
      if (!is_direct_) sync_segment();
    }
  }
  const bool is_padded = offset + size > file_size_ && batch.get_size() <= kMaxPaddedBatchSize &&
                         free_bytes_.value_or(UINT64_MAX) > 4 * kPaddingSize;
  const size_t padded_size = (size + kBlockSize - 1) / kBlockSize * kBlockSize + (is_padded ? kPaddingSize : 0);
  std::memset(&buffer_[size], 0, padded_size - size);
  write_buffer(offset, padded_size);
  std::memmove(buffer_.get(), &buffer_[size - size % kBlockSize], size % kBlockSize);
}

void DiskLogWriter::write_buffer(uint64_t offset, size_t size) {
  check_current_segment();
  for (size_t position = 0; position < size;) {
    const ssize_t result =
        pwrite(segment_.get(), &buffer_[position], size - position, static_cast<off_t>(offset + position));
    // The file system can need a larger alignment than kBlockSize, and a partial write can end inside a block.
    if (result < 0 && errno == EINVAL && std::exchange(is_direct_, false)) {
      check_system_call(fcntl(segment_.get(), F_SETFL, 0), "fcntl");
    } else {
      position += check_system_call(result, "write");
    }
  }
  file_size_ = std::max(file_size_, offset + size);
}

void DiskLogWriter::sync_segment() {
  check_system_call(fdatasync(segment_.get()), "fdatasync");
  if (!is_direct_) posix_fadvise(segment_.get(), 0, 0, POSIX_FADV_DONTNEED);
}

void DiskLogWriter::delete_segments() try {
  thread_.join();
  check_directory();
  for (const auto& [segment, size] : list_segment_files(directory_))
    std::filesystem::remove(get_segment_path(directory_, segment));
  sync_log_directory(directory_);
} catch (const std::runtime_error& error) {
  spdlog::warn("cannot delete the obsolete disk log in {}: {}", directory_.string(), error.what());
}

}  // namespace coblob::daemon
