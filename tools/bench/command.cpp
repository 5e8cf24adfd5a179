#include "bench/command.h"

#include "bench/benchmark.h"

namespace coblob::bench {
namespace {

constexpr uint32_t kMaxMachineCount = 10'000;
constexpr uint32_t kMaxTimeout = 1'000'000;

void add_general_options(CLI::App& command, Options& options) {
  command.add_option("workload", options.workload_path, "Workload file (TOML)")->required()->type_name("FILE");
  command
      .add_option("--set", options.workload_overrides,
                  "Override a workload field, such as group.curves.writes_per_second=100")
      ->type_name("PATH=VALUE")
      ->allow_extra_args(false);
  command.add_option("--report", options.report_path, "Write all figures as JSON")->type_name("FILE");
  command.add_option("--history", options.history_directory, "Write every operation to CSV files")->type_name("DIR");
  command.add_flag("--print-memory", options.print_memory, "Print the [memory] settings that a node needs, and exit");
  command.add_flag("--verify-all-bytes", options.verify_all_bytes, "Check every byte of each read, not three words");
  command.add_flag("--key-handles", options.use_key_handles, "Hash each key before its read is timed");
  command.add_option("--read-timeout-ms", options.read_timeout_ms, "Timeout of a read")
      ->check(CLI::Range(1U, kMaxTimeout))
      ->capture_default_str();
  command
      .add_option("--replication-timeout", options.replication_timeout_seconds,
                  "Seconds for which the read-back waits for three copies of every shard")
      ->check(CLI::Range(0U, kMaxTimeout))
      ->capture_default_str();
  command
      .add_option("--load-timeout", options.load_timeout_seconds,
                  "Seconds for which a worker retries a load or preload without progress")
      ->check(CLI::Range(1U, kMaxTimeout))
      ->capture_default_str();
}

CLI::App* add_local_cluster_options(CLI::App& command, Options& options) {
  CLI::App* group = command.add_option_group("Local cluster", "The default: the benchmark starts and stops the nodes");
  group
      ->add_option("--daemon-set", options.daemon_overrides, "Override a daemon setting, such as protocol.refill=false")
      ->type_name("SECTION.KEY=VALUE")
      ->allow_extra_args(false);
  group->add_flag("--tls", options.use_tls, "Use TLS between the nodes");
  group->add_option("--dir", options.cluster_directory, "Keep the nodes' configs and logs here")->type_name("DIR");
  auto* trace = group
                    ->add_option("--delay-trace", options.trace.source,
                                 "Delay the nodes' packets by a trace file, or by a \"generated\" trace")
                    ->type_name("FILE");
  group->add_option("--start-slot", options.trace.start_slot, "Slot of the trace at the start of warm-up")
      ->needs(trace);
  group->add_option("--rows", options.trace.row_indices, "Trace row of each node")
      ->type_name("INDEX,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs(trace);
  return group;
}

CLI::App* add_existing_cluster_options(CLI::App& command, Options& options) {
  CLI::App* group = command.add_option_group("Existing cluster", "Start the same command on every machine");
  group->add_option("--socket", options.sockets, "Socket of a node on this machine; repeat it for each node")
      ->type_name("PATH")
      ->allow_extra_args(false);
  auto* coordinator = group->add_option("--coordinator", options.coordinator, "Address on which machine 0 listens")
                          ->type_name("HOST:PORT");
  auto* index = group->add_option("--machine-index", options.machine_index, "Index of this machine, from 0");
  auto* count = group->add_option("--machine-count", options.machine_count, "Number of machines")
                    ->check(CLI::Range(1U, kMaxMachineCount));
  count->needs(coordinator, index);
  coordinator->needs(count);
  group
      ->add_option("--faulted-machines", options.faulted_machines,
                   "Machines that get a fault from outside and do not count as healthy")
      ->type_name("INDEX,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  group->add_option("--peer-port", options.peer_port, "Port for the other machines (default: a free one)");
  group
      ->add_option("--listen-address", options.listen_address,
                   "IP address to bind (default: the one that reaches machine 0)")
      ->type_name("IP");
  group->add_option("--join-timeout", options.join_timeout_seconds, "Seconds to wait for all machines to start")
      ->check(CLI::Range(1U, kMaxTimeout))
      ->capture_default_str();
  group
      ->add_option("--machine-timeout", options.machine_timeout_seconds,
                   "Seconds without a heartbeat until a machine is lost")
      ->check(CLI::Range(2U, kMaxTimeout))
      ->capture_default_str();
  return group;
}

}  // namespace

void add_bench_command(CLI::App& app, int& exit_code) {
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("bench", "Run a workload, check every answer and report latencies");
  add_general_options(*command, *options);
  CLI::App* local_options = add_local_cluster_options(*command, *options);
  local_options->excludes(add_existing_cluster_options(*command, *options));
  command->callback([options, &exit_code] { exit_code = run_benchmark(*options); });
}

}  // namespace coblob::bench
