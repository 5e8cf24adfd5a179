// Timing of operations, and the table of results.
#pragma once

#include <functional>

#include "bench/statistics.h"
#include "peers/benchmarks.h"

namespace coblob::peers {

struct Run {
  uint64_t operation_count = 0;
  double thread_seconds = 0;  // Summed over the threads.
  uint32_t thread_count = 1;
  double server_cpu_seconds = 0;
  uint64_t fast_count = 0;  // Operations within 1 us.
  bench::Histogram latency;
};

// Calls operation(index) for the given time or max_count times. Each latency includes one reading of the clock.
// prepare() runs before each operation and is not part of its latency.
Run time_operations(double seconds, const auto& operation, const auto& prepare, uint64_t max_count = UINT64_MAX) {
  Run run;
  const bench::Nanoseconds first_time = bench::read_time();
  for (; run.thread_seconds < seconds && run.operation_count < max_count; ++run.operation_count) {
    prepare();
    const bench::Nanoseconds start_time = bench::read_time();
    operation(run.operation_count);
    const bench::Nanoseconds end_time = bench::read_time();
    run.latency.add_sample(end_time - start_time);
    run.fast_count += end_time - start_time <= bench::kFastReadLimit;
    run.thread_seconds = bench::to_seconds(end_time - first_time);
  }
  return run;
}

Run time_operations(double seconds, const auto& operation) {
  return time_operations(seconds, operation, [] {});
}

// Like time_operations, but without a clock reading between operations. The result has no latencies.
Run count_operations(double seconds, const auto& operation) {
  constexpr uint64_t kBatchSize = 1024;
  const Run batches = time_operations(seconds, [&](uint64_t batch_index) {
    for (uint64_t index = 0; index < kBatchSize; ++index) operation(batch_index * kBatchSize + index);
  });
  return {batches.operation_count * kBatchSize, batches.thread_seconds};
}

// Calls measure(thread_index) on each of thread_count threads at once, and merges the results.
Run run_on_threads(uint32_t thread_count, const std::function<Run(uint32_t)>& measure);

struct Series {
  std::string name;
  std::function<Run()> measure;
  std::vector<Run> runs;
};

// Measures each in turn: once as a warm-up, then repeat_count times.
void run_alternately(const Options& options, std::initializer_list<Series*> all_series);

enum class Metric : uint8_t {
  kMeanTime,
  kMedianLatency,
  kP99Latency,
  kFastPercentage,
  kRate,
  kRatePerThread,
  kRatePerCore
};

void print_table_header();
// Prints the medians of metric, and the median and range of the per-run speedup of subject over reference, which is
// above 1 if subject is better. A target_speedup of 0 means that the row has no target.
void print_comparison(const std::string& title, Metric metric, const Series& subject, const Series& reference,
                      double target_speedup = 0);

}  // namespace coblob::peers
