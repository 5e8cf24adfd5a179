// Memory files (memfd) and mappings. Every function throws std::system_error on failure.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "platform/file_descriptor.h"

namespace coblob {

inline constexpr size_t kHugePageSize = size_t{2} << 20;

constexpr size_t round_down(size_t size, size_t alignment) { return size / alignment * alignment; }
constexpr size_t round_up(size_t size, size_t alignment) { return round_down(size + alignment - 1, alignment); }

// Creates a sparse, close-on-exec memory file whose size is sealed.
FileDescriptor create_memory_file(const char* name, size_t size);
// Creates one that cannot grow, but can always be truncated.
FileDescriptor create_shrinkable_memory_file(const char* name, size_t size);

// Keeps the processes that receive a writable descriptor of a memory file from sealing it against writes.
void forbid_further_seals(int descriptor);

// Returns a read-only descriptor of a memory file, and removes the permission to open that file again through /proc.
// Unlike F_SEAL_FUTURE_WRITE, this lets the writer free pages.
FileDescriptor create_read_only_descriptor(int descriptor);

// Returns the size of a file from an untrusted process. Throws unless it is a memory file that cannot shrink, because
// access to a mapping of any other file can raise SIGBUS.
size_t get_sealed_file_size(int descriptor);

// Returns " (RLIMIT_AS of this process is ...)" for an error message, or "" if there is no such limit.
std::string describe_address_space_limit();

// advice is MADV_POPULATE_READ or MADV_POPULATE_WRITE. A failure only means that the first access takes a page fault.
void populate_pages(const void* address, size_t size, int advice) noexcept;

// Owns a range of the address space. A mapping of at least kHugePageSize is aligned to kHugePageSize by default.
// Core files leave it out: it may hold blobs, and a dump would commit every page of a sparse file.
class Mapping {
 public:
  enum class Access : bool { kReadOnly, kReadWrite };

  Mapping() = default;
  // Maps size bytes of a file, shared. size may be 0.
  static Mapping map_file(int descriptor, size_t size, Access access, size_t offset = 0);
  // Maps them at address, with any page alignment, unless that is 0 or the range is occupied. size must not be 0.
  static Mapping map_file_at(uintptr_t address, int descriptor, size_t size, Access access);
  // Maps private zero pages, which use memory only after they are written.
  static Mapping map_anonymous(size_t size);

  std::byte* data() const { return address_.get(); }
  size_t size() const { return address_ ? address_.get_deleter().size : 0; }

  // Maps a page-aligned range of a shared mapping a second time. It needs no descriptor.
  Mapping duplicate_range(size_t offset, size_t size) const;
  // Atomically replaces the pages at destination, which another Mapping owns, with this mapping.
  void move_over(std::byte* destination) &&;
  // The same, but after a failure it returns false and this mapping is unchanged.
  bool try_move_over(std::byte* destination) noexcept;
  // Atomically replaces a page-aligned range with read-only zero pages.
  void replace_with_zero_pages(size_t offset, size_t size) const;
  // Frees a page-aligned range. Other mappings may then take its addresses, so this calls release_ownership.
  void unmap_range(size_t offset, size_t size) noexcept;
  // Leaves the pages mapped beyond the destruction of this object.
  void release_ownership() noexcept { address_.get_deleter().is_disabled = true; }
  bool is_owner() const noexcept { return !address_.get_deleter().is_disabled; }
  void make_read_only() const;
  // Keeps a sparse mapping from using memory for its unwritten pages.
  void disable_huge_pages() const noexcept;

 private:
  struct Unmapper {
    size_t size;
    bool is_disabled;
    void operator()(std::byte* address) const;
  };

  Mapping(int descriptor, size_t size, int protection, int flags, size_t offset = 0);

  std::unique_ptr<std::byte, Unmapper> address_;
};

}  // namespace coblob
