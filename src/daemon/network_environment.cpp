#include "daemon/network_environment.h"

#include <spdlog/spdlog.h>

#include "platform/clock.h"
#include "protocol/format/node_allocation.h"
#include "protocol/format/record_format.h"
#include "protocol/metadata/etcd_log.h"

namespace coblob::daemon {
namespace {

constexpr Duration kEtcdWarningInterval = std::chrono::seconds(10);

// The store's revision orders the etcds of releases before 0.5.0, which have no log.
etcd::DataRank rank_etcd_data(const etcd::TransactionRunner& run_transaction) {
  protocol::EtcdLogAnchor anchor;
  const auto read_state = [&] {
    return protocol::decode_log_state(anchor, run_transaction(protocol::make_poll_transaction(anchor)));
  };
  protocol::EtcdLogState state = read_state();
  if (state.location && *state.location != anchor.location) {
    anchor.location = *state.location;
    state = read_state();
  }
  const KeyRange cluster_key{protocol::get_etcd_record_key(anchor.location, std::string(protocol::kClusterKey))};
  const TransactionResult result = run_transaction({.on_success = {{MetadataOperation::Type::kCount, cluster_key}}});
  return result.ranges[0].key_count == 0 ? etcd::DataRank() : etcd::DataRank(state.head.index, result.revision);
}

}  // namespace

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

void NetworkEnvironment::run_transaction(MetadataCall call,
                                         std::function<void(std::optional<TransactionResult>, Time)> callback) {
  metadata_.run_transaction(call, [this, callback = std::move(callback)](std::optional<TransactionResult> result) {
    etcd_failure_.clear();
    if (!result) report_etcd_failure(metadata_.get_last_error());
    callback(std::move(result), read_node_clock_());
  });
}

void NetworkEnvironment::allocate_node_id(const std::string& node_name,
                                          std::function<void(std::optional<NodeIdAllocation>)> callback) {
  metadata_.run_on_newest_endpoint(
      rank_etcd_data, protocol::make_allocation_call(node_name),
      [this, node_name, callback = std::move(callback)](const std::optional<TransactionResult>& result) {
        const auto allocation = result ? protocol::decode_allocation(node_name, *result) : std::nullopt;
        if (!allocation) {
          report_etcd_failure(result ? "the key node_counter_base is not a number, or all node IDs are used"
                                     : metadata_.get_last_error());
        }
        callback(allocation);
      });
}

void NetworkEnvironment::store_last_run(std::string last_run, std::function<void(std::string, Time)> callback) {
  last_record_file_.store_last_run(std::move(last_run), [this, callback = std::move(callback)](std::string error) {
    callback(std::move(error), read_node_clock_());
  });
}

void NetworkEnvironment::write_disk_batch(const std::shared_ptr<protocol::DiskBatch>& batch,
                                          const std::function<void(std::string, Time)>& callback) {
  disk_log_->write_batch(batch,
                         [this, callback](std::string error) { callback(std::move(error), read_node_clock_()); });
}

void write_protocol_log(protocol::LogLevel level, std::string_view text) {
  switch (level) {
    case protocol::LogLevel::kDebug:
      return spdlog::debug(text);
    case protocol::LogLevel::kInfo:
      return spdlog::info(text);
    case protocol::LogLevel::kWarning:
      return spdlog::warn(text);
  }
}

void NetworkEnvironment::report_etcd_failure(const std::string& cause) {
  ++etcd_failure_count_;
  etcd_failure_ = cause;
  const Time now = read_clock();
  if (now < next_etcd_warning_time_) return;
  next_etcd_warning_time_ = now + kEtcdWarningInterval;
  spdlog::warn("a request to etcd failed and will be retried: {}", cause);
}

}  // namespace coblob::daemon
