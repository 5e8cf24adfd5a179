#include "daemon/alarm_monitor.h"

#include <spdlog/spdlog.h>

namespace coblob::daemon {
namespace {

constexpr Duration kMinAlarmPollInterval = std::chrono::seconds(1);
constexpr Duration kAlarmPollIntervalPerNode = std::chrono::milliseconds(20);

}  // namespace

AlarmMonitor::AlarmMonitor(asio::io_context& io_context, etcd::MetadataClient& metadata, uint32_t node_count)
    : metadata_(metadata),
      poll_interval_(std::max(kMinAlarmPollInterval, kAlarmPollIntervalPerNode * node_count)),
      timer_(io_context) {
  // The first requests of the node open the connection that the polls then reuse.
  schedule_poll(kMinAlarmPollInterval);
}

void AlarmMonitor::schedule_poll(Duration delay) {
  timer_.expires_after(delay);
  timer_.async_wait(lifetime_.guard([this](asio::error_code error) {
    if (!error) metadata_.read_space_alarm(lifetime_.guard(std::bind_front(&AlarmMonitor::finish_poll, this)));
  }));
}

void AlarmMonitor::finish_poll(std::optional<bool> has_space_alarm) {
  if (has_space_alarm && *has_space_alarm != has_space_alarm_) {
    has_space_alarm_ = *has_space_alarm;
    has_space_alarm_ ? spdlog::error(kSpaceAlarmText) : spdlog::info("the NOSPACE alarm of etcd has ended");
  }
  schedule_poll(poll_interval_);
}

}  // namespace coblob::daemon
