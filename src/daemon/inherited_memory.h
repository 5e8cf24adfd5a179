#pragma once

#include <vector>

#include "platform/available_memory.h"
#include "platform/clock.h"

namespace coblob::daemon {

// The shared memory that was charged to this daemon's cgroups when it started. Open views of an earlier daemon's mirror
// stay charged there until they close.
class InheritedMemory {
 public:
  // mirror_descriptor is that of this daemon's mirror, and stays open.
  explicit InheritedMemory(int mirror_descriptor);

  // Returns how many of the remaining bytes do not fit in a cgroup beside a daemon that uses all its memory.
  uint64_t measure_excess_bytes();

 private:
  uint64_t compute_excess_bytes(std::vector<CgroupMemory> cgroups) const;

  int mirror_descriptor_;
  std::vector<CgroupMemory> initial_cgroups_ = read_cgroup_memory();
  uint64_t excess_bytes_ = compute_excess_bytes(initial_cgroups_);
  Time next_measurement_time_;
};

// Blocks while that memory leaves less than replica_bytes of total_bytes. The node would otherwise take shards whose
// writes it then refuses, or be killed during its load. Returns false after a stop signal.
bool wait_for_inherited_memory(uint64_t total_bytes, uint64_t replica_bytes);

}  // namespace coblob::daemon
