#include "bench/progress_printer.h"

#include <fmt/format.h>

namespace coblob::bench {
namespace {

constexpr size_t kMaxListedMachineCount = 8;
constexpr Nanoseconds kPrintInterval = 2 * kSecond;
constexpr int kMaxMeasurementLineCount = 30;

std::string describe_totals(const Progress& progress) {
  const ReadCounts& reads = progress.totals.reads;
  const WriteCounts& writes = progress.totals.writes;
  if (reads.scheduled + writes.scheduled == 0) return {};
  return fmt::format(
      ", {} reads ({:.2f}% within 1 us), {} writes ({} failed){}", reads.scheduled,
      100.0 * static_cast<double>(reads.fast) / static_cast<double>(std::max<uint64_t>(reads.scheduled, 1)),
      writes.scheduled, writes.errors,
      progress.violation_count > 0 ? fmt::format(", {} VIOLATIONS", progress.violation_count) : "");
}

}  // namespace

std::string describe_machines(const std::vector<uint32_t>& indices) {
  const size_t listed_count = std::min(indices.size(), kMaxListedMachineCount);
  return fmt::format("machine{} {}{}", indices.size() == 1 ? "" : "s",
                     fmt::join(std::span(indices).first(listed_count), ", "),
                     listed_count < indices.size() ? fmt::format(" and {} more", indices.size() - listed_count) : "");
}

std::string ProgressPrinter::describe_phase(Phase phase, const Progress& progress, Nanoseconds elapsed) const {
  uint64_t blob_count = 0;
  uint64_t copy_count = 0;
  for (const Group& group : workload_.groups) {
    blob_count += group.blob_count;
    if (group.preload_cache)
      copy_count += group.blob_count * group.reader_node_count.value_or(workload_.node_count) +
                    group.cache_node_blob_count * workload_.get_cache_node_count();
  }
  switch (phase) {
    case Phase::kJoin:
      return "Joining";
    case Phase::kConnect:
      return fmt::format("Connecting {} workers", workload_.node_count * workload_.workers_per_node);
    case Phase::kLoad:
      return fmt::format("Loading: {} of {} blobs", progress.processed_blob_count, blob_count);
    case Phase::kPreload:
      return fmt::format("Preloading caches: {} of {} copies", progress.processed_blob_count, copy_count);
    case Phase::kRun:
      if (elapsed < 0) return fmt::format("Warming up: {:.0f} s left", to_seconds(-elapsed));
      if (elapsed > workload_.duration) return "Waiting for unfinished writes and for full replication";
      return fmt::format("Measuring: {:.0f} of {:g} s{}", to_seconds(elapsed), to_seconds(workload_.duration),
                         describe_totals(progress));
    case Phase::kReadBack:
      return fmt::format("Reading back: {} blobs", progress.processed_blob_count);
    case Phase::kReport:
      break;
  }
  return "Checking the records";
}

void ProgressPrinter::print_progress(Phase phase, const Progress& progress, const std::string& pending_machines) {
  const Nanoseconds now = read_time();
  const Nanoseconds elapsed = now - measurement_start_;
  const bool is_on_schedule = phase == Phase::kRun && elapsed <= workload_.duration;
  const Nanoseconds interval =
      std::max(kPrintInterval, is_on_schedule ? workload_.duration / kMaxMeasurementLineCount : 0);
  const bool has_measurement_begun = print_time_ < measurement_start_ && elapsed >= 0;
  if (phase == printed_phase_ && !has_measurement_begun && now - print_time_ < interval) return;
  printed_phase_ = phase;
  print_time_ = now;
  fmt::print(stderr, "{}{}\n", describe_phase(phase, progress, elapsed),
             pending_machines.empty() || is_on_schedule ? "" : "; waiting for " + pending_machines);
}

}  // namespace coblob::bench
