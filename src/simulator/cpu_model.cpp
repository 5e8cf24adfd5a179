#include "simulator/cpu_model.h"

#include <algorithm>

namespace coblob::simulator {
namespace {

// 0.48 cores for the 11,300 messages per second of the reference load. With that, the twentieth of the recorded
// machines that lose over 52% of their CPU time cannot carry their share, as in the fan-out probe beside the recording.
constexpr double kSecondsPerMessage = 42e-6;
constexpr double kMinAvailableCores = 0.01;
// The append windows keep a longer backlog at the owners.
constexpr Duration kMaxHeavyQueueTime = 300ms;

}  // namespace

CpuModel::CpuModel(Context& context, delay_trace::StealTrace steal_trace)
    : context_(context),
      steal_trace_(std::move(steal_trace)),
      queues_(context.config.max_host_count, {.update_time = start_time_}) {}

double CpuModel::get_stolen_fraction(HostIndex host, TrueTime time) const {
  if (steal_trace_.empty() || time < start_time_) return 0;
  return delay_trace::get_stolen_fraction(steal_trace_[host % steal_trace_.size()], time - start_time_);
}

double CpuModel::get_available_cores(HostIndex host) const {
  return std::max(1 - get_stolen_fraction(host, context_.get_time()), kMinAvailableCores);
}

CpuModel::Queue& CpuModel::update_queue(HostIndex host) {
  Queue& queue = queues_[host];
  const double cores = get_available_cores(host);
  const double elapsed = to_seconds(context_.get_time() - std::exchange(queue.update_time, context_.get_time()));
  const auto advance_work = [&](double& work_seconds, double messages_per_second, double max_work_seconds) {
    work_seconds =
        std::clamp(work_seconds + (messages_per_second * kSecondsPerMessage - cores) * elapsed, 0.0, max_work_seconds);
  };
  // The operations that would wait for longer than their timeout add no further work.
  advance_work(queue.light_work_seconds, queue.background_rates.light, to_seconds(kDefaultTimeout) * cores);
  advance_work(queue.total_work_seconds, queue.background_rates.light + queue.background_rates.heavy,
               queue.light_work_seconds + to_seconds(kMaxHeavyQueueTime) * cores);
  return queue;
}

void CpuModel::set_background_rates(HostIndex host, MessageRates rates) { update_queue(host).background_rates = rates; }

Duration CpuModel::get_queue_delay(HostIndex host, bool is_heavy) {
  const Queue& queue = update_queue(host);
  // In one turn, the thread receives and answers a message from each peer.
  const double turn_seconds = 2 * kSecondsPerMessage * context_.config.initial_host_count;
  const double work_seconds =
      is_heavy ? queue.total_work_seconds : std::min(queue.total_work_seconds, queue.light_work_seconds + turn_seconds);
  return get_elapsed_time(host, Duration(static_cast<int64_t>(work_seconds * 1e9)));
}

Duration CpuModel::add_message(HostIndex host, bool is_heavy) {
  const Duration delay = get_queue_delay(host, is_heavy);
  ++queues_[host].message_count;
  queues_[host].total_work_seconds += kSecondsPerMessage;
  if (!is_heavy) queues_[host].light_work_seconds += kSecondsPerMessage;
  return delay;
}

double CpuModel::take_heavy_supply(HostIndex host, Duration elapsed) {
  Queue& queue = queues_[host];
  const double simulated_rate = static_cast<double>(std::exchange(queue.message_count, 0)) / to_seconds(elapsed);
  const double free_rate =
      get_available_cores(host) / kSecondsPerMessage - queue.background_rates.light - simulated_rate;
  return free_rate / std::max(queue.background_rates.heavy, 1.0);
}

Duration CpuModel::get_elapsed_time(HostIndex host, Duration cpu_time) const {
  return std::chrono::duration_cast<Duration>(cpu_time / get_available_cores(host));
}

}  // namespace coblob::simulator
