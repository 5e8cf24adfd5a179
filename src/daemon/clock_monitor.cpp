#include "daemon/clock_monitor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <iterator>

#include "platform/clock.h"
#include "platform/system_error.h"
#include "platform/vm_clock.h"
#include "protocol/cache_node/cache_node.h"

namespace coblob::daemon {
namespace {

constexpr Duration kDisruptionWarningInterval = std::chrono::seconds(1);

bool is_virtual_machine() {
  // The device, even if a container or the systemd unit hides it; the device without its driver; Xen.
  for (const char* path : {"/sys/class/misc/vmclock0", "/sys/bus/acpi/devices/AMZNC10C:00", "/sys/hypervisor/type"}) {
    if (access(path, F_OK) == 0) return true;
  }
  std::ifstream cpu_flags("/proc/cpuinfo");
  const std::istream_iterator<std::string> end;
  return std::find(std::istream_iterator<std::string>(cpu_flags), end, "hypervisor") != end;
}

}  // namespace

FileDescriptor open_vm_clock() try {
  FileDescriptor file(open(kVmClockPath, O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) {
    if (!is_virtual_machine()) return {};
    throw std::runtime_error("this virtual machine lacks the device or its driver, ptp_vmclock");
  }
  if (!file) throw_errno("open");
  map_vm_clock(file.get());
  spdlog::info("watching {} for clock disruptions", kVmClockPath);
  return file;
} catch (const std::runtime_error& error) {
  spdlog::warn("cannot use {}, so a live migration or the restore of a snapshot can cause stale reads: {}",
               kVmClockPath, error.what());
  return {};
}

template <typename NodeType>
Time ClockMonitor<NodeType>::read_clock() {
  return check_reading(coblob::read_clock());
}

template <typename NodeType>
Time ClockMonitor<NodeType>::check_reading(Time now) {
  if constexpr (std::is_same_v<NodeType, protocol::Node>) {
    if (node_ && node_->is_rolled_back()) throw PossibleRollback(node_->get_failure_reason());
  }
  if (!mirror_.detect_clock_disruption()) return now;
  if (mirror_.may_be_rolled_back() && !is_node_stopped_)
    throw PossibleRollback(fmt::format("{} signals a clock disruption", kVmClockPath));
  if (!node_) return now;
  node_->report_clock_disruption(now);
  if (now >= next_warning_time_) {
    next_warning_time_ = now + kDisruptionWarningInterval;
    spdlog::warn("{} signals a clock disruption: the leases of this node are canceled", kVmClockPath);
  }
  return now;
}

template <typename NodeType>
void ClockMonitor<NodeType>::stop_node(Time now) {
  node_->stop(check_reading(now));
  is_node_stopped_ = true;
}

template <typename NodeType>
void ClockMonitor<NodeType>::start_read(ReadOperation operation, Time now, ReadCallback callback,
                                        std::stop_token stop_token) {
  node_->start_read(std::move(operation), check_reading(now), std::move(callback), std::move(stop_token));
}

template <typename NodeType>
void ClockMonitor<NodeType>::start_write(WriteOperation operation, Time now, WriteCallback callback) {
  node_->start_write(std::move(operation), check_reading(now), std::move(callback));
}

template <typename NodeType>
void ClockMonitor<NodeType>::start_list(ListOperation operation, Time now, ListCallback callback,
                                        std::stop_token stop_token) {
  node_->start_list(std::move(operation), check_reading(now), std::move(callback), std::move(stop_token));
}

template <typename NodeType>
SubscriptionId ClockMonitor<NodeType>::start_subscription(SubscribeOperation operation, Time now,
                                                          SubscribeCallback callback, EventCallback event_callback) {
  return node_->start_subscription(std::move(operation), check_reading(now), std::move(callback),
                                   std::move(event_callback));
}

template <typename NodeType>
void ClockMonitor<NodeType>::end_subscription(SubscriptionId id) {
  node_->end_subscription(id);
}

template class ClockMonitor<protocol::Node>;
template class ClockMonitor<protocol::CacheNode>;

}  // namespace coblob::daemon
