#include "cluster/local_cluster.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <numeric>
#include <regex>
#include <set>

#include "cluster/cluster_state.h"
#include "cluster/cpu_limit.h"
#include "cluster/credentials.h"
#include "cluster/launcher.h"
#include "cluster/node_config.h"
#include "cluster/process.h"
#include "cluster/text_file.h"

namespace coblob::cluster {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr std::chrono::seconds kExitTimeout = 180s;

NodeIndices make_index_range(uint32_t first_index, uint32_t count) {
  NodeIndices indices(count);
  std::iota(indices.begin(), indices.end(), first_index);
  return indices;
}

void check_range(std::string_view name, uint64_t value, uint64_t minimum, uint64_t maximum) {
  if (value < minimum || value > maximum) {
    throw std::runtime_error(fmt::format("{} {} is not in the range {} to {}", name, value, minimum, maximum));
  }
}

ClusterState make_initial_state(ClusterOptions options) {
  check_range("node count", options.node_count, kMinNodeCount, kMaxNodeCount);
  check_range("total node count", uint64_t{options.node_count} + options.cache_node_count, kMinNodeCount,
              kMaxNodeCount);
  check_range("etcd member count", options.etcd_member_count, 1, kMaxEtcdMemberCount);
  if (options.directory.empty()) throw std::runtime_error("the path of the cluster directory is empty");
  if (options.use_network_namespaces && geteuid() != 0) throw std::runtime_error("network namespaces require root");
  if (options.owner_pid != 0 && !is_process_running(identify_process(options.owner_pid))) {
    throw std::runtime_error(fmt::format("owner process {} is not running", options.owner_pid));
  }
  options.directory = fs::absolute(options.directory);
  options.binary_directory = options.binary_directory.empty() ? fs::read_symlink("/proc/self/exe").parent_path()
                                                              : fs::absolute(options.binary_directory);
  return {.options = options,
          .network = Network::allocate_addresses(options.use_network_namespaces),
          .nodes = std::vector<ProcessId>(options.node_count),
          .etcd_members = std::vector<ProcessId>(options.etcd_member_count)};
}

std::vector<ProcessId> get_server_processes(const ClusterState& state) {
  std::vector<ProcessId> processes = state.nodes;
  processes.insert(processes.end(), state.etcd_members.begin(), state.etcd_members.end());
  return processes;
}

void kill_and_wait(const std::vector<ProcessId>& processes) {
  for (const ProcessId process : processes) signal_process(process, SIGKILL);
  for (const ProcessId process : processes) {
    if (!wait_for_exit(process, kExitTimeout)) {
      throw std::runtime_error(fmt::format("process {} did not exit after SIGKILL", process.pid));
    }
  }
}

// The daemons of a cluster whose directory was deleted would restore their sockets there. Without cluster.json, only
// their deleted logs identify them.
void kill_deleted_cluster(const fs::path& directory) {
  const fs::path canonical_directory = fs::canonical(directory);
  const std::regex log_pattern(R"(node\d+/coblobd\.log|etcd\d+/etcd\.log)");
  std::vector<ProcessId> processes;
  for (const auto& [process, log_path] : find_processes_with_deleted_logs()) {
    if (std::regex_match(log_path.lexically_relative(canonical_directory).string(), log_pattern))
      processes.push_back(process);
  }
  kill_and_wait(processes);
}

// Leaves the files in the cluster's directory alone.
void kill_processes(const ClusterState& state) {
  std::vector<ProcessId> processes = get_server_processes(state);
  if (state.watchdog.pid != getpid()) processes.push_back(state.watchdog);
  kill_and_wait(processes);
  state.network.delete_namespaces(state.nodes.size());
  for (uint32_t index = 0; index < state.nodes.size(); ++index) remove_cpu_limit(state.network.get_node_name(index));
  if (state.get_socket_directory() != state.options.directory) fs::remove_all(state.get_socket_directory());
}

void release_resources(const ClusterState& state) {
  kill_processes(state);
  fs::remove_all(state.get_data_directory());
  for (uint32_t index = 0; index < state.nodes.size(); ++index) fs::remove(state.get_node(index).socket);
}

bool has_saved_files(const ClusterState& state) {
  if (!fs::exists(state.get_data_directory())) return false;
  const fs::recursive_directory_iterator entries(state.get_data_directory());
  return std::any_of(begin(entries), end(entries), [](const fs::directory_entry& entry) {
    const std::string name = entry.path().filename();
    const bool is_log_segment = name.find_first_not_of("0123456789") == name.find(".log") && name.ends_with(".log");
    return name.starts_with("replicas.bin") || is_log_segment;
  });
}

// True if the cluster.json in the directory of state describes another cluster.
bool is_replaced(const ClusterState& state) {
  return ClusterState::is_stored_in(state.options.directory) &&
         ClusterState::load(state.options.directory).network != state.network;
}

void remove_previous_cluster(const fs::path& directory) {
  if (!ClusterState::is_stored_in(directory)) {
    if (!fs::exists(directory / kAuthorityKeyFileName)) return kill_deleted_cluster(directory);
    throw std::runtime_error(fmt::format("{} holds the {} of another deployment; choose another directory",
                                         directory.string(), kAuthorityKeyFileName));
  }
  const ClusterState state = ClusterState::load(directory);
  const std::vector<ProcessId> processes = get_server_processes(state);
  if (std::any_of(processes.begin(), processes.end(), is_process_running)) {
    throw std::runtime_error(fmt::format("a cluster is already running in {0}; stop it with: coblob dev down --dir {0}",
                                         directory.string()));
  }
  if (has_saved_files(state)) {
    throw std::runtime_error(
        fmt::format("the stopped cluster in {0} has saved replicas or disk logs; start it with: coblob dev restart "
                    "--dir {0} --etcd INDEX... "
                    "--node INDEX...; or delete them with: coblob dev down --dir {0}",
                    directory.string()));
  }
  release_resources(state);
}

void start_etcd(ClusterState& state) {
  const std::vector<uint32_t> indices = make_index_range(0, state.etcd_members.size());
  for (const uint32_t index : indices) {
    const fs::path directory = state.get_etcd_directory(index);
    fs::create_directories(directory);
    fs::remove(state.get_etcd_member(index).log_path);
    if (state.options.use_tls) {
      issue_certificate(state.options.directory, state.network.get_etcd_client_endpoint(index).host, directory,
                        CertificateRole::kEtcdMember);
    }
  }
  launch_etcd_members(state, indices);
  for (const uint32_t index : indices) wait_for_etcd_port(state, index);
}

void prepare_nodes(const ClusterState& state, const NodeIndices& indices) {
  for (const uint32_t index : indices) {
    const fs::path directory = state.get_node_directory(index);
    fs::create_directories(directory);
    fs::remove(state.get_node(index).log_path);
    write_text_file(state.get_node(index).config_path, format_node_config(state, index));
    if (state.options.use_tls) {
      issue_certificate(state.options.directory, state.network.get_peer_endpoint(index).host, directory,
                        state.get_node(index).is_cache_only ? CertificateRole::kCacheNode : CertificateRole::kNode);
    }
    state.network.connect_node(index);
  }
}

NodeIndices launch_new_nodes(ClusterState& state, uint32_t node_count, uint32_t cache_node_count) {
  NodeIndices indices = make_index_range(state.nodes.size(), node_count + cache_node_count);
  state.nodes.resize(state.nodes.size() + indices.size());
  state.cache_node_indices.insert(indices.begin() + node_count, indices.end());
  state.save();
  prepare_nodes(state, indices);
  launch_nodes(state, indices);
  return indices;
}

void start_processes(ClusterState& state, const NetworkHook& prepare_network) {
  // Until the cluster is ready, it belongs to this process.
  launch_watchdog(state, getpid());
  fs::create_directory(state.get_data_directory());
  fs::create_directory(state.get_socket_directory(), state.options.directory);
  if (state.options.use_tls) create_certificate_authority(state.options.directory);
  state.network.create_router();
  const NodeIndices indices = make_index_range(0, state.nodes.size());
  prepare_nodes(state, indices);
  if (prepare_network) prepare_network(state.network);
  start_etcd(state);
  launch_nodes(state, indices);
  create_cluster(state, indices);
  wait_for_ready_nodes(state, indices, kDefaultReadyTimeout);
  if (state.options.cache_node_count != 0)
    wait_for_ready_nodes(state, launch_new_nodes(state, 0, state.options.cache_node_count), kDefaultReadyTimeout);
  if (state.options.owner_pid != getpid()) launch_watchdog(state, state.options.owner_pid);
}

// A node that has just received SIGKILL or SIGTERM is not ready, and exits soon.
void wait_for_terminating_node(const ClusterState& state, uint32_t index) {
  const ProcessId process = state.get_node(index).process;
  if (wait_for_exit(process, 500ms) || (!is_node_ready(state, index) && wait_for_exit(process, 30s))) return;
  throw std::runtime_error(fmt::format("node {} is still running as process {}", index, process.pid));
}

ClusterState load_undestroyed_state(const fs::path& directory) {
  ClusterState state = ClusterState::load(directory);
  if (fs::exists(state.get_data_directory())) return state;
  throw std::runtime_error(
      fmt::format("the cluster in {0} is down; start a new one with: coblob dev up --dir {0}", directory.string()));
}

Network load_network(const fs::path& directory, const NodeIndices& indices_to_check) {
  const ClusterState state = ClusterState::load(directory);
  for (const uint32_t index : indices_to_check) state.get_node(index);
  return state.network;
}

std::vector<NodeRecord> get_node_records(const ClusterState& state, const NodeIndices& indices) {
  std::vector<NodeRecord> nodes;
  for (const uint32_t index : indices) nodes.push_back(state.get_node(index));
  return nodes;
}

}  // namespace

LocalCluster::LocalCluster(fs::path directory) : directory_(std::move(directory)) {}

LocalCluster LocalCluster::start(const ClusterOptions& options, const NetworkHook& prepare_network) {
  ClusterState state = make_initial_state(options);
  format_node_config(state, 0);  // Refuses a malformed override before anything is created.
  fs::create_directories(state.options.directory);
  const FileDescriptor lock = lock_directory(state.options.directory);
  remove_previous_cluster(state.options.directory);
  try {
    start_processes(state, prepare_network);
  } catch (...) {
    release_resources(state);
    throw;
  }
  return LocalCluster(state.options.directory);
}

LocalCluster LocalCluster::open(const fs::path& directory) {
  return LocalCluster(ClusterState::load(fs::absolute(directory)).options.directory);
}

void LocalCluster::destroy() const {
  const FileDescriptor lock = lock_directory(directory_);
  release_resources(ClusterState::load(directory_));
}

void LocalCluster::destroy_after_exit(pid_t pid) const {
  const ProcessId owner = identify_process(pid);
  const StateBackup backup(directory_);
  const ClusterState initial_state = backup.load();
  try {
    while (!wait_for_exit(owner, 1s) && ClusterState::is_stored_in(directory_) && !is_replaced(initial_state)) continue;
    const FileDescriptor lock = lock_directory(directory_);
    // The directory may have been deleted and created again, for a cluster with the same socket paths.
    if (is_replaced(initial_state)) return kill_processes(backup.load());
    release_resources(ClusterState::load(directory_));
  } catch (const std::system_error&) {
    release_resources(backup.load());
  }
}

bool LocalCluster::is_owned_by(pid_t pid) const {
  if (!ClusterState::is_stored_in(directory_)) return false;
  const ClusterState state = ClusterState::load(directory_);
  return state.options.owner_pid == pid && fs::exists(state.get_data_directory());
}

std::vector<NodeRecord> LocalCluster::get_nodes() const {
  const ClusterState state = ClusterState::load(directory_);
  return get_node_records(state, make_index_range(0, state.nodes.size()));
}

std::vector<EtcdRecord> LocalCluster::get_etcd_members() const {
  const ClusterState state = ClusterState::load(directory_);
  std::vector<EtcdRecord> members;
  for (uint32_t index = 0; index < state.etcd_members.size(); ++index) members.push_back(state.get_etcd_member(index));
  return members;
}

bool LocalCluster::is_node_running(uint32_t index) const {
  return is_process_running(ClusterState::load(directory_).get_node(index).process);
}

std::string LocalCluster::fetch_admin_page(uint32_t index, const std::string& path) const {
  AdminResponse response = send_admin_request(ClusterState::load(directory_), index, path);
  if (response.status_code == 200) return std::move(response.body);
  const std::string cause = response.status_code == 0 ? "no response" : fmt::format("status {}", response.status_code);
  throw std::runtime_error(fmt::format("GET {} from node {} failed with {}: {}", path, index, cause, response.body));
}

void LocalCluster::wait_until_ready(std::chrono::seconds timeout) const {
  const ClusterState state = ClusterState::load(directory_);
  NodeIndices indices = make_index_range(0, state.nodes.size());
  std::erase_if(indices, [&](uint32_t index) { return !is_process_running(state.nodes[index]); });
  if (indices.empty()) throw std::runtime_error("no node is running in " + directory_.string());
  wait_for_ready_nodes(state, indices, timeout);
}

void LocalCluster::signal_nodes(const NodeIndices& indices, int signal_number) const {
  for (const NodeRecord& node : get_node_records(ClusterState::load(directory_), indices)) {
    signal_process(node.process, signal_number);
  }
}

void LocalCluster::stop_nodes(const NodeIndices& indices, int signal_number) const {
  const std::vector<NodeRecord> nodes = get_node_records(ClusterState::load(directory_), indices);
  for (const NodeRecord& node : nodes) signal_process(node.process, signal_number);
  for (const NodeRecord& node : nodes) signal_process(node.process, SIGCONT);
  for (const NodeRecord& node : nodes) {
    if (wait_for_exit(node.process, kExitTimeout)) continue;
    throw std::runtime_error(fmt::format("node {} did not exit within {} s after signal {}{}", node.index,
                                         kExitTimeout.count(), signal_number, format_log_tail(node.log_path)));
  }
}

void LocalCluster::restart_nodes(const NodeIndices& indices) const {
  const std::set<uint32_t> unique_indices(indices.begin(), indices.end());
  FileDescriptor lock = lock_directory(directory_);
  ClusterState state = load_undestroyed_state(directory_);
  for (const uint32_t index : unique_indices) wait_for_terminating_node(state, index);
  launch_nodes(state, {unique_indices.begin(), unique_indices.end()});
  lock.reset();
  wait_for_node_sockets(state, indices);
}

NodeIndices LocalCluster::add_nodes(uint32_t node_count, uint32_t cache_node_count) const {
  FileDescriptor lock = lock_directory(directory_);
  ClusterState state = load_undestroyed_state(directory_);
  check_range("total node count", state.nodes.size() + node_count + cache_node_count, kMinNodeCount, kMaxNodeCount);
  NodeIndices indices = launch_new_nodes(state, node_count, cache_node_count);
  lock.reset();
  wait_for_node_sockets(state, indices);
  return indices;
}

void LocalCluster::limit_cpu(const NodeIndices& indices, double core_count) const {
  const ClusterState state = ClusterState::load(directory_);
  for (const NodeRecord& node : get_node_records(state, indices)) {
    if (is_process_running(node.process))
      apply_cpu_limit(state.network.get_node_name(node.index), node.process.pid, core_count);
  }
}

void LocalCluster::end_cpu_limit(const NodeIndices& indices) const {
  const Network network = load_network(directory_, indices);
  for (const uint32_t index : indices) remove_cpu_limit(network.get_node_name(index));
}

void LocalCluster::signal_etcd_member(uint32_t index, int signal_number) const {
  signal_process(ClusterState::load(directory_).get_etcd_member(index).process, signal_number);
}

void LocalCluster::restart_etcd_member(uint32_t index) const {
  FileDescriptor lock = lock_directory(directory_);
  ClusterState state = load_undestroyed_state(directory_);
  const ProcessId process = state.get_etcd_member(index).process;
  if (!wait_for_exit(process, 5s)) {
    throw std::runtime_error(fmt::format("etcd member {} is still running as process {}", index, process.pid));
  }
  launch_etcd_members(state, {index});
  lock.reset();
  wait_for_etcd_port(state, index);
}

void LocalCluster::isolate_nodes(const NodeIndices& indices) const {
  load_network(directory_, indices).isolate_nodes(indices, IsolationTarget::kAll);
}

void LocalCluster::isolate_nodes_from_peers(const NodeIndices& indices) const {
  load_network(directory_, indices).isolate_nodes(indices, IsolationTarget::kPeers);
}

void LocalCluster::isolate_nodes_from_etcd(const NodeIndices& indices) const {
  load_network(directory_, indices).isolate_nodes(indices, IsolationTarget::kEtcd);
}

void LocalCluster::cut_link(uint32_t first_index, uint32_t second_index) const {
  load_network(directory_, {first_index, second_index}).cut_link(first_index, second_index, /*is_one_way=*/false);
}

void LocalCluster::cut_link_one_way(uint32_t source_index, uint32_t destination_index) const {
  load_network(directory_, {source_index, destination_index})
      .cut_link(source_index, destination_index, /*is_one_way=*/true);
}

void LocalCluster::limit_bandwidth(const NodeIndices& indices, BandwidthLimit limit) const {
  load_network(directory_, indices).limit_bandwidth(indices, limit);
}

void LocalCluster::set_packet_loss(const NodeIndices& indices, double percent) const {
  load_network(directory_, indices).set_packet_loss(indices, percent);
}

void LocalCluster::heal_network() const {
  const ClusterState state = ClusterState::load(directory_);
  state.network.remove_all_faults(make_index_range(0, state.nodes.size()));
}

void LocalCluster::end_bandwidth_limit(const NodeIndices& indices) const {
  load_network(directory_, indices).end_bandwidth_limit(indices);
}

void LocalCluster::end_isolation(const NodeIndices& indices) const {
  load_network(directory_, indices).end_isolation(indices);
}

void LocalCluster::restore_link(uint32_t first_index, uint32_t second_index) const {
  load_network(directory_, {first_index, second_index}).restore_link(first_index, second_index);
}

}  // namespace coblob::cluster
