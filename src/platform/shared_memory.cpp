#include "platform/shared_memory.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cstdint>

#include "platform/standard_streams.h"

namespace coblob {
namespace {

constexpr size_t kPageTableSpan = 512 * kHugePageSize;  // One page of page-table entries maps this many bytes.

rlim_t get_address_space_limit() {
  rlimit limit{};
  return getrlimit(RLIMIT_AS, &limit) == 0 ? limit.rlim_cur : RLIM_INFINITY;
}

int get_protection(Mapping::Access access) {
  return access == Mapping::Access::kReadWrite ? PROT_READ | PROT_WRITE : PROT_READ;
}

std::byte* map_pages(void* address, size_t size, int protection, int flags, int descriptor, size_t offset = 0) {
  void* result = mmap(address, size, protection, flags, descriptor, static_cast<off_t>(offset));
  if (result == MAP_FAILED) {
    const int error = errno;
    throw std::system_error(
        error, std::generic_category(),
        "mmap of " + std::to_string(size) + " bytes" + (error == ENOMEM ? describe_address_space_limit() : ""));
  }
  madvise(result, size, MADV_DONTDUMP);
  return static_cast<std::byte*>(result);
}

// For a mapping with PROT_NONE. After mlockall(MCL_FUTURE), mmap would allocate every accessible page of a sparse file.
void allow_unlocked_access(const Mapping& mapping, int protection) {
  munlock(mapping.data(), mapping.size());
  check_system_call(mprotect(mapping.data(), mapping.size(), protection), "mprotect");
}

std::byte* reserve_aligned_range(size_t size) {
  size = round_up(size, getpagesize());
  // The padding counts against RLIMIT_AS until it is unmapped.
  const size_t alignment =
      size >= kPageTableSpan && get_address_space_limit() == RLIM_INFINITY ? kPageTableSpan : kHugePageSize;
  std::byte* start = map_pages(nullptr, size + alignment, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  const auto address = reinterpret_cast<uintptr_t>(start);
  const size_t padding = round_up(address, alignment) - address;
  if (padding != 0) munmap(start, padding);
  munmap(start + padding + size, alignment - padding);
  return start + padding;
}

FileDescriptor create_sealed_file(const char* name, size_t size, int seals) {
  // Above the limit, setting the size of a memory file raises SIGXFSZ.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < size) {
    throw std::system_error(EFBIG, std::generic_category(),
                            "RLIMIT_FSIZE must be at least " + std::to_string(size) + " bytes");
  }
  FileDescriptor file =
      create_descriptor([name] { return memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING); }, "memfd_create");
  check_system_call(ftruncate(file.get(), static_cast<off_t>(size)), "ftruncate of a memory file");
  check_system_call(fcntl(file.get(), F_ADD_SEALS, seals), "sealing the size of a memory file");
  return file;
}

}  // namespace

FileDescriptor create_memory_file(const char* name, size_t size) {
  return create_sealed_file(name, size, F_SEAL_SHRINK | F_SEAL_GROW);
}

FileDescriptor create_shrinkable_memory_file(const char* name, size_t size) {
  return create_sealed_file(name, size, F_SEAL_GROW | F_SEAL_SEAL);
}

void forbid_further_seals(int descriptor) {
  check_system_call(fcntl(descriptor, F_ADD_SEALS, F_SEAL_SEAL), "sealing a memory file");
}

FileDescriptor create_read_only_descriptor(int descriptor) {
  const std::string path = "/proc/self/fd/" + std::to_string(descriptor);
  FileDescriptor file =
      create_descriptor([&path] { return open(path.c_str(), O_RDONLY | O_CLOEXEC); }, "opening " + path);
  check_system_call(fchmod(descriptor, 0), "fchmod of a memory file");
  forbid_further_seals(descriptor);
  return file;
}

size_t get_sealed_file_size(int descriptor) {
  const int seals = check_system_call(fcntl(descriptor, F_GET_SEALS), "reading the seals of a memory file");
  struct statfs file_system {};
  check_system_call(fstatfs(descriptor, &file_system), "fstatfs of a memory file");
  if ((seals & F_SEAL_SHRINK) == 0 || file_system.f_type != TMPFS_MAGIC) {
    throw std::system_error(EINVAL, std::generic_category(), "the descriptor is not a memfd with F_SEAL_SHRINK");
  }
  struct stat attributes {};
  check_system_call(fstat(descriptor, &attributes), "fstat of a memory file");
  return attributes.st_size;
}

std::string describe_address_space_limit() {
  const rlim_t limit = get_address_space_limit();
  return limit == RLIM_INFINITY ? ""
                                : " (RLIMIT_AS of this process is " + std::to_string(limit) + " bytes; see ulimit -v)";
}

void populate_pages(const void* address, size_t size, int advice) noexcept {
  const auto begin = reinterpret_cast<uintptr_t>(address);
  const uintptr_t page = round_down(begin, getpagesize());
  madvise(reinterpret_cast<void*>(page), begin + size - page, advice);
}

Mapping::Mapping(int descriptor, size_t size, int protection, int flags, size_t offset)
    : address_(nullptr, Unmapper{size}) {
  if (size >= kHugePageSize) {
    address_.reset(reserve_aligned_range(size));
    map_pages(data(), size, PROT_NONE, flags | MAP_FIXED, descriptor, offset);
    allow_unlocked_access(*this, protection);
  } else if (size != 0) {
    address_.reset(map_pages(nullptr, size, protection, flags, descriptor, offset));
  }
}

Mapping Mapping::map_file(int descriptor, size_t size, Access access, size_t offset) {
  return {descriptor, size, get_protection(access), MAP_SHARED, offset};
}

Mapping Mapping::map_file_at(uintptr_t address, int descriptor, size_t size, Access access) {
  if (address != 0) {
    // Without MAP_FIXED, the kernel takes another range if this one is occupied. That range is not aligned.
    auto* hint = reinterpret_cast<std::byte*>(address);
    Mapping mapping;
    mapping.address_ = {map_pages(hint, size, PROT_NONE, MAP_SHARED, descriptor), Unmapper{size}};
    if (mapping.data() == hint) {
      allow_unlocked_access(mapping, get_protection(access));
      return mapping;
    }
  }
  return map_file(descriptor, size, access);
}

Mapping Mapping::map_anonymous(size_t size) {
  return {-1, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE};
}

Mapping Mapping::duplicate_range(size_t offset, size_t size) const {
  void* address = mremap(data() + offset, 0, size, MREMAP_MAYMOVE);
  if (address == MAP_FAILED) throw_errno("mremap");
  Mapping duplicate;
  duplicate.address_ = {static_cast<std::byte*>(address), Unmapper{size}};
  return duplicate;
}

void Mapping::move_over(std::byte* destination) && {
  if (!try_move_over(destination)) throw_errno("mremap");
}

bool Mapping::try_move_over(std::byte* destination) noexcept {
  if (mremap(data(), size(), size(), MREMAP_MAYMOVE | MREMAP_FIXED, destination) == MAP_FAILED) return false;
  std::ignore = address_.release();
  return true;
}

void Mapping::replace_with_zero_pages(size_t offset, size_t size) const {
  if (size != 0) map_pages(data() + offset, size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1);
}

void Mapping::unmap_range(size_t offset, size_t size) noexcept {
  release_ownership();
  if (size != 0) munmap(data() + offset, size);
}

void Mapping::make_read_only() const { check_system_call(mprotect(data(), size(), PROT_READ), "mprotect"); }

void Mapping::disable_huge_pages() const noexcept { madvise(data(), size(), MADV_NOHUGEPAGE); }

void Mapping::Unmapper::operator()(std::byte* address) const {
  if (!is_disabled) munmap(address, size);
}

}  // namespace coblob
