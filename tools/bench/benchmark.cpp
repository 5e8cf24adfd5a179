#include "bench/benchmark.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <asio/signal_set.hpp>
#include <fstream>

#include "bench/agent.h"
#include "bench/benchmark_cluster.h"
#include "bench/coordinator.h"
#include "bench/memory_plan.h"
#include "bench/report_table.h"

namespace coblob::bench {
namespace {

constexpr int kSignalExitCodeBase = 128;

void print_memory_plan(const Workload& workload) {
  const MemoryPlan plan = plan_memory(workload);
  fmt::print("# {} on {} nodes uses about {} per node. The budgets allow for failover and total {}.\n", workload.name,
             workload.node_count, format_bytes(plan.expected_use), format_bytes(plan.get_total()));
  fmt::print("[memory]\nreplicas = {}\ncache = {}\nstaging = {}\npins = {}\n", plan.replicas, plan.cache, plan.staging,
             plan.pins);
  if (workload.get_cache_node_count() != 0) fmt::print("# A cache-only node needs the same without replicas.\n");
}

// Fails before the run, not after it, if an output cannot be written. An existing report stays until it is replaced.
void prepare_outputs(const Options& options) {
  namespace fs = std::filesystem;
  if (const fs::path path = options.report_path; !path.empty() && options.machine_index == 0) {
    const bool did_exist = fs::exists(fs::symlink_status(path));
    if (std::error_code error; fs::equivalent(path, options.workload_path, error)) {
      throw std::runtime_error("--report would overwrite the workload file " + options.workload_path);
    }
    if (!std::ofstream(path, std::ios::app)) throw_errno("cannot write the report " + options.report_path);
    if (!did_exist) fs::remove(path);
  }
  if (options.history_directory.empty()) return;
  fs::create_directories(options.history_directory);
  for (const fs::directory_entry& entry : fs::directory_iterator(options.history_directory)) {
    if (entry.path().filename().string().starts_with("worker-")) {
      throw std::runtime_error(
          fmt::format("--history {} already holds the history of a run", options.history_directory));
    }
  }
}

// A machine has two connections to every other.
void raise_descriptor_limit() {
  rlimit limit{};
  check_system_call(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  check_system_call(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

// Returns an error message unless the run passed.
std::string publish_report(const Json& report, const Options& options, const std::vector<MachineOutcome>& machines) {
  fmt::print("{}", format_report(report));
  std::fflush(stdout);
  if (!options.report_path.empty() && !(std::ofstream(options.report_path)
                                        << report.dump(2, ' ', false, Json::error_handler_t::replace) << std::endl)) {
    return fmt::format("cannot write the report {}: {}", options.report_path, std::strerror(errno));
  }
  if (report["violation_count"] != 0)
    return fmt::format("the checks found {} violations", report["violation_count"].dump());
  for (size_t index = 0; index < machines.size(); ++index) {
    if (machines[index].has_failed) return fmt::format("machine {}: {}", index, machines[index].loss_reason);
  }
  return {};
}

int run_machine(const Workload& workload, const Options& options, const BenchmarkCluster* cluster) {
  asio::io_context context(1);
  int signal_number = 0;
  asio::signal_set signals(context, SIGINT, SIGTERM);
  signals.async_wait([&](const asio::error_code&, int number) {
    signal_number = number;
    context.stop();
  });

  Endpoint endpoint = resolve_endpoint(context, options.coordinator);
  std::optional<Agent> agent;
  std::optional<Coordinator> coordinator;
  if (options.machine_index == 0) {
    const auto address =
        options.listen_address.empty() ? endpoint.address() : asio::ip::make_address(options.listen_address);
    coordinator.emplace(context, workload, options, Endpoint(address, endpoint.port()), [&](const auto& machines) {
      return publish_report(build_report(workload, options, machines, agent->get_fault_outcomes()), options, machines);
    });
    endpoint.port(coordinator->get_port());
  }
  std::string error;
  agent.emplace(context, workload, options, endpoint, cluster, [&](const std::string& agent_error) {
    if (error.empty()) error = agent_error;
    if (!coordinator || !agent->has_joined()) context.stop();
  });
  context.run();

  if (signal_number != 0) {
    fmt::print(stderr, "Interrupted; stopping\n");
    return kSignalExitCodeBase + signal_number;
  }
  if (coordinator && !coordinator->get_error().empty()) error = coordinator->get_error();
  if (!error.empty()) throw std::runtime_error(error);
  return 0;
}

int run_local_cluster(const Workload& workload, Options& options) {
  BenchmarkCluster cluster(workload, options);
  for (const cluster::NodeRecord& node : cluster.get_handle().get_nodes()) options.sockets.push_back(node.socket);
  try {
    return run_machine(workload, options, &cluster);
  } catch (const std::exception& error) {
    throw std::runtime_error(
        fmt::format("{} (the nodes' logs are in {})", error.what(), cluster.keep_directory().string()));
  }
}

}  // namespace

int run_benchmark(Options options) {
  const Workload workload = read_workload(options.workload_path, options.workload_overrides);
  if (options.print_memory) {
    print_memory_plan(workload);
    return 0;
  }
  if (options.machine_index >= options.machine_count) {
    throw std::runtime_error(fmt::format("--machine-index {} is not below --machine-count {}", options.machine_index,
                                         options.machine_count));
  }
  const bool is_local = options.sockets.empty() && options.machine_count == 1;
  if (!is_local && !workload.faults.empty()) {
    throw std::runtime_error(
        "the faults of a workload need the benchmark's own local cluster; omit --socket and --machine-count");
  }
  prepare_outputs(options);
  raise_descriptor_limit();
  return is_local ? run_local_cluster(workload, options) : run_machine(workload, options, nullptr);
}

}  // namespace coblob::bench
