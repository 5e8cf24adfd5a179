#pragma once

#include "mirror/mirror_file.h"
#include "platform/vm_clock.h"

namespace coblob::mirror {

// Publishes the lease deadlines, and the disruption marker under which they are valid. MirrorWriter and CacheStore
// describe the methods.
class LeaseTable {
 public:
  LeaseTable(MirrorFile& file, FileDescriptor vm_clock_file);

  void extend_all_leases(Time deadline);
  void extend_shard_lease(ShardId shard, Time deadline);
  void shorten_leases(Time max_deadline);
  void cancel_leases();

  bool detect_clock_disruption();
  bool may_be_rolled_back() const { return vm_clock_file_ && get_vm_clock().read_generation() != initial_generation_; }
  int get_vm_clock_descriptor() const { return vm_clock_file_.get(); }

 private:
  const VmClockPage& get_vm_clock() const { return *reinterpret_cast<const VmClockPage*>(vm_clock_mapping_.data()); }

  MirrorHeader& header_;
  std::span<SharedDeadline> shard_deadlines_;
  FileDescriptor vm_clock_file_;
  Mapping vm_clock_mapping_;
  uint64_t initial_generation_ = 0;
};

}  // namespace coblob::mirror
