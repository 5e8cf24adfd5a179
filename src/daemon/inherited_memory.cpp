#include "daemon/inherited_memory.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "mirror/config.h"
#include "platform/system_error.h"

namespace coblob::daemon {
namespace {

// A read of memory.stat makes the kernel sum the counters of all CPUs.
constexpr Duration kCgroupMeasurementInterval = std::chrono::milliseconds(200);

}  // namespace

InheritedMemory::InheritedMemory(int mirror_descriptor) : mirror_descriptor_(mirror_descriptor) {
  if (excess_bytes_ == 0) return;
  spdlog::warn(
      "{} bytes of shared memory in the daemon's cgroup count against memory.total until they are freed; workers may "
      "have open views of an earlier daemon",
      excess_bytes_);
}

uint64_t InheritedMemory::measure_excess_bytes() {
  if (excess_bytes_ == 0 || read_clock() < next_measurement_time_) return excess_bytes_;
  next_measurement_time_ = read_clock() + kCgroupMeasurementInterval;
  return excess_bytes_ = compute_excess_bytes(read_cgroup_memory());
}

uint64_t InheritedMemory::compute_excess_bytes(const std::vector<CgroupMemory>& cgroups) const {
  struct stat mirror {};
  check_system_call(fstat(mirror_descriptor_, &mirror), "fstat of the mirror");
  const uint64_t own_bytes = mirror.st_blocks * S_BLKSIZE;
  uint64_t excess_bytes = 0;
  for (size_t index = 0; index < std::min(cgroups.size(), initial_cgroups_.size()); ++index) {
    const CgroupMemory& cgroup = cgroups[index];
    const uint64_t inherited_bytes =
        std::min(cgroup.shared_bytes - std::min(cgroup.shared_bytes, own_bytes), initial_cgroups_[index].shared_bytes);
    const uint64_t needed_bytes = inherited_bytes + mirror.st_size + mirror::kProcessOverheadBytes;
    excess_bytes = std::max(excess_bytes, needed_bytes - std::min(needed_bytes, cgroup.limit));
  }
  return excess_bytes;
}

}  // namespace coblob::daemon
