#include "daemon/mapped_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "platform/system_error.h"

namespace coblob::daemon {

MappedFile::MappedFile(const std::filesystem::path& path)
    : file_(check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open")) {
  const size_t size = std::filesystem::file_size(path);
  if (size == 0) return;
  void* address = mmap(nullptr, size, PROT_READ, MAP_SHARED, file_.get(), 0);
  if (address == MAP_FAILED) throw_errno("mmap");
  bytes_ = {static_cast<const std::byte*>(address), size};
  // Each fault then reads a huge page and starts on the next.
  madvise(address, size, MADV_HUGEPAGE);
  madvise(address, size, MADV_DONTDUMP);
}

MappedFile::~MappedFile() {
  if (!bytes_.empty()) munmap(const_cast<std::byte*>(bytes_.data()), bytes_.size());
  posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
}

void MappedFile::read_pages(ByteSpan range) const {
  if (range.empty()) return;
  const size_t misalignment = (range.data() - bytes_.data()) % getpagesize();
  if (madvise(const_cast<std::byte*>(range.data()) - misalignment, range.size() + misalignment, MADV_POPULATE_READ) ==
      0)
    return;
  if (errno == EFAULT) errno = EIO;
  throw_errno("read");
}

void MappedFile::release_pages(ByteSpan range) const {
  const off_t page_size = getpagesize();
  const off_t start = (range.data() - bytes_.data() + page_size - 1) / page_size * page_size;
  const off_t size = (range.data() + range.size() - bytes_.data()) / page_size * page_size - start;
  if (size <= 0) return;
  madvise(const_cast<std::byte*>(bytes_.data()) + start, size, MADV_DONTNEED);
  posix_fadvise(file_.get(), start, size, POSIX_FADV_DONTNEED);
}

void MappedFile::sync_data() const { check_system_call(fdatasync(file_.get()), "fdatasync"); }

}  // namespace coblob::daemon
