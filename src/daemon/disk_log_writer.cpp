#include "daemon/disk_log_writer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <asio/post.hpp>
#include <cstring>

#include "daemon/disk_log_files.h"
#include "daemon/lock_file.h"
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

// A volume that is mounted after the start can have the only copy of writes, in segments that this daemon did not load.
void check_log_directory(const std::filesystem::path& directory, const FileDescriptor& lock) {
  struct stat current {};
  if (stat(get_log_lock_path(directory).c_str(), &current) != 0) return;
  struct stat locked {};
  check_system_call(fstat(lock.get(), &locked), "fstat");
  if (current.st_dev != locked.st_dev || current.st_ino != locked.st_ino)
    throw std::runtime_error("another log has replaced the directory since the start; restart the daemon to load it");
}

}  // namespace

DiskLogWriter::DiskLogWriter(asio::io_context& io_context, std::filesystem::path directory)
    : io_context_(io_context),
      directory_(std::move(directory)),
      buffer_(static_cast<std::byte*>(std::aligned_alloc(kBlockSize, kBufferSize))) {
  if (!buffer_) throw std::bad_alloc();
  create_log_directory(directory_);
  lock_ = acquire_lock_file(get_log_lock_path(directory_), "persistence.directory " + directory_.string());
}

void DiskLogWriter::write_batch(std::shared_ptr<protocol::DiskBatch> batch, std::function<void(std::string)> callback) {
  asio::post(thread_, [this, batch = std::move(batch), report = lifetime_.guard(std::move(callback))]() mutable {
    std::string failure = store_batch(*batch);
    const std::vector<uint64_t> obsolete_segments =
        failure.empty() ? batch->obsolete_segments : std::vector<uint64_t>();
    batch.reset();
    asio::post(io_context_, [report = std::move(report), failure = std::move(failure)]() mutable { report(failure); });
    // A segment that remains is deleted after the next start.
    for (const uint64_t segment : obsolete_segments) unlink(get_segment_path(directory_, segment).c_str());
  });
}

std::string DiskLogWriter::store_batch(protocol::DiskBatch& batch) {
  try {
    if (batch.get_offset() == 0) segment_ = FileDescriptor();
    check_log_directory(directory_, lock_);
    if (batch.get_offset() == 0) create_segment(batch.get_segment());
    write_records(batch);
    sync_segment();
    if (batch.get_offset() == 0) sync_log_directory(directory_);
    return {};
  } catch (const std::exception& error) {
    // After a failed sync, the page cache can have bytes that the disk lacks, and a later start must not rely on them.
    const std::filesystem::path path = get_segment_path(directory_, batch.get_segment());
    if (segment_ && batch.get_offset() == 0) unlink(path.c_str());
    if (segment_) std::ignore = ftruncate(segment_.get(), static_cast<off_t>(batch.get_offset()));
    segment_ = FileDescriptor();
    return fmt::format("{}: {}", directory_.string(), error.what());
  }
}

void DiskLogWriter::create_segment(uint64_t segment) {
  create_log_directory(directory_);
  const std::filesystem::path path = get_segment_path(directory_, segment);
  segment_ =
      FileDescriptor(check_system_call(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), "open"));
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
  const bool is_padded = offset + size > file_size_ && batch.get_size() <= kMaxPaddedBatchSize;
  const size_t padded_size = (size + kBlockSize - 1) / kBlockSize * kBlockSize + (is_padded ? kPaddingSize : 0);
  std::memset(&buffer_[size], 0, padded_size - size);
  write_buffer(offset, padded_size);
  std::memmove(buffer_.get(), &buffer_[size - size % kBlockSize], size % kBlockSize);
}

void DiskLogWriter::write_buffer(uint64_t offset, size_t size) {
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
  struct stat status {};
  check_system_call(fstat(segment_.get(), &status), "fstat");
  if (status.st_nlink == 0) throw std::runtime_error("the current segment has been deleted");
}

void DiskLogWriter::delete_segments() try {
  thread_.join();
  check_log_directory(directory_, lock_);
  for (const auto& [segment, size] : list_segment_files(directory_))
    std::filesystem::remove(get_segment_path(directory_, segment));
  sync_log_directory(directory_);
} catch (const std::runtime_error& error) {
  spdlog::warn("cannot delete the obsolete disk log in {}: {}", directory_.string(), error.what());
}

}  // namespace coblob::daemon
