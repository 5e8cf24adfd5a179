#pragma once

#include <array>
#include <filesystem>
#include <optional>

#include "base/types.h"

namespace coblob {

// Measures the share of the time in which one thread could not run: the stolen CPU time of the machine, and the time
// that the thread waited in a run queue, which includes the throttling of its cgroup. On shared cores that wait differs
// widely between equal threads from one second to the next, so only its minimum over several intervals counts.
class CpuLossMeter {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(500);

  // root contains proc/.
  explicit CpuLossMeter(std::filesystem::path root = "/") : root_(std::move(root)) {}

  // Returns a fraction from 0 to 1 for the last complete kInterval. Call it only on the measured thread.
  double measure_loss(Time now);

 private:
  struct Sample {
    Time time;
    double stolen_ticks = 0;
    double total_ticks = 0;
    double queue_nanoseconds = 0;
  };

  std::optional<Sample> read_sample(Time now) const;

  std::filesystem::path root_;
  Time next_sample_time_ = kDistantPast;
  std::optional<Sample> last_sample_;
  std::array<double, 10> queued_fractions_{};  // Of the last intervals, the newest last.
  double loss_ = 0;
};

}  // namespace coblob
