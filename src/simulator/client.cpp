#include "simulator/client.h"

#include "base/codec.h"
#include "simulator/object_format.h"

namespace coblob::simulator {

template <typename Outcome>
bool Client::attach_or_fail(const Callback<Outcome>& callback) {
  DaemonProcess* daemon = cluster_.find_latest_process(host_);
  if (daemon == nullptr || !daemon->is_running()) {
    schedule_callback(callback, Outcome{.status = Status::kUnavailable});
    return false;
  }
  daemon_ = daemon;
  if (sync_history_id_ == 0) adopt_history(*daemon);
  return true;
}

template <typename Outcome>
void Client::schedule_callback(const Callback<Outcome>& callback, const Outcome& outcome) {
  if (outcome.status == Status::kDataLost &&
      (context_.config.profile == Profile::kPlannedChanges || cluster_.is_loss_impossible)) {
    context_.report_violation("false_data_lost", "an operation on h{} ended as data_lost without a fault", host_);
  }
  context_.scheduler.schedule_action(1us, [callback, outcome] { callback(outcome); });
}

void Client::adopt_history(DaemonProcess& daemon) {
  sync_history_id_ = daemon.get_service().get_history_id();
  sync_reset_count_ = cluster_.checker.get_reset_count();
}

void Client::read_key(const ClientRead& request, Callback<ReadOutcome> callback) {
  const CacheEntry* entry = daemon_ != nullptr ? daemon_->get_cache().find_readable_entry(request.key) : nullptr;
  if (entry == nullptr || entry->version < request.min_version || (request.is_linearizable && !entry->is_settled)) {
    read_from_daemon(request, std::move(callback));
    return;
  }
  const NodeId node = daemon_->get_id();
  const DaemonIndex index = daemon_->get_index();
  const ReadOutcome outcome = to_read_outcome(*entry);
  if (context_.is_tracing()) trace_read(node, request, "hits " + format_object(outcome));
  cluster_.checker.check_read(index, request, cluster_.checker.get_operation_start(index, request.key), outcome);
  schedule_callback(callback, outcome);
}

void Client::read_from_daemon(const ClientRead& request, Callback<ReadOutcome> callback) {
  if (!attach_or_fail(callback)) return;
  const NodeId node = daemon_->get_id();
  const DaemonIndex index = daemon_->get_index();
  const OperationStart start = cluster_.checker.get_operation_start(index, request.key);
  trace_read(node, request, "starts");
  daemon_->submit_read({context_.config.keys[request.key], request.is_linearizable, request.min_version,
                        request.timeout, request.bypasses_cache},
                       [this, node, index, request, start, callback = std::move(callback)](ReadOutcome outcome) {
                         if (context_.is_tracing()) trace_read(node, request, format_object(outcome));
                         outcome.reservation.reset();  // A simulated worker has the value at once.
                         cluster_.checker.check_read(index, request, start, outcome);
                         schedule_callback(callback, outcome);
                       });
}

void Client::write_key(const ClientWrite& request, Callback<WriteOutcome> callback) {
  if (!attach_or_fail(callback)) return;
  const NodeId node = daemon_->get_id();
  const DaemonIndex index = daemon_->get_index();
  WriteRecord& write = cluster_.checker.add_write(index, request);
  const std::string& key = context_.config.keys[request.key];
  WriteOperation operation{
      .key = key,
      .value = Checker::make_value(write),
      .condition = request.condition,
      .expected_version = request.expected_version,
      .time_to_live = request.time_to_live,
      .timeout = request.timeout,
      .is_durable = {request.is_durable},
      .attributes = {{request.keeps_value ? KeptPart::kValue : KeptPart::kNone, request.is_evictable}}};
  if (context_.is_tracing()) context_.write_trace("n{} client: w{} {}", node, write.id, format_object(operation));
  daemon_->submit_write(
      std::move(operation), [this, node, &key, &write, callback = std::move(callback)](const WriteOutcome& outcome) {
        if (context_.is_tracing())
          context_.write_trace("n{} client: w{} key={:?} {}", node, write.id, key, format_object(outcome));
        cluster_.checker.check_write(write, outcome);
        schedule_callback(callback, outcome);
      });
}

void Client::list_keys(const ListOperation& operation, Callback<ListOutcome> callback) {
  if (!attach_or_fail(callback)) return;
  const NodeId node = daemon_->get_id();
  const DaemonIndex index = daemon_->get_index();
  std::vector<OperationStart> starts(context_.get_key_count());
  for (KeyIndex key = 0; key < starts.size(); ++key) starts[key] = cluster_.checker.get_operation_start(index, key);
  if (context_.is_tracing()) context_.write_trace("n{} client: {}", node, format_object(operation));
  daemon_->submit_list(operation, [this, node, operation, starts = std::move(starts),
                                   callback = std::move(callback)](const ListOutcome& outcome) {
    if (context_.is_tracing()) context_.write_trace("n{} client: {}", node, format_object(outcome));
    cluster_.checker.check_list(operation, starts, outcome);
    schedule_callback(callback, outcome);
  });
}

void Client::sync_writes(Duration timeout, Callback<ListOutcome> callback) {
  if (!attach_or_fail(callback)) return;
  const NodeId node = daemon_->get_id();
  context_.write_trace("n{} client: sync starts", node);
  // An owner that runs now can answer before a later reset, and the reply can arrive after it.
  const bool includes_later_resets = cluster_.get_running_daemons().empty();
  // A stream to or from the earlier release has no history ID.
  const bool may_lack_history = context_.config.old_host_count != 0 && host_ >= context_.config.max_host_count;
  const auto count_unreported_resets = [this, is_known = sync_history_id_ != 0 && !may_lack_history,
                                        base_count = sync_reset_count_, includes_later_resets,
                                        start_count = cluster_.checker.get_reset_count()] {
    return is_known ? (includes_later_resets ? cluster_.checker.get_reset_count() : start_count) - base_count : 0;
  };
  daemon_->submit_list({.limit = 1, .timeout = timeout, .is_sync = {true}, .history_id = {sync_history_id_}},
                       [this, daemon = daemon_, node, start_time = context_.get_time(), count_unreported_resets,
                        callback = std::move(callback)](const ListOutcome& outcome) {
                         context_.write_trace("n{} client: sync ends as {}", node, get_status_name(outcome.status));
                         if (outcome.status == Status::kOk)
                           cluster_.checker.record_sync(start_time, count_unreported_resets());
                         if (outcome.status == Status::kDataLost) adopt_history(*daemon);
                         schedule_callback(callback, outcome);
                       });
}

void Client::update_policy(const std::string& prefix, const std::optional<Policy>& policy, Duration timeout,
                           Callback<WriteOutcome> callback) {
  if (!attach_or_fail(callback)) return;
  if (policy && policy->is_evictable) cluster_.checker.record_evictable_prefix(prefix);
  WriteOperation operation{.key = prefix, .condition = WriteCondition::kPolicyUpdate, .timeout = timeout};
  if (policy) {
    const std::string bytes = encode_object(*policy);
    const MutableValue value = HeapAllocator().allocate_value(bytes.size());
    std::ranges::copy(as_byte_span(bytes), value->data());
    operation.value = value;
  }
  const NodeId node = daemon_->get_id();
  if (context_.is_tracing())
    context_.write_trace("n{} client: policy {:?} becomes {}", node, prefix, format_object(policy));
  daemon_->submit_write(
      std::move(operation), [this, node, prefix, callback = std::move(callback)](const WriteOutcome& outcome) {
        context_.write_trace("n{} client: policy {:?} ends as {}", node, prefix, get_status_name(outcome.status));
        schedule_callback(callback, outcome);
      });
}

void Client::list_policies(Callback<ListOutcome> callback) {
  if (!attach_or_fail(callback)) return;
  daemon_->submit_list(
      {.limit = 1, .timeout = kDefaultTimeout, .lists_policies = {true}},
      [this, callback = std::move(callback)](const ListOutcome& outcome) { schedule_callback(callback, outcome); });
}

void Client::trace_read(NodeId node, const ClientRead& request, std::string_view result) const {
  if (!context_.is_tracing()) return;
  context_.write_trace("n{} client: read key={:?} is_linearizable={} min_version={} {}", node,
                       context_.config.keys[request.key], request.is_linearizable, format_version(request.min_version),
                       result);
}

}  // namespace coblob::simulator
