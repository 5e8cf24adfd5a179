#include "daemon/network_environment.h"

#include <spdlog/spdlog.h>

#include "platform/clock.h"
#include "protocol/format/record_format.h"

namespace coblob::daemon {
namespace {

constexpr Duration kEtcdWarningInterval = std::chrono::seconds(10);

}  // namespace

template <typename Result>
etcd::MetadataClient::Callback<Result> NetworkEnvironment::adapt_etcd_callback(
    std::function<void(std::optional<Result>, Time)> callback) {
  return [this, callback = std::move(callback)](std::optional<Result> result) {
    if (!result) report_etcd_failure();
    callback(std::move(result), read_node_clock_());
  };
}

void NetworkEnvironment::pull_value(ValueId id, size_t size, NodeId source, std::function<void(Value, Time)> callback) {
  transport_.pull_value(id, size, source, [this, callback = std::move(callback)](Value value) {
    callback(std::move(value), read_node_clock_());
  });
}

void NetworkEnvironment::probe_address(const std::string& address, std::function<void(ProbeResult, Time)> callback) {
  transport_.probe_address(address, [this, callback = std::move(callback)](ProbeResult result) {
    callback(std::move(result), read_node_clock_());
  });
}

void NetworkEnvironment::read_metadata(Revision since_revision, const MetadataGuard& guard,
                                       std::function<void(std::optional<MetadataChanges>, Time)> callback) {
  metadata_.read_metadata(since_revision, guard, adapt_etcd_callback(std::move(callback)));
}

void NetworkEnvironment::swap_metadata(MetadataItem item, const MetadataGuard& guard,
                                       std::function<void(std::optional<SwapResult>, Time)> callback) {
  metadata_.swap_metadata(std::move(item), guard, adapt_etcd_callback(std::move(callback)));
}

void NetworkEnvironment::allocate_node_id(const std::string& node_name,
                                          std::function<void(std::optional<NodeIdAllocation>, Time)> callback) {
  metadata_.allocate_node_id(node_name, std::string(protocol::kClusterKey), adapt_etcd_callback(std::move(callback)));
}

void NetworkEnvironment::store_last_run(std::string last_run, std::function<void(std::string, Time)> callback) {
  last_record_file_.store_last_run(std::move(last_run), [this, callback = std::move(callback)](std::string error) {
    callback(std::move(error), read_node_clock_());
  });
}

void NetworkEnvironment::write_log(protocol::LogLevel level, std::string_view text) {
  switch (level) {
    case protocol::LogLevel::kDebug:
      return spdlog::debug(text);
    case protocol::LogLevel::kInfo:
      return spdlog::info(text);
    case protocol::LogLevel::kWarning:
      return spdlog::warn(text);
  }
}

void NetworkEnvironment::report_etcd_failure() {
  ++etcd_failure_count_;
  const Time now = read_clock();
  if (now < next_etcd_warning_time_) return;
  next_etcd_warning_time_ = now + kEtcdWarningInterval;
  spdlog::warn("a request to etcd failed and will be retried: {}", metadata_.get_last_error());
}

}  // namespace coblob::daemon
