#pragma once

#include "bench/messages.h"

namespace coblob::bench {

// Returns text such as "machines 3, 7" with a bounded length.
std::string describe_machines(const std::vector<uint32_t>& indices);

// Prints a line to standard error when the phase changes, and every few seconds within a phase.
class ProgressPrinter {
 public:
  explicit ProgressPrinter(const Workload& workload) : workload_(workload) {}

  void set_warmup_start(Nanoseconds time) { measurement_start_ = time + workload_.warmup; }
  void print_progress(Phase phase, const Progress& progress, const std::string& pending_machines);

 private:
  std::string describe_phase(Phase phase, const Progress& progress, Nanoseconds elapsed) const;

  const Workload& workload_;
  Nanoseconds measurement_start_ = 0;
  Phase printed_phase_ = Phase::kJoin;
  Nanoseconds print_time_ = read_time();
};

}  // namespace coblob::bench
