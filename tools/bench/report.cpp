#include "bench/report.h"

#include "bench/daemon_report.h"
#include "bench/node_report.h"

namespace coblob::bench {
namespace {

// A machine whose heartbeats stop for longer was paused or partitioned.
constexpr Nanoseconds kMaxHealthyHeartbeatGap = 3 * kSecond;

double divide_counts(uint64_t numerator, uint64_t denominator) {
  return denominator == 0 ? 0 : static_cast<double>(numerator) / static_cast<double>(denominator);
}

Json describe_statuses(const Counters<kStatusCount>& counts) {
  Json statuses = Json::object();
  for (size_t index = 0; index < kStatusCount; ++index) {
    if (counts[index] > 0) statuses[get_status_name(static_cast<Status>(index))] = counts[index];
  }
  return statuses;
}

Json describe_operations(uint64_t scheduled_count, uint64_t achieved_count, const Histogram& latency,
                         Nanoseconds duration) {
  const uint64_t count = latency.buckets.get_total();
  return {{"scheduled_count", scheduled_count},
          {"count", count},
          {"offered_per_second", static_cast<double>(scheduled_count) / to_seconds(duration)},
          {"achieved_per_second", static_cast<double>(achieved_count) / to_seconds(duration)},
          {"mean_ns", std::llround(divide_counts(latency.sum, count))},
          {"p50_ns", latency.get_quantile(0.5)},
          {"p99_ns", latency.get_quantile(0.99)},
          {"p999_ns", latency.get_quantile(0.999)},
          {"max_ns", latency.maximum.value}};
}

Json describe_read_counts(const ReadCounts& counts) {
  const uint64_t answered_count = counts.get_answered_count();
  return {{"scheduled_count", counts.scheduled},
          {"count", answered_count},
          {"fraction_within_1us", divide_counts(counts.fast, counts.scheduled)},
          {"hit_ratio", divide_counts(counts.hits, answered_count + counts.refused)},
          {"overwrite_miss_count", counts.overwrite_misses},
          {"error_count", counts.refused},
          {"skipped_count", counts.skipped}};
}

Json describe_write_counts(const WriteCounts& counts) {
  return {{"scheduled_count", counts.scheduled},
          {"count", counts.scheduled - counts.errors},
          {"error_count", counts.errors},
          {"longest_stall_ms", to_milliseconds(counts.stall.value)}};
}

Json describe_reads(const ReadStatistics& statistics, Nanoseconds duration) {
  const ReadCounts counts = get_all_node_counts(statistics);
  Json reads =
      describe_operations(counts.scheduled, statistics.latency.buckets.get_total(), statistics.latency, duration);
  reads.update(describe_read_counts(counts));
  Counters<kStatusCount> errors = statistics.statuses;
  reads["not_found_count"] = std::exchange(errors[Status::kNotFound], 0);
  reads["errors_by_status"] = describe_statuses(errors);
  return reads;
}

Json describe_writes(const WriteStatistics& statistics, Nanoseconds duration) {
  const WriteCounts counts = get_all_node_counts(statistics);
  Json writes = describe_operations(counts.scheduled, statistics.achieved_count, statistics.latency, duration);
  writes.update(describe_write_counts(counts));
  writes["skipped_count"] = statistics.skipped_count;
  writes["errors_by_status"] = describe_statuses(statistics.error_statuses);
  return writes;
}

Json describe_healthy_nodes(const GroupStatistics& group) {
  return {{"reads", describe_read_counts(group.reads.on_healthy_nodes)},
          {"writes", describe_write_counts(group.writes.on_healthy_nodes)},
          {"deletes", describe_write_counts(group.deletes.on_healthy_nodes)}};
}

Json describe_group(const GroupStatistics& group, Nanoseconds duration) {
  const Nanoseconds stall =
      std::max(group.writes.on_healthy_nodes.stall.value, group.deletes.on_healthy_nodes.stall.value);
  return {{"longest_write_stall_ms", to_milliseconds(stall)},
          {"reads", describe_reads(group.reads, duration)},
          {"writes", describe_writes(group.writes, duration)},
          {"deletes", describe_writes(group.deletes, duration)},
          {"healthy_nodes", describe_healthy_nodes(group)},
          {"checks",
           {{"read_back_count", group.reads.read_back_count},
            {"held_view_count", group.reads.held_view_check_count},
            {"cut_off_read_count", group.reads.cut_off_check_count},
            {"notified_read_count", group.reads.notified_check_count}}}};
}

Json describe_interval(const IntervalStatistics& statistics) {
  Json interval = {{"reads", describe_read_counts(statistics.reads)},
                   {"writes", describe_write_counts(statistics.writes)}};
  interval["reads"]["offered_count"] = statistics.offered_read_count;
  interval["writes"]["offered_count"] = statistics.offered_write_count;
  interval["writes"]["acknowledged_count"] = statistics.acknowledged_write_count;
  return interval;
}

Json describe_group_second(const SecondStatistics& statistics) {
  IntervalStatistics on_all_nodes = get_all_node_counts(statistics);
  on_all_nodes.writes.stall = statistics.on_healthy_nodes.writes.stall;
  Json second = describe_interval(on_all_nodes);
  second["healthy_nodes"] = describe_interval(statistics.on_healthy_nodes);
  return second;
}

Json describe_second(const Workload& workload, const std::vector<SecondStatistics>& groups) {
  SecondStatistics total;
  for (const SecondStatistics& group : groups) merge_statistics(total, group);
  Json second = describe_group_second(total);
  for (size_t index = 0; index < groups.size(); ++index) {
    second["groups"][workload.groups.at(index).name] = describe_group_second(groups[index]);
  }
  return second;
}

Json describe_record_changes(const Workload& workload, std::span<const EpochSample> samples) {
  return {{"loading", count_record_changes(samples, kInfinitePast, -workload.warmup)},
          {"warmup", count_record_changes(samples, -workload.warmup, 0)},
          {"measurement", count_record_changes(samples, 0, workload.duration)},
          {"afterwards", count_record_changes(samples, workload.duration, kInfiniteFuture)}};
}

Json describe_overrides(const Options& options) {
  Json trace;
  if (const auto& [source, start_slot, row_indices] = options.trace; !source.empty()) {
    trace = {{"source", source}, {"start_slot", start_slot}, {"rows", row_indices}};
  }
  return {{"workload", options.workload_overrides},
          {"daemon", options.daemon_overrides},
          {"delay_trace", trace},
          {"tls", options.use_tls},
          {"key_handles", options.use_key_handles},
          {"verify_all_bytes", options.verify_all_bytes},
          {"history", !options.history_directory.empty()},
          {"read_timeout_ms", options.read_timeout_ms}};
}

Json describe_violations(const Violations& violations) {
  Json counts = Json::object();
  for (size_t index = 0; index < kViolationKindNames.size(); ++index) {
    if (violations.counts[index] > 0) counts[std::string(kViolationKindNames[index])] = violations.counts[index];
  }
  return {{"violation_count", violations.counts.get_total()},
          {"violations_by_kind", counts},
          {"violation_examples", violations.examples}};
}

GroupStatistics merge_groups(const RunStatistics& statistics) {
  GroupStatistics total;
  for (const GroupStatistics& group : statistics.groups) merge_statistics(total, group);
  return total;
}

Json describe_machine(const MachineOutcome& machine, size_t index, bool is_healthy) {
  Json description = {{"index", index},
                      {"is_lost", !machine.result},
                      {"is_healthy", is_healthy},
                      {"longest_heartbeat_gap_ms", to_milliseconds(machine.longest_heartbeat_gap)}};
  for (const auto& [name, time] : machine.phase_times) {
    description["phases"][name] = {{"start_unix_seconds", time.start_unix_seconds},
                                   {"seconds", to_seconds(time.duration)}};
  }
  if (!machine.result) {
    description["loss_reason"] = machine.loss_reason;
    return description;
  }
  description["clock_error_ms"] = to_milliseconds(machine.result->max_clock_error);
  description["incomplete_peer_count"] = machine.result->incomplete_peer_count;
  description.update(describe_healthy_nodes(merge_groups(machine.result->statistics)));
  return description;
}

void mark_nodes_faulted(MachineResult& result) {
  const auto move_counts = [](auto& statistics) {
    merge_statistics(statistics.on_faulted_nodes, std::exchange(statistics.on_healthy_nodes, {}));
  };
  for (GroupStatistics& group : result.statistics.groups) {
    move_counts(group.reads);
    move_counts(group.writes);
    move_counts(group.deletes);
  }
  for (std::vector<SecondStatistics>& second : result.statistics.seconds) std::ranges::for_each(second, move_counts);
  for (std::vector<DaemonSample>& samples : result.samples_by_node) {
    for (DaemonSample& sample : samples) sample.is_node_healthy = false;
  }
}

}  // namespace

Json build_report(const Workload& workload, const Options& options, std::vector<MachineOutcome> machines,
                  const std::vector<FaultOutcome>& faults) {
  RunStatistics statistics{.groups = std::vector<GroupStatistics>(workload.groups.size())};
  SamplesByNode samples;
  std::vector<EpochSample> epoch_samples;
  Json machine_descriptions = Json::array();
  for (MachineOutcome& machine : machines) {
    const bool is_healthy = machine.result && machine.longest_heartbeat_gap <= kMaxHealthyHeartbeatGap &&
                            std::ranges::count(options.faulted_machines, machine_descriptions.size()) == 0;
    machine_descriptions.push_back(describe_machine(machine, machine_descriptions.size(), is_healthy));
    if (!machine.result) continue;
    if (!is_healthy) mark_nodes_faulted(*machine.result);
    merge_statistics(statistics, machine.result->statistics);
    std::ranges::copy(machine.result->epoch_samples, std::back_inserter(epoch_samples));
    uint32_t node = machine.result->first_node;
    for (auto& node_samples : machine.result->samples_by_node) samples[node++] = std::move(node_samples);
  }

  Json report = {{"name", workload.name},
                 {"node_count", workload.node_count},
                 {"cache_node_count", workload.get_cache_node_count()},
                 {"workers_per_node", workload.workers_per_node},
                 {"duration_seconds", to_seconds(workload.duration)},
                 {"seed", static_cast<int64_t>(workload.seed)},
                 {"overrides", describe_overrides(options)}};
  report.update(describe_violations(statistics.violations));
  report.update(describe_group(merge_groups(statistics), workload.duration));
  for (size_t index = 0; index < workload.groups.size(); ++index) {
    report["groups"][workload.groups[index].name] = describe_group(statistics.groups[index], workload.duration);
  }
  report.update(describe_replication(samples, faults));
  report["record_changes"] = describe_record_changes(workload, epoch_samples);
  report["reads_by_role"] = describe_reads_by_role(workload, machines);
  report["read_waits"] = describe_read_waits(workload, machines);
  report.update(describe_daemons(samples, workload.duration));
  report["machines"] = std::move(machine_descriptions);

  Json timeline = describe_daemon_timeline(samples, statistics.seconds.size());
  for (size_t second = 0; second < statistics.seconds.size(); ++second) {
    const Nanoseconds start = static_cast<Nanoseconds>(second) * kSecond;
    timeline[second]["record_change_count"] = count_record_changes(epoch_samples, start, start + kSecond);
    timeline[second].update(describe_second(workload, statistics.seconds[second]));
  }
  report["timeline"] = std::move(timeline);
  report["node_timelines"] = describe_node_timelines(workload, machines);
  return report;
}

}  // namespace coblob::bench
