#include "daemon/disk_log_writer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <asio/post.hpp>
#include <climits>

#include "daemon/disk_log_files.h"
#include "daemon/lock_file.h"
#include "platform/system_error.h"

namespace coblob::daemon {
namespace {

// The disk starts on each chunk while the next is copied.
constexpr uint64_t kWriteChunkSize = 1 << 20;
// The page cache counts in the daemon's cgroup.
constexpr uint64_t kMaxUnsyncedSize = 16 << 20;
constexpr uint64_t kReleaseAlignment = 2 << 20;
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
    : io_context_(io_context), directory_(std::move(directory)) {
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
    if (batch.get_offset() == 0) {
      if (segment_) posix_fadvise(segment_.get(), 0, 0, POSIX_FADV_DONTNEED);
      segment_ = FileDescriptor();
      file_size_ = released_size_ = 0;
    }
    check_log_directory(directory_, lock_);
    if (batch.get_offset() == 0) {
      create_log_directory(directory_);
      const std::filesystem::path path = get_segment_path(directory_, batch.get_segment());
      segment_ =
          FileDescriptor(check_system_call(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), "open"));
    }
    std::vector<ByteSpan> pieces = batch.seal_records();
    const uint64_t end = batch.get_offset() + batch.get_size();
    if (end > file_size_ && batch.get_size() <= kMaxPaddedBatchSize) {
      static const std::array<std::byte, 4096> kZeros{};
      pieces.insert(pieces.end(), kPaddingSize / kZeros.size(), kZeros);
      file_size_ = end + kPaddingSize;
    }
    write_pieces(pieces, batch.get_offset());
    release_pages(end);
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

void DiskLogWriter::write_pieces(const std::vector<ByteSpan>& pieces, uint64_t offset) {
  uint64_t synced_size = offset;
  std::vector<iovec> vectors;
  size_t piece_offset = 0;  // Of the first byte of piece that is not written.
  for (auto piece = pieces.begin(); piece != pieces.end();) {
    vectors.clear();
    size_t chunk_size = 0;
    for (auto next = piece; next != pieces.end() && vectors.size() < IOV_MAX && chunk_size < kWriteChunkSize; ++next) {
      const ByteSpan bytes = next->subspan(next == piece ? piece_offset : 0);
      vectors.push_back({const_cast<std::byte*>(bytes.data()), std::min(bytes.size(), kWriteChunkSize - chunk_size)});
      chunk_size += vectors.back().iov_len;
    }
    const ssize_t size = check_system_call(
        pwritev(segment_.get(), vectors.data(), static_cast<int>(vectors.size()), static_cast<off_t>(offset)), "write");
    for (piece_offset += size; piece != pieces.end() && piece_offset >= piece->size(); ++piece)
      piece_offset -= piece->size();
    offset += size;
    if (piece == pieces.end()) break;
    if (offset - synced_size < kMaxUnsyncedSize) {
      sync_file_range(segment_.get(), static_cast<off_t>(offset) - size, size, SYNC_FILE_RANGE_WRITE);
    } else {
      sync_segment();
      release_pages(synced_size = offset);
    }
  }
  sync_segment();
}

void DiskLogWriter::sync_segment() {
  check_system_call(fdatasync(segment_.get()), "fdatasync");
  struct stat status {};
  check_system_call(fstat(segment_.get(), &status), "fstat");
  if (status.st_nlink == 0) throw std::runtime_error("the current segment has been deleted");
}

// The last page stays, because the next write would have to read it.
void DiskLogWriter::release_pages(uint64_t end) {
  end -= end % kReleaseAlignment;
  if (std::exchange(released_size_, end) < end)
    posix_fadvise(segment_.get(), 0, static_cast<off_t>(end), POSIX_FADV_DONTNEED);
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
