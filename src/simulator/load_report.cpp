#include "simulator/load_report.h"

#include <algorithm>

namespace coblob::simulator {
namespace {

double get_worker_time_percentage(const HostReads& reads, Duration wait) {
  return 100 * to_seconds(wait) / to_seconds(std::max(reads.get_worker_time(), Duration(1)));
}

}  // namespace

Duration GroupWrites::get_latency_quantile(double quantile) const {
  if (latencies.empty()) return {};
  std::vector<Duration> sorted = latencies;
  std::ranges::sort(sorted);
  return sorted[static_cast<size_t>(quantile * static_cast<double>(sorted.size() - 1))];
}

void HostReads::add_reads(const HostReads& other) {
  served_time += other.served_time;
  skipped_time += other.skipped_time;
  no_lease_wait += other.no_lease_wait;
  dropped_copy_wait += other.dropped_copy_wait;
  new_key_wait += other.new_key_wait;
  unleased_time += other.unleased_time;
  failed_count += other.failed_count;
}

void LoadReport::add_report(const LoadReport& later) {
  for (const auto& [host, part] : later.reads) reads[host].add_reads(part);
  for (const auto& [name, part] : later.writes) {
    GroupWrites& group = writes[name];
    group.latencies.insert(group.latencies.end(), part.latencies.begin(), part.latencies.end());
    group.failed_count += part.failed_count;
    group.longest_stall = std::max(group.longest_stall, part.longest_stall);
  }
  record_change_count += later.record_change_count;
  owner_change_count += later.owner_change_count;
  replica_copy_count += later.replica_copy_count;
}

HostReads LoadReport::get_total_reads() const {
  HostReads total;
  for (const auto& [host, part] : reads) total.add_reads(part);
  return total;
}

double LoadReport::get_served_fraction() const {
  const HostReads total = get_total_reads();
  return to_seconds(total.served_time) / to_seconds(total.get_worker_time());
}

uint64_t LoadReport::get_failed_write_count() const {
  uint64_t count = 0;
  for (const auto& [name, group] : writes) count += group.failed_count;
  return count;
}

double LoadReport::get_failed_write_fraction() const {
  uint64_t count = 0;
  for (const auto& [name, group] : writes) count += group.failed_count + group.latencies.size();
  return static_cast<double>(get_failed_write_count()) / static_cast<double>(std::max<uint64_t>(count, 1));
}

Duration LoadReport::get_longest_write_stall() const {
  Duration stall{};
  for (const auto& [name, group] : writes) stall = std::max(stall, group.longest_stall);
  return stall;
}

std::string format_load_report(const LoadReport& report) {
  const HostReads total = report.get_total_reads();
  const auto to_percent = [&](Duration wait) { return get_worker_time_percentage(total, wait); };
  std::string text = fmt::format(
      "reads served {:.2f}%, failed reads {}, failed writes {} ({:.3f}%), longest write stall {} ms, record changes "
      "{}\n"
      "new owners {}, copied replicas {}\n"
      "worker time blocked: no lease {:.3f}%, dropped copy {:.3f}%, new key {:.3f}%\n",
      100 * report.get_served_fraction(), total.failed_count, report.get_failed_write_count(),
      100 * report.get_failed_write_fraction(), report.get_longest_write_stall() / 1ms, report.record_change_count,
      report.owner_change_count, report.replica_copy_count, to_percent(total.no_lease_wait),
      to_percent(total.dropped_copy_wait), to_percent(total.new_key_wait));

  std::vector<std::pair<Duration, HostIndex>> waits;
  for (const auto& [host, reads] : report.reads) {
    if (reads.get_cached_read_wait() > 0s) waits.emplace_back(reads.get_cached_read_wait(), host);
  }
  std::ranges::sort(waits, std::greater());
  text += fmt::format("cached reads waited on {} of {} nodes", waits.size(), report.reads.size());
  waits.resize(std::min<size_t>(waits.size(), 3));
  for (const auto& [wait, host] : waits) text += fmt::format(", h{} {:.2f} worker-seconds", host, to_seconds(wait));

  text += fmt::format("\n{:<14}{:>13}{:>8}{:>8}{:>8}{:>8}{:>10}\n", "writes", "acknowledged", "failed", "p50 ms",
                      "p90 ms", "p99 ms", "stall ms");
  for (const auto& [name, group] : report.writes) {
    text += fmt::format("{:<14}{:>13}{:>8}{:>8}{:>8}{:>8}{:>10}\n", name, group.latencies.size(), group.failed_count,
                        group.get_latency_quantile(0.5) / 1ms, group.get_latency_quantile(0.9) / 1ms,
                        group.get_latency_quantile(0.99) / 1ms, group.longest_stall / 1ms);
  }
  return text;
}

std::string format_load_summary(const LoadReport& report) {
  const HostReads total = report.get_total_reads();
  return fmt::format(
      "reads served {:.1f}%, blocked by cached keys {:.1f}% and new keys {:.1f}%, failed writes {:.2f}%, record "
      "changes {}, copied replicas {}\n",
      100 * report.get_served_fraction(), get_worker_time_percentage(total, total.get_cached_read_wait()),
      get_worker_time_percentage(total, total.new_key_wait), 100 * report.get_failed_write_fraction(),
      report.record_change_count, report.replica_copy_count);
}

std::set<HostIndex> find_late_hosts(const delay_trace::Trace& trace, Duration start, Duration duration) {
  std::set<HostIndex> hosts;
  for (HostIndex host = 0; host < trace.size(); ++host) {
    for (Duration second = start; second < start + duration; second += 1s) {
      Duration sum{};
      for (Duration time = second; time < second + 1s; time += delay_trace::kSlotDuration)
        sum += delay_trace::get_delay(trace[host], time);
      if (sum / (1s / delay_trace::kSlotDuration) > kLateHostDelay) hosts.insert(host);
    }
  }
  return hosts;
}

std::string format_cached_read_waits(const LoadReport& report, const std::set<HostIndex>& late_hosts) {
  HostReads late_reads;
  HostReads other_reads;
  for (const auto& [host, reads] : report.reads)
    (late_hosts.contains(host) ? late_reads : other_reads).add_reads(reads);
  const auto get_percentage = [](const HostReads& reads) {
    return get_worker_time_percentage(reads, reads.get_cached_read_wait());
  };
  return fmt::format(
      "worker time waiting for cached keys: {:.3f}% on all nodes, {:.3f}% on {} late nodes, {:.3f}% on the others\n",
      get_percentage(report.get_total_reads()), get_percentage(late_reads), late_hosts.size(),
      get_percentage(other_reads));
}

std::string format_write_floors(const delay_trace::WriteFloors& floors) {
  const auto format_row = [](std::string_view name, const GroupWrites& writes) {
    return fmt::format("{:<35}{:>8}{:>8}{:>8}\n", name, writes.get_latency_quantile(0.5) / 1ms,
                       writes.get_latency_quantile(0.9) / 1ms, writes.get_latency_quantile(0.99) / 1ms);
  };
  return format_row("floor: a round trip to all nodes", {floors.direct}) +
         format_row("floor: grid of the fan-out probe", {floors.grid});
}

}  // namespace coblob::simulator
