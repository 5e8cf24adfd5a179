#include "simulator/load_simulation.h"

#include <cmath>
#include <numeric>

namespace coblob::simulator {
namespace {

constexpr double kReadZipfExponent = 0.99;

std::vector<double> get_zipf_probabilities(size_t count, double exponent) {
  std::vector<double> weights(count);
  for (size_t rank = 0; rank < count; ++rank) weights[rank] = std::pow(rank + 1, -exponent);
  const double sum = std::accumulate(weights.begin(), weights.end(), 0.0);
  for (double& weight : weights) weight /= sum;
  return weights;
}

}  // namespace

LoadSimulation::LoadSimulation(LoadConfig config)
    : config_(std::move(config)), cluster_(make_simulation_config(config_), {}), context_(cluster_.context) {
  delay_trace::Trace trace;
  if (!config_.trace.source.empty()) trace = load_node_rows(config_.trace, config_.node_count, config_.seed);
  cluster_.network.set_trace(std::move(trace));
  for (HostIndex host = 0; host < config_.node_count; ++host) {
    cluster_.start_daemon(host);
    readers_.emplace_back(cluster_, host, config_.workers_per_node);
    writers_.emplace_back(cluster_, host);
  }
  for (const LoadGroup& group : config_.groups) add_group(group);
  load_keys();
  cluster_.network.start_replay();
  for (BlockingReaders& readers : readers_) readers.start_workers();
  for (const WriteSchedule& schedule : write_schedules_) schedule_write(schedule);
}

void LoadSimulation::add_group(const LoadGroup& group) {
  const uint32_t node_count = config_.node_count;
  std::vector<double> weights = get_zipf_probabilities(group.key_count, group.write_zipf_exponent);
  std::partial_sum(weights.begin(), weights.end(), weights.begin());
  write_schedules_.push_back({group.writes_per_second, static_cast<KeyIndex>(keys_.size()), std::move(weights)});

  std::vector<std::vector<KeyIndex>> keys_by_reader(node_count);
  const uint32_t reader_count = std::min(group.reader_count.value_or(node_count), node_count);
  for (uint32_t index = 0; index < group.key_count; ++index) {
    const double size_factor = std::pow(1.0 * group.max_size / group.min_size, context_.random.draw_fraction());
    LoadKey key{&group, static_cast<uint32_t>(group.min_size * size_factor), index % node_count};
    const HostIndex first_reader = key.writer + 1 + context_.random.draw_index(std::max(node_count - reader_count, 1U));
    for (uint32_t offset = 0; offset < reader_count; ++offset) {
      key.readers.push_back((first_reader + offset) % node_count);
      keys_by_reader[key.readers.back()].push_back(keys_.size());
    }
    keys_.push_back(std::move(key));
  }
  for (HostIndex host = 0; host < node_count; ++host) {
    const std::vector<double> probabilities = get_zipf_probabilities(keys_by_reader[host].size(), kReadZipfExponent);
    for (size_t rank = 0; rank < probabilities.size(); ++rank) {
      readers_[host].add_key(keys_by_reader[host][rank], probabilities[rank] * group.reads_per_second_per_node,
                             group.creates_keys);
    }
  }
}

void LoadSimulation::load_keys() {
  wait_for_setup_step("starting the nodes", [this] {
    return std::ranges::all_of(cluster_.get_running_daemons(),
                               [](Daemon* daemon) { return daemon->get_cache().has_lease(ShardId{0}); });
  });
  for (KeyIndex key = 0; key < keys_.size(); ++key) {
    if (!keys_[key].group->is_absent) start_write(keys_[key].writer, key);
  }
  wait_for_setup_step("writing the keys", [this] { return pending_writes_.empty(); });
  wait_for_setup_step("filling the caches", [this] {
    return std::ranges::count_if(readers_, &BlockingReaders::preload_cache) == config_.node_count;
  });
}

void LoadSimulation::wait_for_setup_step(std::string_view step, const std::function<bool()>& is_complete) {
  if (!context_.poll_until(is_complete, 60s)) context_.report_violation("no_progress", "{} took over 60 s", step);
}

void LoadSimulation::schedule_write(const WriteSchedule& schedule) {
  context_.scheduler.schedule_action(context_.random.draw_arrival_interval(schedule.writes_per_second), [&, this] {
    const std::vector<double>& weights = schedule.cumulative_weights;
    const auto position = std::ranges::lower_bound(weights, context_.random.draw_fraction() * weights.back());
    const KeyIndex key = schedule.first_key + (position - weights.begin());
    start_write(keys_[key].group->reader_count ? keys_[key].writer : context_.random.draw_index(config_.node_count),
                key);
    schedule_write(schedule);
  });
}

void LoadSimulation::start_write(HostIndex host, KeyIndex key) {
  if (keys_[key].group->creates_keys) {
    for (const HostIndex reader : keys_[key].readers) {
      readers_[reader].set_key_enabled(key, false);
      get_daemon(reader).get_cache().evict_entry(key);
    }
  }
  const auto write = pending_writes_.insert(pending_writes_.end(), {host, key, context_.get_time()});
  writers_[host].write_key({key, keys_[key].size}, [this, write](const WriteOutcome& outcome) {
    finish_write(*write, outcome.status);
    pending_writes_.erase(write);
  });
}

void LoadSimulation::finish_write(const PendingWrite& write, Status status) {
  if (keys_[write.key].group->creates_keys) {
    for (const HostIndex reader : keys_[write.key].readers) readers_[reader].set_key_enabled(write.key, true);
  }
  GroupWrites* writes = record_stall(write);
  if (writes == nullptr) return;
  if (status == Status::kOk) {
    writes->latencies.push_back(context_.get_time() - write.start_time);
  } else {
    ++writes->failed_count;
  }
}

GroupWrites* LoadSimulation::record_stall(const PendingWrite& write) {
  if (excluded_hosts_.contains(write.host)) return nullptr;
  GroupWrites& writes = report_.writes[keys_[write.key].group->name];
  writes.longest_stall = std::max(writes.longest_stall, context_.get_time() - write.start_time);
  return &writes;
}

LoadReport LoadSimulation::run_for(Duration duration) {
  report_ = {};
  const uint64_t initial_epoch_sum = sum_epochs();
  context_.run_for(duration);
  report_.record_change_count = sum_epochs() - initial_epoch_sum;
  for (const PendingWrite& write : pending_writes_) record_stall(write);
  for (HostIndex host = 0; host < config_.node_count; ++host) {
    const HostReads totals = readers_[host].take_totals();
    if (!excluded_hosts_.contains(host)) report_.reads[host] = totals;
  }
  return report_;
}

HostIndex LoadSimulation::get_member_host(std::string_view key, size_t member_index) {
  const ShardId shard = context_.get_shard(context_.get_key_index(key));
  return cluster_.get_daemon(cluster_.get_assignment(shard).members.at(member_index)).get_host();
}

uint64_t LoadSimulation::sum_epochs() const {
  uint64_t sum = 0;
  for (ShardId shard{}; shard < context_.config.node.cluster.shard_count; ++shard) {
    sum += cluster_.get_assignment(shard).get_epoch();
  }
  return sum;
}

}  // namespace coblob::simulator
