#include "bench/worker.h"

#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "bench/reader.h"
#include "bench/writer.h"

namespace coblob::bench {
namespace {

constexpr Nanoseconds kPollInterval = 50 * kMillisecond;
constexpr Nanoseconds kConnectTimeout = 10 * kSecond;
// Only this many nodes are sampled every second, so that sampling does not load a large local cluster.
constexpr uint32_t kFrequentlySampledNodeCount = 32;
constexpr uint32_t kMinEpochSourceCount = 4;

void wait_until(const std::function<bool()>& condition) {
  while (!condition()) sleep_for(kPollInterval);
}

Client connect_client(const WorkerContext& context) {
  const Options& options = context.machine.get_options();
  const std::string& socket = options.sockets[context.node - context.machine.get_first_node()];
  Nanoseconds deadline = read_time() + kConnectTimeout;
  while (true) {
    Result<Client> client = Client::connect(socket, {.timeout = std::chrono::milliseconds(options.read_timeout_ms)});
    if (client) return *std::move(client);
    const Nanoseconds now = read_time();
    if (now < context.node_state.faulted_until) deadline = now + kConnectTimeout;
    if (now > deadline) throw std::runtime_error(client.get_message());
    sleep_for(kPollInterval);
  }
}

void publish_lease_duration(const WorkerContext& context) {
  const std::optional<DaemonSample> sample = sample_daemon(context.client, kConnectTimeout);
  if (!sample) throw std::runtime_error("the daemon does not report its status");
  context.machine.get_state().node_lease = sample->node_lease;
}

void check_node_role(const WorkerContext& context) {
  const Workload& workload = context.machine.get_workload();
  const std::optional<DaemonSample> sample = sample_daemon(context.client, kConnectTimeout);
  if (!sample || sample->is_cache_only == (context.node >= workload.storage_node_count)) return;
  throw std::runtime_error(
      fmt::format("node {} is {}, but the workload has nodes = {}; the cache_nodes must follow them", context.node,
                  sample->is_cache_only ? "cache-only" : "a storage node", workload.storage_node_count));
}

// The status with all shards is large, so only a few nodes provide it. Their samples are spread over the period.
void sample_epochs(const WorkerContext& context, Nanoseconds time) {
  const uint32_t node_count = std::min(context.machine.get_workload().storage_node_count, kFrequentlySampledNodeCount);
  const uint32_t stride = std::max(node_count / kMinEpochSourceCount, 1U);
  if (context.index_in_node != 0 || context.node >= node_count || context.node % stride != 0) return;
  const std::optional<uint64_t> epoch_sum = read_epoch_sum(context.client, kSecond);
  if (epoch_sum) push_record(context.node_state.epoch_samples, EpochSample{time, *epoch_sum});
}

void monitor_daemon(const WorkerContext& context) {
  const Machine& machine = context.machine;
  const Workload& workload = machine.get_workload();
  if (context.state.generation == 0) sample_epochs(context, -workload.warmup);
  const bool is_frequent = context.node < kFrequentlySampledNodeCount;
  const Nanoseconds period = std::min(is_frequent ? kSecond : 10 * kSecond, workload.duration / 4);
  const uint32_t stagger_count =
      is_frequent ? std::min(workload.node_count, kFrequentlySampledNodeCount) : workload.node_count;
  Nanoseconds due = machine.get_measurement_start() - period + period * context.node / stagger_count;
  for (; machine.get_state().phase == Phase::kRun; due += period) {
    while (read_time() < due && machine.get_state().phase == Phase::kRun)
      sleep_until(std::min(due, read_time() + kSecond / 2));
    if (read_time() > due + period) continue;
    std::optional<DaemonSample> sample = sample_daemon(context.client, kSecond);
    if (!sample) continue;
    sample->time = read_time() - machine.get_measurement_start();
    sample->is_node_healthy = due >= context.node_state.outage_until;
    push_record(context.node_state.daemon_samples, *sample);
    sample_epochs(context, sample->time);
  }
}

// The samples are aligned with the seconds of the measurement, so they include neither warm-up nor the read-back.
void monitor_read_waits(const WorkerContext& context) {
  const Machine& machine = context.machine;
  const Nanoseconds duration = machine.get_workload().duration;
  const Nanoseconds period =
      machine.get_options().sockets.size() <= kFrequentlySampledNodeCount ? kSecond : 10 * kSecond;
  ReadWaitSampler sampler;
  bool has_baseline = false;
  for (Nanoseconds offset = 0; offset < duration + period; offset += period) {
    const Nanoseconds end = std::min(offset, duration);
    if (end < duration && read_time() > machine.get_measurement_start() + end + period) continue;
    sleep_until(machine.get_measurement_start() + end);
    const Result<std::string> status = context.client.run_admin_command("status_summary", Duration(kSecond));
    if (!status) continue;
    ReadWaitSample sample = sampler.add_status(*status);
    if (!std::exchange(has_baseline, true)) continue;
    sample.second = (end - 1) / kSecond;
    push_record(context.node_state.read_wait_samples, sample);
  }
}

// One worker subscribes for its node. It reads no events.
std::vector<Subscription> subscribe_to_groups(const WorkerContext& context) {
  std::vector<Subscription> subscriptions;
  for (const GroupLayout& layout : context.machine.get_layouts()) {
    if (context.index_in_node != 0 || !layout.get_group().is_subscribed) continue;
    const std::string prefix = layout.get_prefix(context.node);
    Result<Subscription> subscription =
        context.client.subscribe(prefix, Duration(context.machine.get_options().load_timeout_seconds * kSecond));
    if (!subscription)
      throw std::runtime_error(fmt::format("cannot subscribe to {}: {}", prefix, subscription.get_message()));
    subscriptions.push_back(std::move(*subscription));
  }
  return subscriptions;
}

void run_phases(WorkerContext& context) {
  Reader reader(context);
  Writer writer(context);
  std::jthread monitor_thread;
  const auto run_phase = [&](Phase phase, const std::function<void()>& function) {
    if (context.state.completed_phase >= phase) return;
    wait_until([&] { return context.machine.get_state().phase >= phase; });
    context.run_or_exit([&] {
      function();
      if (context.history) context.history->flush_rows();
    });
    context.state.completed_phase = phase;
  };
  run_phase(Phase::kConnect, [&] {
    if (context.index == 0 && !context.machine.get_workload().faults.empty()) publish_lease_duration(context);
    if (context.index_in_node == 0) check_node_role(context);
    sample_epochs(context, kInfinitePast);
  });
  run_phase(Phase::kLoad, [&] { writer.load_blobs(); });
  run_phase(Phase::kPreload, [&] { reader.preload_cache(); });
  run_phase(Phase::kRun, [&] {
    const std::vector<Subscription> subscriptions = subscribe_to_groups(context);
    std::jthread read_wait_thread;
    if (context.index_in_node == 0) {
      read_wait_thread = std::jthread([&] { context.run_or_exit([&] { monitor_read_waits(context); }); });
      monitor_thread = std::jthread([&] { context.run_or_exit([&] { monitor_daemon(context); }); });
    }
    const std::jthread writer_thread([&] { context.run_or_exit([&] { writer.run_schedule(); }); });
    context.run_or_exit([&] { reader.run_schedule(); });
  });
  run_phase(Phase::kReadBack, [&] { reader.read_back_blobs(); });
  while (true) pause();
}

}  // namespace

void WorkerContext::run_or_exit(const std::function<void()>& function) const {
  try {
    function();
  } catch (const std::exception& error) {
    std::string_view(error.what()).copy(state.failure_message.data(), state.failure_message.size() - 1);
    _exit(EXIT_FAILURE);
  }
}

void run_worker_process(Machine& machine, uint32_t worker_index, uint32_t generation) {
  const uint32_t node = machine.get_node_of_worker(worker_index);
  WorkerContext context{machine,
                        worker_index,
                        node,
                        worker_index % machine.get_workload().workers_per_node,
                        machine.get_worker_state(worker_index),
                        machine.get_node_state(node)};
  context.run_or_exit([&] {
    wait_until([&] { return context.state.generation == generation; });
    const std::string& history_directory = machine.get_options().history_directory;
    if (!history_directory.empty()) {
      context.history = std::make_unique<HistoryFile>(machine, history_directory, worker_index, generation);
    }
    context.client = connect_client(context);
    run_phases(context);
  });
  _exit(EXIT_SUCCESS);
}

}  // namespace coblob::bench
