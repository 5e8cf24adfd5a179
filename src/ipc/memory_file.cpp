#include "ipc/memory_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <tuple>

namespace coblob::ipc {
namespace {

template <typename Transfer, typename Span>
std::error_code transfer_range(Transfer transfer, int descriptor, uint64_t offset, Span bytes) {
  while (!bytes.empty()) {
    const ssize_t size = transfer(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (size < 0 && errno == EINTR) continue;
    if (size <= 0) return {size == 0 ? ENODATA : errno, std::generic_category()};
    offset += size;
    bytes = bytes.subspan(size);
  }
  return {};
}

}  // namespace

std::error_code read_file_range(int descriptor, uint64_t offset, std::span<std::byte> destination) {
  return transfer_range(pread, descriptor, offset, destination);
}

std::error_code write_file_range(int descriptor, uint64_t offset, ByteSpan source) {
  return transfer_range(pwrite, descriptor, offset, source);
}

uint64_t get_file_size(int descriptor) {
  struct stat attributes {};
  return fstat(descriptor, &attributes) == 0 ? attributes.st_size : 0;
}

void shrink_file(int descriptor, uint64_t size) { std::ignore = ftruncate(descriptor, static_cast<off_t>(size)); }

}  // namespace coblob::ipc
