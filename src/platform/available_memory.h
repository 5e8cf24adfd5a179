#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace coblob {

struct CgroupMemory {
  uint64_t limit = 0;
  uint64_t shared_bytes = 0;  // With those of the descendants. Without swap, the kernel cannot reclaim them.
};

// Returns the cgroups of this process, and their ancestors, that have a memory limit. root contains proc/ and sys/.
std::vector<CgroupMemory> read_cgroup_memory(const std::filesystem::path& root = "/");
// Returns the lowest of MemAvailable and the limits of those cgroups.
uint64_t read_available_memory(const std::filesystem::path& root = "/");

// Returns the resident bytes of this process that belong to no file. statm_descriptor is that of /proc/self/statm.
uint64_t read_private_memory(int statm_descriptor);

// True if vm.overcommit_memory is 2. The first write to a page of a sparse memory file can then raise SIGBUS.
bool is_overcommit_disabled();

}  // namespace coblob
