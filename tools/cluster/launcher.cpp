#include "cluster/launcher.h"

#include <fmt/format.h>
#include <httplib.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/local/stream_protocol.hpp>
#include <csignal>
#include <functional>
#include <regex>
#include <thread>

#include "cluster/credentials.h"
#include "cluster/process.h"

namespace coblob::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kStartTimeout = 180s;

struct WaitTarget {
  std::string name;
  ProcessId process;
  std::string log_path;
  std::function<bool()> is_reached;
};

void throw_if_exited(const WaitTarget& target) {
  if (!is_process_running(target.process)) {
    throw std::runtime_error(target.name + " exited during its start" + format_log_tail(target.log_path));
  }
}

// One target may be waiting for another that has exited, so all processes are checked once per second.
void wait_for_targets(const std::vector<WaitTarget>& targets, std::string_view action, std::chrono::seconds timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  Clock::time_point next_full_check = Clock::now() + 1s;
  for (const WaitTarget& target : targets) {
    while (!target.is_reached()) {
      throw_if_exited(target);
      if (Clock::now() > next_full_check) {
        std::for_each(targets.begin(), targets.end(), throw_if_exited);
        next_full_check = Clock::now() + 1s;
      }
      if (Clock::now() > deadline) {
        throw std::runtime_error(fmt::format("{} did not {} within {} s{}", target.name, action, timeout.count(),
                                             format_log_tail(target.log_path)));
      }
      std::this_thread::sleep_for(10ms);
    }
  }
}

std::vector<WaitTarget> make_node_targets(const ClusterState& state, const NodeIndices& indices,
                                          bool (*is_reached)(const ClusterState&, uint32_t)) {
  std::vector<WaitTarget> targets;
  for (const uint32_t index : indices) {
    const NodeRecord node = state.get_node(index);
    targets.push_back({fmt::format("node {}", index), node.process, node.log_path,
                       [&state, index, is_reached] { return is_reached(state, index); }});
  }
  return targets;
}

template <typename Protocol>
bool is_accepting(const typename Protocol::endpoint& endpoint) {
  asio::io_context context;
  asio::error_code error;
  typename Protocol::socket(context).connect(endpoint, error);
  return !error;
}

bool is_node_socket_accepting(const ClusterState& state, uint32_t index) {
  return is_accepting<asio::local::stream_protocol>(state.get_node(index).socket);
}

// The timeout is short, so that the caller soon notices a node that has exited.
bool try_create_command(const ClusterState& state, uint32_t index) {
  try {
    run_command({state.options.binary_directory / "coblob", "create", "--timeout=1s", "--socket",
                 state.get_node(index).socket});
    return true;
  } catch (const std::runtime_error& error) {
    if (!std::regex_search(error.what(), std::regex("coblob: (timeout|unavailable)"))) throw;
    return false;
  }
}

CommandLine make_etcd_command(const ClusterState& state, uint32_t index) {
  std::vector<std::string> peers;
  for (uint32_t peer_index = 0; peer_index < state.etcd_members.size(); ++peer_index) {
    peers.push_back(fmt::format("etcd{}={}", peer_index, state.get_etcd_member(peer_index).peer_url));
  }
  const EtcdRecord member = state.get_etcd_member(index);
  // The HTTP gateway of etcd connects to etcd's own port, which must not go through a proxy. With a lower priority
  // than the nodes' control threads, etcd would get no CPU time while they wait for it. Without permission, nice
  // continues.
  CommandLine command = {"env",
                         "NO_PROXY=*",
                         "nice",
                         "--adjustment=-10",
                         "etcd",
                         fmt::format("--name=etcd{}", index),
                         fmt::format("--data-dir={}/etcd{}", state.get_data_directory().string(), index),
                         "--listen-client-urls=" + member.url,
                         "--advertise-client-urls=" + member.url,
                         "--listen-peer-urls=" + member.peer_url,
                         "--initial-advertise-peer-urls=" + member.peer_url,
                         fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
                         "--auto-compaction-retention=1h",
                         "--logger=zap"};
  // A single member waits for up to one election timeout before it serves.
  if (peers.size() == 1) command.insert(command.end(), {"--heartbeat-interval=20", "--election-timeout=100"});
  if (state.options.use_tls) {
    const std::filesystem::path directory = state.get_etcd_directory(index);
    command.insert(command.end(),
                   {"--client-cert-auth", "--trusted-ca-file", directory / kAuthorityFileName, "--cert-file",
                    directory / kCertificateFileName, "--key-file", directory / kPrivateKeyFileName});
  }
  return command;
}

}  // namespace

void launch_etcd_members(ClusterState& state, const std::vector<uint32_t>& indices) {
  const NamespaceScope scope = state.network.enter_router_namespace();
  ProcessBatch batch;
  for (const uint32_t index : indices) {
    state.etcd_members[index] =
        batch.add_process(make_etcd_command(state, index), state.get_etcd_member(index).log_path);
  }
  state.save();
  batch.release();
}

void launch_nodes(ClusterState& state, const NodeIndices& indices) {
  ProcessBatch batch;
  for (const uint32_t index : indices) {
    const NodeRecord node = state.get_node(index);
    const NamespaceScope scope = state.network.enter_node_namespace(index);
    state.nodes[index] =
        batch.add_process({state.options.binary_directory / "coblobd", "--config", node.config_path}, node.log_path);
  }
  state.save();
  batch.release();
}

void launch_watchdog(ClusterState& state, pid_t owner_pid) {
  const ProcessId previous_watchdog = std::exchange(state.watchdog, {});
  ProcessBatch batch;
  if (owner_pid != 0) {
    state.watchdog = batch.add_process({state.options.binary_directory / "coblob", "dev", "down", "--dir",
                                        state.options.directory, "--after-pid", std::to_string(owner_pid)},
                                       state.options.directory / "watchdog.log");
  }
  state.save();
  batch.release();
  signal_process(previous_watchdog, SIGKILL);
  wait_for_exit(previous_watchdog, kStartTimeout);
}

void wait_for_etcd_port(const ClusterState& state, uint32_t index) {
  const EtcdRecord member = state.get_etcd_member(index);
  const Endpoint endpoint = state.network.get_etcd_client_endpoint(index);
  const NamespaceScope scope = state.network.enter_router_namespace();
  const auto is_reached = [&] {
    return is_accepting<asio::ip::tcp>({asio::ip::make_address(endpoint.host), endpoint.port});
  };
  wait_for_targets({{fmt::format("etcd member {}", index), member.process, member.log_path, is_reached}},
                   "accept a connection", kStartTimeout);
}

void wait_for_node_sockets(const ClusterState& state, const NodeIndices& indices) {
  wait_for_targets(make_node_targets(state, indices, is_node_socket_accepting), "accept a connection", kStartTimeout);
}

void create_cluster(const ClusterState& state, const NodeIndices& indices) {
  wait_for_node_sockets(state, indices);
  std::vector<WaitTarget> targets = make_node_targets(state, indices, is_node_socket_accepting);
  targets.front().is_reached = [&] { return try_create_command(state, indices.front()); };
  wait_for_targets(targets, "create the cluster", kStartTimeout);
}

void wait_for_ready_nodes(const ClusterState& state, const NodeIndices& indices, std::chrono::seconds timeout) {
  wait_for_targets(make_node_targets(state, indices, is_node_ready), "become ready", timeout);
}

AdminResponse send_admin_request(const ClusterState& state, uint32_t index, const std::string& path) {
  httplib::Client client(state.get_node(index).admin_url);
  client.set_connection_timeout(5s);
  const NamespaceScope scope = state.network.enter_node_namespace(index);
  const httplib::Result result = client.Get(path);
  if (!result) return {.body = httplib::to_string(result.error())};
  return {.status_code = result->status, .body = result->body};
}

bool is_node_ready(const ClusterState& state, uint32_t index) {
  return send_admin_request(state, index, "/ready").status_code == 200;
}

}  // namespace coblob::cluster
