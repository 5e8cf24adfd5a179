#include <map>

#include "peers/bare_sockets.h"
#include "peers/coblob_cluster.h"
#include "peers/redis_cluster.h"
#include "platform/system_error.h"

namespace coblob::peers {
namespace {

// Has the interface of RedisConnection.
struct CoblobConnection {
  void write_value(std::string_view key, std::string_view value) const { check_outcome(client.put(key, value)); }
  std::string read_value(std::string_view key) const {
    const Result<View> view = client.get(key);
    check_outcome(view);
    return std::string(view->get_text());
  }

  Client client;
};

// Makes blocking writes to keys of its own, and records the last tag of each.
template <typename Connection>
class Writer {
 public:
  Writer(Connection connection, std::vector<Key> keys, std::string value)
      : connection_(std::move(connection)), keys_(std::move(keys)), value_(std::move(value)) {}

  void write_next_value() {
    const Key& key = keys_[++tag_ % keys_.size()];
    set_tag(value_, tag_);
    connection_.write_value(key.get_text(), value_);
    last_tags_[key.get_index()] = tag_;
  }

  void verify_values() {
    for (const auto& [key_index, tag] : last_tags_) {
      set_tag(value_, tag);
      if (connection_.read_value(Key(key_index).get_text()) != value_) {
        throw std::runtime_error(fmt::format("key {} does not have its last written value", key_index));
      }
    }
  }

 private:
  Connection connection_;
  std::vector<Key> keys_;
  std::string value_;
  uint64_t tag_ = 0;
  std::map<uint32_t, uint64_t> last_tags_;
};

double read_cpu_seconds(const std::vector<cluster::ProcessId>& processes) {
  double seconds = 0;
  for (const cluster::ProcessId& process : processes) {
    clockid_t clock = 0;
    timespec time{};
    errno = clock_getcpuclockid(process.pid, &clock);
    if (errno != 0 || clock_gettime(clock, &time) != 0) throw_errno("cannot read the CPU time of a server");
    seconds += time.tv_sec + bench::to_seconds(time.tv_nsec);
  }
  return seconds;
}

// The same writers on three coblob nodes and on three Redis servers.
class WriteBenchmark {
 public:
  WriteBenchmark(const Options& options, uint32_t writer_count, uint32_t keys_per_writer, const std::string& value)
      : options_(options),
        coblob_cluster_(options, cluster::kMinNodeCount, 2 * value.size() * writer_count * keys_per_writer),
        redis_cluster_(options.directory) {
    constexpr size_t kDrawCount = 4096;
    for (uint32_t index = 0; index < writer_count; ++index) {
      std::vector<Key> keys = draw_keys(keys_per_writer, kDrawCount, kZipfExponent, options.seed + index);
      for (Key& key : keys) key = Key(index * keys_per_writer + key.get_index());
      coblob_writers_.emplace_back(CoblobConnection{coblob_cluster_.connect_client(index % cluster::kMinNodeCount)},
                                   keys, value);
      redis_writers_.emplace_back(redis_cluster_.connect_client(), keys, value);
    }
  }

  void verify_values() {
    for (auto& writer : coblob_writers_) writer.verify_values();
    for (auto& writer : redis_writers_) writer.verify_values();
  }

  Series coblob{"coblob", [this] { return measure_writes(coblob_writers_, coblob_cluster_.get_processes()); }};
  Series redis{"Redis", [this] { return measure_writes(redis_writers_, redis_cluster_.get_processes()); }};

 private:
  template <typename Connection>
  Run measure_writes(std::vector<Writer<Connection>>& writers, const std::vector<cluster::ProcessId>& servers) const {
    const double initial_cpu_seconds = read_cpu_seconds(servers);
    Run run = run_on_threads(writers.size(), [&](uint32_t index) {
      return time_operations(options_.seconds, [&](uint64_t) { writers[index].write_next_value(); });
    });
    run.server_cpu_seconds = read_cpu_seconds(servers) - initial_cpu_seconds;
    return run;
  }

  const Options& options_;
  CoblobCluster coblob_cluster_;
  RedisCluster redis_cluster_;
  std::vector<Writer<CoblobConnection>> coblob_writers_;
  std::vector<Writer<RedisConnection>> redis_writers_;
};

}  // namespace

void compare_small_writes(const Options& options) {
  WriteBenchmark benchmark(options, options.writer_count, /*keys_per_writer=*/100,
                           make_value(kSmallValueSize, options.seed));
  run_alternately(options, {&benchmark.coblob, &benchmark.redis});
  benchmark.verify_values();
  const std::string title = fmt::format("512 B writes, {} writers", options.writer_count);
  print_comparison(title, Metric::kRatePerCore, benchmark.coblob, benchmark.redis, 2);
  for (const Metric metric : {Metric::kRate, Metric::kMedianLatency, Metric::kP99Latency}) {
    print_comparison(title, metric, benchmark.coblob, benchmark.redis);
  }
}

void compare_large_writes(const Options& options) {
  const std::string value = make_value(options.large_value_mib << 20, options.seed);
  WriteBenchmark benchmark(options, /*writer_count=*/1, /*keys_per_writer=*/4, value);
  Series floor{"1 bare transfer", [&] { return time_bare_transfers(options.seconds, value); }};
  run_alternately(options, {&benchmark.coblob, &benchmark.redis, &floor});
  benchmark.verify_values();
  const std::string title = fmt::format("{} MiB write", options.large_value_mib);
  print_comparison(title, Metric::kMedianLatency, benchmark.coblob, benchmark.redis, 4);
  print_comparison(title, Metric::kMedianLatency, benchmark.coblob, floor);
}

}  // namespace coblob::peers
