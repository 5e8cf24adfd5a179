#include "bench/daemon_report.h"

namespace coblob::bench {
namespace {

using DaemonCounters = decltype(DaemonSample::counters);

// The increase of the counters between successive samples of one node.
struct CounterIncrease {
  Nanoseconds duration = 0;
  Nanoseconds cpu_time = 0;
  DaemonCounters counters;

  void add_interval(const DaemonSample& earlier, const DaemonSample& later) {
    const DaemonSample base = earlier.pid == later.pid ? earlier : DaemonSample();  // A restarted daemon counts from 0.
    duration += later.time - earlier.time;
    cpu_time += later.cpu_time - base.cpu_time;
    for (size_t index = 0; index < kDaemonCounterNames.size(); ++index) {
      counters[index] += later.counters[index] - base.counters[index];
    }
  }
};

// Ignores a sample if a later one covers the start of the measurement, because its window includes the loading.
std::optional<Nanoseconds> find_max_batch_duration(const std::vector<DaemonSample>& samples) {
  std::optional<Nanoseconds> maximum;
  for (auto sample = samples.begin(); sample != samples.end(); ++sample) {
    const auto next = sample + 1;
    if (next != samples.end() && next->pid == sample->pid && next->time <= kBatchDurationWindow) continue;
    maximum = std::max(maximum, sample->max_batch_duration);
  }
  return maximum;
}

// Rates cover the measurement; totals also cover the recovery after it.
Json describe_node(const std::vector<DaemonSample>& samples, Nanoseconds duration, CounterIncrease& totals) {
  CounterIncrease measured;
  for (size_t index = 1; index < samples.size(); ++index) {
    const DaemonSample& earlier = samples[index - 1];
    totals.add_interval(earlier, samples[index]);
    if (earlier.time >= 0 && samples[index].time <= duration) measured.add_interval(earlier, samples[index]);
  }
  const double seconds = to_seconds(std::max<Nanoseconds>(measured.duration, 1));
  Json node = {{"cpu_cores", to_seconds(measured.cpu_time) / seconds},
               {"peak_resident_bytes", std::ranges::max(samples, {}, &DaemonSample::resident_bytes).resident_bytes},
               {"peak_private_bytes", std::ranges::max(samples, {}, &DaemonSample::private_bytes).private_bytes}};
  for (size_t index = 0; index < kTrafficCounterCount; ++index) {
    node[std::string(kDaemonCounterNames[index]) + "_per_second"] =
        static_cast<double>(measured.counters[index]) / seconds;
  }
  if (const auto maximum = find_max_batch_duration(samples)) node["max_batch_duration_ms"] = to_milliseconds(*maximum);
  return node;
}

std::vector<DaemonSample> list_healthy_samples(const SamplesByNode& samples) {
  std::vector<DaemonSample> healthy_samples;
  for (const auto& [node, node_samples] : samples) {
    std::ranges::copy_if(node_samples, std::back_inserter(healthy_samples),
                         [](const DaemonSample& sample) { return sample.is_node_healthy && !sample.is_cache_only; });
  }
  std::ranges::sort(healthy_samples, {}, &DaemonSample::time);
  return healthy_samples;
}

// Returns the time from start to the end of the first under-replication that begins before limit: 0 if there is none,
// and null if it never ends. Later ones are not the fault's, but the balancer's moves to a node that has returned.
Json measure_recovery_seconds(const std::vector<DaemonSample>& samples, Nanoseconds start, Nanoseconds limit) {
  const auto is_complete = [](const DaemonSample& sample) {
    return sample.under_replicated_shard_count + sample.lost_shard_count == 0;
  };
  const auto first_incomplete =
      std::find_if_not(std::ranges::lower_bound(samples, start, {}, &DaemonSample::time), samples.end(), is_complete);
  if (first_incomplete == samples.end() || first_incomplete->time >= limit) return 0.0;
  const auto first_complete = std::find_if(first_incomplete, samples.end(), is_complete);
  return first_complete == samples.end() ? Json() : Json(to_seconds(first_complete->time - start));
}

Json describe_fault_parameters(const Fault& fault) {
  switch (fault.kind) {
    case FaultKind::kLimitBandwidth:
      return {{"mbit_per_second", fault.bandwidth_limit.mbit_per_second}, {"queue_ms", fault.bandwidth_limit.queue_ms}};
    case FaultKind::kPacketLoss:
      return {{"percent", fault.loss_percent}};
    case FaultKind::kSlowCpu:
      return {{"cores", fault.core_count}};
    case FaultKind::kDelay:
      return {{"delay_ms", fault.delay_ms}};
    default:
      return Json::object();
  }
}

}  // namespace

Json describe_daemons(const SamplesByNode& samples, Nanoseconds duration) {
  CounterIncrease totals;
  Json nodes = Json::array();
  for (const auto& [node, node_samples] : samples) {
    if (node_samples.empty()) continue;
    nodes.push_back({{"index", node}});
    nodes.back().update(describe_node(node_samples, duration, totals));
  }
  Json mean = Json::object();
  Json maximum = Json::object();
  for (const Json& node : nodes) {
    for (const auto& [name, value] : node.items()) {
      if (name == "index") continue;
      mean[name] = mean.value(name, 0.0) + value.get<double>() / static_cast<double>(nodes.size());
      maximum[name] = std::max(maximum.value(name, value), value);
    }
  }
  Json counters;
  for (size_t index = 0; index < kDaemonCounterNames.size(); ++index) {
    counters[std::string(kDaemonCounterNames[index])] = totals.counters[index];
  }
  return {{"daemons", {{"mean", mean}, {"max", maximum}, {"totals", counters}}}, {"nodes", nodes}};
}

Json describe_replication(const SamplesByNode& samples, const std::vector<FaultOutcome>& faults) {
  const std::vector<DaemonSample> healthy_samples = list_healthy_samples(samples);
  Json descriptions = Json::array();
  for (const FaultOutcome& outcome : faults) {
    const Fault& fault = outcome.fault;
    const Nanoseconds limit = fault.end + kSecond;  // A short fault can be detected after its end.
    descriptions.push_back(
        {{"kind", get_fault_kind_name(fault.kind)},
         {"nodes", fault.nodes},
         {"at_seconds", to_seconds(fault.start)},
         {"duration_seconds", to_seconds(fault.end - fault.start)},
         {"parameters", describe_fault_parameters(fault)},
         {"is_skipped", outcome.is_skipped},
         {"full_replication_after_seconds", measure_recovery_seconds(healthy_samples, fault.start, limit)}});
  }

  Maximum longest_interval;
  Nanoseconds interval_start = kInfiniteFuture;
  Nanoseconds last_incomplete_time = 0;
  for (const DaemonSample& sample : healthy_samples) {
    if (interval_start != kInfiniteFuture) longest_interval.add_sample(sample.time - interval_start);
    if (sample.under_replicated_shard_count > 0) last_incomplete_time = sample.time;
    interval_start = sample.under_replicated_shard_count > 0 ? std::min(interval_start, sample.time) : kInfiniteFuture;
  }
  const DaemonSample last = healthy_samples.empty() ? DaemonSample() : healthy_samples.back();
  return {{"replication",
           {{"longest_under_replication_seconds", to_seconds(longest_interval.value)},
            {"last_under_replication_at_seconds", to_seconds(last_incomplete_time)},
            {"under_replicated_shard_count", last.under_replicated_shard_count},
            {"lost_shard_count", last.lost_shard_count}}},
          {"faults", descriptions}};
}

Json describe_daemon_timeline(const SamplesByNode& samples, size_t second_count) {
  Json timeline = Json::array();
  for (size_t second = 0; second < second_count; ++second) {
    const Nanoseconds end = static_cast<Nanoseconds>(second + 1) * kSecond;
    DaemonSample total;
    for (const auto& [node, node_samples] : samples) {
      const auto next = std::ranges::lower_bound(node_samples, end, {}, &DaemonSample::time);
      if (next == node_samples.begin()) continue;
      const DaemonSample& latest = *std::prev(next);
      total.resident_bytes += latest.resident_bytes;
      total.private_bytes += latest.private_bytes;
      if (!latest.is_node_healthy || latest.time < end - kSecond) continue;
      total.under_replicated_shard_count =
          std::max(total.under_replicated_shard_count, latest.under_replicated_shard_count);
    }
    timeline.push_back({{"second", second},
                        {"resident_bytes", total.resident_bytes},
                        {"private_bytes", total.private_bytes},
                        {"under_replicated_shard_count", total.under_replicated_shard_count}});
  }
  return timeline;
}

}  // namespace coblob::bench
