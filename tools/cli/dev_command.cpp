#include <fmt/format.h>
#include <unistd.h>

#include <cmath>
#include <csignal>
#include <optional>

#include "cli/commands.h"
#include "cli/file_io.h"
#include "cli/options.h"
#include "cluster/local_cluster.h"

namespace coblob::cli {
namespace {

using cluster::LocalCluster;

// Only one subcommand runs, so they all bind their options to one instance.
struct DevArguments {
  cluster::ClusterOptions options;
  bool should_detach = false;
  bool should_kill = false;
  bool is_one_way = false;
  pid_t after_pid = 0;
  std::optional<uint32_t> added_node_count;
  cluster::NodeIndices node_indices;
  std::vector<uint32_t> etcd_indices;
  std::string admin_path;
  std::string isolation_target = "all";
  cluster::BandwidthLimit bandwidth_limit;
  double loss_percent = 0;
  std::optional<double> core_count;
  std::chrono::nanoseconds ready_timeout = cluster::kDefaultReadyTimeout;

  LocalCluster open_cluster() const { return LocalCluster::open(options.directory); }
};

// A signal that arrives during the start ends this process, and the watchdog then destroys the cluster.
void start_cluster(const DevArguments& arguments) {
  cluster::ClusterOptions options = arguments.options;
  if (!arguments.should_detach) options.owner_pid = getpid();
  const LocalCluster cluster = LocalCluster::start(options);

  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  fmt::print("{} nodes are ready. The socket of node 0 is:\nCOBLOB_SOCKET={}\n",
             options.node_count + options.cache_node_count, cluster.get_nodes().front().socket);
  if (arguments.should_detach) return;
  fmt::print("Press Ctrl-C to stop the cluster.\n");
  flush_standard_output();
  constexpr timespec kPollInterval{.tv_nsec = 200'000'000};
  while (cluster.is_owned_by(getpid())) {
    if (sigtimedwait(&signals, nullptr, &kPollInterval) > 0) cluster.destroy();
  }
}

void destroy_cluster(const DevArguments& arguments) {
  const LocalCluster cluster = arguments.open_cluster();
  if (arguments.after_pid == 0) {
    cluster.destroy();
  } else {
    cluster.destroy_after_exit(arguments.after_pid);
  }
}

void restart_processes(const DevArguments& arguments) {
  if (arguments.node_indices.empty() && arguments.etcd_indices.empty()) throw CLI::RequiredError("--node or --etcd");
  const LocalCluster cluster = arguments.open_cluster();
  for (const uint32_t index : arguments.etcd_indices) cluster.restart_etcd_member(index);
  cluster.restart_nodes(arguments.node_indices);
}

void stop_nodes(const DevArguments& arguments) {
  arguments.open_cluster().stop_nodes(arguments.node_indices, arguments.should_kill ? SIGKILL : SIGTERM);
}

void add_nodes(const DevArguments& arguments) {
  const uint32_t cache_node_count = arguments.options.cache_node_count;
  const uint32_t node_count = arguments.added_node_count.value_or(cache_node_count == 0 ? 1 : 0);
  fmt::print("{}\n", fmt::join(arguments.open_cluster().add_nodes(node_count, cache_node_count), "\n"));
}

void wait_until_ready(const DevArguments& arguments) {
  const auto timeout = std::min<std::chrono::nanoseconds>(arguments.ready_timeout, std::chrono::years(1));
  arguments.open_cluster().wait_until_ready(std::chrono::ceil<std::chrono::seconds>(timeout));
}

void print_admin_page(const DevArguments& arguments) {
  write_values(
      {{"-", arguments.open_cluster().fetch_admin_page(arguments.node_indices.front(), arguments.admin_path)}});
}

void isolate_nodes(const DevArguments& arguments) {
  const LocalCluster cluster = arguments.open_cluster();
  if (arguments.isolation_target == "peers") {
    cluster.isolate_nodes_from_peers(arguments.node_indices);
  } else if (arguments.isolation_target == "etcd") {
    cluster.isolate_nodes_from_etcd(arguments.node_indices);
  } else {
    cluster.isolate_nodes(arguments.node_indices);
  }
}

void cut_link(const DevArguments& arguments) {
  const LocalCluster cluster = arguments.open_cluster();
  if (arguments.is_one_way) {
    cluster.cut_link_one_way(arguments.node_indices[0], arguments.node_indices[1]);
  } else {
    cluster.cut_link(arguments.node_indices[0], arguments.node_indices[1]);
  }
}

void limit_bandwidth(const DevArguments& arguments) {
  arguments.open_cluster().limit_bandwidth(arguments.node_indices, arguments.bandwidth_limit);
}

void drop_packets(const DevArguments& arguments) {
  arguments.open_cluster().set_packet_loss(arguments.node_indices, arguments.loss_percent);
}

void limit_cpu(const DevArguments& arguments) {
  if (arguments.core_count) {
    arguments.open_cluster().limit_cpu(arguments.node_indices, *arguments.core_count);
  } else {
    arguments.open_cluster().end_cpu_limit(arguments.node_indices);
  }
}

// CLI::Range alone accepts NaN.
CLI::Validator make_range_validator(cluster::ParameterRange range) {
  const auto reject_nan = [](const std::string& text) {
    return std::isnan(std::atof(text.c_str())) ? "not a number" : "";
  };
  return CLI::Range(range.minimum, range.maximum) & CLI::Validator(reject_nan, "");
}

void heal_network(const DevArguments& arguments) { arguments.open_cluster().heal_network(); }

class DevCommandBuilder {
 public:
  explicit DevCommandBuilder(CLI::App& parent) : parent_(parent) {}

  void add_up_command() {
    cluster::ClusterOptions& options = arguments_->options;
    CLI::App& command = add_command("up", "Start etcd and the nodes, and wait until they are ready", start_cluster);
    command.add_option("--nodes", options.node_count, "Storage node count")->capture_default_str();
    add_cache_node_option(command);
    add_memory_option(command, options.memory_bytes)->default_str(fmt::format("{}MiB", options.memory_bytes >> 20));
    CLI::Option* detach = command.add_flag("--detach", arguments_->should_detach, "Exit and leave the cluster running");
    command.add_option("--owner-pid", options.owner_pid, "Stop the cluster when this process exits")->needs(detach);
    add_override_option(command, options.config_overrides);
    command.add_flag("--tls", options.use_tls, "Use TLS between the nodes and to etcd");
    command.add_option("--etcd-members", options.etcd_member_count, "etcd member count")->capture_default_str();
    command.add_flag("--network-namespaces", options.use_network_namespaces,
                     "Run each node in its own network namespace, for network faults; requires root");
  }

  void add_process_commands() {
    add_command("down", "Kill all processes and delete the stored blobs", destroy_cluster)
        .add_option("--after-pid", arguments_->after_pid, "First wait until this process has exited");

    CLI::App& restart = add_command("restart", "Start nodes or etcd members that have exited", restart_processes);
    add_node_option(restart)->required(false);
    restart.add_option("--etcd", arguments_->etcd_indices, "etcd member index")->type_name("INDEX");

    CLI::App& stop = add_command("stop", "Send SIGTERM to nodes and wait until they have exited", stop_nodes);
    add_node_option(stop);
    stop.add_flag("--kill", arguments_->should_kill, "Send SIGKILL instead");

    CLI::App& add = add_command("add", "Start more nodes and print their indices", add_nodes);
    add.add_option("--nodes", arguments_->added_node_count, "Number of storage nodes; 1 without --cache-nodes")
        ->check(CLI::Range(1U, cluster::kMaxNodeCount));
    add_cache_node_option(add);

    add_duration_option(add_command("wait", "Wait until all running nodes are ready", wait_until_ready), "--timeout",
                        arguments_->ready_timeout,
                        fmt::format("[default: {}s]", cluster::kDefaultReadyTimeout.count()));

    CLI::App& fetch = add_command("fetch", "Print a page from the admin port of a node", print_admin_page);
    add_node_option(fetch)->expected(1)->allow_extra_args(false);
    fetch.add_option("PATH", arguments_->admin_path, "For example /metrics")->required();

    CLI::App& limit = add_command("limit-cpu", "Limit the CPU time of nodes; requires root", limit_cpu);
    add_node_option(limit);
    limit.add_option("--cores", arguments_->core_count, "For example 0.1; omit it to end the limit")
        ->check(make_range_validator(cluster::kCoreCountRange));
  }

  void add_network_commands() {
    CLI::App& isolate = add_command("isolate", "Drop the packets to and from nodes", isolate_nodes);
    add_node_option(isolate);
    isolate.add_option("--from", arguments_->isolation_target, "What the nodes can no longer reach")
        ->check(CLI::IsMember({"all", "peers", "etcd"}))
        ->capture_default_str();

    CLI::App& cut = add_command("cut", "Drop the packets between two nodes", cut_link);
    cut.add_option("INDEX", arguments_->node_indices, "The two node indices")->expected(2)->required();
    cut.add_flag("--one-way", arguments_->is_one_way, "Drop only the packets from the first node to the second");

    CLI::App& limit = add_command("limit-bandwidth", "Limit the bandwidth of nodes", limit_bandwidth);
    add_node_option(limit);
    limit.add_option("--mbit-per-second", arguments_->bandwidth_limit.mbit_per_second, "In each direction")
        ->check(make_range_validator(cluster::kMbitPerSecondRange))
        ->required();
    limit.add_option("--queue-ms", arguments_->bandwidth_limit.queue_ms, "Size of the queue of each direction")
        ->check(make_range_validator(cluster::kQueueMsRange))
        ->capture_default_str();

    CLI::App& drop = add_command("drop-packets", "Drop random packets to and from nodes", drop_packets);
    add_node_option(drop);
    drop.add_option("--percent", arguments_->loss_percent, "In each direction")
        ->check(make_range_validator(cluster::kLossPercentRange))
        ->required();

    add_command("heal", "End all network faults", heal_network);
  }

 private:
  CLI::App& add_command(const std::string& name, const std::string& description, void (*action)(const DevArguments&)) {
    CLI::App& command = *parent_.add_subcommand(name, description);
    command.add_option("--dir", arguments_->options.directory, "Cluster directory")->type_name("DIR")->required();
    command.callback([arguments = arguments_, action] { action(*arguments); });
    return command;
  }

  void add_cache_node_option(CLI::App& command) {
    command.add_option("--cache-nodes", arguments_->options.cache_node_count, "Number of cache-only nodes")
        ->check(CLI::Range(0U, cluster::kMaxNodeCount));
  }

  CLI::Option* add_node_option(CLI::App& command) {
    return command.add_option("--node", arguments_->node_indices, "Node index")->type_name("INDEX")->required();
  }

  CLI::App& parent_;
  std::shared_ptr<DevArguments> arguments_ = std::make_shared<DevArguments>();
};

}  // namespace

void add_dev_command(CLI::App& app) {
  DevCommandBuilder builder(*app.add_subcommand("dev", "Run a cluster on this machine")->require_subcommand(1));
  builder.add_up_command();
  builder.add_process_commands();
  builder.add_network_commands();
}

}  // namespace coblob::cli
