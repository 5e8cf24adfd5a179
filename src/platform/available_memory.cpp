#include "platform/available_memory.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <optional>
#include <sstream>
#include <string>

namespace coblob {
namespace {

using std::filesystem::path;

constexpr uint64_t kUnlimited = std::numeric_limits<uint64_t>::max();

// A missing file and the text "max" give kUnlimited.
uint64_t read_number(const path& file) {
  uint64_t number = 0;
  return std::ifstream(file) >> number ? number : kUnlimited;
}

// Returns the number after name in a file of names and numbers.
std::optional<uint64_t> read_named_number(const path& file, std::string_view name) {
  std::ifstream input(file);
  uint64_t number = 0;
  for (std::string word; input >> word;) {
    if (word == name && input >> number) return number;
  }
  return std::nullopt;
}

uint64_t read_host_available_memory(const path& root) {
  const std::optional<uint64_t> kibibytes = read_named_number(root / "proc/meminfo", "MemAvailable:");
  return kibibytes ? *kibibytes << 10 : kUnlimited;
}

struct CgroupVersion {
  const char* mount_point;
  const char* limit_file;
  const char* shared_counter;
};
constexpr CgroupVersion kCgroupVersion1{"sys/fs/cgroup/memory", "memory.limit_in_bytes", "total_shmem"};
constexpr CgroupVersion kCgroupVersion2{"sys/fs/cgroup", "memory.max", "shmem"};

void add_limited_cgroup(const path& directory, const CgroupVersion& version, std::vector<CgroupMemory>& cgroups) {
  const uint64_t limit = read_number(directory / version.limit_file);
  if (limit > kUnlimited / 4) return;  // Version 1 shows no limit as about 2^63.
  cgroups.push_back({limit, read_named_number(directory / "memory.stat", version.shared_counter).value_or(0)});
}

}  // namespace

std::vector<CgroupMemory> read_cgroup_memory(const path& root) {
  std::vector<CgroupMemory> cgroups;
  std::ifstream input(root / "proc/self/cgroup");
  std::string controllers;
  std::string cgroup;
  for (std::string id; getline(input, id, ':') && getline(input, controllers, ':') && getline(input, cgroup);) {
    if (!controllers.empty() && controllers != "memory") continue;
    const CgroupVersion& version = controllers.empty() ? kCgroupVersion2 : kCgroupVersion1;
    path directory = root / version.mount_point;
    add_limited_cgroup(directory, version, cgroups);
    for (const path& component : path(cgroup).relative_path())
      add_limited_cgroup(directory /= component, version, cgroups);
  }
  return cgroups;
}

uint64_t read_available_memory(const path& root) {
  uint64_t available = read_host_available_memory(root);
  for (const CgroupMemory& cgroup : read_cgroup_memory(root)) available = std::min(available, cgroup.limit);
  return available;
}

uint64_t read_private_memory(int statm_descriptor) {
  std::string text(128, ' ');
  if (pread(statm_descriptor, text.data(), text.size(), 0) < 0) return 0;
  uint64_t virtual_page_count = 0;
  uint64_t resident_page_count = 0;
  uint64_t file_page_count = 0;
  std::istringstream(text) >> virtual_page_count >> resident_page_count >> file_page_count;
  return (resident_page_count - file_page_count) * getpagesize();
}

bool is_overcommit_disabled() { return read_number("/proc/sys/vm/overcommit_memory") == 2; }

}  // namespace coblob
