#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <random>

#include "cluster/temporary_directory.h"
#include "peers/comparison.h"

namespace coblob::peers {
namespace {

const std::vector<std::pair<std::string, void (*)(const Options&)>> kBenchmarks = {
    {"warm-view", compare_warm_views},
    {"cold-view", compare_cold_views},
    {"large-view", compare_view_sizes},
    {"hot-key", compare_reader_counts},
    {"miss", compare_misses},
    {"miss-batch", compare_miss_batches},
    {"lone-write", compare_lone_writes},
    {"async-write", compare_async_writes},
    {"gateway-write", compare_gateway_writes},
    {"small-write", compare_small_writes},
    {"large-write", compare_large_writes}};

void add_options(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--seconds", options.seconds, "Duration of each run")->check(CLI::Range(0.001, 60.0));
  app.add_option("--repeats", options.repeat_count, "Runs of each system, after one warm-up run")
      ->check(CLI::Range(1, 100));
  app.add_option("--seed", options.seed, "Seed of the key sequences")->default_str("random");
  app.add_option("--keys", options.key_count, "Keys of the large data set")->check(CLI::Range(1000, 100'000'000));
  app.add_option("--large-mib", options.large_value_mib, "Size of the large value")->check(CLI::Range(1, 256));
  app.add_option("--readers", options.max_reader_count, "Most workers on the hot key")->check(CLI::Range(2, 256));
  app.add_option("--writers", options.writer_count, "Concurrent writers of small values")->check(CLI::Range(1, 256));
  app.add_flag("--tls", options.use_tls, "Use TLS between the coblob nodes (not for Redis)");
  app.add_option("--redis-program", options.redis_program, "Redis or a compatible server, such as valkey-server");
  app.add_option("--set", options.config_overrides, "Daemon setting, as SECTION.KEY=VALUE")->allow_extra_args(false);
}

void run_benchmarks(Options options, const std::vector<std::string>& selected_names) {
  fmt::print("seed {}, uid {}, {} CPUs, TLS {}, medians of {} runs of {} s\n", options.seed, geteuid(),
             std::thread::hardware_concurrency(), options.use_tls ? "on" : "off", options.repeat_count,
             options.seconds);
  print_table_header();
  for (const auto& [name, run_benchmark] : kBenchmarks) {
    if (!selected_names.empty() && std::ranges::count(selected_names, name) == 0) continue;
    const cluster::TemporaryDirectory directory;
    options.directory = directory.get_path();
    run_benchmark(options);
  }
}

}  // namespace
}  // namespace coblob::peers

int main(int argc, char** argv) {
  CLI::App app("Measures coblob beside LMDB, Redis and bare sockets on this machine.");
  coblob::peers::Options options{.seed = std::random_device()()};
  std::vector<std::string> names;
  app.add_option("benchmark", names, "Benchmarks to run; the default is all")
      ->check(CLI::IsMember(coblob::peers::kBenchmarks));
  coblob::peers::add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  try {
    coblob::peers::run_benchmarks(options, names);
  } catch (const std::exception& error) {
    fmt::print(stderr, "coblob-peers: {}\n", error.what());
    return 1;
  }
}
