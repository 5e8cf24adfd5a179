#include "simulator/metadata_store.h"

#include "protocol/format/node_allocation.h"

namespace coblob::simulator {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kMaxLateAttemptDelay = 4s;

}  // namespace

MetadataStore::MetadataStore(Context& context) : context_(context), hosts_(context.config.max_host_count) {}

void MetadataStore::run_transaction(HostIndex host, MetadataCall call, Callback callback) {
  Random& random = context_.random;
  const FaultRates& rates = context_.rates;
  if (context_.get_time() >= hosts_[host].outage_end && !random.draw_bool(rates.metadata_failure_probability)) {
    if (random.draw_bool(rates.hedged_metadata_probability)) schedule_late_attempt(host, call);
    return try_next_endpoint({std::move(call), std::move(callback), hosts_[host].endpoints});
  }
  if (failure_listener_) failure_listener_(call);
  context_.scheduler.schedule_action(1ms + random.draw_skewed_duration(kRequestTimeout),
                                     [callback = std::move(callback)] { callback(std::nullopt); });
  if (rates.metadata_failure_probability > 0 && random.draw_bool(0.6)) schedule_late_attempt(host, call);
}

void MetadataStore::try_next_endpoint(PendingCall call) {
  if (call.endpoints.empty()) return call.callback(std::move(call.unexpected_result));
  schedule_transfer([this, call = std::move(call)]() mutable {
    std::optional<TransactionResult> result = apply_attempt(call.endpoints.front(), call.call);
    call.endpoints.erase(call.endpoints.begin());
    schedule_transfer([this, call = std::move(call), result = std::move(result)]() mutable {
      if (result && (!call.call.is_expected || call.call.is_expected(*result))) return call.callback(std::move(result));
      if (!call.unexpected_result) call.unexpected_result = std::move(result);
      try_next_endpoint(std::move(call));
    });
  });
}

std::optional<TransactionResult> MetadataStore::apply_attempt(EtcdIndex etcd, const MetadataCall& call) {
  const uint64_t attempt_id = draw_attempt_id();
  const MetadataTransaction transaction = call.make_transaction(attempt_id);
  const bool lacks_space = context_.get_time() < space_alarm_end_ && data_[etcd].would_put(transaction);
  // etcd can also report NOSPACE for a transaction that it has applied.
  if (lacks_space && context_.random.draw_bool(0.95)) return std::nullopt;
  try {
    TransactionResult result = apply_transaction(etcd, transaction, attempt_id);
    if (!lacks_space) return result;
  } catch (const std::invalid_argument& error) {
    context_.report_violation("environment_misuse", "{}", error.what());
  }
  return std::nullopt;
}

TransactionResult MetadataStore::apply_transaction(EtcdIndex etcd, const MetadataTransaction& transaction,
                                                   uint64_t attempt_id) {
  const Revision previous_revision = data_[etcd].get_revision();
  TransactionResult result = data_[etcd].apply_transaction(transaction);
  result.attempt_id = attempt_id;
  ++usage_.transaction_count;
  for (const RangeResult& range : result.ranges) {
    for (const KeyState& state : range.keys) usage_.returned_bytes += state.key.size() + state.value.size();
  }
  if (context_.is_tracing() && result.revision != previous_revision) {
    std::vector<std::string_view> keys;
    for (const MetadataOperation& operation : result.has_succeeded ? transaction.on_success : transaction.on_failure) {
      if (operation.type >= MetadataOperation::Type::kPut) keys.push_back(operation.range.key);
    }
    context_.write_trace("etcd: etcd={} revision={} attempt={} changes {}", etcd, result.revision, attempt_id,
                         fmt::join(keys, " "));
  }
  return result;
}

TransactionResult MetadataStore::apply_call(const MetadataCall& call, EtcdIndex etcd) {
  const uint64_t attempt_id = draw_attempt_id();
  return apply_transaction(etcd, call.make_transaction(attempt_id), attempt_id);
}

NodeIdAllocation MetadataStore::allocate_node_id(HostIndex host, const std::string& node_name) {
  const EtcdIndex etcd = context_.random.draw_element(hosts_[host].endpoints);
  return protocol::decode_allocation(node_name, apply_call(protocol::make_allocation_call(node_name), etcd)).value();
}

void MetadataStore::replace_data(EtcdData data, EtcdIndex etcd) {
  context_.write_trace("etcd: etcd={} restarts with revision={} and {} keys", etcd, data.get_revision(),
                       data.get_keys().size());
  data_[etcd] = std::move(data);
}

void MetadataStore::schedule_late_attempt(HostIndex host, const MetadataCall& call) {
  Random& random = context_.random;
  const Duration max_delay = random.draw_element({context_.rates.max_metadata_delay, kMaxLateAttemptDelay});
  context_.scheduler.schedule_action(
      random.draw_skewed_duration(max_delay),
      [this, call, etcd = random.draw_element(hosts_[host].endpoints)] { apply_attempt(etcd, call); });
}

void MetadataStore::schedule_transfer(Scheduler::Action action) {
  const Duration delay = 100us + context_.random.draw_skewed_duration(context_.rates.max_metadata_delay);
  context_.scheduler.schedule_action(delay, std::move(action));
}

}  // namespace coblob::simulator
