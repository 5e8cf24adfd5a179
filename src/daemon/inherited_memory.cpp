#include "daemon/inherited_memory.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "daemon/stop_signals.h"
#include "mirror/config.h"
#include "platform/system_error.h"

namespace coblob::daemon {
namespace {

// A read of memory.stat makes the kernel sum the counters of all CPUs.
constexpr Duration kCgroupMeasurementInterval = std::chrono::milliseconds(200);

// Returns how many of the shared bytes of cgroups do not fit beside a daemon of total_bytes.
uint64_t count_excess_bytes(const std::vector<CgroupMemory>& cgroups, uint64_t total_bytes) {
  uint64_t excess_bytes = 0;
  for (const CgroupMemory& cgroup : cgroups) {
    const uint64_t spare_bytes = cgroup.limit - std::min(cgroup.limit, total_bytes + mirror::kProcessOverheadBytes);
    excess_bytes = std::max(excess_bytes, cgroup.shared_bytes - std::min(cgroup.shared_bytes, spare_bytes));
  }
  return excess_bytes;
}

}  // namespace

bool wait_for_inherited_memory(uint64_t total_bytes, uint64_t replica_bytes) {
  const uint64_t max_excess_bytes = mirror::get_max_inherited_bytes(total_bytes, replica_bytes);
  for (bool has_waited = false;; has_waited = true) {
    const uint64_t excess_bytes = count_excess_bytes(read_cgroup_memory(), total_bytes);
    if (excess_bytes <= max_excess_bytes) return true;
    if (!has_waited) {
      spdlog::warn(
          "the start waits until {} bytes of shared memory in the daemon's cgroup are freed; resume or end the workers "
          "that still map the memory of an earlier daemon (coblob-mirror in /proc/PID/maps)",
          excess_bytes - max_excess_bytes);
    }
    if (wait_for_stop_signal(kCgroupMeasurementInterval)) return false;
  }
}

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

uint64_t InheritedMemory::compute_excess_bytes(std::vector<CgroupMemory> cgroups) const {
  struct stat mirror {};
  check_system_call(fstat(mirror_descriptor_, &mirror), "fstat of the mirror");
  const uint64_t own_bytes = mirror.st_blocks * S_BLKSIZE;
  cgroups.resize(std::min(cgroups.size(), initial_cgroups_.size()));
  for (size_t index = 0; index < cgroups.size(); ++index) {
    uint64_t& shared_bytes = cgroups[index].shared_bytes;
    shared_bytes = std::min(shared_bytes - std::min(shared_bytes, own_bytes), initial_cgroups_[index].shared_bytes);
  }
  return count_excess_bytes(cgroups, mirror.st_size);
}

}  // namespace coblob::daemon
