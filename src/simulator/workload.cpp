#include "simulator/workload.h"

#include <algorithm>

namespace coblob::simulator {
namespace {

constexpr uint32_t kMaxPendingOperationsPerWorker = 3;
constexpr Duration kLongWriteTimeout = 1h;

}  // namespace

Workload::Workload(Cluster& cluster)
    : cluster_(cluster), context_(cluster.context), random_(context_.random), counters_(cluster) {
  const SimulationConfig& config = context_.config;
  for (uint32_t index = 0; index < config.max_host_count * config.workers_per_host; ++index) {
    workers_.push_back({Client(cluster, index % config.max_host_count)});
  }
  for (const HostIndex host : cluster.get_child_hosts()) {
    for (uint32_t index = 0; index <= config.workers_per_host; ++index) workers_.push_back({Client(cluster, host)});
  }
}

void Workload::start_workers() {
  for (Worker& worker : workers_) schedule_operation(worker);
}

bool Workload::is_idle() const {
  return std::ranges::all_of(workers_, [](const Worker& worker) { return worker.pending_count == 0; });
}

void Workload::finish_workers() {
  if (!context_.poll_until([this] { return std::ranges::none_of(workers_, &Worker::has_long_write); },
                           5 * kDefaultTimeout))
    context_.report_violation("no_progress", "a write with a long timeout is still pending without faults");
  if (!context_.config.node.persistence.is_enabled || cluster_.checker.get_reset_count() == 0) return;
  for (Worker& worker : workers_) {
    ++worker.pending_count;
    worker.client.sync_writes(kDefaultTimeout, [&worker](const ListOutcome& /*outcome*/) { --worker.pending_count; });
  }
  context_.poll_until([this] { return is_idle(); }, 2 * kDefaultTimeout);
}

void Workload::schedule_operation(Worker& worker) {
  context_.scheduler.schedule_action(random_.draw_skewed_duration(context_.config.max_operation_interval),
                                     [this, &worker] {
                                       if (is_stopped_) return;
                                       if (worker.pending_count < kMaxPendingOperationsPerWorker)
                                         start_operation(worker);
                                       schedule_operation(worker);
                                     });
}

void Workload::start_operation(Worker& worker) {
  DaemonProcess* daemon = cluster_.find_latest_process(worker.client.get_host());
  if (daemon != nullptr && !daemon->is_running()) daemon = nullptr;
  if (daemon != nullptr && !daemon->get_loop().is_paused() && random_.draw_bool(context_.rates.eviction_probability)) {
    daemon->get_cache().evict_entry(draw_key(0));
  }
  if (daemon != nullptr) update_subscription(worker, *daemon);
  ++worker.pending_count;
  switch (const OperationKind kind = random_.draw_element(context_.config.operation_kinds)) {
    case OperationKind::kRead:
    case OperationKind::kLinearizableRead:
    case OperationKind::kMinVersionRead:
      return start_read(worker, kind);
    case OperationKind::kList:
      return start_list(worker, {.prefix = random_.draw_element({"", "a/", "b/1"}),
                                 .limit = random_.draw_element({1U, 3U, kMaxListLimit}),
                                 .timeout = draw_timeout()});
    case OperationKind::kIncrement:
      return counters_.start_increment(worker.client, [&worker] { --worker.pending_count; });
    case OperationKind::kSync:
      return worker.client.sync_writes(draw_timeout(),
                                       [&worker](const ListOutcome& /*outcome*/) { --worker.pending_count; });
    case OperationKind::kPolicyUpdate:
      return policies_.start_update(worker.client, [&worker] { --worker.pending_count; });
    default:
      return start_write(worker, kind);
  }
}

void Workload::update_subscription(Worker& worker, DaemonProcess& daemon) {
  const double probability = context_.config.subscription_change_probability;
  if (probability == 0) return;
  if (!worker.subscriber) {
    if (random_.draw_bool(0.3))
      worker.subscriber = Subscriber::subscribe(cluster_, daemon, random_.draw_element({"a/", "a", "b/", "b/1", "c"}));
  } else if (worker.subscriber->has_ended() && worker.subscriber->get_status() == Status::kOk) {
    worker.subscriber = worker.subscriber->resume_subscription(daemon);
  } else if (worker.subscriber->has_ended() || random_.draw_bool(probability)) {
    std::exchange(worker.subscriber, nullptr)->unsubscribe();
  }
}

void Workload::check_subscriptions() {
  for (const Worker& worker : workers_) {
    if (worker.subscriber) worker.subscriber->check_completeness();
  }
}

template <typename Outcome>
Client::Callback<Outcome> Workload::make_callback(Worker& worker, KeyIndex key, Duration timeout) {
  return [this, &worker, key, timeout, start_time = context_.get_time()](const Outcome& outcome) {
    --worker.pending_count;
    if (observer_ && timeout == kDefaultTimeout) observer_(worker.client.get_host(), key, start_time, outcome.status);
  };
}

void Workload::start_read(Worker& worker, OperationKind kind) {
  ClientRead request{
      .key = draw_key(0), .is_linearizable = kind == OperationKind::kLinearizableRead, .timeout = draw_timeout()};
  if (kind == OperationKind::kMinVersionRead) request.min_version = cluster_.checker.get_highest_version(request.key);
  request.bypasses_cache = random_.draw_bool(0.1);
  // A real worker also asks its daemon when the entry changes repeatedly while it reads.
  const auto read = random_.draw_bool(0.05) ? &Client::read_from_daemon : &Client::read_key;
  (worker.client.*read)(request, make_callback<ReadOutcome>(worker, request.key, request.timeout));
}

void Workload::start_write(Worker& worker, OperationKind kind) {
  ClientWrite request{.key = draw_key(kCounterKeyCount),
                      .value_size = random_.draw_integer(0, context_.config.max_value_size),
                      .timeout = draw_timeout()};
  if (kind == OperationKind::kPutWithTimeToLive)
    request.time_to_live = 1ms + random_.draw_skewed_duration(kMaxTimeToLive);
  if (kind == OperationKind::kPutIfAbsent) request.condition = WriteCondition::kIfAbsent;
  if (kind == OperationKind::kCompareAndSwap) {
    request.condition = WriteCondition::kIfVersion;
    request.expected_version = cluster_.checker.get_highest_version(request.key);
  }
  if (kind == OperationKind::kDelete || (kind == OperationKind::kCompareAndSwap && random_.draw_bool(0.2))) {
    request.value_size.reset();
  }
  if (const double probability = context_.config.durable_write_probability; probability > 0)
    request.is_durable = random_.draw_bool(probability);
  if (const Version version = cluster_.checker.get_highest_version(request.key);
      kind == OperationKind::kSetTimeToLive && cluster_.checker.can_change_time_to_live(request.key, version)) {
    request.keeps_value = true;
    request.condition = WriteCondition::kIfVersion;
    request.expected_version = version;
    if (random_.draw_bool(0.7)) request.time_to_live = 1ms + random_.draw_skewed_duration(kMaxTimeToLive);
    ++context_.coverage.ttl_changes;
  } else if (const double probability = context_.config.evictability_probability;
             probability > 0 && request.value_size && random_.draw_bool(probability)) {
    request.is_evictable = random_.draw_bool(0.7);
  }
  // A parent does not stop while a write of its child is pending.
  const bool is_storage_host = worker.client.get_host() < context_.config.max_host_count;
  if (context_.config.profile == Profile::kExcessCrashes && is_storage_host && request.timeout == kDefaultTimeout &&
      !std::exchange(worker.has_long_write, true)) {
    --worker.pending_count;
    request.timeout = kLongWriteTimeout;
    return worker.client.write_key(request,
                                   [&worker](const WriteOutcome& /*outcome*/) { worker.has_long_write = false; });
  }
  worker.client.write_key(request, make_callback<WriteOutcome>(worker, request.key, request.timeout));
}

void Workload::start_list(Worker& worker, const ListOperation& operation) {
  worker.client.list_keys(operation, [this, &worker, operation](const ListOutcome& outcome) {
    if (outcome.status != Status::kOk || !outcome.has_more) {
      --worker.pending_count;
      return;
    }
    ListOperation next_page = operation;
    next_page.start_after = outcome.keys.back().key;
    start_list(worker, next_page);
  });
}

// The last keys are drawn most often.
KeyIndex Workload::draw_key(KeyIndex first_key) {
  const KeyIndex last_key = context_.get_key_count() - 1;
  return random_.draw_integer(random_.draw_integer(first_key, last_key), last_key);
}

Duration Workload::draw_timeout() {
  return random_.draw_bool(0.1) ? 1ms + random_.draw_skewed_duration(1s) : kDefaultTimeout;
}

}  // namespace coblob::simulator
