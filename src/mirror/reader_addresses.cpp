#include "mirror/reader_addresses.h"

#include <link.h>
#include <sys/auxv.h>
#include <sys/resource.h>

#include <span>

#include "mirror/layout.h"

namespace coblob::mirror {
namespace {

constexpr uint64_t kStackReserve = uint64_t{16} << 30;  // For a program that raises RLIMIT_STACK later.
// One cache line of page-table entries then maps the header and the first two tiers of the hot zone.
constexpr uint64_t kMirrorAlignment = kCacheLineSize / sizeof(uint64_t) * kHugePageSize;

uintptr_t find_loader_end() {
  const uintptr_t base = getauxval(AT_BASE);
  if (base == 0) return 0;
  const auto* header = reinterpret_cast<const ElfW(Ehdr)*>(base);
  uintptr_t end = base;
  for (const auto& segment : std::span(reinterpret_cast<const ElfW(Phdr)*>(base + header->e_phoff), header->e_phnum)) {
    if (segment.p_type == PT_LOAD) end = std::max<uintptr_t>(end, base + segment.p_vaddr + segment.p_memsz);
  }
  return round_up(end, getpagesize());
}

}  // namespace

AddressSpace read_address_space() {
  rlimit limit{};
  getrlimit(RLIMIT_STACK, &limit);
  // AT_RANDOM points into the main stack, whichever thread calls this.
  return {find_loader_end(), getauxval(AT_RANDOM), limit.rlim_cur == RLIM_INFINITY ? 0 : limit.rlim_cur};
}

ReaderAddresses choose_reader_addresses(const AddressSpace& address_space, uint64_t mirror_size) {
  const uintptr_t loader_end = address_space.loader_end;
  if (loader_end == 0) return {};
  const auto keep_if_below_stack = [&address_space](uintptr_t address, uint64_t size) {
    const uintptr_t end = std::min(address + size + kStackReserve, address_space.stack_address);
    return address_space.stack_address - end > address_space.stack_limit ? address : 0;
  };
  return {.region = keep_if_below_stack(loader_end, sizeof(WorkerRegion)),
          .mirror = keep_if_below_stack(round_up(loader_end + sizeof(WorkerRegion), kMirrorAlignment), mirror_size)};
}

}  // namespace coblob::mirror
