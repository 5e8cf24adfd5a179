#include "simulator/worker_pool.h"

#include <numeric>

namespace coblob::simulator {
namespace {

constexpr Duration kMaxReadLateness = 100ms;

}  // namespace

std::vector<double> get_zipf_probabilities(size_t count, double exponent) {
  std::vector<double> weights(count);
  for (size_t rank = 0; rank < count; ++rank) weights[rank] = std::pow(rank + 1, -exponent);
  const double sum = std::accumulate(weights.begin(), weights.end(), 0.0);
  for (double& weight : weights) weight /= sum;
  return weights;
}

void WorkerPool::start_schedules() {
  for (Worker& worker : workers_) worker.due_time = context_.get_time();
}

void WorkerPool::run_tick(const std::vector<Miss>& misses) {
  if (std::ranges::find(misses, &HostReads::no_lease_wait, &Miss::counter) != misses.end())
    totals_.unleased_time += kReadTickInterval;
  for (Worker& worker : workers_) advance_worker(worker, misses);
}

void WorkerPool::advance_worker(Worker& worker, const std::vector<Miss>& misses) {
  const TrueTime now = context_.get_time();
  const Duration skipped_time = std::max<Duration>(now - kMaxReadLateness - worker.due_time, 0s);
  totals_.skipped_time += skipped_time;
  worker.due_time += skipped_time;
  if (worker.counter != nullptr) return account_wait(worker);

  const double miss_rate = misses.empty() ? 0 : misses.back().cumulative_rate;
  const Duration served_time = std::min(now - worker.due_time, context_.random.draw_arrival_interval(miss_rate));
  totals_.served_time += served_time;
  worker.due_time += served_time;
  if (worker.due_time == now) return;

  const Miss& miss =
      *std::ranges::lower_bound(misses, context_.random.draw_fraction() * miss_rate, {}, &Miss::cumulative_rate);
  worker.counter = miss.counter;
  worker.last_accounting_time = now;
  start_read_(miss.key, [this, &worker](bool is_answered) {
    account_wait(worker);
    worker.counter = nullptr;
    if (!is_answered) ++totals_.failed_count;
  });
}

void WorkerPool::account_wait(Worker& worker) {
  totals_.*worker.counter += context_.get_time() - std::exchange(worker.last_accounting_time, context_.get_time());
}

}  // namespace coblob::simulator
