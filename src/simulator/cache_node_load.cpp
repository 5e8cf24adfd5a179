#include "simulator/cache_node_load.h"

namespace coblob::simulator {
namespace {

constexpr uint32_t kCachePreloadBatchSize = 64;
// Of the rate at which a storage node creates keys.
constexpr double kCacheNodeWriteShare = 0.1;

}  // namespace

CacheNodeLoad::CacheNodeLoad(Cluster& cluster, const LoadConfig& config)
    : cluster_(cluster), context_(cluster.context), config_(config) {}

CacheNodeLoad::CacheHost& CacheNodeLoad::start_node() {
  const auto index = static_cast<uint32_t>(hosts_.size());
  const HostIndex host = context_.config.max_host_count + index;
  cluster_.start_child(host);
  CacheHost& state = hosts_.emplace_back(cluster_, host, config_.workers_per_node);
  KeyIndex first_key = 0;
  for (const LoadGroup& group : config_.groups) {
    // All keys of a group that all nodes read, or the tables of one storage node.
    const uint32_t stride = group.reader_count ? config_.node_count : 1;
    const bool is_read = !group.reader_count || group.name == "tables";
    const std::vector<double> probabilities =
        get_zipf_probabilities(is_read ? group.key_count / stride : 0, kReadZipfExponent);
    for (uint32_t rank = 0; rank < probabilities.size(); ++rank) {
      state.readers.add_key(first_key + rank * stride + index % stride,
                            probabilities[rank] * group.reads_per_second_per_node,
                            /*is_new_key=*/false);
    }
    first_key += group.key_count;
  }
  return state;
}

void CacheNodeLoad::start_load(CacheHost& host) {
  host.readers.start_workers();
  KeyIndex first_key = 0;
  for (const LoadGroup& group : config_.groups) {
    if (group.creates_keys) schedule_write(host, group, first_key);
    first_key += group.key_count;
  }
}

void CacheNodeLoad::schedule_write(CacheHost& host, const LoadGroup& group, KeyIndex first_key) {
  const double rate = kCacheNodeWriteShare * group.writes_per_second / config_.node_count;
  context_.scheduler.schedule_action(context_.random.draw_arrival_interval(rate), [this, &host, &group, first_key] {
    if (host.is_destroyed) return;
    const ClientWrite write{first_key + context_.random.draw_index(group.key_count), group.min_size};
    host.writer.write_key(write, [this, &host, start_time = context_.get_time()](const WriteOutcome& outcome) {
      if (host.is_destroyed) return;
      const Duration latency = context_.get_time() - start_time;
      writes_.longest_stall = std::max(writes_.longest_stall, latency);
      if (outcome.status == Status::kOk) return writes_.latencies.push_back(latency);
      ++writes_.failed_count;
    });
    schedule_write(host, group, first_key);
  });
}

void CacheNodeLoad::start_warm_nodes(uint32_t count) {
  const size_t first_index = hosts_.size();
  for (uint32_t index = 0; index < count; ++index) start_node();
  const auto are_filled = [&] {
    return std::count_if(hosts_.begin() + static_cast<ptrdiff_t>(first_index), hosts_.end(), [](CacheHost& host) {
             return host.readers.preload_cache(kCachePreloadBatchSize);
           }) >= count - count / 100;
  };
  if (!context_.poll_until(are_filled, 60s))
    context_.report_violation("no_progress", "filling the cache-only nodes took over 60 s");
  for (size_t index = first_index; index < hosts_.size(); ++index) start_load(hosts_[index]);
}

void CacheNodeLoad::schedule_joins(uint32_t count, Duration duration) {
  for (uint32_t index = 0; index < count; ++index)
    context_.scheduler.schedule_action(duration * index / count, [this] { start_load(start_node()); });
}

void CacheNodeLoad::destroy_nodes(uint32_t count) {
  std::vector<CacheHost*> victims;
  for (CacheHost& host : hosts_) {
    if (!host.is_destroyed) victims.push_back(&host);
  }
  context_.random.shuffle_elements(victims);
  victims.resize(std::min<size_t>(victims.size(), count));
  for (CacheHost* host : victims) {
    host->is_destroyed = true;
    host->readers.stop_workers();
    cluster_.find_latest_child(host->writer.get_host())->end_process(/*is_silent=*/true);
  }
}

LoadReport CacheNodeLoad::take_report() {
  LoadReport report{.writes = {{"cache-only", std::exchange(writes_, {})}}};
  for (CacheHost& host : hosts_) {
    if (!host.is_destroyed) report.reads[host.writer.get_host()] = host.readers.take_totals();
  }
  return report;
}

std::string CacheNodeLoad::format_parents() const {
  std::vector<size_t> counts;
  for (Daemon* daemon : cluster_.get_running_daemons())
    counts.push_back(
        daemon->get_node().get_status(daemon->read_clock(), protocol::StatusDetail::kSummary).children.size());
  std::ranges::sort(counts);
  return fmt::format("children per parent: min {}, median {}, max {}; {} admissions of {} nodes\n", counts.front(),
                     counts[counts.size() / 2], counts.back(), context_.coverage.child_admissions, hosts_.size());
}

}  // namespace coblob::simulator
