#include <future>

#include "peers/bare_sockets.h"
#include "peers/coblob_cluster.h"
#include "peers/lmdb_store.h"
#include "peers/redis_cluster.h"

namespace coblob::peers {
namespace {

constexpr uint32_t kHotKeyCount = 300;
constexpr uint32_t kWorkingSetKeyCount = 22'300;  // Of one node in the reference workload.
constexpr size_t kDrawCount = size_t{1} << 21;
constexpr double kEqualSpeedup = 0.9;  // Two figures within 10% count as the same.

// The same small values in the cache of one coblob node and in LMDB.
class ViewBenchmark {
 public:
  ViewBenchmark(const Options& options, uint32_t key_count)
      : options_(options),
        key_count_(key_count),
        cluster_(options, cluster::kMinNodeCount, key_count * kSmallValueSize),
        lmdb_(options.directory, key_count) {
    cluster_.store_keys(0, key_count);
    load_cache();
  }

  // Returns the series of coblob and of LMDB. measure(read) returns the Run of calls to read(index).
  std::pair<Series, Series> measure_reads(double exponent, const auto& measure) {
    const std::vector<Key> keys = draw_keys(key_count_, kDrawCount, exponent, options_.seed);
    const auto measure_store = [&](const auto& read_from_store) {
      return measure([&](uint64_t index) {
        const Key& key = keys[index % kDrawCount];
        check_tag(read_from_store(key), key.get_index());
      });
    };
    Series coblob{"coblob", [&] { return measure_store([&](const Key& key) { return read_tag(client_, key); }); }};
    Series lmdb{"LMDB", [&] { return measure_store([&](const Key& key) { return lmdb_.read_tag(key); }); }};
    run_alternately(options_, {&coblob, &lmdb});
    return {{coblob.name, {}, coblob.runs}, {lmdb.name, {}, lmdb.runs}};
  }

 private:
  void load_cache() const {
    constexpr size_t kBatchSize = 500;
    for (uint32_t index = 0; index < key_count_;) {
      std::vector<Key> keys;
      while (index < key_count_ && keys.size() < kBatchSize) keys.emplace_back(index++);
      std::vector<std::string_view> texts(keys.size());
      std::ranges::transform(keys, texts.begin(), &Key::get_text);
      std::ranges::for_each(client_.get_many(texts), check_outcome);
    }
  }

  const Options& options_;
  uint32_t key_count_;
  CoblobCluster cluster_;
  Client client_ = cluster_.connect_client(0);
  LmdbStore lmdb_;
};

void compare_warm_views_of_keys(const Options& options, uint32_t key_count, double target_speedup) {
  ViewBenchmark benchmark(options, key_count);
  for (const double exponent : {kZipfExponent, 0.0}) {
    const std::string title =
        fmt::format("Warm 512 B view, {} keys, {}", key_count, exponent == 0 ? "uniform" : "Zipf");
    const auto timed =
        benchmark.measure_reads(exponent, [&](const auto& read) { return time_operations(options.seconds, read); });
    print_comparison(title, Metric::kMedianLatency, timed.first, timed.second, target_speedup);
    print_comparison(title, Metric::kP99Latency, timed.first, timed.second);
    const auto counted =
        benchmark.measure_reads(exponent, [&](const auto& read) { return count_operations(options.seconds, read); });
    print_comparison(title, Metric::kMeanTime, counted.first, counted.second, target_speedup);
  }
}

// All readers read key while writer rewrites it with increasing tags.
Run read_rewritten_key(const Options& options, std::span<const Client> readers, const Client& writer, const Key& key) {
  constexpr std::chrono::milliseconds kRewriteInterval{10};
  alignas(64) std::atomic<uint64_t> acknowledged_tag = read_tag(writer, key);
  auto reads = std::async(std::launch::async, [&] {
    return run_on_threads(readers.size(), [&](uint32_t index) {
      return count_operations(options.seconds, [&](uint64_t) {
        const uint64_t min_tag = acknowledged_tag.load();
        const uint64_t tag = read_tag(readers[index], key);
        check_tag(std::min(tag, min_tag), min_tag);
      });
    });
  });
  while (reads.wait_for(kRewriteInterval) == std::future_status::timeout) {
    check_outcome(writer.put(key.get_text(), make_value(kSmallValueSize, acknowledged_tag + 1)));
    ++acknowledged_tag;
  }
  return reads.get();
}

Run read_constant_key(const Options& options, const Client& client, const Key& key) {
  return count_operations(options.seconds, [&](uint64_t) { check_tag(read_tag(client, key), key.get_index()); });
}

}  // namespace

void compare_warm_views(const Options& options) {
  compare_warm_views_of_keys(options, kHotKeyCount, 3);
  compare_warm_views_of_keys(options, options.key_count, 2);
}

void compare_cold_views(const Options& options) {
  std::vector<uint64_t> words((size_t{2} << 20) / sizeof(uint64_t));
  const auto run_computation = [&words] {
    for (uint64_t& word : words) word = word * 3 + 1;
  };
  ViewBenchmark benchmark(options, std::min(kWorkingSetKeyCount, options.key_count));
  const auto [coblob, lmdb] = benchmark.measure_reads(
      kZipfExponent, [&](const auto& read) { return time_operations(options.seconds, read, run_computation); });
  for (const Metric metric : {Metric::kMedianLatency, Metric::kP99Latency, Metric::kFastPercentage}) {
    print_comparison("512 B view after 2 MiB of computation", metric, coblob, lmdb);
  }
}

void compare_view_sizes(const Options& options) {
  const size_t large_size = options.large_value_mib << 20;
  const CoblobCluster cluster(options, cluster::kMinNodeCount, large_size);
  const Client client = cluster.connect_client(0);
  cluster.store_keys(0, 1);
  check_outcome(client.put(Key(1).get_text(), make_value(large_size, 1)));
  Series small{"512 B view", [&] { return read_constant_key(options, client, Key(0)); }};
  Series large{"coblob", [&] { return read_constant_key(options, client, Key(1)); }};
  run_alternately(options, {&large, &small});
  print_comparison(fmt::format("View of {} MiB", options.large_value_mib), Metric::kMeanTime, large, small,
                   kEqualSpeedup);
}

void compare_reader_counts(const Options& options) {
  const CoblobCluster cluster(options, cluster::kMinNodeCount, 0);
  const Key hot_key(options.max_reader_count);
  cluster.store_keys(0, options.max_reader_count + 1);
  const Client writer = cluster.connect_client(1);
  std::vector<Client> readers;
  readers.push_back(cluster.connect_client(0));
  while (readers.size() < options.max_reader_count) {
    const size_t reader_count = std::min<size_t>(2 * readers.size(), options.max_reader_count);
    while (readers.size() < reader_count) readers.push_back(cluster.connect_client(0));
    Series all{"coblob", [&] { return read_rewritten_key(options, readers, writer, hot_key); }};
    Series single{"1 worker",
                  [&] { return read_rewritten_key(options, std::span(readers).first(1), writer, hot_key); }};
    // Shows how far the machine scales when nothing is shared or written, such as across hyperthreads.
    Series unshared{"a key per worker", [&] {
                      return run_on_threads(reader_count, [&](uint32_t index) {
                        return read_constant_key(options, readers[index], Key(index));
                      });
                    }};
    run_alternately(options, {&all, &single, &unshared});
    const std::string title = fmt::format("Rewritten hot key, {} workers", reader_count);
    print_comparison(title, Metric::kRatePerThread, all, single, kEqualSpeedup);
    print_comparison(title, Metric::kRatePerThread, all, unshared);
  }
}

void compare_misses(const Options& options) {
  constexpr uint32_t kNodeCount = 16;  // Only one key in 16 has a local owner.
  const auto miss_count = static_cast<uint32_t>(std::ceil(5000 * options.seconds));
  const CoblobCluster cluster(options, kNodeCount, kSmallValueSize * miss_count * options.repeat_count);
  cluster.store_keys(0, miss_count * (options.repeat_count + 1));
  const Client client = cluster.connect_client(0);
  uint32_t next_index = 0;
  Key key(0);
  Series coblob{"coblob", [&] {
                  return time_operations(
                      options.seconds, [&](uint64_t) { check_tag(read_tag(client, key), key.get_index()); },
                      [&] { key = Key(next_index++); }, miss_count);
                }};
  Series floor{"2 bare round trips", [&] { return time_bare_misses(options.seconds, miss_count); }};
  run_alternately(options, {&coblob, &floor});
  if (client.get_miss_count() < next_index) throw std::runtime_error("a read of an unread key was a cache hit");
  print_comparison("512 B miss", Metric::kMedianLatency, coblob, floor, 1 / 1.3);
  print_comparison("512 B miss", Metric::kP99Latency, coblob, floor);
}

void compare_miss_batches(const Options& options) {
  constexpr uint32_t kBatchSize = 1000;
  const auto batch_count = static_cast<uint32_t>(std::ceil(30 * options.seconds));
  const uint32_t key_count = kBatchSize * batch_count * (options.repeat_count + 1);
  const CoblobCluster cluster(options, kGatewayClusterSize, kSmallValueSize * key_count);
  cluster.store_keys(0, key_count);
  const Client client = cluster.connect_client(0);
  const RedisCluster redis_cluster(options);
  RedisConnection connection = redis_cluster.connect_client();
  for (uint32_t index = 0; index < key_count; ++index)
    connection.start_write(Key(index).get_text(), make_value(kSmallValueSize, index));
  connection.finish_writes();

  // Each series reads each key once, in a random order.
  std::vector<Key> keys;
  for (uint32_t index = 0; index < key_count; ++index) keys.emplace_back(index);
  std::ranges::shuffle(keys, bench::Random(options.seed));
  std::vector<std::string_view> texts(key_count);
  std::ranges::transform(keys, texts.begin(), &Key::get_text);
  const auto make_series = [&](const std::string& name, const auto& read_batch) {
    return Series{name, [&, read_batch, next_index = size_t{0}]() mutable {
                    return time_operations(
                        options.seconds,
                        [&](uint64_t) { read_batch(std::exchange(next_index, next_index + kBatchSize)); }, [] {},
                        batch_count);
                  }};
  };
  Series coblob = make_series("coblob", [&](size_t index) {
    for (const Result<View>& view : client.get_many(std::span(texts).subspan(index, kBatchSize))) {
      check_outcome(view);
      check_tag(get_tag(view->get_text()), keys[index++].get_index());
    }
  });
  Series redis = make_series("Redis", [&](size_t index) {
    for (const Key& key : std::span(keys).subspan(index, kBatchSize)) connection.start_read(key.get_text());
    for (const Key& key : std::span(keys).subspan(index, kBatchSize))
      check_tag(get_tag(connection.finish_read()), key.get_index());
  });
  run_alternately(options, {&coblob, &redis});
  print_comparison("1,000 misses of 512 B", Metric::kMedianLatency, coblob, redis, 1);
}

}  // namespace coblob::peers
