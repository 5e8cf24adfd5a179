#include <map>

#include "base/codec.h"
#include "peers/bare_sockets.h"
#include "peers/coblob_cluster.h"
#include "peers/redis_cluster.h"
#include "platform/system_error.h"

namespace coblob::peers {
namespace {

// Has the interface of RedisConnection.
struct CoblobConnection {
  void write_value(std::string_view key, std::string_view value) const { check_outcome(client.put(key, value)); }
  void start_write(std::string_view key, std::string_view value) const {
    check_outcome(client.put_async(key, as_byte_span(value), [failures = failure_count.get()](const Outcome& outcome) {
      if (!outcome) ++*failures;
    }));
  }
  void finish_writes() const {
    check_outcome(client.flush());
    if (*failure_count != 0)
      throw std::runtime_error(fmt::format("{} asynchronous writes failed", failure_count->load()));
  }
  std::string read_value(std::string_view key) const {
    const Result<View> view = client.get(key);
    check_outcome(view);
    return std::string(view->get_text());
  }

  std::unique_ptr<std::atomic<uint64_t>> failure_count = std::make_unique<std::atomic<uint64_t>>();
  Client client;
};

// Makes writes to keys of its own, and records the last tag of each.
template <typename Connection>
class Writer {
 public:
  Writer(Connection connection, std::vector<Key> keys, std::string value)
      : connection_(std::move(connection)), keys_(std::move(keys)), value_(std::move(value)) {}

  // One write is blocking. Several are asynchronous, and must have different keys.
  void write_next_values(uint32_t count) {
    if (count == 1) return connection_.write_value(prepare_next_write(), value_);
    while (count-- > 0) connection_.start_write(prepare_next_write(), value_);
    connection_.finish_writes();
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
  // Updates value_, and returns its key.
  std::string_view prepare_next_write() {
    const Key& key = keys_[++tag_ % keys_.size()];
    set_tag(value_, tag_);
    last_tags_[key.get_index()] = tag_;
    return key.get_text();
  }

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

struct WriteLoad {
  uint32_t node_count = kGatewayClusterSize;
  uint32_t gateway_count = 1;  // The nodes that have writers.
  uint32_t writer_count = 1;
  uint32_t keys_per_writer = 100;
  uint32_t batch_size = 1;
  size_t value_size = kSmallValueSize;

  // A batch cycles through the keys. Blocking writes have a skewed distribution.
  std::vector<Key> make_keys(uint32_t writer_index, uint64_t seed) const {
    constexpr size_t kDrawCount = 4096;
    std::vector<Key> keys;
    if (batch_size == 1) keys = draw_keys(keys_per_writer, kDrawCount, kZipfExponent, seed + writer_index);
    while (batch_size > 1 && keys.size() < keys_per_writer) keys.emplace_back(keys.size());
    for (Key& key : keys) key = Key(writer_index * keys_per_writer + key.get_index());
    return keys;
  }
};

// The same writers on a coblob cluster and on three Redis servers.
class WriteBenchmark {
 public:
  WriteBenchmark(const Options& options, const WriteLoad& load)
      : options_(options),
        batch_size_(load.batch_size),
        coblob_cluster_(options, load.node_count, 2 * load.value_size * load.writer_count * load.keys_per_writer),
        redis_cluster_(options) {
    const std::string value = make_value(load.value_size, options.seed);
    for (uint32_t index = 0; index < load.writer_count; ++index) {
      const std::vector<Key> keys = load.make_keys(index, options.seed);
      coblob_writers_.emplace_back(
          CoblobConnection{.client = coblob_cluster_.connect_client(index % load.gateway_count)}, keys, value);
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
      return time_operations(options_.seconds, [&](uint64_t) { writers[index].write_next_values(batch_size_); });
    });
    run.operation_count *= batch_size_;
    run.server_cpu_seconds = read_cpu_seconds(servers) - initial_cpu_seconds;
    return run;
  }

  const Options& options_;
  uint32_t batch_size_;
  CoblobCluster coblob_cluster_;
  RedisCluster redis_cluster_;
  std::vector<Writer<CoblobConnection>> coblob_writers_;
  std::vector<Writer<RedisConnection>> redis_writers_;
};

}  // namespace

void compare_lone_writes(const Options& options) {
  WriteBenchmark benchmark(options, {.keys_per_writer = 1000});
  Series floor{"bare sockets", [&] { return time_bare_writes(options.seconds); }};
  run_alternately(options, {&benchmark.coblob, &benchmark.redis, &floor});
  benchmark.verify_values();
  print_comparison("512 B write", Metric::kMedianLatency, benchmark.coblob, floor, 1 / 1.3);
  print_comparison("512 B write", Metric::kMedianLatency, benchmark.coblob, benchmark.redis);
}

void compare_async_writes(const Options& options) {
  WriteBenchmark benchmark(options, {.writer_count = 4, .keys_per_writer = 1600, .batch_size = 256});
  run_alternately(options, {&benchmark.coblob, &benchmark.redis});
  benchmark.verify_values();
  print_comparison("512 B writes, 4 batches of 256", Metric::kRate, benchmark.coblob, benchmark.redis, 1);
  print_comparison("512 B writes, 4 batches of 256", Metric::kRatePerCore, benchmark.coblob, benchmark.redis);
}

void compare_gateway_writes(const Options& options) {
  WriteBenchmark benchmark(options, {.writer_count = options.writer_count});
  run_alternately(options, {&benchmark.coblob, &benchmark.redis});
  benchmark.verify_values();
  print_comparison(fmt::format("512 B writes, {} on one node", options.writer_count), Metric::kRate, benchmark.coblob,
                   benchmark.redis, 2);
}

void compare_small_writes(const Options& options) {
  WriteBenchmark benchmark(options, {.node_count = cluster::kMinNodeCount,
                                     .gateway_count = cluster::kMinNodeCount,
                                     .writer_count = options.writer_count});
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
  WriteBenchmark benchmark(options, {.keys_per_writer = 4, .value_size = value.size()});
  Series floor{"bare chain", [&] { return time_bare_transfers(options.seconds, value); }};
  run_alternately(options, {&benchmark.coblob, &benchmark.redis, &floor});
  benchmark.verify_values();
  const std::string title = fmt::format("{} MiB write", options.large_value_mib);
  print_comparison(title, Metric::kMedianLatency, benchmark.coblob, benchmark.redis, 4);
  print_comparison(title, Metric::kMedianLatency, benchmark.coblob, floor, options.use_tls ? 1 / 2.0 : 1 / 1.3);
}

}  // namespace coblob::peers
