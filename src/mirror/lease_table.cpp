#include "mirror/lease_table.h"

namespace coblob::mirror {
namespace {

// A hypervisor may also update the page periodically, while the guest runs. That must not cancel the leases.
constexpr Duration kMaxVmClockUpdateTime = std::chrono::milliseconds(1);

// The release store publishes all earlier index updates to the readers that acquire the new deadline.
void raise_deadline(SharedDeadline& published_deadline, Duration deadline) {
  if (deadline > published_deadline.load(std::memory_order_relaxed)) {
    published_deadline.store(deadline, std::memory_order_release);
  }
}

void lower_deadline(SharedDeadline& published_deadline, Duration deadline) {
  if (deadline < published_deadline.load(std::memory_order_relaxed)) published_deadline = deadline;
}

std::optional<uint64_t> wait_for_marker(const VmClockPage& page) {
  std::optional<uint64_t> marker = page.read_marker();
  if (marker) return marker;
  const Time deadline = read_clock() + kMaxVmClockUpdateTime;
  while (!marker && read_clock() < deadline) marker = page.read_marker();
  return marker;
}

}  // namespace

LeaseTable::LeaseTable(MirrorFile& file, FileDescriptor vm_clock_file)
    : header_(file.get_header()),
      shard_deadlines_(reinterpret_cast<SharedDeadline*>(file.get_address(kLeaseTableOffset)), header_.shard_count),
      vm_clock_file_(std::move(vm_clock_file)) {
  if (!vm_clock_file_) return;
  vm_clock_mapping_ = map_vm_clock(vm_clock_file_.get());
  header_.has_vm_clock = true;
  initial_generation_ = get_vm_clock().read_generation();
  detect_clock_disruption();
}

void LeaseTable::extend_all_leases(Time deadline) {
  raise_deadline(header_.common_lease_deadline, deadline.time_since_epoch());
  raise_deadline(header_.common_boot_deadline, convert_to_boot_deadline(deadline));
}

void LeaseTable::extend_shard_lease(ShardId shard, Time deadline) {
  if (shard >= shard_deadlines_.size()) throw std::out_of_range("no shard " + std::to_string(shard));
  raise_deadline(shard_deadlines_[shard], deadline.time_since_epoch());
}

void LeaseTable::shorten_leases(Time max_deadline) {
  lower_deadline(header_.common_boot_deadline, convert_to_boot_deadline(max_deadline));
  lower_deadline(header_.common_lease_deadline, max_deadline.time_since_epoch());
  for (SharedDeadline& deadline : shard_deadlines_) lower_deadline(deadline, max_deadline.time_since_epoch());
}

void LeaseTable::cancel_leases() {
  header_.common_boot_deadline = Duration();
  header_.common_lease_deadline = Duration();
  for (SharedDeadline& deadline : shard_deadlines_) deadline = Duration();
}

bool LeaseTable::detect_clock_disruption() {
  if (!vm_clock_file_) return false;
  const std::optional<uint64_t> marker = wait_for_marker(get_vm_clock());
  if (marker == header_.disruption_marker.load(std::memory_order_relaxed)) return false;
  cancel_leases();
  // A reader that acquires the new marker sees none of the old deadlines.
  if (marker) header_.disruption_marker.store(*marker, std::memory_order_release);
  return true;
}

}  // namespace coblob::mirror
