#include "bench/collector.h"

#include "bench/value_pattern.h"

namespace coblob::bench {
namespace {

IntervalStatistics& select_nodes(SecondStatistics& statistics, bool is_faulted) {
  return is_faulted ? statistics.on_faulted_nodes : statistics.on_healthy_nodes;
}

ReadCounts subtract_counts(const ReadCounts& current, const ReadCounts& previous) {
  return {current.scheduled - previous.scheduled, current.fast - previous.fast,
          current.hits - previous.hits,           current.refused - previous.refused,
          current.skipped - previous.skipped,     current.overwrite_misses - previous.overwrite_misses};
}

}  // namespace

Collector::Collector(Machine& machine) : machine_(machine) {
  const Workload& workload = machine.get_workload();
  result_.first_node = machine.get_first_node();
  result_.samples_by_node.resize(machine.get_end_node() - machine.get_first_node());
  result_.statistics.groups.resize(workload.groups.size());
  const size_t second_count = (workload.duration + kSecond - 1) / kSecond;
  result_.statistics.seconds.resize(second_count, std::vector<SecondStatistics>(workload.groups.size()));
  const NodeSecond empty_second{std::vector<OperationCounts>(workload.groups.size())};
  result_.nodes.resize(result_.samples_by_node.size(), {std::vector(second_count, empty_second)});
}

void Collector::drain_queues(const std::function<void(const WriteRecord&)>& forward_write) {
  for (uint32_t worker = machine_.get_first_worker(); worker < machine_.get_end_worker(); ++worker) {
    WorkerState& state = machine_.get_worker_state(worker);
    state.write_records.consume_all([&](const WriteRecord& record) {
      count_write(record, machine_.get_node_of_worker(worker));
      if (record.kind == WriteKind::kSkippedPut) return;
      forward_write(record);
      add_write(record, std::nullopt);
    });
    state.observations.consume_all(
        [&](const Observation& observation) { checker_.add_observation(observation, worker); });
  }
  for (uint32_t node = machine_.get_first_node(); node < machine_.get_end_node(); ++node) {
    machine_.get_node_state(node).daemon_samples.consume_all(
        [&](const DaemonSample& sample) { add_daemon_sample(sample, node); });
    machine_.get_node_state(node).epoch_samples.consume_all(
        [&](const EpochSample& sample) { result_.epoch_samples.push_back(sample); });
    machine_.get_node_state(node).read_wait_samples.consume_all(
        [&](const ReadWaitSample& sample) { add_read_waits(sample, node); });
  }
  if (&get_second(read_time()) != &get_second(read_count_time_)) count_recent_reads();
}

void Collector::add_write(const WriteRecord& record, std::optional<uint32_t> notified_node) {
  checker_.add_write(record);
  const GroupLayout& layout = machine_.get_layout(record.blob);
  const bool is_new_key = layout.get_group().creates_keys;
  if (record.kind != WriteKind::kPut || record.status != Status::kOk || (!is_new_key && !notified_node)) return;
  for (uint32_t reader_index = 0; reader_index < layout.get_reader_count(record.blob); ++reader_index) {
    const uint32_t node = layout.get_reader_node(record.blob, reader_index);
    if (!machine_.has_node(node)) continue;
    ReadSet& read_set = machine_.get_access(node, get_group_index(record.blob)).read_set;
    if (read_set.get_size() == 0) continue;
    const uint32_t slot = is_new_key ? read_set.push_blob(record.blob) : read_set.find_slot(record.blob);
    if (node != notified_node) continue;
    const uint32_t worker_count = machine_.get_workload().workers_per_node;
    machine_.get_worker_state(node * worker_count + mix_bits(record.tag) % worker_count)
        .notifications.push({record.blob, record.version, slot});
  }
}

void Collector::count_write(const WriteRecord& record, uint32_t node) {
  if (record.kind == WriteKind::kLoad || record.kind == WriteKind::kDeleteStart) return;
  const bool is_delete = record.kind == WriteKind::kDelete;
  const bool is_error = record.status != Status::kOk && !(is_delete && record.status == Status::kNotFound);
  const bool is_faulted = record.due < machine_.get_node_state(node).faulted_until;
  const Nanoseconds latency = record.end - record.due;

  const uint32_t group_index = get_group_index(record.blob);
  const auto get_interval = [&](Nanoseconds time) -> IntervalStatistics& {
    return select_nodes(get_second(time)[group_index], is_faulted);
  };
  GroupStatistics& group = result_.statistics.groups[group_index];
  WriteStatistics& statistics = is_delete ? group.deletes : group.writes;
  const bool ends_in_measurement =
      record.end >= machine_.get_measurement_start() && record.end < machine_.get_measurement_end();
  if (ends_in_measurement && !is_error) {
    ++statistics.achieved_count;
    if (!is_delete) ++get_interval(record.end).acknowledged_write_count;
  }
  if (record.due < machine_.get_measurement_start()) return;

  const WriteCounts counts{.scheduled = 1, .errors = is_error ? 1U : 0U, .stall = {latency}};
  merge_statistics(is_faulted ? statistics.on_faulted_nodes : statistics.on_healthy_nodes, counts);
  if (record.kind == WriteKind::kSkippedPut) {
    ++statistics.skipped_count;
  } else if (is_error) {
    ++statistics.error_statuses[record.status];
  } else {
    statistics.latency.add_sample(latency);
  }
  if (is_delete) return;
  merge_statistics(totals_.writes, counts);
  merge_statistics(get_interval(record.end).writes, counts);
  merge_statistics(get_node_second(node, get_second_index(record.end)).groups[group_index].writes, counts);
  ++get_interval(record.due).offered_write_count;
}

void Collector::add_daemon_sample(const DaemonSample& sample, uint32_t node) {
  result_.samples_by_node[node - result_.first_node].push_back(sample);
  // A lost shard does not recover, so nothing waits for it.
  if (sample.is_node_healthy && sample.under_replicated_shard_count > 0 && sample.lost_shard_count == 0) {
    machine_.get_state().last_under_replication_time = machine_.get_measurement_start() + sample.time;
  }
}

void Collector::add_read_waits(const ReadWaitSample& sample, uint32_t node) {
  get_node_second(node, sample.second).read_waits += sample.by_cause;
  for (const auto& [name, wait] : sample.by_owner) {
    if (wait > 0) owner_waits_[name.data()] += wait;
  }
}

size_t Collector::get_second_index(Nanoseconds time) const {
  return std::clamp<int64_t>((time - machine_.get_measurement_start()) / kSecond, 0,
                             std::ssize(result_.statistics.seconds) - 1);
}

void Collector::visit_read_statistics(const std::function<void(uint32_t, uint32_t, const ReadStatistics&)>& visit) {
  for (uint32_t node = machine_.get_first_node(); node < machine_.get_end_node(); ++node) {
    for (uint32_t group_index = 0; group_index < machine_.get_layouts().size(); ++group_index) {
      for (const auto& statistics : machine_.get_access(node, group_index).statistics) {
        visit(node, group_index, statistics);
      }
    }
  }
}

// Adds the reads since the previous call to the second in which that call was made.
void Collector::count_recent_reads() {
  const Nanoseconds start = std::exchange(read_count_time_, read_time());
  std::vector<SecondStatistics>& second = get_second(start);
  size_t count_index = 0;
  visit_read_statistics([&](uint32_t node, uint32_t group_index, const ReadStatistics& statistics) {
    for (const bool is_faulted : {false, true}) {
      if (count_index == counted_reads_.size()) counted_reads_.emplace_back();
      const ReadCounts current = is_faulted ? statistics.on_faulted_nodes : statistics.on_healthy_nodes;
      const ReadCounts increase = subtract_counts(current, std::exchange(counted_reads_[count_index++], current));
      merge_statistics(select_nodes(second[group_index], is_faulted).reads, increase);
      merge_statistics(get_node_second(node, get_second_index(start)).groups[group_index].reads, increase);
      merge_statistics(totals_.reads, increase);
    }
  });
  count_offered_reads(second, start, read_count_time_);
}

// Uses the interval in which the completed reads were counted, which differs from the second by a poll interval.
void Collector::count_offered_reads(std::vector<SecondStatistics>& second, Nanoseconds start, Nanoseconds end) {
  if (machine_.get_state().phase < Phase::kRun) return;
  start = std::max(start, machine_.get_measurement_start());
  end = std::min(end, machine_.get_measurement_end());
  if (start >= end) return;
  for (uint32_t node = machine_.get_first_node(); node < machine_.get_end_node(); ++node) {
    const NodeState& state = machine_.get_node_state(node);
    const Nanoseconds fault_start = std::clamp(state.faulted_since.load(), start, end);
    const Nanoseconds faulted_time = std::clamp(state.faulted_until.load(), fault_start, end) - fault_start;
    for (uint32_t index = 0; index < second.size(); ++index) {
      const double rate = machine_.get_access(node, index).reads_per_second;
      second[index].on_faulted_nodes.offered_read_count += std::llround(rate * to_seconds(faulted_time));
      second[index].on_healthy_nodes.offered_read_count += std::llround(rate * to_seconds(end - start - faulted_time));
    }
  }
}

Progress Collector::get_progress() {
  Progress progress{.violation_count = checker_.get_violation_count(), .totals = totals_};
  for (const WorkerState& state : machine_.get_worker_states())
    progress.processed_blob_count += state.processed_blob_count;
  return progress;
}

MachineResult Collector::finish_checks(const std::function<bool(uint32_t)>& has_all_records) {
  count_recent_reads();
  for (const auto& [name, wait] : owner_waits_) result_.owner_waits.push_back({name, wait});
  visit_read_statistics([&](uint32_t /*node*/, uint32_t group_index, const ReadStatistics& statistics) {
    merge_statistics(result_.statistics.groups[group_index].reads, statistics);
  });
  result_.statistics.violations = checker_.finish_checks([&](BlobId blob) {
    const GroupLayout& layout = machine_.get_layout(blob);
    return Checker::BlobTraits{
        .has_unique_tags = layout.get_size(blob) >= kWordSize,
        .has_all_delete_records = !layout.get_group().creates_keys || has_all_records(layout.get_writer_node(blob))};
  });
  return result_;
}

}  // namespace coblob::bench
