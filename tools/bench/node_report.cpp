#include "bench/node_report.h"

namespace coblob::bench {
namespace {

Json describe_node_timeline(const Workload& workload, const NodeStatistics& node) {
  Json timeline = Json::object();
  for (const NodeSecond& second : node.seconds) {
    OperationCounts total;
    for (size_t index = 0; index < second.groups.size(); ++index) {
      merge_statistics(total, second.groups[index]);
      timeline["overwrite_miss_counts"][workload.groups.at(index).name].push_back(
          second.groups[index].reads.overwrite_misses);
    }
    timeline["scheduled_read_counts"].push_back(total.reads.scheduled);
    timeline["answered_read_counts"].push_back(total.reads.get_answered_count());
    timeline["scheduled_write_counts"].push_back(total.writes.scheduled);
    timeline["failed_write_counts"].push_back(total.writes.errors);
    for (size_t index = 0; index < kReadWaitCauseNames.size(); ++index) {
      timeline["read_wait_seconds"][kReadWaitCauseNames[index]].push_back(to_seconds(second.read_waits[index]));
    }
  }
  return timeline;
}

}  // namespace

Json describe_read_waits(const Workload& workload, const std::vector<MachineOutcome>& machines) {
  CauseWaits cause_waits;
  std::map<std::string, Nanoseconds> owner_waits;
  double worker_seconds = 0;
  for (const MachineOutcome& machine : machines) {
    if (!machine.result) continue;
    for (const auto& [name, wait] : machine.result->owner_waits) owner_waits[name] += wait;
    for (const NodeStatistics& node : machine.result->nodes) {
      worker_seconds += workload.workers_per_node * to_seconds(workload.duration);
      for (const NodeSecond& second : node.seconds) cause_waits += second.read_waits;
    }
  }
  Json causes;
  for (size_t index = 0; index < kReadWaitCauseNames.size(); ++index) {
    const double seconds = to_seconds(cause_waits[index]);
    causes[kReadWaitCauseNames[index]] = {{"seconds", seconds},
                                          {"worker_time_fraction", seconds > 0 ? seconds / worker_seconds : 0}};
  }
  std::multimap<Nanoseconds, std::string, std::greater<>> ranking;
  for (const auto& [name, wait] : owner_waits) ranking.emplace(wait, name);
  Json owners = Json::array();
  for (const auto& [wait, name] : ranking) owners.push_back({{"name", name}, {"seconds", to_seconds(wait)}});
  return {{"by_cause", causes}, {"by_owner", owners}};
}

Json describe_reads_by_role(const Workload& workload, const std::vector<MachineOutcome>& machines) {
  std::map<std::string, OperationCounts> totals;
  for (const MachineOutcome& machine : machines) {
    if (!machine.result) continue;
    uint32_t node_index = machine.result->first_node;
    for (const NodeStatistics& node : machine.result->nodes) {
      OperationCounts& total = totals[node_index++ < workload.storage_node_count ? "storage" : "cache"];
      for (const NodeSecond& second : node.seconds) {
        for (const OperationCounts& counts : second.groups) merge_statistics(total, counts);
      }
    }
  }
  Json roles = Json::object();
  for (const auto& [role, total] : totals) {
    const auto divide_count = [&reads = total.reads](uint64_t count) {
      return static_cast<double>(count) / static_cast<double>(std::max<uint64_t>(reads.scheduled, 1));
    };
    roles[role] = {{"scheduled_count", total.reads.scheduled},
                   {"fraction_answered", divide_count(total.reads.get_answered_count())},
                   {"fraction_hit", divide_count(total.reads.hits)},
                   {"fraction_within_1us", divide_count(total.reads.fast)}};
  }
  return roles;
}

Json describe_node_timelines(const Workload& workload, const std::vector<MachineOutcome>& machines) {
  Json timelines = Json::array();
  for (size_t machine_index = 0; machine_index < machines.size(); ++machine_index) {
    const std::optional<MachineResult>& result = machines[machine_index].result;
    if (!result) continue;
    uint32_t node_index = result->first_node;
    for (const NodeStatistics& node : result->nodes) {
      timelines.push_back({{"index", node_index++}, {"machine_index", machine_index}});
      timelines.back().update(describe_node_timeline(workload, node));
    }
  }
  return timelines;
}

}  // namespace coblob::bench
