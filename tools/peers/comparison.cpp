#include "peers/comparison.h"

#include <fmt/format.h>

#include <future>
#include <latch>

namespace coblob::peers {
namespace {

constexpr std::string_view kRowFormat = "{:<54} {:>11} {:>11} {:<18} {:<22} {}\n";

struct Figure {
  double number;
  std::string_view label;
  bool is_time = false;
};

Figure compute_figure(const Run& run, Metric metric) {
  const auto count = static_cast<double>(run.operation_count);
  switch (metric) {
    case Metric::kMeanTime:
      return {run.thread_seconds * bench::kSecond / count, "loop mean", true};
    case Metric::kMedianLatency:
      return {static_cast<double>(run.latency.get_quantile(0.5)), "p50", true};
    case Metric::kP99Latency:
      return {static_cast<double>(run.latency.get_quantile(0.99)), "p99", true};
    case Metric::kFastPercentage:
      return {100 * run.fast_count / count, "% within 1 us"};
    case Metric::kRate:
      return {count * run.thread_count / run.thread_seconds, "per second"};
    case Metric::kRatePerThread:
      return {count / run.thread_seconds, "per worker-second"};
    case Metric::kRatePerCore:
      break;
  }
  return {count / run.server_cpu_seconds, "per server CPU-second"};
}

std::string format_median(const Series& series, Metric metric) {
  std::vector<Figure> figures;
  for (const Run& run : series.runs) figures.push_back(compute_figure(run, metric));
  std::ranges::sort(figures, {}, &Figure::number);
  const auto [number, label, is_time] = figures[figures.size() / 2];
  if (!is_time) return fmt::format("{:.{}f}", number, metric == Metric::kFastPercentage ? 2 : 0);
  if (number >= bench::kMillisecond) return fmt::format("{:.1f} ms", number / bench::kMillisecond);
  if (number >= 10 * bench::kMicrosecond) return fmt::format("{:.1f} us", number / bench::kMicrosecond);
  return fmt::format("{:.0f} ns", number);
}

}  // namespace

Run run_on_threads(uint32_t thread_count, const std::function<Run(uint32_t)>& measure) {
  std::latch start_latch(thread_count);
  std::vector<std::future<Run>> results;
  for (uint32_t index = 0; index < thread_count; ++index) {
    results.push_back(std::async(std::launch::async, [&, index] {
      start_latch.arrive_and_wait();
      return measure(index);
    }));
  }
  Run total{.thread_count = 0};
  for (auto& result : results) bench::merge_statistics(total, result.get());
  return total;
}

void run_alternately(const Options& options, std::initializer_list<Series*> all_series) {
  for (Series* series : all_series) series->measure();
  for (int index = 0; index < options.repeat_count; ++index) {
    for (Series* series : all_series) series->runs.push_back(series->measure());
  }
}

void print_table_header() { fmt::print(kRowFormat, "Measure", "coblob", "Reference", "", "Speedup (range)", "Target"); }

void print_comparison(const std::string& title, Metric metric, const Series& subject, const Series& reference,
                      double target_speedup) {
  std::vector<double> speedups;
  for (size_t index = 0; index < subject.runs.size(); ++index) {
    const Figure figure = compute_figure(subject.runs[index], metric);
    const double reference_number = compute_figure(reference.runs[index], metric).number;
    const double ratio = figure.number == reference_number ? 1 : figure.number / reference_number;
    speedups.push_back(figure.is_time ? 1 / ratio : ratio);
  }
  std::ranges::sort(speedups);
  const double speedup = speedups[(speedups.size() - 1) / 2];
  fmt::print(kRowFormat, fmt::format("{}, {}", title, compute_figure(subject.runs[0], metric).label),
             format_median(subject, metric), format_median(reference, metric), reference.name,
             fmt::format("{:.2f} ({:.2f}-{:.2f})", speedup, speedups.front(), speedups.back()),
             target_speedup == 0
                 ? ""
                 : fmt::format("{:.2f} {}", target_speedup, speedup >= target_speedup ? "met" : "MISSED"));
  std::fflush(stdout);
}

}  // namespace coblob::peers
