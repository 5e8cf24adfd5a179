#include "platform/cpu_loss_meter.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <numeric>
#include <string>
#include <utility>

namespace coblob {

std::optional<CpuLossMeter::Sample> CpuLossMeter::read_sample(Time now) const {
  // The first line has the ticks of all CPUs: user, nice, system, idle, iowait, irq, softirq and steal.
  std::ifstream machine(root_ / "proc/stat");
  std::string label;
  std::array<double, 8> ticks{};
  machine >> label;
  for (double& value : ticks) machine >> value;
  std::ifstream thread(root_ / "proc/thread-self/schedstat");
  double run_nanoseconds = 0;
  double queue_nanoseconds = 0;
  thread >> run_nanoseconds >> queue_nanoseconds;
  if (!machine || !thread) return std::nullopt;
  return Sample{now, ticks.back(), std::accumulate(ticks.begin(), ticks.end(), 0.0), queue_nanoseconds};
}

double CpuLossMeter::measure_loss(Time now) {
  if (now < next_sample_time_) return loss_;
  next_sample_time_ = now + kInterval;
  const std::optional<Sample> start = std::exchange(last_sample_, read_sample(now));
  if (!start || !last_sample_) return loss_ = 0;
  const Sample& end = *last_sample_;
  const double stolen_fraction =
      (end.stolen_ticks - start->stolen_ticks) / std::max(end.total_ticks - start->total_ticks, 1.0);
  std::shift_left(queued_fractions_.begin(), queued_fractions_.end(), 1);
  queued_fractions_.back() =
      (end.queue_nanoseconds - start->queue_nanoseconds) / static_cast<double>((end.time - start->time).count());
  const double queued_fraction = std::ranges::min(queued_fractions_);
  return loss_ = 1 - (1 - std::clamp(stolen_fraction, 0.0, 1.0)) * (1 - std::clamp(queued_fraction, 0.0, 1.0));
}

}  // namespace coblob
