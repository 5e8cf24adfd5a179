// Where a worker maps its region and the mirror.
//
// A worker that has just woken has an empty TLB, and under a hypervisor each page table that it has not used since then
// costs two dependent cache misses. It has used those of the C library and the vDSO, so both files are mapped directly
// above the dynamic loader, in the random gap below the main stack. See journal/reader-addresses.md.
#pragma once

#include <cstdint>

namespace coblob::mirror {

// Hints for Mapping::map_file_at. 0 is no preference.
struct ReaderAddresses {
  uintptr_t region = 0;
  uintptr_t mirror = 0;
};

struct AddressSpace {
  uintptr_t loader_end = 0;  // 0 in a program without a dynamic loader.
  uintptr_t stack_address = 0;
  uint64_t stack_limit = 0;  // RLIMIT_STACK, or 0 if that is unlimited.
};

AddressSpace read_address_space();
// Gives no address to a file that would leave the main stack less than stack_limit plus 16 GiB.
ReaderAddresses choose_reader_addresses(const AddressSpace& address_space, uint64_t mirror_size);

}  // namespace coblob::mirror
