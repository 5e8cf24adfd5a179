#include "bench/benchmark_cluster.h"

#include <fmt/format.h>
#include <unistd.h>

#include "bench/memory_plan.h"
#include "bench/report_table.h"
#include "platform/available_memory.h"
#include "platform/system_error.h"

namespace coblob::bench {
namespace {

constexpr uint64_t kBytesPerWorker = 2 << 20;

void check_capacity(const Workload& workload, const MemoryPlan& memory) {
  if (workload.node_count > cluster::kMaxNodeCount) {
    throw std::runtime_error(
        fmt::format("nodes = {}, but a local cluster has at most {}", workload.node_count, cluster::kMaxNodeCount));
  }
  const uint64_t required_bytes = memory.expected_use * workload.storage_node_count +
                                  memory.expected_cache_node_use * workload.get_cache_node_count() +
                                  workload.workers_per_node * kBytesPerWorker * workload.node_count;
  if (const uint64_t available_bytes = read_available_memory(); required_bytes > available_bytes) {
    throw std::runtime_error(fmt::format(
        "the {} nodes of the workload need about {} of memory, but {} is available; reduce it with --set or run it on "
        "several machines",
        workload.node_count, format_bytes(required_bytes), format_bytes(available_bytes)));
  }
}

cluster::ClusterOptions make_cluster_options(const Workload& workload, const Options& options) {
  const MemoryPlan memory = plan_memory(workload);
  check_capacity(workload, memory);
  std::vector<std::string> overrides;
  // An explicit total is divided by the daemon's own proportions.
  if (std::ranges::none_of(options.daemon_overrides,
                           [](const std::string& text) { return text.starts_with("memory.total="); })) {
    overrides = {fmt::format("memory.replicas={}", memory.replicas), fmt::format("memory.cache={}", memory.cache),
                 fmt::format("memory.staging={}", memory.staging), fmt::format("memory.pins={}", memory.pins)};
  }
  overrides.insert(overrides.end(), options.daemon_overrides.begin(), options.daemon_overrides.end());
  return {.node_count = workload.storage_node_count,
          .cache_node_count = workload.get_cache_node_count(),
          .memory_bytes = 0,
          .config_overrides = std::move(overrides),
          .use_tls = options.use_tls,
          .use_network_namespaces =
              !options.trace.source.empty() || std::ranges::any_of(workload.faults, is_network_fault, &Fault::kind),
          .owner_pid = getpid()};
}

}  // namespace

BenchmarkCluster::BenchmarkCluster(const Workload& workload, const Options& options)
    : directory_(options.cluster_directory), is_temporary_(directory_.empty()) {
  cluster::ClusterOptions cluster_options = make_cluster_options(workload, options);
  delay_trace::Trace rows;
  if (!options.trace.source.empty()) rows = load_node_rows(options.trace, workload.node_count, workload.seed);
  const auto start_delay_emulator = [&](const cluster::Network& network) {
    if (rows.empty() && std::ranges::count(workload.faults, FaultKind::kDelay, &Fault::kind) == 0) return;
    delay_emulator_ = std::make_unique<cluster::DelayEmulator>(network, workload.node_count, rows);
  };
  if (is_temporary_) {
    std::string path = std::filesystem::temp_directory_path() / "coblob-bench-XXXXXX";
    if (mkdtemp(path.data()) == nullptr) throw_errno("cannot create " + path);
    directory_ = path;
  }
  cluster_options.directory = directory_;
  fmt::print(stderr, "Starting {} nodes in {}\n", workload.node_count, directory_.string());
  try {
    cluster_ = cluster::LocalCluster::start(cluster_options, start_delay_emulator);
  } catch (const std::exception&) {
    remove_temporary_directory();
    throw;
  }
}

BenchmarkCluster::~BenchmarkCluster() {
  try {
    cluster_->destroy();
    remove_temporary_directory();
  } catch (const std::exception& error) {
    fmt::print(stderr, "cannot remove the cluster in {}: {}\n", directory_.string(), error.what());
  }
}

const std::filesystem::path& BenchmarkCluster::keep_directory() {
  is_temporary_ = false;
  return directory_;
}

void BenchmarkCluster::remove_temporary_directory() const {
  if (is_temporary_) std::filesystem::remove_all(directory_);
}

}  // namespace coblob::bench
